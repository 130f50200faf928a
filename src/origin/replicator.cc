#include "origin/replicator.h"

#include <bit>

#include "origin/messages.h"

namespace tidewave::origin {
namespace {

constexpr Duration kRetry = 200ms;
constexpr std::size_t kCallsPerPeer = 64;

// For a usual segment this ends before the gateway must reply, so that the packager is told the cause.
Duration time_allowed(std::size_t size) {
  constexpr double kSlowestLink = 4e6;  // Bytes a second.
  return 3s + from_seconds(static_cast<double>(size) / kSlowestLink);
}

}  // namespace

void Replicator::replicate(VerifiedBody body, Done done) {
  const Duration allowed = time_allowed(body.bytes().size());
  const auto upload = std::make_shared<Upload>(
      Upload{++uploads_, std::move(body), scheduler_.now() + allowed, std::move(done)});
  unfinished_[upload->number] = upload;
  upload->timeout =
      scheduler_.after(allowed, [this, weak = std::weak_ptr(upload)] { time_out(weak.lock()); });
  for (std::size_t origin = 0; origin < kOrigins; ++origin) copy_to(origin, upload);
}

void Replicator::resend(std::size_t peer) {
  Outbox& outbox = outboxes_[peer];
  for (const auto& [number, call] : std::exchange(outbox.calls, {})) {
    if (call.first->done) outbox.waiting.push_front(call.first);
  }
  pump(peer);
}

void Replicator::copy_to(std::size_t origin, const Shared& upload) {
  if (origin == self_) {
    store_.put(upload->body, Disk::Lane::kPublish,
               [this, upload](const Result<>& result) { copied(self_, upload, result); });
  } else {
    outboxes_[origin].waiting.push_back(upload);
    pump(origin);
  }
}

void Replicator::pump(std::size_t peer) {
  Outbox& outbox = outboxes_[peer];
  while (!outbox.waiting.empty() && outbox.calls.size() < kCallsPerPeer) {
    const Shared upload = std::move(outbox.waiting.front());
    outbox.waiting.pop_front();
    const Duration left = upload->deadline - scheduler_.now();
    if (left <= 0s) continue;  // Repair makes this copy.
    Call call{.method = http::Method::kPut,
              .target = std::string(kCopyPath) + upload->body.digest().hex(),
              .body = upload->body.bytes(),
              .timeout = left};
    const auto answered = [this, peer, upload](const Result<http::Response>& reply) {
      const auto finished_call = outboxes_[peer].calls.extract(upload->number);
      copied(peer, upload, http::body_of(reply).map([](const Bytes&) {}));
      pump(peer);
    };
    outbox.calls[upload->number] = {upload,
                                    transport_.send(fleet_.origins[peer].address, std::move(call), answered)};
  }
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
