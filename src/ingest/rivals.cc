#include "ingest/rivals.h"

#include <algorithm>

#include "ingest/limits.h"

namespace tidewave::ingest {
namespace {

// How many of a listing's last segments show where the packager sends them.
constexpr Sequence kSample = 3;

}  // namespace

bool is_astray(const ChannelDraft& channel, const TrackNote& track, OriginIndex origin) {
  const Copy& copy = track.copies[origin];
  return copy.astray && channel.now() < copy.heard + 3 * track.silence();
}

bool is_refused(const ChannelDraft& channel, const TrackNote& track, OriginIndex origin) {
  return track.copies[origin].standing == Copy::Standing::kRefused && is_astray(channel, track, origin);
}

bool feeds(const ChannelDraft& channel, const TrackNote& track, OriginIndex origin) {
  const Copy& copy = track.copies[origin];
  return copy.take == track.take && copy.whole && !copy.astray && !track.ended &&
         channel.now() < copy.heard + track.silence();
}

int count_rivals(const ChannelDraft& channel, const TrackNote& track, OriginIndex origin) {
  return static_cast<int>(std::ranges::count_if(
      kEveryOrigin, [&](OriginIndex other) { return other != origin && feeds(channel, track, other); }));
}

Duration lag_of(const ChannelDraft& channel, const TrackNote& track, OriginIndex origin) {
  const Lag& lag = channel.note.lags[origin];
  return lag.is_sure && channel.now() < lag.seen + kMostLag && lag.behind >= track.moment() ? lag.behind : 0s;
}

bool is_alone(const ChannelDraft& channel, const TrackNote& track, OriginIndex origin) {
  return std::ranges::none_of(track.copies, [&](const Copy& other) {
    return &other != &track.copies[origin] && other.take != 0 && !other.astray &&
           channel.now() < other.heard + kMostLag;
  });
}

bool is_whole(const ChannelDraft& channel, const TrackNote& track, const Listing& listing,
              OriginIndex origin) {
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
    const auto& own = file->uploads[origin];
    // A request that was retried comes to a second origin long after the first.
    const auto elsewhere = [&](bool together) {
      return std::ranges::any_of(file->uploads, [&](const auto& other) {
        return &other != &own && in_take(other) &&
               (!together || own->last_came() < other->last_came() + track.moment());
      });
    };
    only_elsewhere += !in_take(own) && elsewhere(false) ? 1 : 0;
    here_and_elsewhere += in_take(own) && elsewhere(true) ? 1 : 0;
  }
  const Copy& copy = track.copies[origin];
  const bool unbroken =
      listing.segments.size() == 1 || (copy.take == track.take && copy.next + 1 >= listing.next());
  return only_elsewhere == 0 && ((unbroken && is_alone(channel, track, origin)) ||
                                 here_and_elsewhere >= std::min<Sequence>(2, end - listing.first));
}

bool has_moved_to(const ChannelDraft& channel, const TrackNote& track, const Listing& listing,
                  OriginIndex origin) {
  const auto came_here = [&](const ListedSegment& segment) {
    const FileNote* file = channel.file(segment.path);
    return file != nullptr && file->uploads[origin] && file->uploads[origin]->last_came() >= track.began;
  };
  return std::ssize(listing.segments) >= kSample &&
         std::none_of(listing.segments.end() - kSample, listing.segments.end(), came_here);
}

bool disagrees_before(const ChannelDraft& channel, const TrackNote& track, const Listing& listing,
                      Sequence sequence, OriginIndex origin) {
  bool has_only_older = false;
  while (--sequence >= listing.first) {
    const FileNote* file = channel.file(listing.at(sequence).path);
    if (file == nullptr || !file->uploads[origin]) continue;
    const Upload& upload = *file->uploads[origin];
    const bool is_older = upload.last_came() < track.began + kMostOvertaking;
    if (is_older && !file->is_newest(upload.object.digest)) continue;
    if (file->is_at(track.take, sequence) && !file->missed) return !file->is_newest(upload.object.digest);
    // The take has nothing here, so bytes that were published are another take's. Older ones may just be left
    // over, where every copy has lost the segment.
    if (!is_older && file->has_version(upload.object.digest)) return true;
    has_only_older |= is_older;
  }
  return has_only_older;
}

}  // namespace tidewave::ingest
