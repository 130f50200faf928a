// Passes a newcomer who is redirected to another machine's edge to the audience of that machine. Its traffic
// then stays inside one machine, and a machine that turns viewers away does not have to play them.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "audience/player.h"
#include "audience/run.h"
#include "net/client/transport.h"
#include "net/http/server.h"

namespace tidewave::audience {

class Handover final : private http::Handler {
 public:
  Handover(net::Loop& loop, const Plan& plan) : loop_(loop), plan_(plan), transport_(loop, "") {}

  Result<> listen(Part part, std::function<void(const Newcomer&)> take);
  // `done` is told whether the audience beside the newcomer's edge has taken it.
  [[nodiscard]] Handle send(const Newcomer& newcomer, std::function<void(bool)> done);

 private:
  void handle(const http::Request& request, http::Responder responder) override;
  bool fits_plan(const Newcomer& newcomer) const;

  net::Loop& loop_;
  const Plan& plan_;
  net::PooledTransport transport_;
  std::size_t port_to_call_ = loop_.random() % plan_.handover_ports;
  std::function<void(const Newcomer&)> take_;
  std::vector<std::unique_ptr<net::Server>> servers_;
};

}  // namespace tidewave::audience
