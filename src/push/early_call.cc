#include "push/early_call.h"

#include "ingest/paths.h"

namespace tidewave::push {

EarlyCall::EarlyCall(Scheduler& scheduler, Transport& transport, const Address& to, Call call)
    : scheduler_(scheduler), transport_(transport), to_(to) {
  step_ = transport_.send(to_, std::move(call), [this](Result<http::Response> reply) {
    reply_ = std::move(reply);
    if (done_) conclude();
  });
}

void EarlyCall::take_turn(Call usual, Transport::Done done) {
  usual_ = std::move(usual);
  done_ = std::move(done);
  if (reply_) step_ = scheduler_.after({}, [this] { conclude(); });
}

// The callback may destroy this.
void EarlyCall::conclude() {
  const Handle ended = std::move(step_);
  const Transport::Done done = std::move(done_);
  Result<http::Response> reply = std::move(reply_).value();
  if (reply && reply->status != ingest::kTooEarly) return done(std::move(reply));
  step_ = transport_.send(to_, std::move(usual_), done);
}

}  // namespace tidewave::push
