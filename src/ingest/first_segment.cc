#include "ingest/first_segment.h"

#include <algorithm>

#include "ingest/going_back.h"
#include "ingest/limits.h"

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

bool follows_a_process(const ChannelDraft& channel, const Place& place) {
  const auto is_earlier = [&](const auto& each) {
    return each.first < place.run.id && each.second.label == place.run.label;
  };
  return place.sequence() != place.run.first_sequence || std::ranges::any_of(channel.runs, is_earlier);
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

bool awaits_own_files(ChannelDraft& channel, const Place& place, const File& segment,
                      const Table<File>& shared) {
  if (!may_be_first(place)) return false;
  if (is_overdue(place, segment)) return !channel.reached(segment.came + patience_of(place.run));
  const Cell& cell = place.cell;
  const auto is_older_than_its_media = [&](const auto& each) {
    return each.second.times.done + cell.segment.duration + kSlack < cell.made;
  };
  const bool may_be_left_over =
      is_stale(cell, segment) ||
      (follows_a_process(channel, place) && std::ranges::any_of(shared, is_older_than_its_media));
  return may_be_left_over && !channel.reached(cell.listed + kDoubt);
}

}  // namespace tidewave::ingest::named
