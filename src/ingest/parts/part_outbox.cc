#include "ingest/parts/part_outbox.h"

#include "ingest/gateway/checks.h"
#include "ingest/limits.h"
#include "ingest/parts/cutter.h"

namespace tidewave::ingest {

class PartOutbox::Upload : public std::enable_shared_from_this<Upload> {
 public:
  Upload(PartOutbox& outbox, Start start)
      : outbox_(outbox),
        fact_(std::move(start.fact)),
        credential_(std::move(start.credential)),
        hints_{.is_sent_to_all = start.is_sent_to_all} {}

  void take(std::string_view so_far) {
    if (outbox_.has_room_(fact_.channel, is_standing_by_) && cut(so_far, false) && !is_standing_by_) start();
  }

  void complete(std::string_view body, Then then) {
    then_ = std::move(then);
    const bool was_streamed = !told().parts.empty();
    cut(body, true);
    told().is_complete = true;
    // A segment of one chunk is its own last part.
    if (!was_streamed && told().parts.size() <= 1) return std::exchange(then_, {})({});
    if (is_refused_ || unlisted_.empty() || in_flight_ == told().parts.size()) return release();
    start();
  }

 private:
  static constexpr Duration kRetryPause = 50ms;
  static constexpr Duration kLedgerPoll = 10ms;

  struct Unlisted {
    VerifiedBody body;
    Handle body_on_hand;            // From Publisher::received().
    std::shared_ptr<void> counted;  // In PartOutbox::bytes().
    std::optional<Instant> stored;  // When the call that stored it was made.
  };

  UploadedParts& told() { return std::get<UploadedParts>(fact_.what); }
  Instant now() const { return outbox_.scheduler_.now(); }

  bool cut(std::string_view so_far, bool is_complete) {
    if (is_refused_) return false;
    std::vector<PartCutter::Cut> cuts = cutter_.cut(so_far, is_complete);
    for (auto& [body, part] : cuts) {
      const std::size_t size = body.bytes().size();
      *outbox_.bytes_ += size;
      std::shared_ptr<void> counted(nullptr,
                                    [bytes = outbox_.bytes_, size](void* /*none*/) { *bytes -= size; });
      unlisted_.emplace(told().parts.size(),
                        Unlisted{body, outbox_.publisher_.received(body), std::move(counted)});
      told().parts.push_back(std::move(part));
    }
    return !cuts.empty();
  }

  // The sequencer waits as long for the last parts of a segment that has come whole.
  void start() {
    give_up_at_ = now() + kTimeout;
    if (outbox_.busy_.insert(shared_from_this()).second || timer_) attempt();
  }

  void attempt() {
    const Handle ended = std::move(timer_);
    has_failed_ = false;
    for (auto& [index, part] : unlisted_) {
      if (!part.stored || now() >= *part.stored + Publisher::kSubmitWithin) store(index);
    }
    if (stores_ > 0) return;
    const timeline::StoredSettings& stored = outbox_.publisher_.ledger().state().stored_settings();
    is_refused_ = !renew_admission(fact_, credential_, outbox_.settings_, stored);
    if (is_refused_) return rest();
    in_flight_ = told().parts.size();
    outbox_.publisher_.submit(fact_, [this, closed = segments_closed()](const Result<IngestResult>& verdict) {
      decided(verdict ? verdict->kind : IngestResult::Kind::kFailed, std::exchange(in_flight_, 0), closed);
    });
    release();
  }

  void store(std::size_t index) {
    ++stores_;
    const auto stored = [this, index, called = now()](const Result<std::uint8_t>& holders) {
      has_failed_ |= !holders;
      if (holders) {
        told().parts[index].object.holders = *holders;
        unlisted_.at(index).stored = called;
      }
      if (--stores_ == 0) has_failed_ ? retry() : attempt();
    };
    outbox_.publisher_.store(fact_.channel, unlisted_.at(index).body, hints_, stored);
  }

  void decided(IngestResult::Kind verdict, std::size_t submitted, Number closed) {
    using enum IngestResult::Kind;
    if (verdict == kUndecided || verdict == kFailed) return retry();
    if (verdict == kOutOfOrder) return await_close(closed);
    if (verdict == kDone) unlisted_.erase(unlisted_.begin(), unlisted_.lower_bound(submitted));
    is_standing_by_ = verdict == kStandby;
    is_refused_ = verdict != kDone && verdict != kStandby;
    const bool goes_on = verdict == kDone ? !unlisted_.empty() : is_standing_by_ && then_;
    goes_on ? attempt() : rest();
  }

  // A segment that is still to be acknowledged needs its last parts, however long the origins are in trouble.
  void retry() {
    if (now() >= give_up_at_ + (told().is_complete ? kMostLag : 0s)) return rest();
    release();
    timer_ = outbox_.scheduler_.after(kRetryPause, [this] { attempt(); });
  }

  // Asking again would cost an entry each time, so it waits for some segment of the channel to be listed.
  void await_close(Number closed) {
    if (then_ || segments_closed() != closed) return attempt();
    if (now() >= give_up_at_) return rest();
    timer_ = outbox_.scheduler_.after(kLedgerPoll, [this, closed] { await_close(closed); });
  }

  Number segments_closed() const {
    Number sum = 0;
    if (const timeline::Channel* channel = outbox_.publisher_.ledger().state().channel(fact_.channel)) {
      for (const auto& track : channel->newest().tracks) sum += track->next;
    }
    return sum;
  }

  void release() {
    if (!then_) return;
    std::vector<Digest> digests;
    for (const UploadedPart& part : told().parts) digests.push_back(part.object.digest);
    if (is_refused_ || has_failed_ || digests.size() == 1) digests.clear();
    std::exchange(then_, {})(std::move(digests));
  }

  // May destroy this.
  void rest() {
    release();
    const Handle ended = std::move(timer_);
    outbox_.busy_.erase(shared_from_this());
  }

  PartOutbox& outbox_;
  IngestRequest fact_;
  std::string credential_;
  CopyHints hints_;
  PartCutter cutter_;
  std::map<std::size_t, Unlisted> unlisted_;  // By index.
  Then then_;
  std::size_t stores_ = 0;     // Under way.
  bool has_failed_ = false;    // One of those.
  std::size_t in_flight_ = 0;  // The parts of the fact that awaits its verdict.
  // It is not on air. Another origin's copy may yet be, so it is offered once more when it is complete.
  bool is_standing_by_ = false;
  bool is_refused_ = false;
  Instant give_up_at_;
  Handle timer_;
};

namespace {

struct PartWatcher final : http::BodyWatcher {
  explicit PartWatcher(std::shared_ptr<PartOutbox::Upload> watched) : upload(std::move(watched)) {}
  void on_body(std::string_view so_far) override { upload->take(so_far); }

  std::shared_ptr<PartOutbox::Upload> upload;
};

}  // namespace

std::unique_ptr<http::BodyWatcher> PartOutbox::watch(Start start) {
  return std::make_unique<PartWatcher>(std::make_shared<Upload>(*this, std::move(start)));
}

void PartOutbox::complete(Start start, http::BodyWatcher* watcher, std::string_view body, Then then) {
  const auto upload = watcher == nullptr ? std::make_shared<Upload>(*this, std::move(start))
                                         : static_cast<PartWatcher*>(watcher)->upload;
  upload->complete(body, std::move(then));
}

}  // namespace tidewave::ingest
