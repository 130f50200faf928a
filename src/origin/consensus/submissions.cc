#include "origin/consensus/submissions.h"

#include <algorithm>

#include "base/codec.h"

namespace tidewave::origin {
namespace {

constexpr std::size_t kMaxWaiting = 20'000;
constexpr std::size_t kBatchFacts = 2048;
constexpr std::size_t kBatchFactBytes = 512 << 10;

}  // namespace

void Submissions::add(const std::optional<ingest::IngestRequest>& fact, Done done) {
  if (waiting_.size() >= kMaxWaiting) {
    return finish(std::move(done), fail("{} uploads are already waiting to be committed", kMaxWaiting));
  }
  Submission submission{.serial = ++last_serial_};
  if (fact) submission.fact = Bytes(codec::encode(*fact));
  waiting_.push_back({std::move(submission), scheduler_.now(), std::move(done)});
}

std::vector<Submission> Submissions::batch() const {
  const Instant oldest = scheduler_.now() - kDeadline;
  std::vector<Submission> batch;
  std::size_t size = 0;
  for (const Waiting& waiting : waiting_) {
    if (batch.size() == kBatchFacts || size >= kBatchFactBytes) break;
    if (waiting.since < oldest) continue;
    batch.push_back(waiting.submission);
    size += waiting.submission.fact.value_or(Bytes()).size();
  }
  return batch;
}

void Submissions::answer(const Receipt& receipt) {
  const auto serial_of = [](const Waiting& waiting) { return waiting.submission.serial; };
  const auto found = std::ranges::lower_bound(waiting_, receipt.serial, {}, serial_of);
  if (found == waiting_.end() || serial_of(*found) != receipt.serial) return;
  last_delay_ = scheduler_.now() - found->since;
  finish(std::move(found->done), receipt.verdict);
  waiting_.erase(found);
}

void Submissions::expire() {
  while (!waiting_.empty() && scheduler_.now() - waiting_.front().since > kDeadline) {
    finish(
        std::move(waiting_.front().done),
        fail("no two origins could commit this in time: check that at least two are running, can reach each "
             "other and have working disks"));
    waiting_.pop_front();
  }
}

void Submissions::give_up() {
  for (Waiting& waiting : std::exchange(waiting_, {}))
    finish(std::move(waiting.done),
           fail("this origin had fallen behind, and cannot tell whether this was committed"));
}

void Submissions::finish(Done done, Result<ingest::IngestResult> result) {
  scheduler_.post([done = std::move(done), result = std::move(result)] { done(result); });
}

}  // namespace tidewave::origin
