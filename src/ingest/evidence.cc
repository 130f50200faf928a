#include "ingest/evidence.h"

#include <algorithm>

#include "ingest/files.h"

namespace tidewave::ingest {
namespace {

// Copies from one ffmpeg differ by milliseconds.
constexpr Duration kDateTolerance = 1s;

enum class Match : std::uint8_t { kUnknown, kSame, kRepeated, kStraggler, kDiscarded, kOther, kOverwritten };

class Examiner {
 public:
  Examiner(const ChannelDraft& channel, const TrackNote& track, const Listing& listing, OriginIndex origin)
      : channel_(channel), track_(track), listing_(listing), origin_(origin), copy_(track.copies[origin]) {}

  Evidence examine() const {
    Evidence found{.repeats = listing_.next() <= track_.unlisted, .went_back = went_back(), .jumps = jumps()};
    for (Sequence sequence = listing_.first; sequence < listing_.next(); ++sequence) {
      const Match match = compare(sequence);
      const bool conflicts = match == Match::kOther || match == Match::kOverwritten;
      found.conflicts |= conflicts;
      found.first_conflicts |= conflicts && sequence == listing_.first;
      found.overwrites |= match == Match::kOverwritten;
      found.repeats &= match == Match::kRepeated;
      if (match == Match::kUnknown) continue;
      found.agrees = match == Match::kSame || match == Match::kRepeated;
      found.straggles = match == Match::kStraggler;
    }
    return found;
  }

 private:
  bool went_back() const { return listing_.next() < copy_.next; }

  bool jumps() const {
    // The other tracks may have published numbers that this one has missed.
    const Number frontier = channel_.frontier();
    const Sequence owed = frontier - std::min(frontier, track_.number.value_or(frontier));
    if (listing_.first > std::max(track_.unlisted, track_.head + owed)) return true;
    // A copy that goes on where it was in an earlier take, ahead of this one.
    return copy_.take != track_.take && copy_.next > track_.unlisted && !went_back() &&
           listing_.next() > track_.unlisted + 1;
  }

  Match compare(Sequence sequence) const {
    const ListedSegment& segment = listing_.at(sequence);
    const FileNote* file = channel_.file(segment.path);
    if (file == nullptr) return Match::kUnknown;
    const Upload* upload = unspent(track_, *file, origin_);
    if (sequence >= track_.unlisted || track_.awaited.contains(sequence)) {
      return upload != nullptr && is_echo(*upload) && (!track_.replays || jumps()) ? Match::kStraggler : Match::kUnknown;
    }
    const bool same_place = file->take == track_.take && file->sequence == sequence;
    const auto is_published = [&](const Upload& bytes) {
      return same_place && !file->missed && file->is_newest(bytes.object.digest);
    };
    if (upload == nullptr) upload = sent_elsewhere(*file);
    if (upload == nullptr) {
      const auto& spent = file->uploads[origin_];
      if (!spent || (same_place && file->missed)) return Match::kUnknown;
      return is_published(*spent) ? Match::kSame : Match::kDiscarded;
    }
    if (is_published(*upload)) {
      if (!redated(*file, segment)) return is_echo(*upload) ? Match::kSame : Match::kRepeated;
    } else if (is_echo(*upload)) {
      return Match::kStraggler;
    } else if (same_place && file->missed && !went_back()) {
      return Match::kUnknown;
    }
    const bool had_published = !file->versions.empty() && file->versions.back().was_received_by(origin_);
    return had_published && !is_echo(*upload) ? Match::kOverwritten : Match::kOther;
  }

  static bool is_echo(const Upload& upload) { return upload.novelty == Upload::Novelty::kEcho; }

  static bool redated(const FileNote& file, const ListedSegment& segment) {
    return file.date && segment.date && std::chrono::abs(*file.date - *segment.date) > kDateTolerance;
  }

  // A packager that restarts may send a segment to one origin and its playlist to another.
  const Upload* sent_elsewhere(const FileNote& file) const {
    if (listing_.next() >= track_.unlisted || (file.uploads[origin_] && !went_back())) return nullptr;
    for (OriginIndex other = 0; other < kOrigins; ++other) {
      const Upload* upload = unspent(track_, file, other);
      if (upload == nullptr || is_astray(channel_, track_, other)) continue;
      if (upload->novelty == Upload::Novelty::kNew) return upload;
    }
    return nullptr;
  }

  const ChannelDraft& channel_;
  const TrackNote& track_;
  const Listing& listing_;
  OriginIndex origin_;
  const Copy& copy_;
};

}  // namespace

Evidence examine(const ChannelDraft& channel, const TrackNote& track, const Listing& listing,
                 OriginIndex origin) {
  return Examiner(channel, track, listing, origin).examine();
}

}  // namespace tidewave::ingest
