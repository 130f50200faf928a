#include "cache/replication/catch_up.h"

#include <algorithm>

#include "base/codec.h"
#include "base/log.h"
#include "cache/replication/entry_signatures.h"

namespace tidewave::cache {
namespace {

// A relay shows no progress, and may lie. So all relays together get the time that a slow uplink needs.
constexpr Duration kLeastWaitForRelays = 4s;
constexpr double kSlowUplink = 1e6;  // Bytes a second.

}  // namespace

void CatchUp::hear(const Update& update, const Address& sender) {
  if (download_) snapshot_bytes_ = std::max(snapshot_bytes_, download_->received());
  if (entry_bytes_ > snapshot_bytes_ + kMostExtraEntryBytes) return give_up();
  const std::span<const Bytes> fresh = update.after(collected_);
  entries_.insert(entries_.end(), fresh.begin(), fresh.end());
  collected_ += fresh.size();
  for (const Bytes& entry : fresh) entry_bytes_ += sizeof(Bytes) + entry.size();
  if (decoding_) return;
  const std::vector<Address> relays = usable_relays();
  if (relayed_ && std::ranges::count(relays, relayed_->relay) > 0) return;
  pass_over_relay("it is silent or slow");
  if (!download_) download_.emplace(scheduler_, transport_, std::bind_front(&CatchUp::on_download, this));
  download_->offer(sender, relays.empty() ? kSnapshotPath : kSnapshotIfSmall);
}

std::vector<Address> CatchUp::usable_relays() const {
  if (!sharing_.relays || scheduler_.now() >= relays_until_) return {};
  std::vector<Address> relays = sharing_.relays();
  std::erase_if(relays, [this](const Address& relay) { return failed_relays_.contains(relay); });
  return relays;
}

void CatchUp::give_up() {
  if (decoding_) return;
  download_.reset();
  relayed_.reset();
  failure_ = scheduler_.after(0s, [this] { finish(fail("it comes more slowly than the timeline grows")); });
}

void CatchUp::on_download(const Result<http::Response>& response) {
  download_.reset();
  if (!response) return finish(fail(response.error()));
  if (response->status != kSnapshotIsLarge) {
    if (sharing_.pass_on) sharing_.pass_on(*response);
    return decode(response->body);
  }
  const auto outline = codec::decode<SnapshotOutline>(response->body.view());
  outline ? ask_relay(*outline) : finish(fail(outline.error()));
}

void CatchUp::ask_relay(const SnapshotOutline& outline) {
  const std::vector<Address> relays = usable_relays();
  if (relays.empty()) return;
  const Duration wait = kLeastWaitForRelays + from_seconds(static_cast<double>(outline.size) / kSlowUplink);
  relays_until_ = std::min(relays_until_, scheduler_.now() + wait);
  snapshot_bytes_ = std::max<std::size_t>(snapshot_bytes_, outline.size);
  // The relay's may be of another moment.
  Call call{.target = std::string(kSnapshotPath), .timeout = wait, .max_reply_size = 2 * outline.size};
  relayed_ = {
      relays.front(), outline,
      transport_.send(relays.front(), std::move(call), std::bind_front(&CatchUp::check_relayed, this))};
}

void CatchUp::pass_over_relay(std::string_view reason) {
  if (!relayed_) return;
  log::warn("a relay gave no snapshot of the timeline",
            {{"relay", relayed_->relay.host}, {"reason", reason}});
  failed_relays_.insert(relayed_->relay);
  relayed_.reset();
  decoding_.reset();
}

// Before it is decoded, as a forged one could unfold to any size.
void CatchUp::check_relayed(const Result<http::Response>& response) {
  const Result<Bytes> body = http::body_of(response);
  if (!body) return pass_over_relay(body.error().message);
  decoding_ = std::make_shared<CatchUp*>(this);
  scheduler_.offload(Scheduler::Lane::kLong, [reply = *response, self = std::weak_ptr(decoding_)] {
    return [self, reply, digest = Digest::of(reply.body.view())] {
      const auto alive = self.lock();
      if (!alive) return;
      is_signed_snapshot((*alive)->transport_, digest, reply.header(kSnapshotSignature))
          ? (*alive)->decode(reply.body)
          : (*alive)->pass_over_relay("no shield has signed it");
    };
  });
}

void CatchUp::decode(const Bytes& body) {
  decoding_ = std::make_shared<CatchUp*>(this);
  scheduler_.offload(Scheduler::Lane::kLong, [body, self = std::weak_ptr(decoding_)] {
    return [self, snapshot = timeline::State::from_snapshot(body.view())] {
      if (const auto alive = self.lock()) (*alive)->on_decoded(snapshot);
    };
  });
}

void CatchUp::on_decoded(const Result<timeline::State>& snapshot) {
  if (relayed_ && snapshot &&
      (snapshot->history() != relayed_->outline.history || snapshot->position() < relayed_->outline.oldest))
    return pass_over_relay("it is out of date");
  finish(snapshot);
}

void CatchUp::finish(Result<timeline::State> snapshot) {
  const std::size_t later =
      snapshot && snapshot->position() < collected_ ? collected_ - snapshot->position() : 0;
  // If they do not reach back to the snapshot, none is of use.
  entries_.erase(entries_.begin(),
                 entries_.end() - static_cast<std::ptrdiff_t>(later <= entries_.size() ? later : 0));
  std::exchange(done_, {})(std::move(snapshot), std::move(entries_));
}

}  // namespace tidewave::cache
