#include "ingest/keeping.h"

#include <algorithm>

#include "ingest/limits.h"
#include "ingest/paths.h"

namespace tidewave::ingest {
namespace {

// No origin deletes a file so soon after its fact.
constexpr Duration kFresh = 25s;
// Shorter than a fence lasts, so that each is seen.
constexpr Duration kRenewal = kFileMemory / 2;

bool is_in_timeline(ChannelDraft& channel, const Digest& digest) {
  bool found = false;
  std::size_t objects = 0;
  channel.for_each_published([&](const timeline::Object& object) {
    found |= object.digest == digest;
    ++objects;
  });
  channel.count_work(objects / 64);
  return found;
}

// Marks the segments since the playlist's last discontinuity, if they are few enough to be an ad.
void note_long_break(ChannelDraft& channel, const Run& run, const MediaPlaylist& playlist,
                     Sequence sequence) {
  constexpr Duration kLongest = 5min;
  constexpr Sequence kMost = kMostLasting / 4;
  const timeline::Event* event = channel.event();
  const Duration raised = event == nullptr ? 0s : raised_retention(&channel.note, event->id);
  if (std::max(channel.note.policy.retention, raised) < kFileMemory) return;
  const Sequence oldest = sequence - std::min<Sequence>(kMost, kLongest / longest_segment(playlist));
  const std::uint32_t track = short_checksum(playlist.path);
  std::map<Sequence, std::string> keys;
  std::optional<Sequence> began;
  if (!run.tagged && run.first_sequence >= oldest) began = run.first_sequence;
  channel.for_each_name([&](std::string_view key, const NameNote& name) {
    for (const Use& use : name.uses) {
      if (use.track != track || (use.run != run.id && use.run != run.continues) || use.sequence < oldest ||
          use.sequence >= sequence)
        continue;
      if (name.at_break) began = std::max(began, std::optional(use.sequence));
      if (!name.at_break && !name.is_in_ring) keys[use.sequence] = key;
    }
  });
  for (auto at = began ? keys.lower_bound(*began) : keys.end(); at != keys.end(); ++at)
    channel.edit_name(at->second).is_between_breaks = true;
}

// Chooses among one channel's names that are no longer in use.
class Renewal {
 public:
  Renewal(Draft& draft, const std::string& channel)
      : draft_(draft), tables_(draft.committed.tables()), channel_(channel), note_(draft.note_of(channel)) {
    for (const auto& [key, run] : of_channel(tables_.runs, channel)) labels_.insert(text_of(run.label));
  }

  void renew(const std::vector<std::string_view>& due) {
    std::vector<Candidate> all;
    for (const std::string_view key : due) {
      const NameNote& name = tables_.names.find(key)->second;
      if (may_be_named(key, name)) all.push_back({key, &name});
    }
    if (all.empty()) return;
    for (const auto& [key, name] : of_channel(tables_.names, channel_)) {
      if (name.idle_since && name.due > draft_.clock && !draft_.edits.names.contains(key))
        all.push_back({key, &name});
    }
    std::ranges::stable_sort(all, std::greater(), &Candidate::worth);
    std::size_t count = 0;
    std::uint64_t bytes = 0;
    for (const Candidate& each : all) {
      const bool fits = count < kMostLasting && bytes + each.size() <= kLargestLasting;
      count += fits ? 1 : 0;
      bytes += fits ? each.size() : 0;
      const bool is_due = each.name->due <= draft_.clock;
      if (fits && is_due) extend(each);
      if (!fits && !is_due) draft_.edits.names[std::string(each.key)].reset();
    }
  }

 private:
  struct Candidate {
    std::string_view key;
    const NameNote* name = nullptr;

    StreamClock idle_since() const { return name->idle_since.value_or(name->due - kFileMemory); }
    // A packager may send a key, or an image that no playlist lists, with every segment.
    std::tuple<bool, bool, bool, StreamClock> worth() const {
      return {name->reusable || name->at_break, !name->is_between_breaks, !name->shared, idle_since()};
    }
    std::uint64_t size() const {
      std::map<Digest, std::uint32_t> sizes;
      for (const File& file : name->files) {
        if (!file.released) sizes[file.object.digest] = file.object.size;
      }
      std::uint64_t sum = 0;
      for (const auto& [digest, each] : sizes) sum += each;
      return sum;
    }
  };

  bool may_be_named(std::string_view key, const NameNote& name) {
    // A replacement that was refused has no bytes, but keeps the content in force from being listed again.
    if (note_ == nullptr || name.files.empty() ||
        (!name.shared && std::ranges::all_of(name.files, &File::released)))
      return false;
    const bool may_return = name.reusable || name.at_break || name.is_between_breaks || name.uses.empty();
    if (!name.shared && (note_->taken_down || !may_return)) return false;
    key.remove_prefix(channel_.size() + 1);
    const std::string_view label = key.substr(0, key.find('/'));
    const File& file = name.files.back();
    if (file.run != 0) return labels_.contains(label);
    // An unnamed run's files are not the next process's, and the proof of a restart is soon forgotten.
    const auto [restart, is_new] = restarts_.try_emplace({label, file.route});
    if (is_new) restart->second = last_restart(label.substr(label.empty() ? 0 : 1), file.route);
    return restart->second <= file.times.sent + kMostLag;
  }

  UploadTime last_restart(std::string_view label, RouteId route_id) const {
    const auto source_of = [&](RouteId id) {
      const Route* route = find_note(tables_.routes, fmt::format("{}/{}/{}", channel_, label, id));
      return route == nullptr ? label : std::string_view(route->source);
    };
    const auto* fences = find_note(tables_.fences, fmt::format("{}/{}", channel_, label));
    UploadTime last = kLongAgo;
    if (fences == nullptr) return last;
    for (const Fence& fence : *fences) {
      const NameNote* name = find_note(tables_.names, name_key(channel_, {std::string(label)}, fence.path));
      if ((name == nullptr || !name->shared) && source_of(fence.later.route) == source_of(route_id))
        last = std::max(last, fence.later.sent);
    }
    return last;
  }

  void extend(const Candidate& each) {
    NameNote& name = draft_.edits.names[std::string(each.key)].emplace(*each.name);
    name.idle_since = each.idle_since();
    name.due = draft_.clock + kRenewal;
  }

  Draft& draft_;
  const Tables<Table>& tables_;
  const std::string& channel_;
  const ChannelNote* const note_;
  std::set<std::string, std::less<>> labels_;
  std::map<std::pair<std::string_view, RouteId>, UploadTime> restarts_;
};

}  // namespace

bool is_kept(const ChannelNote* channel, const NameNote& name, const File& file, StreamClock now) {
  if (file.released) return false;
  if (name.shared || name.reusable || name.at_break || now < file.came + kFresh) return true;
  std::optional<UploadTime> given;
  for (const Use& use : name.uses) {
    if (use.checksum == file.checksum()) given = std::max(given.value_or(kLongAgo), use.given);
  }
  if (!given) return channel == nullptr || file.times.done >= channel->cleared;
  return (now < file.kept_until || name.is_between_breaks) && channel != nullptr &&
         *given >= channel->keeps_from;
}

Duration raised_retention(const ChannelNote* channel, timeline::EventId event) {
  const Duration* raised = channel == nullptr ? nullptr : find_note(channel->retentions, event);
  return raised == nullptr ? 0s : *raised;
}

void release_files(const ChannelNote& channel, NameNote& name, StreamClock now) {
  for (File& file : name.files) file.released = !is_kept(&channel, name, file, now);
}

bool has_bytes_of(ChannelDraft& channel, const Label& label, std::string_view path, const File& file) {
  const NameNote* name = channel.name(label, path);
  const auto has_its_bytes = [&](const File& each) {
    return each.object.digest == file.object.digest && is_kept(&channel.note, *name, each, channel.now());
  };
  if (name != nullptr && std::ranges::any_of(name->files, has_its_bytes)) return true;
  for (const auto& [id, run] : channel.runs) {
    for (const auto& [playlist, feed] : run.feeds) {
      const File* in_force = find_note(feed.shared, path);
      if (in_force != nullptr && in_force->object.digest == file.object.digest) return true;
    }
  }
  return is_in_timeline(channel, file.object.digest);
}

const File* file_in_force(const ChannelDraft& channel, const Label& label, std::string_view path) {
  const File* newest = nullptr;
  for (const auto& [id, run] : channel.runs) {
    for (const auto& [playlist, feed] : run.feeds) {
      const File* file = run.label == label ? find_note(feed.shared, path) : nullptr;
      newest = file == nullptr ? newest : file;
    }
  }
  return newest;
}

void keep_for_retention(const ChannelDraft& channel, NameNote& name, const File& file) {
  const timeline::Event* event = channel.event();
  const Duration raised = event == nullptr ? 0s : raised_retention(&channel.note, event->id);
  for (File& each : name.files) {
    if (each.object.digest != file.object.digest) continue;
    each.released = false;
    each.kept_until = channel.now() + std::max({channel.note.policy.retention, raised, kFresh});
  }
}

void put_in_force(ChannelDraft& channel, const Place& place, const Table<File>& in_force) {
  for (const auto& [path, file] : place.feed.shared) {
    const NameNote* known = channel.name(place.run.label, path);
    if (in_force.contains(path) ||
        (known != nullptr && !known->files.empty() && !place.cell.segment.discontinuity))
      continue;
    NameNote& name = channel.edit_name(place.run.label, path);
    if (name.files.empty()) name.files.emplace_back(file).released = false;
    name.shared = true;
    name.at_break |= place.cell.segment.discontinuity;
  }
  place.feed.shared = in_force;
}

void note_break(ChannelDraft& channel, const Run& run, const MediaPlaylist& playlist, Sequence sequence) {
  // The most that a playlist shows of what is already published.
  constexpr Sequence kLongestAd = 12;
  Sequence from = std::max(sequence - 1, playlist.first);
  while (from > playlist.first && from > sequence - kLongestAd && !playlist.at(from).discontinuity) --from;
  if (from == sequence || (!playlist.at(from).discontinuity && from != run.first_sequence)) {
    note_long_break(channel, run, playlist, sequence);
    from = sequence;
  }
  for (; from <= sequence; ++from) {
    if (!playlist.at(from).gap) channel.edit_name(run.label, playlist.at(from).path).at_break = true;
  }
}

void renew_names(Draft& draft) {
  Table<std::vector<std::string_view>> by_channel;
  for (const auto& [due, key] : draft.committed.names_due()) {
    if (due > draft.clock) break;
    if (!draft.edits.names.contains(key)) by_channel[key.substr(0, key.find('/'))].emplace_back(key);
  }
  for (const auto& [channel, keys] : by_channel) Renewal(draft, channel).renew(keys);
}

}  // namespace tidewave::ingest
