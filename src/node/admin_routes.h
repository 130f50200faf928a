// What a node answers on its admin and control ports. Reading is open to whoever reaches the port; a command
// needs the operator's signature, which is good for that command at this process, once.
#pragma once

#include <string>

#include "base/admin_messages.h"
#include "base/http.h"
#include "base/node.h"
#include "base/ports.h"
#include "timeline/state.h"

namespace tidewave::node {

class Administered {
 public:
  virtual ~Administered() = default;

  virtual Result<> ready() = 0;
  // Whether its role's port is open, ready or not.
  virtual bool is_listening() = 0;
  virtual std::string metrics_text() = 0;
  virtual NodeReport report() = 0;
  // Null for any other role.
  virtual const timeline::State* origins_state() = 0;
  virtual void survey_machine(std::function<void(const std::string& json)> done) = 0;
  virtual bool is_signed(std::string_view encoded_order, std::string_view token) const = 0;
  // As OrderGate::admit.
  virtual Result<Duration> admit(const SignedOrder& order) = 0;
  virtual void obey(const Command& command, Node::CommandDone done) = 0;
};

class AdminRoutes final : public http::Handler {
 public:
  AdminRoutes(Scheduler& loop, Administered& node) : loop_(loop), node_(node) {}

  void handle(const http::Request& request, http::Responder responder) override;

 private:
  void read(std::string_view path, const http::Responder& responder);
  http::Response read_own(std::string_view path);
  void command(const http::Request& request, const http::Responder& responder);

  Scheduler& loop_;
  Administered& node_;
};

}  // namespace tidewave::node
