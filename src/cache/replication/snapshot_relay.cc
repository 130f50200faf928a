#include "cache/replication/snapshot_relay.h"

namespace tidewave::cache {
namespace {

// A relay may have just started.
constexpr Duration kWaitForAShield = 2s;
// The edges of a site that starts ask at about the same time.
constexpr Duration kKeptFor = 1s;

http::Response as_relayed(const http::Response& response) {
  return {.status = response.status,
          .headers = signature_line(response.header(kSnapshotSignature)),
          .body = response.body};
}

}  // namespace

void SnapshotRelay::serve(http::Responder responder) {
  if (kept_) return responder.send(*kept_);
  waiting_.push_back(std::move(responder));
  if (timer_) return;
  gives_up_at_ = scheduler_.now() + kWaitForAShield;
  tick();
}

void SnapshotRelay::tick() {
  timer_ = scheduler_.after(kRefreshInterval, [this] { tick(); });
  if (!download_) download_.emplace(scheduler_, transport_, std::bind_front(&SnapshotRelay::finish, this));
  const std::vector<Address> shields = shields_();
  if (!awaits_own_()) {
    for (const Address& shield : shields) download_->offer(shield);
  }
  const bool has_moved = std::exchange(received_, download_->received()) < download_->received();
  if (has_moved || !shields.empty()) gives_up_at_ = scheduler_.now() + kWaitForAShield;
  std::erase_if(waiting_, std::mem_fn(&http::Responder::client_gone));
  if (waiting_.empty() || scheduler_.now() >= gives_up_at_) finish(fail("this edge hears no shield"));
}

void SnapshotRelay::share(const http::Response& response) {
  if (response.header(kSnapshotSignature).empty()) return;
  kept_ = as_relayed(response);
  expiry_ = scheduler_.after(kKeptFor, [this] { kept_.reset(); });
  finish(response);
}

void SnapshotRelay::finish(const Result<http::Response>& response) {
  const http::Response reply =
      response ? as_relayed(*response) : http::text_response(503, response.error().message);
  timer_.reset();
  download_.reset();
  for (const http::Responder& responder : std::exchange(waiting_, {})) responder.send(reply);
}

}  // namespace tidewave::cache
