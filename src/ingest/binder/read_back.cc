#include "ingest/binder/read_back.h"

#include <algorithm>
#include <ranges>

#include "ingest/binder/fit.h"
#include "ingest/binder/lookup.h"
#include "ingest/limits.h"

namespace tidewave::ingest::binder {
namespace {

// When the media from that entry on began, at the latest.
UploadTime began_by(const Arrival& arrival, const MediaPlaylist& playlist, Sequence from) {
  return arrival.times.sent - duration_from(playlist, from);
}

// Whether an upload of the entry can have been made from media that began then, or later.
bool was_made_since(const ChannelDraft& channel, const Arrival& arrival, const ListedSegment& segment,
                    UploadTime since) {
  return std::ranges::any_of(channel.name(arrival.label, segment.path).files, [&](const File& file) {
    return file.times.done > since + kOnTime && file.times.sent + kOnTime > since;
  });
}

bool has_inner_tag(const ChannelDraft& channel, const Run& run) {
  return std::ranges::any_of(channel.all<Feed>(feed_key(run.id, "")),
                             [](const auto& each) { return each.second->tag > each.second->first; });
}

// Whether a new process can have begun at the tag, as all renditions were silent before it. That is enough
// where the sender has used tags only for its starts. Any other is more likely late with an ad, so it must
// have missed a whole segment, and have no number that vouches for it.
bool follows_silence(const ChannelDraft& channel, const Run& run, const Arrival& arrival,
                     const MediaPlaylist& playlist, Sequence tag) {
  if (arrival.times.opened <= run.made) return false;
  Duration silence = began_by(arrival, playlist, tag) - run.made;
  if (run.marks_starts && playlist.at(tag).markers.empty() && !has_inner_tag(channel, run))
    return silence >= kOnTime;
  if (run.is_numbered()) return false;
  const Feed* feed = channel.feed(run.id, playlist.path);
  if (feed == nullptr) return silence >= run.target;
  for (Sequence own = std::max(feed->next, playlist.first); !playlist.at(own).discontinuity; ++own)
    silence -= playlist.at(own).duration;
  return silence >= feed->usual;
}

// The newest run that may have sent the playlist, or be its sender's forerunner.
const Run* newest_before(const std::vector<const Run*>& runs, const Arrival& arrival) {
  for (const Run* run : runs | std::views::reverse) {
    if (run->born <= arrival.times.sent &&
        (run->is_admitted() || (run->begins_at_tag && run->differs) || run->status == Run::Status::kRestart))
      return run;
  }
  return nullptr;
}

}  // namespace

std::optional<Sequence> start_tag(const ChannelDraft& channel, const std::vector<const Run*>& runs,
                                  const Arrival& arrival, const MediaPlaylist& playlist) {
  std::vector<Sequence> tags;
  for (Sequence sequence = playlist.first; sequence < playlist.next(); ++sequence) {
    if (playlist.at(sequence).discontinuity) tags.push_back(sequence);
  }
  const Run* run = newest_before(runs, arrival);
  if (tags.empty() || arrival.is_unique || (run != nullptr && is_one_process(channel, *run)))
    return std::nullopt;
  const Sequence newest = tags.back();
  const auto newest_if = [&](bool is_start) { return is_start ? std::optional(newest) : std::nullopt; };
  if (run == nullptr) {
    const bool marks_starts = tags.front() == playlist.first && playlist.at(newest).markers.empty();
    if (newest == playlist.first || newest + 1 != playlist.next() || (arrival.label.start && !marks_starts))
      return std::nullopt;
    const auto is_recent = [&](const File& file) {
      return file.times.done + kSlack > began_by(arrival, playlist, newest);
    };
    return newest_if(
        std::ranges::none_of(channel.name(arrival.label, playlist.at(newest - 1).path).files, is_recent));
  }
  if (const Feed* feed = channel.feed(run->id, playlist.path)) {
    if (newest >= feed->next && (newest > playlist.first || newest == feed->next) &&
        follows_silence(channel, *run, arrival, playlist, newest) &&
        fit_of(channel, *run, arrival, playlist).kind != Fit::Kind::kDiffers)
      return newest;
    const bool is_its = run->begins_at_tag && std::ranges::binary_search(tags, feed->first);
    return is_its ? std::optional(feed->first) : std::nullopt;
  }
  if (follows_silence(channel, *run, arrival, playlist, newest)) return newest_if(newest > playlist.first);
  if (!run->begins_at_tag && !run->marks_starts) return std::nullopt;
  const auto own = std::ranges::find_if(tags, [&](Sequence tag) {
    return began_by(arrival, playlist, tag + 1) > run->began + kOnTime &&
           was_made_since(channel, arrival, playlist.at(tag), run->began);
  });
  if (run->begins_at_tag) return own == tags.end() ? newest : *own;
  // The run's first rendition may have had nothing to read back.
  const bool is_at_start =
      own != tags.end() && *own > playlist.first &&
      began_by(arrival, playlist, *own) < run->began + playlist.at(*own - 1).duration / 2;
  return is_at_start ? std::optional(*own) : std::nullopt;
}

bool begins_with_run(const ChannelDraft& channel, const Run& run, const Arrival& arrival,
                     const MediaPlaylist& playlist) {
  const ListedSegment& first = playlist.segments.front();
  if (!(run.begins_at_tag || (run.marks_starts && arrival.begins_at_tag)) || !first.discontinuity)
    return false;
  UploadTime began = began_by(arrival, playlist, playlist.first);
  for (const File& file : channel.name(run.label, first.path).files) {
    if (file.times.done > run.began) began = std::min(began, file.times.done - first.duration);
  }
  // It may have been retried, if the run has no other tag that it could be.
  const bool is_only_tag = first.markers.empty() && !has_inner_tag(channel, run);
  return began + kOnTime < run.began + (is_only_tag ? kLongestAwaited : first.duration);
}

bool precedes_start_tag(const ChannelDraft& channel, const Run& run, const MediaPlaylist& playlist) {
  const Feed* before = channel.feed(run.previous, playlist.path);
  return run.begins_at_tag && run.differs && channel.feed(run.id, playlist.path) == nullptr &&
         before != nullptr && playlist.first <= before->next && run.made < run.began + kLongestAwaited &&
         std::ranges::none_of(playlist.segments | std::views::drop(before->next - playlist.first),
                              &ListedSegment::discontinuity);
}

void drop_before(MediaPlaylist& playlist, Sequence first) {
  if (first == playlist.first) return;
  for (Sequence dropped = playlist.first; dropped < first; ++dropped) {
    const ListedSegment& segment = playlist.at(dropped);
    playlist.earlier = (segment.discontinuity ? 0s : playlist.earlier) + segment.duration;
  }

  // A packager may put a new date range anywhere in its playlist.
  const auto kept = playlist.segments.begin() + (first - playlist.first);
  std::vector<timeline::Marker> ranges;
  for (auto dropped = playlist.segments.begin(); dropped != kept; ++dropped) {
    std::ranges::copy_if(dropped->markers, std::back_inserter(ranges), [&](const timeline::Marker& marker) {
      return marker.until && (!kept->date || *marker.until >= *kept->date);
    });
  }
  kept->markers.insert(kept->markers.begin(), ranges.begin(), ranges.end());
  playlist.segments.erase(playlist.segments.begin(), kept);
  playlist.dropped += first - std::exchange(playlist.first, first);
}

}  // namespace tidewave::ingest::binder
