#include "ingest/resolve/copies.h"

#include <fmt/format.h>

#include <algorithm>
#include <bitset>

#include "ingest/limits.h"
#include "ingest/paths.h"
#include "ingest/resolve/runs.h"

namespace tidewave::ingest::resolve {
namespace {

struct Content {
  const File* file = nullptr;
  std::bitset<kOrigins> origins;
  bool is_bound = false;
};

std::vector<Content> contents_of(const Run& run, const NameNote& name) {
  std::vector<Content> contents;
  for (const File& file : name.files) {
    auto same = std::ranges::find_if(contents, [&](const Content& each) { return each.file->is_like(file); });
    if (same == contents.end()) {
      const auto has_bound = [&](const Use& use) { return use.run == run.id && name.is_bound_to(use, file); };
      same = contents.insert(same, {&file, {}, std::ranges::any_of(name.uses, has_bound)});
    }
    same->origins.set(file.stamp.origin);
  }
  std::erase_if(contents, [&](const Content& each) {
    return !each.is_bound && each.origins.count() == 1 && each.file->stamp.origin == run.odd_origin;
  });
  return contents;
}

// The first of the playlist's numbers that its feed has listed under another name.
std::optional<Sequence> renamed_number(const ChannelDraft& channel, const Run& run,
                                       const UploadedPlaylist& feed, const MediaPlaylist& playlist) {
  const Sequence last = std::min(playlist.next(), feed.next) - 1;
  if (last < std::max({playlist.first, feed.unbroken_from, feed.floor}) || playlist.at(last).gap)
    return std::nullopt;
  const ListedSegment& segment = playlist.at(last);
  // The folder behind a base URL is known only once the file has come.
  const bool is_same =
      last + 1 == feed.next
          ? feed.newest_path.empty() || name_of(segment.path) == name_of(feed.newest_path)
          : segment.site != Site{} ||
                std::ranges::count(channel.name(run.label, segment.path).uses, run.id, &Use::run) > 0;
  return is_same ? std::nullopt : std::optional(last);
}

bool begins_new_list(const UploadedPlaylist& feed, const MediaPlaylist& playlist) {
  return playlist.first >= feed.next && playlist.window() < kShortestWindow &&
         (playlist.window() < feed.window || feed.next == feed.first + 1);
}

// Whether the old list has gone on after a new one was sent, whichever of the two this is.
bool shows_two_lists(const UploadedPlaylist& feed, const Arrival& arrival, const MediaPlaylist& playlist) {
  if (begins_new_list(feed, playlist)) return feed.is_dropped_by(playlist) && feed.made > arrival.times.sent;
  const auto is_waiting = [&](const Progress& other) {
    return other.next > feed.next && other.sent < arrival.times.sent;
  };
  return playlist.first < feed.next && feed.next < playlist.next() &&
         std::ranges::any_of(feed.origins, is_waiting);
}

}  // namespace

Vote vote_on(const Run& run, const NameNote& name) {
  using enum Vote::Outcome;
  std::vector<Content> contents = contents_of(run, name);
  if (contents.empty()) return {};
  std::ranges::stable_sort(contents, std::greater(),
                           [](const Content& each) { return each.origins.count(); });
  const Content& first = contents.front();
  const bool has_majority = first.origins.count() > 1;
  const auto has_bound = [&](const Use& use) { return use.run == run.id && use.checksum != 0; };
  if (!first.is_bound && std::ranges::any_of(name.uses, has_bound)) return {kTwoContents};
  if (contents.size() == 1) return {kClear, first.file, has_majority || first.is_bound};
  // One origin may be the only one that the replacement of an init segment, a key or a slate has reached.
  if (run.copies < 2 || run.odd_origin || name.shared || name.reusable) return {kTwoContents};
  if (!has_majority) return {first.is_bound ? kTwoContents : kTied};
  const Content& second = contents[1];
  if (second.origins.count() > 1 || contents.back().origins != second.origins) return {kTwoContents};
  if (!first.is_bound && (first.origins & second.origins).any()) return {kTwoContents};
  return {kClear, first.file, true, second.file->stamp.origin};
}

bool needs_two_copies(const Run& run) {
  return run.copies == kOrigins && !run.odd_origin && run.copied + kMostLag > run.made;
}

// A packager that fails over sends a file again too, but only after a timeout.
void count_copies(ChannelDraft& channel, const Run& run, const NameNote& name) {
  const File& file = name.files.back();
  const auto copies = std::ranges::count_if(name.files, [&](const File& other) {
    return other.is_like(file) && std::chrono::abs(other.times.sent - file.times.sent) < kOnTime;
  });
  if (copies < 2 || (copies <= run.copies && file.times.sent < run.copied + kMostLag / 3)) return;
  Run& edited = channel.edit<Run>(run_key(run.id));
  edited.copies = std::max(edited.copies, static_cast<std::uint32_t>(copies));
  edited.copied = std::max(edited.copied, file.times.sent);
}

void check_contents(ChannelDraft& channel, RunId id, std::string_view path, bool may_wait) {
  const Run& run = *channel.run(id);
  const Vote vote = vote_on(run, channel.name(run.label, path));
  if (vote.outvoted) channel.edit<Run>(run_key(id)).odd_origin = vote.outvoted;
  if (vote.outcome == Vote::Outcome::kTwoContents || (vote.outcome == Vote::Outcome::kTied && !may_wait))
    close_run(channel, id, fmt::format("{} has had two contents", path));
}

void check_names(ChannelDraft& channel, Run& run, const Arrival& arrival, const MediaPlaylist& playlist) {
  const UploadedPlaylist* feed = channel.feed(run.id, playlist.path);
  if (feed == nullptr || arrival.is_unique || run.odd_origin == arrival.stamp.origin) return;
  const std::optional<Sequence> number = renamed_number(channel, run, *feed, playlist);
  if (shows_two_lists(*feed, arrival, playlist))
    return close_run(channel, run.id, fmt::format("{} has had two lists of segments at once", playlist.path));
  if (!number) return;
  const std::vector<Content> newest = contents_of(run, channel.name(run.label, feed->newest_path));
  if (run.copies > 1 && !run.odd_origin && newest.size() == 1 && newest.front().origins.count() > 1) {
    run.odd_origin = arrival.stamp.origin;
  } else {
    close_run(channel, run.id, fmt::format("number {} of {} has had two names", *number, playlist.path));
  }
}

bool awaits_old_list(const ChannelDraft& channel, const Run& run, const Arrival& arrival,
                     const MediaPlaylist& playlist) {
  const UploadedPlaylist* feed = channel.feed(run.id, playlist.path);
  return feed != nullptr && run.label.start && !arrival.is_unique && begins_new_list(*feed, playlist) &&
         channel.upload_time() < feed->made + std::min(feed->usual, kLongestAwaited) + kDoubt;
}

void note_new_list(const ChannelDraft& channel, Run& run, const Arrival& arrival,
                   const MediaPlaylist& playlist) {
  const UploadedPlaylist* feed = channel.feed(run.id, playlist.path);
  if (feed != nullptr && run.label.start && !arrival.is_unique && feed->is_dropped_by(playlist) &&
      arrival.times.sent > run.made + run.target + kOnTime)
    run.began_again = run.made;
}

std::optional<IngestResult> refusal_of(const ChannelDraft& channel, const Run& run, OriginIndex origin) {
  if (run.is_closed()) {
    const std::string how = run.label.start ? fmt::format("with a new number, as in {},",
                                                          named_url(channel.channel_name(), run.label.source))
                                            : "with a new name for each content,";
    return IngestResult{
        IngestResult::Kind::kClosed,
        fmt::format("this run is closed, as {} (ingest contract, clause 4): restart the encoder {} or under "
                    "`tidewave push`, and give each encoder a source name of its own",
                    run.closed_by, how)};
  }
  if (run.odd_origin != origin) return std::nullopt;
  return IngestResult{
      IngestResult::Kind::kDiverged,
      "this origin's copy of the run differs from the other two (ingest contract, clause 1): restart "
      "the encoder, and send identical copies or use `tidewave push`"};
}

}  // namespace tidewave::ingest::resolve
