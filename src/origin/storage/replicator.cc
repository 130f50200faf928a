#include "origin/storage/replicator.h"

#include <algorithm>
#include <bit>

#include "origin/consensus/messages.h"

namespace tidewave::origin {
namespace {

constexpr Duration kRetry = 200ms;

// A call makes one copy in a round trip, so a distant peer needs more of them for the same rate.
std::size_t calls_for(Duration round_trip) {
  constexpr double kCopiesPerSecond = 4000;
  return static_cast<std::size_t>(std::clamp(kCopiesPerSecond * to_seconds(round_trip), 64.0, 384.0));
}

// For a usual segment this ends before the gateway must reply, so that the packager is told the cause.
Duration time_allowed(std::size_t size) {
  constexpr double kSlowestLink = 4e6;  // Bytes a second.
  return 3s + from_seconds(static_cast<double>(size) / kSlowestLink);
}

}  // namespace

void Replicator::replicate(VerifiedBody body, bool has_priority, Done done) {
  const Duration allowed = time_allowed(body.bytes().size());
  const auto upload = std::make_shared<Upload>(
      Upload{++uploads_, std::move(body), has_priority, scheduler_.now() + allowed, std::move(done)});
  unfinished_[upload->number] = upload;
  upload->timeout =
      scheduler_.after(allowed, [this, weak = std::weak_ptr(upload)] { time_out(weak.lock()); });
  for (std::size_t origin = 0; origin < kOrigins; ++origin) copy_to(origin, upload);
}

void Replicator::resend(std::size_t peer) {
  Outbox& outbox = outboxes_[peer];
  outbox.quickest.reset();
  for (const auto& [number, call] : std::exchange(outbox.calls, {})) {
    if (call.first->done) outbox.waiting[call.first->has_priority ? 1 : 0].push_front(call.first);
  }
  pump(peer);
}

void Replicator::copy_to(std::size_t origin, const Shared& upload) {
  if (origin == self_) {
    store_.put(upload->body, Disk::Lane::kPublish,
               [this, upload](const Result<>& result) { copied(self_, upload, result); });
  } else {
    outboxes_[origin].waiting[upload->has_priority ? 1 : 0].push_back(upload);
    pump(origin);
  }
}

void Replicator::pump(std::size_t peer) {
  Outbox& outbox = outboxes_[peer];
  const std::size_t most = calls_for(outbox.quickest.value_or(Duration()));
  for (const bool has_priority : {true, false}) {
    std::deque<Shared>& waiting = outbox.waiting[has_priority ? 1 : 0];
    for (; !waiting.empty() && outbox.calls.size() < (has_priority ? 2 * most : most); waiting.pop_front()) {
      call(peer, waiting.front());
    }
  }
}

void Replicator::call(std::size_t peer, const Shared& upload) {
  const Duration left = upload->deadline - scheduler_.now();
  if (left <= 0s) return;  // Repair makes this copy.
  Call put{.method = http::Method::kPut,
           .target = std::string(kCopyPath) + upload->body.digest().hex(),
           .body = upload->body.bytes(),
           .timeout = left};
  const auto answered = [this, peer, upload, begun = scheduler_.now()](const Result<http::Response>& reply) {
    Outbox& outbox = outboxes_[peer];
    const auto finished_call = outbox.calls.extract(upload->number);
    const Result<> result = http::body_of(reply).map([](const Bytes&) {});
    if (result)
      outbox.quickest = std::min(outbox.quickest.value_or(Duration::max()), scheduler_.now() - begun);
    copied(peer, upload, result);
    pump(peer);
  };
  outboxes_[peer].calls[upload->number] = {
      upload, transport_.send(fleet_.origins[peer].address, std::move(put), answered)};
}

void Replicator::copied(std::size_t origin, const Shared& upload, const Result<>& result) {
  if (!upload->done) return;
  if (!result) {
    upload->troubles[origin] = result.error().message;
    upload->retries[origin] = scheduler_.after(
        kRetry, [this, origin, weak = std::weak_ptr(upload)] { copy_to(origin, weak.lock()); });
    return;
  }
  upload->holders |= 1U << origin;
  if (static_cast<std::size_t>(std::popcount(upload->holders)) >= kQuorum) finish(*upload, upload->holders);
}

void Replicator::time_out(const Shared& upload) {
  std::string causes;
  for (std::size_t origin = 0; origin < kOrigins; ++origin) {
    if ((upload->holders >> origin & 1U) != 0) continue;
    const std::string& trouble = upload->troubles[origin];
    causes += fmt::format("; {}: {}", fleet_.origins[origin].name, trouble.empty() ? "no answer" : trouble);
  }
  finish(*upload, fail("no two origins could store the upload{}", causes));
}

void Replicator::finish(Upload& upload, Result<std::uint8_t> result) {
  scheduler_.post([done = std::exchange(upload.done, nullptr), result = std::move(result)] { done(result); });
  upload.timeout.reset();
  upload.retries = {};
  unfinished_.erase(upload.number);
}

}  // namespace tidewave::origin
