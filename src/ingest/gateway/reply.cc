#include "ingest/gateway/reply.h"

#include <algorithm>

#include "ingest/limits.h"
#include "ingest/paths.h"
#include "ingest/resolve/copies.h"
#include "ingest/resolve/lookup.h"

namespace tidewave::ingest {
namespace {

using resolve::Lookup;
using sequencer::Fate;
using Kind = IngestResult::Kind;
using Outcome = Lookup::Outcome;

int weight(const IngestResult& verdict) {
  if (verdict.kind == Kind::kDone) return 0;
  if (verdict.kind == Kind::kAwaitingBytes) return 1;
  if (verdict.kind == Kind::kStandby) return 2;
  return verdict.kind == Kind::kUndecided ? 4 : 3;
}

// The clauses are those of the contract in docs/reference/ingest.md.
IngestResult breach(Kind kind, std::string_view what, int clause, std::string_view remedy) {
  return {kind, fmt::format("{} (ingest contract, clause {}): {}", what, clause, remedy)};
}

IngestResult unproved(std::string_view path) {
  return {Kind::kAwaitingBytes,
          fmt::format("{} is published, but nothing shows that this sender uploaded it", path)};
}

// One playlist, as the ledger has it.
class Reading {
 public:
  Reading(const ChannelDraft& channel, const IngestRequest& fact, const MediaPlaylist& whole, const Run& run,
          const UploadedPlaylist& feed, StreamClock came, StreamClock now)
      : channel_(channel),
        playlist_(std::get<MediaPlaylist>(fact.what)),
        whole_(whole),
        origin_(fact.stamp.origin),
        times_(fact.sender.times.value_or(Times{})),
        is_unique_(fact.sender.is_unique),
        run_(run),
        feed_(feed),
        program_(channel.find<sequencer::Program>("")),
        walked_run_(channel.find<sequencer::Run>(run_key(run.id))),
        walked_feed_(channel.find<sequencer::InputPlaylist>(feed_key(run.id, whole.path))),
        came_(came),
        now_(now) {}

  // The newest of the weightiest verdicts on its entries.
  IngestResult read() const {
    if (has_numbered_anew()) {
      return breach(Kind::kClosed,
                    fmt::format("the numbers of {} have gone back, as at a new start", whole_.path), 3,
                    fmt::format("give each start a new number, as in {}, or use `tidewave push`",
                                named_url(channel_.channel_name(), run_.label.source)));
    }
    IngestResult verdict;
    const auto weigh = [&](IngestResult one) {
      if (weight(one) > weight(verdict)) verdict = std::move(one);
    };
    Duration age{};
    Sequence sequence = whole_.next();
    for (; sequence > whole_.first && verdict.kind != Kind::kUndecided; age += whole_.at(sequence).duration) {
      if (sequence <= playlist_.first && (are_listed_before(sequence) || age > kFileMemory)) break;
      weigh(read(--sequence));
    }
    if (are_listed_before(sequence)) return verdict;
    if (playlist_.segments.size() == kMostAwaited && playlist_.dropped > 0) {
      weigh({Kind::kOverLimit,
             fmt::format("a playlist has at most {} new segments: those before {} are left out", kMostAwaited,
                         playlist_.at(playlist_.first).path)});
    }
    weigh({Kind::kAwaitingBytes, "some of its oldest segments cannot be shown to have been published"});
    return verdict;
  }

 private:
  // Whether the feed has stopped, and the playlist is too far below its numbers to have been overtaken.
  bool has_numbered_anew() const {
    return run_.label.start && !is_unique_ && feed_.unbroken_from - whole_.next() > Sequence{kMostMissing} &&
           use_at(whole_.next() - 1) == nullptr && times_.sent > feed_.made + run_.target + kSilence;
  }

  Fate fate(Sequence sequence) const {
    if (sequence < feed_.floor) return Fate::kPassed;
    if (walked_feed_ == nullptr && channel_.event() != nullptr && program_->air_source != run_.source)
      return Fate::kStandingBy;
    return walked_feed_ == nullptr ? Fate::kWaiting
                                   : sequencer::fate_of(*program_, *walked_run_, *walked_feed_, sequence);
  }

  // What it lists before that is an earlier start's.
  bool begins_at_tag() const { return feed_.floor < whole_.next() && whole_.at(feed_.floor).discontinuity; }

  // By a run before this one at its fixed URL.
  bool was_listed_earlier(Sequence sequence) const {
    return std::ranges::any_of(name_at(sequence).uses, [&](const Use& use) { return is_listed(use); });
  }

  // This very entry, where playlists that came out of order have hidden which run it is of.
  bool is_listed_in_another_run(Sequence sequence) const {
    return std::ranges::any_of(name_at(sequence).uses, [&](const Use& use) {
      return use.sequence == sequence && use.date == whole_.at(sequence).date && is_listed(use);
    });
  }

  bool is_listed(const Use& use) const {
    const auto* run = channel_.find<sequencer::Run>(run_key(use.run));
    const auto* feed = channel_.find<sequencer::InputPlaylist>(feed_key(use.run, whole_.path));
    return feed != nullptr && sequencer::fate_of(*program_, *run, *feed, use.sequence) == Fate::kListed;
  }

  // This outlasts the names.
  bool are_listed_before(Sequence end) const {
    const Sequence oldest = whole_.first - whole_.dropped;
    if (end == oldest) return true;
    if (fate(oldest) != Fate::kListed || fate(end - 1) != Fate::kListed) return false;
    const auto change = walked_feed_->fates.upper_bound(oldest);
    return change == walked_feed_->fates.end() || change->first >= end;
  }

  IngestResult read(Sequence sequence) const {
    const ListedSegment& segment = whole_.at(sequence);
    if (segment.gap || (sequence < feed_.floor && (begins_at_tag() || was_listed_earlier(sequence))))
      return {};
    const Fate its = fate(sequence);
    if (its == Fate::kListed) return is_this_senders(sequence) ? IngestResult{} : unproved(segment.path);
    if (its == Fate::kPassed && is_listed_in_another_run(sequence)) return {};
    if (its == Fate::kEnded) return ended(segment.path);
    if (sequence < feed_.floor) {
      return {name_at(sequence).files.empty() ? Kind::kAwaitingBytes : Kind::kLate,
              fmt::format("{} is left out, as it is dated before this run", segment.path)};
    }

    const Use* use = use_at(sequence);
    const WaitingEntry* waiting = find_note(feed_.waiting, sequence);
    const WaitingEntry entry = waiting != nullptr ? *waiting : WaitingEntry{segment, times_, came_};
    if (waiting != nullptr || use == nullptr || use->checksum == 0) {
      const Lookup lookup = resolve::look_up(channel_, {run_, whole_.path, feed_, sequence, entry});
      if (lookup.outcome != Outcome::kFound && lookup.outcome != Outcome::kInDoubt)
        return read_unbound(entry, lookup, its);
    }
    if (its == Fate::kStandingBy) return standby(segment.path);
    if (its == Fate::kPassed) {
      return breach(Kind::kLate,
                    fmt::format("{} came too late: viewers have gone on without it", segment.path), 6,
                    "send each segment before its playlist, and both on time");
    }
    // It waits on only while its run goes on sending. Otherwise what it waits for may be behind this reply.
    if (now_ < std::clamp(run_.fed, came_, came_ + kLongestAwaited) + kReplyBy)
      return {Kind::kUndecided, fmt::format("{} is not yet published", segment.path)};
    return {Kind::kInLine, fmt::format("{} is not yet published: it waits for its turn", segment.path)};
  }

  IngestResult read_unbound(const WaitingEntry& entry, const Lookup& lookup, Fate its) const {
    constexpr std::string_view kRename = "give each content a name of its own, or use `tidewave push`";
    const std::string& path = entry.segment.path;
    switch (lookup.outcome) {
      case Outcome::kNameAgain:
        return breach(Kind::kDiverged, fmt::format("{} is listed again under another number", path), 4,
                      kRename);
      case Outcome::kTwoContents:
        return breach(Kind::kDiverged, fmt::format("{} has had two contents", lookup.culprit), 4, kRename);
      case Outcome::kSharedMissing:
      case Outcome::kWrongKey:
        // It may be on its way. A run that has lacked it for long is told at once.
        if (now_ < std::min(entry.listed, oldest_waiting()) + kReplyBy)
          return {Kind::kUndecided, fmt::format("{} is not yet published", path)};
        return lacks_shared(path, lookup);
      default:
        return its == Fate::kStandingBy ? standby(path) : missing(entry);
    }
  }

  IngestResult lacks_shared(std::string_view path, const Lookup& lookup) const {
    if (lookup.outcome == Outcome::kWrongKey) {
      return breach(Kind::kIncomplete, fmt::format("{} is opened by no upload of {}", path, lookup.culprit),
                    5, "upload its key, and pad it as PKCS7 says");
    }
    return breach(Kind::kIncomplete,
                  fmt::format("{}: {} is listed but was never uploaded by this run", path, lookup.culprit), 5,
                  "upload it to this URL under that path, or restart the encoder");
  }

  IngestResult missing(const WaitingEntry& entry) const {
    const std::string& path = entry.segment.path;
    const StreamClock supplied = walked_feed_ == nullptr ? kLongAgo : walked_feed_->supplied;
    // Files that come under other paths than those listed show sooner than files that are lost.
    const auto* label = channel_.find<LabelNote>(text_of(run_.label));
    const bool is_misnamed =
        !run_.has_segments && label != nullptr && label->active > std::max(run_.heard, supplied) + kTimeout;
    if (!is_misnamed &&
        now_ < std::max(std::min(entry.listed, oldest_waiting()), supplied) + 3 * (run_.target + 1s))
      return {Kind::kAwaitingBytes, fmt::format("waiting for {}", path)};
    return breach(Kind::kIncomplete, fmt::format("{} is listed but was never uploaded by this run", path), 6,
                  "list each file by the path that it is uploaded to (ffmpeg: -hls_base_url)");
  }

  // A playlist that has overtaken a second content of its newest segment looks like a copy or a retry. So 200
  // is only for one that follows an upload of that segment, or was the first to list it.
  bool is_this_senders(Sequence sequence) const {
    const NameNote& name = name_at(sequence);
    const Use* use = use_at(sequence);
    if (is_unique_ || sequence + 1 < whole_.next() || name.reusable) return true;
    if (use == nullptr || times_.sent < run_.began || (whole_.ended && whole_.next() < feed_.next))
      return false;
    const auto own =
        std::ranges::find(name.files, origin_, [](const File& file) { return file.stamp.origin; });
    if (own == name.files.end()) return use->origin == origin_ && times_.sent <= use->bound + kOnTime;
    const Progress& reached = feed_.origins.at(origin_);
    // Behind the feed, an upload vouches only for the first playlist that follows it.
    if (whole_.next() < std::max(reached.next, feed_.next) && own->times.done < reached.sent &&
        reached.sent < times_.sent)
      return false;
    return whole_.ended || times_.sent <= std::max(use->bound, own->times.done) + kOnTime;
  }

  IngestResult standby(std::string_view path) const {
    if (walked_run_ != nullptr && walked_run_->is_held_back)
      return {Kind::kStandby, "standby: this source begins a new event once it has caught up"};
    if (program_->air_source != run_.source)
      return {Kind::kStandby, fmt::format("standby: {} is on air", program_->air_source)};
    if (program_->wanted && program_->wanted != run_.source)
      return {Kind::kStandby, fmt::format("standby: {} is going on air", *program_->wanted)};
    return {Kind::kStandby, fmt::format("standby: {} is from before this source went on air", path)};
  }

  IngestResult ended(std::string_view path) const {
    const bool by_operator = walked_run_->bar == sequencer::Run::Bar::kOffAir;
    return breach(Kind::kEnded,
                  fmt::format("{} is left out, as {} has ended this event", path,
                              by_operator ? "an operator" : "another run's end marker"),
                  8, "restart the encoder, or use `tidewave allow`");
  }

  StreamClock oldest_waiting() const {
    return feed_.waiting.empty() || !feed_.shared.empty() ? kNever : feed_.waiting.begin()->second.listed;
  }

  const NameNote& name_at(Sequence sequence) const {
    return channel_.name(run_.label, whole_.at(sequence).path);
  }

  const Use* use_at(Sequence sequence) const {
    return name_at(sequence).use_at(run_.id, short_checksum(whole_.path), sequence);
  }

  const ChannelDraft& channel_;
  const MediaPlaylist& playlist_;
  const MediaPlaylist& whole_;
  const OriginIndex origin_;
  const Times times_;
  const bool is_unique_;
  const Run& run_;
  const UploadedPlaylist& feed_;
  const sequencer::Program* const program_;
  const sequencer::Run* const walked_run_;
  const sequencer::InputPlaylist* const walked_feed_;
  const StreamClock came_;
  const StreamClock now_;
};

}  // namespace

IngestResult reply_to(const Ledger& ledger, const IngestRequest& fact, const MediaPlaylist& whole,
                      const IngestResult& placed, Duration waited) {
  Draft draft{ledger.notes(), ledger.state().clock(), ledger.state(), ledger.clocks()};
  const ChannelDraft channel(draft, fact.channel);
  const Run* run = channel.run(placed.run);
  const UploadedPlaylist* feed = channel.feed(placed.run, whole.path);
  if (run == nullptr || feed == nullptr) return {Kind::kInLine, "its run has been forgotten: send it again"};
  if (auto refusal = resolve::refusal_of(channel, *run, fact.stamp.origin)) return *refusal;
  return Reading(channel, fact, whole, *run, *feed, placed.clock, placed.clock + waited).read();
}

}  // namespace tidewave::ingest
