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
    if (file == nullptr || track_.awaited.contains(sequence)) return Match::kUnknown;
    const Upload* upload = unspent(track_, *file, origin_);
    if (sequence >= track_.unlisted) {
      return upload != nullptr && straggles(*file, *upload) ? Match::kStraggler : Match::kUnknown;
    }
    const bool same_place = file->take == track_.take && file->sequence == sequence;
    if (same_place && file->missed) return Match::kUnknown;
    const auto is_published = [&](const Upload& bytes) {
      return same_place && file->published && file->published->digest == bytes.object.digest;
    };
    if (upload == nullptr) upload = sent_elsewhere(*file);
    if (upload == nullptr) {
      const auto& spent = file->uploads[origin_];
      if (!spent) return Match::kUnknown;
      return is_published(*spent) ? Match::kSame : Match::kDiscarded;
    }
    if (is_published(*upload) && !redated(*file, segment))
      return upload->again ? Match::kRepeated : Match::kSame;
    if (!is_published(*upload) && straggles(*file, *upload)) return Match::kStraggler;
    return upload->again ? Match::kOverwritten : Match::kOther;
  }

  bool straggles(const FileNote& file, const Upload& upload) const {
    return copy_.take != track_.take && !upload.again && file.was_published(upload.object.digest);
  }

  static bool redated(const FileNote& file, const ListedSegment& segment) {
    return file.date && segment.date && std::chrono::abs(*file.date - *segment.date) > kDateTolerance;
  }

  // A packager that restarts may send a segment to one origin and its playlist to another.
  const Upload* sent_elsewhere(const FileNote& file) const {
    if (listing_.next() >= track_.unlisted || (file.uploads[origin_] && !went_back())) return nullptr;
    for (OriginIndex other = 0; other < kOrigins; ++other) {
      const Upload* upload = unspent(track_, file, other);
      if (upload == nullptr || is_astray(channel_, track_, other)) continue;
      if (!file.was_published(upload->object.digest)) return upload;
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
