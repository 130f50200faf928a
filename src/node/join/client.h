// The edge's part in a join: asks one shield after another. Belongs to one loop.
#pragma once

#include "base/ports.h"
#include "node/join/request.h"

namespace tidewave::node {

struct JoinFailure {
  std::string message;
  bool is_refusal = false;  // The cluster does not take this edge. Otherwise nothing is known.
};

class JoinClient {
 public:
  using Done = std::function<void(const tl::expected<Welcome, JoinFailure>&)>;

  JoinClient(Scheduler& loop, Transport& transport) : loop_(loop), transport_(transport) {}

  // Begins no attempt after `limit`. It takes the place of any request under way, whose `done` then gets the
  // same answer. If a revision is `wanted`, a welcome with another file counts only if the next shields lack
  // it too.
  void ask(std::vector<Address> shields, const SignedJoin& join, Duration limit, Done done,
           std::string wanted = "");
  // For the request under way, while viewers wait. Asks ever more shields at the same time, until one
  // welcomes it.
  void hurry();
  bool is_asking() const { return !waiting_.empty(); }

  // Told why the first welcome has not come yet.
  std::function<void(const std::string&)> on_wait = [](const std::string&) {};

 private:
  struct Race {
    std::vector<Address> unasked;
    std::vector<Handle> calls;
    Handle step;
  };

  Call join_call() const;
  void send();
  void race_another();
  void on_reply(const Address& shield, const Result<http::Response>& reply);
  void finish(const tl::expected<Welcome, JoinFailure>& outcome);

  Scheduler& loop_;
  Transport& transport_;
  std::vector<Address> shields_;
  std::uint32_t turn_ = loop_.random();  // Stays with a shield that answers.
  Bytes body_;
  std::string own_revision_;
  std::string wanted_;
  std::size_t second_opinions_ = 0;  // That may still be asked for.
  std::optional<Welcome> last_welcome_;
  Instant deadline_;
  Duration timeout_{};
  std::size_t untried_ = 0;  // With the one that is being asked.
  int refusals_ = 0;
  bool was_welcomed_ = false;
  std::vector<Done> waiting_;
  Handle next_;  // The call, or the wait before it.
  Handle silence_;
  Race race_;
};

}  // namespace tidewave::node
