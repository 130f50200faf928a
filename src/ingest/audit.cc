#include "ingest/audit.h"

#include <algorithm>

#include "ingest/limits.h"
#include "ingest/rivals.h"

namespace tidewave::ingest {
namespace {

// Whether the bytes' run is over: one of the listing's earlier names has been used again since they came, or
// a later one has followed other bytes under theirs.
bool has_restarted_since(const Claim& claim, const FileNote& file, const Seen& seen) {
  const Seen& namesake = file.seen.back();
  bool is_earlier = true;
  for (Sequence sequence = claim.listing.first; sequence < claim.listing.next(); ++sequence) {
    const FileNote* other = claim.file(sequence);
    is_earlier &= other != &file;
    if (other == nullptr || other == &file || other->seen.empty()) continue;
    const Seen& last = other->seen.back();
    const bool is_of_a_later_run =
        is_earlier ? other->versions.size() > 1 && last.first_came > seen.first_came
                   : file.has_version(namesake.checksum) && last.first_came > namesake.first_came;
    if (is_of_a_later_run && last.came_to[claim.origin] >= seen.came_to[claim.origin] &&
        other->has_version(last.checksum))
      return true;
  }
  return false;
}

bool has_just_come(const Claim& claim, const Seen& seen) {
  return claim.heard < std::max(seen.first_came, seen.came_to[claim.origin]) + claim.track.silence() + kDoubt;
}

// A name means any bytes that have just come under it, the last new ones, and the last that came to this
// origin.
bool may_mean(const Claim& claim, const FileNote& file, const Seen& seen) {
  const auto came_here = [&](const Seen& each) { return each.came_to[claim.origin]; };
  if (seen.refused_at != 0 && seen.refused_at < claim.listing.next()) return false;
  const bool is_last_here =
      came_here(seen) > 0s && came_here(seen) == came_here(std::ranges::max(file.seen, {}, came_here));
  return has_just_come(claim, seen) || &seen == &file.seen.back() || is_last_here;
}

// Whether the listing is more likely a later run's than that of the bytes.
bool is_from_earlier_run(const Claim& claim, const FileNote& file, const Seen& seen) {
  return !has_just_come(claim, seen) && claim.dating() != Claim::Dating::kEarlier &&
         has_restarted_since(claim, file, seen);
}

// Whether only a diverged copy has had the bytes, while this origin gets the published one.
bool is_another_copys(const Claim& claim, const Seen& seen) {
  const ChannelDraft& channel = claim.channel;
  const TrackNote& track = claim.track;
  const auto came_to_no_good_copy = [&](OriginIndex at) {
    if (seen.came_to[at] == 0s || is_refused(channel, track, at)) return true;
    return is_astray(channel, track, at) && seen.came_to[at] >= track.copies[at].astray;
  };
  return claim.listing.next() >= track.arrived && feeds(channel, track, claim.origin) &&
         !claim.is_redated() && std::ranges::all_of(kEveryOrigin, came_to_no_good_copy);
}

// Whether the published bytes came to this origin too, and with the listing if they are its newest.
bool brought_its_own(const Claim& claim, const FileNote& file, const Seen& other) {
  const auto& own = file.uploads[claim.origin];
  if (!own || !file.is_newest(own->object.digest)) return false;
  if (&file != claim.file(claim.newest())) return true;
  if (own->last_came() + claim.track.moment() < claim.heard) return false;
  // Bytes that follow a listing may be a restart's, unless the other copy was known by then.
  return own->clock <= claim.heard || std::ranges::all_of(kEveryOrigin, [&](OriginIndex at) {
           return other.came_to[at] == 0s || claim.track.copies[at].astray <= claim.heard;
         });
}

// Whether a playlist followed the bytes to their origin, and was refused.
bool had_their_own_refusal(const Claim& claim, const Seen& seen) {
  return std::ranges::all_of(kEveryOrigin, [&](OriginIndex at) {
    return seen.came_to[at] == 0s ||
           (is_refused(claim.channel, claim.track, at) && seen.came_to[at] <= claim.track.copies[at].heard);
  });
}

// Whether the packager was told of the bytes, too long ago for a retry, and the listing comes with others
// that are published under their name.
bool was_replaced(const Claim& claim, const FileNote& file, const Seen& seen) {
  const Seen& last = file.seen.back();
  return seen.refused > 0s && seen.refused + claim.track.silence() < claim.heard &&
         claim.heard < last.first_came + claim.track.silence() && file.has_version(last.checksum) &&
         lag_of(claim.channel, claim.track, claim.origin) == 0s;
}

// Whether the listing means other bytes than these. A sign of that is not enough while no others have come,
// because the playlist of these may show the same sign. A listing may be judged again, so its own refusal
// must not change the answer.
bool means_others(const Claim& claim, const FileNote& file, const Seen& seen) {
  if (&seen != &file.seen.back() &&
      (was_replaced(claim, file, seen) || is_from_earlier_run(claim, file, seen)))
    return true;
  return is_another_copys(claim, seen) &&
         (had_their_own_refusal(claim, seen) || brought_its_own(claim, file, seen));
}

template <class Visit>
void for_each_unaccepted(const Claim& claim, const Visit& visit) {
  for (const ListedSegment& segment : claim.listing.segments) {
    const FileNote* file = claim.channel.file(segment.path);
    if (file == nullptr) continue;
    for (const Seen& seen : file->seen) {
      if (!file->has_version(seen.checksum)) visit(segment.path, *file, seen);
    }
  }
}

bool is_owed(const Claim& claim, const FileNote& file, const Seen& seen) {
  return std::ranges::binary_search(claim.track.copies[claim.origin].meant, seen.checksum) &&
         !means_others(claim, file, seen);
}

}  // namespace

std::vector<std::uint64_t> bytes_meant(const Claim& claim) {
  std::vector<std::uint64_t> meant;
  for_each_unaccepted(claim, [&](const std::string& /*path*/, const FileNote& file, const Seen& seen) {
    if (may_mean(claim, file, seen)) meant.push_back(seen.checksum);
  });
  std::ranges::sort(meant);
  return meant;
}

std::optional<Unpublished> find_unpublished(const Claim& claim) {
  std::optional<Unpublished> found;
  for_each_unaccepted(claim, [&](const std::string& path, const FileNote& file, const Seen& seen) {
    const auto is_unclaimed = [&](const std::optional<Upload>& upload) {
      return upload && !upload->spent && upload->object.digest.prefix() == seen.checksum;
    };
    const bool is_open = claim.channel.now() < seen.first_came + kDoubt || claim.track.doubting_until > 0s ||
                         claim.track.is_contested();
    const bool may_be_overtaking = claim.channel.now() < claim.heard + kDoubt &&
                                   (is_from_earlier_run(claim, file, seen) || is_another_copys(claim, seen));
    if (is_owed(claim, file, seen))
      found = {path, may_be_overtaking || (is_open && std::ranges::any_of(file.uploads, is_unclaimed))};
  });
  return found;
}

void note_refusal(ChannelDraft& channel, const Claim& claim) {
  // A refusal counts only if it reaches whoever sent the bytes. An earlier run's playlist has the same names.
  if (claim.listing.abandoned || claim.dating() == Claim::Dating::kEarlier) return;
  const bool lags = lag_of(channel, claim.track, claim.origin) > 0s;
  std::vector<std::pair<std::string, std::uint64_t>> refused;
  for_each_unaccepted(claim, [&](const std::string& path, const FileNote& file, const Seen& seen) {
    const bool is_ahead = lags && seen.came_to[claim.origin] == 0s;
    if (seen.refused_at == 0 && !is_ahead && is_owed(claim, file, seen))
      refused.emplace_back(path, seen.checksum);
  });
  for (const auto& [path, checksum] : refused) {
    Seen& seen = *std::ranges::find(channel.edit_file(path).seen, checksum, &Seen::checksum);
    seen.refused_at = claim.listing.next();
    seen.refused = channel.now();
  }
}

}  // namespace tidewave::ingest
