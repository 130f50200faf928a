#include "ingest/evidence.h"

#include <algorithm>

#include "ingest/files.h"
#include "ingest/limits.h"

namespace tidewave::ingest {
namespace {

// Copies from one ffmpeg differ by milliseconds.
constexpr Duration kDateTolerance = 1s;

// How the bytes under one listed name compare with what the take published in that place.
enum class Match : std::uint8_t {
  kUnknown,
  kSame,         // This origin had those bytes.
  kEchoed,       // It has just got them, for the first time.
  kRepeated,     // It has just got them once more.
  kStraggler,    // It has just got bytes that an earlier take published.
  kDiscarded,    // It had other bytes, which are dealt with.
  kOther,        // It has just got other bytes.
  kOverwritten,  // The same, after it had the published ones.
};

class Examiner {
 public:
  Examiner(const ChannelDraft& channel, const TrackNote& track, const Listing& listing, OriginIndex origin)
      : channel_(channel), track_(track), listing_(listing), origin_(origin), copy_(track.copies[origin]) {}

  Evidence examine() const {
    Evidence found{.repeats = listing_.next() <= track_.unlisted,
                   .went_back = went_back(),
                   .premature = premature(),
                   .jumps = jumps()};
    for (Sequence sequence = listing_.first; sequence < listing_.next(); ++sequence) {
      const Match match = compare(sequence);
      const bool conflicts = match == Match::kOther || match == Match::kOverwritten;
      // Only the newest can be overtaken. A conflict further back is a stray upload, or else a stray listing.
      found.conflicts |= conflicts && sequence + 2 >= std::min(listing_.next(), track_.unlisted);
      found.first_conflicts |= conflicts && sequence == listing_.first;
      found.overwrites |= match == Match::kOverwritten;
      found.repeats &= match == Match::kRepeated;
      found.confirmed = match == Match::kEchoed || match == Match::kRepeated;
      if (match == Match::kUnknown) continue;
      found.agrees = found.confirmed || match == Match::kSame;
      if (match != Match::kDiscarded) found.straggles = match == Match::kStraggler;
    }
    // What the newest segment shows outweighs a stray upload under an older name.
    if (newest_is_new()) found.straggles = false;
    if (newest_is_same() && !found.first_conflicts) found.conflicts = false;
    return found;
  }

 private:
  bool went_back() const { return listing_.next() < copy_.next; }

  bool is_recent(const Upload& upload) const { return copy_.heard < upload.clock + track_.silence(); }

  // Whether the listing brings just the take's next segment, and new bytes have come for it.
  bool newest_is_new() const {
    const FileNote* file = channel_.file(listing_.segments.back().path);
    if (file == nullptr || listing_.next() != track_.unlisted + 1 || has_rival(channel_, track_, origin_))
      return false;
    return std::ranges::any_of(file->uploads, [&](const auto& upload) {
      return upload && !upload->spent && upload->novelty == Upload::Novelty::kNew && is_recent(*upload);
    });
  }

  bool newest_is_same() const {
    const FileNote* file = channel_.file(listing_.segments.back().path);
    const Match match = compare(listing_.next() - 1);
    if (file == nullptr || listing_.next() != track_.unlisted) return false;
    const auto& upload = file->uploads[origin_];
    return (match == Match::kSame || match == Match::kEchoed) && upload && is_recent(*upload);
  }

  bool premature() const {
    const Sequence skipped = std::min<Sequence>(listing_.next() - track_.unlisted - 1, kMostUploads);
    if (skipped <= 0 || copy_.heard >= track_.advanced + (skipped + 1) * track_.target_duration / 2)
      return false;
    for (Sequence sequence = std::max(listing_.first, track_.unlisted); sequence < listing_.next();
         ++sequence) {
      const FileNote* file = channel_.file(listing_.at(sequence).path);
      if (file == nullptr || file->take == 0 || file->take == track_.take || file->sequence != sequence)
        continue;
      const auto has_come = [&](OriginIndex origin) { return unspent(track_, *file, origin) != nullptr; };
      if (std::ranges::none_of(std::array<OriginIndex, kOrigins>{0, 1, 2}, has_come)) return true;
    }
    return false;
  }

  bool jumps() const {
    // The other tracks may have published numbers that this one has missed.
    const Number frontier = channel_.frontier();
    const Sequence owed = frontier - std::min(frontier, track_.number.value_or(frontier));
    if (listing_.first > std::max(track_.unlisted, track_.head + owed)) return true;
    // A copy that goes on where it was in an earlier take, ahead of this one.
    return copy_.take != track_.take && copy_.next > track_.unlisted && !went_back() &&
           listing_.next() > track_.unlisted + 1 && has_rival(channel_, track_, origin_);
  }

  Match compare(Sequence sequence) const {
    const ListedSegment& segment = listing_.at(sequence);
    const FileNote* file = channel_.file(segment.path);
    if (file == nullptr) return Match::kUnknown;
    const Upload* upload = unspent(track_, *file, origin_);
    if (sequence >= track_.unlisted || track_.awaited.contains(sequence)) {
      return upload != nullptr && straggles(*upload) && (!track_.replays || jumps()) ? Match::kStraggler
                                                                                     : Match::kUnknown;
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
      // A restart on the same input sends its bytes after the take last grew. Earlier ones are an old retry.
      if (upload->clock < track_.advanced) return Match::kSame;
      if (!redated(*file, segment)) return is_echo(*upload) ? Match::kEchoed : Match::kRepeated;
    } else if (same_place && file->missed && file->came_late == upload->object.digest &&
               !opens_a_restart(sequence, *upload)) {
      return Match::kUnknown;
    } else if (is_echo(*upload)) {
      return straggles(*upload) ? Match::kStraggler : Match::kDiscarded;
    }
    const bool had_published = !file->versions.empty() && file->versions.back().was_received_by(origin_);
    return had_published && !is_echo(*upload) ? Match::kOverwritten : Match::kOther;
  }

  // A restart's first segment may have the name of one that never came, and is then no latecomer.
  bool opens_a_restart(Sequence sequence, const Upload& upload) const {
    const bool is_far_behind = listing_.next() + 2 < track_.unlisted;
    return sequence == listing_.first && is_recent(upload) &&
           ((went_back() && copy_.take == track_.take) || (is_far_behind && track_.run < channel_.note.run));
  }

  // An echo that came long before this listing says nothing about it.
  bool straggles(const Upload& upload) const { return is_echo(upload) && is_recent(upload); }

  static bool is_echo(const Upload& upload) { return upload.novelty == Upload::Novelty::kEcho; }

  // A packager that restarts may send a segment to one origin and its playlist to another.
  const Upload* sent_elsewhere(const FileNote& file) const {
    const bool may_be_its_own = listing_.next() < track_.unlisted
                                    ? !copy_.whole || went_back() || track_.run < channel_.note.run
                                    : !copy_.whole && !has_rival(channel_, track_, origin_);
    if (!may_be_its_own) return nullptr;
    for (OriginIndex other = 0; other < kOrigins; ++other) {
      const Upload* upload = unspent(track_, file, other);
      if (upload == nullptr || track_.copies[other].standing != Copy::Standing::kTaken) continue;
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

bool redated(const FileNote& file, const ListedSegment& segment) {
  return file.date && segment.date && std::chrono::abs(*file.date - *segment.date) > kDateTolerance;
}

bool has_rival(const ChannelDraft& channel, const TrackNote& track, OriginIndex origin) {
  return std::ranges::any_of(track.copies, [&](const Copy& other) {
    return &other != &track.copies[origin] && other.take == track.take && other.whole && !other.astray &&
           !other.ended && channel.now() < other.heard + track.silence();
  });
}

bool is_whole(const ChannelDraft& channel, const TrackNote& track, const Listing& listing,
              OriginIndex origin) {
  constexpr Sequence kSample = 3;
  const auto in_take = [&](const std::optional<Upload>& upload) {
    return upload && upload->clock >= track.began;
  };
  int only_elsewhere = 0;
  int here_and_elsewhere = 0;
  // The newest may still be on its way.
  const Sequence end = std::max(listing.first + 1, listing.next() - 1);
  for (Sequence sequence = std::max(listing.first, end - kSample); sequence < end; ++sequence) {
    const FileNote* file = channel.file(listing.at(sequence).path);
    if (file == nullptr) continue;
    const bool here = in_take(file->uploads[origin]);
    if (std::ranges::count_if(file->uploads, in_take) > (here ? 1 : 0))
      ++(here ? here_and_elsewhere : only_elsewhere);
  }
  const Copy& copy = track.copies[origin];
  const bool unbroken =
      listing.segments.size() == 1 || (copy.take == track.take && copy.next + 1 >= listing.next());
  const bool alone = std::ranges::none_of(track.copies, [&](const Copy& other) {
    return &other != &copy && other.take != 0 && !other.astray && channel.now() < other.heard + kMostLag;
  });
  return (unbroken && alone && only_elsewhere == 0) ||
         here_and_elsewhere >= std::min<Sequence>(2, end - listing.first);
}

Evidence examine(const ChannelDraft& channel, const TrackNote& track, const Listing& listing,
                 OriginIndex origin) {
  return Examiner(channel, track, listing, origin).examine();
}

}  // namespace tidewave::ingest
