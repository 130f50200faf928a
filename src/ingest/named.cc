#include "ingest/named.h"

#include <algorithm>

#include "ingest/limits.h"
#include "ingest/sources.h"

namespace tidewave::ingest::named {
namespace {

Run& root_of(ChannelDraft& channel, const Arrival& arrival) {
  for (auto& [id, run] : channel.runs) {
    if (run.label == arrival.label && run.parent == 0) return run;
  }
  return add_run(channel, arrival, arrival.label.source);
}

Run& branch_of(ChannelDraft& channel, Run& root, RouteId route) {
  root.active = channel.now();
  const RunId* fork = find_note(root.forks, route);
  Run* run = fork == nullptr ? nullptr : find_note(channel.runs, *fork);
  return run == nullptr ? root : *run;
}

// An init segment or a key may be replaced. A playlist means the last that was sent before it.
std::optional<File> shared_file(const ChannelDraft& channel, const Place& place, std::string_view path) {
  const Run* parent = find_note(channel.runs, place.run.parent);
  const Feed* parents = parent == nullptr ? nullptr : find_note(parent->feeds, place.path);
  const File* best = find_note(place.feed.shared, path);
  if (best == nullptr && parents != nullptr) best = find_note(parents->shared, path);
  if (const NameNote* name = channel.name(place.run.label, path)) {
    const auto is_before = [&](const File& file) { return file.times.sent <= place.cell.sent + kSlack; };
    for (const File& file : name->files) {
      if (best == nullptr || (is_before(file) && (!is_before(*best) || file.times.sent > best->times.sent)))
        best = &file;
    }
  }
  return best == nullptr ? std::nullopt : std::optional(*best);
}

}  // namespace

bool take_file(ChannelDraft& channel, const Arrival& arrival, const std::string& path, File file) {
  Run& root = root_of(channel, arrival);
  file.run = branch_of(channel, root, arrival.route).id;
  const NameNote* name = channel.name(arrival.label, path);
  if (name != nullptr && std::ranges::count(name->files, file.stamp, &File::stamp) > 0) return false;
  const auto differs = [&](const File& known) {
    return known.run == file.run && known.object.digest != file.object.digest;
  };
  if (name != nullptr && !name->shared && std::ranges::any_of(name->files, differs)) {
    Run& fork = add_run(channel, arrival, forked_source(root, arrival.route));
    fork.parent = root.id;
    fork.barred = root.barred;
    file.run = root.forks[arrival.route] = fork.id;
  }
  return note_file(channel, arrival.label, path, file);
}

Run& run_of(ChannelDraft& channel, const Arrival& arrival, const MediaPlaylist& playlist) {
  Run& run = branch_of(channel, root_of(channel, arrival), arrival.route);
  run.feeds.try_emplace(playlist.path);
  return run;
}

void bind(ChannelDraft& channel, const Place& place) {
  const NameNote* name = channel.name(place.run.label, place.cell.segment.path);
  if (name == nullptr) return;
  const auto own = std::ranges::find_if(name->files, [&](const File& file) {
    // A copy that has diverged may still bring a segment from before it did.
    const bool is_parents =
        name->was_published(file.checksum()) && name->was_given_to(place.run.parent, file.checksum());
    return file.run == place.run.id && !is_parents && !is_spent(place, *name, file);
  });
  const File* file = own == name->files.end() ? reused_file(channel, place, *name) : &*own;
  if (file == nullptr) return;
  Table<File> shared;
  for (const std::string_view path : shared_paths(place.cell.segment)) {
    const auto found = shared_file(channel, place, path);
    if (!found) return;
    shared.emplace(path, *found);
  }
  fill(channel, place, *file, shared);
}

}  // namespace tidewave::ingest::named
