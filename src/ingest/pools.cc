#include "ingest/pools.h"

#include <algorithm>

#include "ingest/limits.h"

namespace tidewave::ingest {
namespace {

Senders senders_of(const ChannelDraft& channel, const Label& label, OriginIndex origin) {
  for (const auto& [id, run] : channel.runs) {
    if (const Senders* known = run.label == label ? find_note(run.senders, origin) : nullptr) return *known;
  }
  return {};
}

bool came_twice(const NameNote& name, OriginIndex origin) {
  const File* last = nullptr;
  for (const File& file : name.files) {
    if (origin_of(file.route) != origin) continue;
    if (last != nullptr && last->checksum() == file.checksum() && file.came < last->came + kMostLag)
      return true;
    last = &file;
  }
  return false;
}

// Otherwise each address that has been heard would pass for a copy that has stopped.
void merge_routes(ChannelDraft& channel, Run& run, OriginIndex origin) {
  const auto merge = [&](RouteId& route) {
    route = origin_of(route) == origin ? without_address(route) : route;
  };
  const auto merge_files = [&](std::string_view path) {
    if (channel.name(run.label, path) == nullptr) return;
    for (File& file : channel.edit_name(run.label, path).files) merge(file.route);
  };
  for (auto& [path, feed] : run.feeds) {
    for (const auto& [old, playlist] : std::exchange(feed.newest, {})) {
      RouteId route = old;
      merge(route);
      PlaylistSummary& newest = feed.newest.try_emplace(route, playlist).first->second;
      if (newest.times.sent < playlist.times.sent) newest = playlist;
    }
    for (auto& [shared, file] : feed.shared) {
      merge(file.route);
      merge_files(shared);
    }
    for (auto& [position, cell] : feed.cells) {
      merge(cell.route);
      if (cell.is_whole()) continue;
      merge_files(cell.segment.path);
      std::ranges::for_each(shared_paths(cell.segment), merge_files);
    }
  }
}

}  // namespace

RouteId route_in(const ChannelDraft& channel, const Label& label, RouteId route) {
  return senders_of(channel, label, origin_of(route)).are_one ? without_address(route) : route;
}

void note_pool(ChannelDraft& channel, const Run& run, RouteId route, const MediaPlaylist& playlist) {
  const OriginIndex origin = origin_of(route);
  const auto is_ahead = [&](const auto& each) {
    return each.first != route && origin_of(each.first) == origin && each.second.next > playlist.next();
  };
  bool has_copies = std::ranges::any_of(run.feeds.at(playlist.path).newest, is_ahead);
  int from_others = 0;
  std::set<RouteId> routes{route};
  for (const ListedSegment& segment : playlist.segments) {
    const NameNote* name = channel.name(run.label, segment.path);
    if (name == nullptr || name->reusable) continue;
    has_copies |= came_twice(*name, origin);
    const File* last = nullptr;
    for (const File& file : name->files) {
      if (origin_of(file.route) == origin && (last == nullptr || last->route != route)) last = &file;
    }
    if (last == nullptr || last->route == route) continue;
    ++from_others;
    routes.insert(last->route);
  }
  // A playlist may list only one segment.
  for (const auto& [other, newest] : run.feeds.at(playlist.path).newest) {
    if (from_others > 0 && origin_of(other) == origin) routes.insert(other);
  }
  const Senders before = senders_of(channel, run.label, origin);
  const StreamClock doubled = has_copies ? channel.now() : before.doubled;
  // Of two copies, one may lose a segment, and its playlist overtake the next.
  const bool seems_one = before.are_one || from_others > 2 || routes.size() > 2;
  const Senders senders{seems_one && doubled + kMostLag < channel.now(), doubled};
  if (senders == Senders{}) return;
  for (auto& [id, each] : channel.runs) {
    if (each.label != run.label) continue;
    each.senders[origin] = senders;
    if (senders.are_one && !before.are_one) merge_routes(channel, each, origin);
  }
}

}  // namespace tidewave::ingest
