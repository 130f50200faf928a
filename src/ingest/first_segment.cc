#include "ingest/first_segment.h"

#include <algorithm>

#include "ingest/going_back.h"
#include "ingest/limits.h"
#include "ingest/sources.h"

namespace tidewave::ingest::named {
namespace {

bool may_be_first(const Place& place) {
  return place.run.parent == 0 && place.sequence() == place.feed.unbroken_from && !place.feed.ring;
}

// So long before the playlist that a process may have died, and the next have made the segment again.
bool is_stale(const Cell& cell, const File& file) {
  return file.times.done + cell.segment.duration * 3 / 4 < cell.made;
}

// The same, but after the playlist.
bool is_overdue(const Place& place, const File& file) {
  const Duration length = place.cell.segment.duration;
  const UploadTime progress = last_progress(place.run);
  return progress < place.run.first_listed + length / 2 && file.times.latest > progress + length * 3 / 4;
}

// A run with a higher number does not wait for it.
bool has_successor(const ChannelDraft& channel, const Run& run) {
  return std::ranges::any_of(channel.runs, [&](const auto& each) {
    return each.second.label != run.label && follows(each.second, run);
  });
}

}  // namespace

void drop_written_over(ChannelDraft& channel, const Place& place) {
  const Cell& cell = place.cell;
  const NameNote* name = may_be_first(place) ? channel.name(place.run.label, cell.segment.path) : nullptr;
  if (name == nullptr) return;
  const auto is_written_over = [&](const File& file) {
    const auto replaces_it = [&](const File& later) {
      return later.checksum() != file.checksum() && !is_stale(cell, later) &&
             later.times.latest < cell.made + kDoubt;
    };
    return is_stale(cell, file) && std::ranges::count(name->uses, file.checksum(), &Use::checksum) == 0 &&
           std::ranges::any_of(name->files, replaces_it);
  };
  std::vector<File> kept;
  std::ranges::remove_copy_if(name->files, std::back_inserter(kept), is_written_over);
  if (kept.size() < name->files.size())
    channel.edit_name(place.run.label, cell.segment.path).files = std::move(kept);
}

const File* overtaken_init(const ChannelDraft& channel, const Place& place) {
  const Run& run = place.run;
  const std::string& path = place.cell.segment.init_path;
  const Run* before = run.parent == 0 && !path.empty() ? life_before(channel, run) : nullptr;
  const NameNote* name = before == nullptr ? nullptr : channel.name(run.label, path);
  if (name == nullptr) return nullptr;
  const Feed* last_feed = find_note(before->feeds, place.path);
  const File* used = last_feed == nullptr ? nullptr : find_note(last_feed->shared, path);
  // The last life's own may have been overtaken too, and so may its copies.
  const auto is_last_lifes = [&](const File& file) {
    const Duration after = file.times.latest - last_progress(*before);
    return after <= 0s ||
           (after <= place.feed.segment / 2 && used != nullptr && used->checksum() == file.checksum() &&
            (used->route != file.route || file.times.latest <= used->times.latest));
  };
  const File* first = nullptr;
  for (const File& file : name->files) {
    if (!is_last_lifes(file) && (first == nullptr || file.times.latest < first->times.latest)) first = &file;
  }
  return first != nullptr && first->times.latest >= run.first_listed &&
                 first->times.latest < run.first_listed + std::min(2 * kDoubt, place.feed.segment / 2)
             ? first
             : nullptr;
}

bool awaits_own_files(ChannelDraft& channel, const Place& place, const File& segment,
                      const Table<File>& shared) {
  const Run& run = place.run;
  if (!may_be_first(place) || has_successor(channel, run)) return false;
  const bool follows_a_process =
      place.sequence() != run.first_sequence || life_before(channel, run) != nullptr;
  if (is_overdue(place, segment)) return !channel.reached(segment.came + patience_of(run));
  const Cell& cell = place.cell;
  const auto is_older_than_its_media = [&](const auto& each) {
    return each.second.times.done + cell.segment.duration + kSlack < cell.made;
  };
  const bool may_be_left_over =
      is_stale(cell, segment) || (follows_a_process && std::ranges::any_of(shared, is_older_than_its_media));
  return may_be_left_over && !channel.reached(cell.listed + kDoubt);
}

}  // namespace tidewave::ingest::named
