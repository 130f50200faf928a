#include "ingest/ledger/keeping.h"

#include <algorithm>

#include "ingest/limits.h"
#include "ingest/paths.h"

namespace tidewave::ingest {
namespace {

// No origin deletes a file so soon after its fact.
constexpr Duration kFresh = 25s;
constexpr Duration kRenewal = kFileMemory / 2;

// Later than a copy or a rendition usually lags.
constexpr Duration kPackedAfter = 40s;
static_assert(kPackedAfter > kFresh);

std::optional<UploadTime> last_bound(const NameNote& name, const File& file) {
  std::optional<UploadTime> bound;
  for (const Use& use : name.uses) {
    if (use.checksum == file.checksum()) bound = std::max(bound.value_or(kLongAgo), use.bound);
  }
  return bound;
}

bool is_in_timeline(const ChannelDraft& channel, const Digest& digest) {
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
void note_long_break(ChannelDraft& channel, const Run& run, const UploadedPlaylist& feed,
                     std::string_view path, Sequence sequence) {
  constexpr Duration kLongest = 5min;
  constexpr Sequence kMost = kMostLasting / 4;
  const Sequence began = feed.tag.value_or(feed.first);
  if (channel.note.retention < kFileMemory ||
      sequence - began > std::min<Sequence>(kMost, kLongest / feed.usual))
    return;
  const auto is_within = [&, track = short_checksum(path)](const Use& use) {
    return use.run == run.id && use.track == track && began <= use.sequence && use.sequence < sequence;
  };
  for (const auto& [key, name] : channel.all<NameNote>(name_key(run.label, ""))) {
    if (!name->at_break && std::ranges::any_of(name->uses, is_within))
      channel.edit_name(key).is_between_breaks = true;
  }
}

// Chooses among one channel's names that are no longer in use.
class Renewal {
 public:
  Renewal(Draft& draft, const std::string& channel)
      : draft_(draft), tables_(draft.committed.tables()), channel_(channel), note_(draft.note_of(channel)) {
    const auto runs = of_channel(tables_.runs, channel);
    for (const auto& [key, run] : runs) {
      const auto has_replaced_it = [&old = run](const auto& each) {
        const Run& other = each.second;
        return other.source == old.source && other.label != old.label && other.fed > old.fed;
      };
      is_replaced_[text_of(run.label)] =
          run.fed + kMostLag < draft.clock && std::ranges::any_of(runs, has_replaced_it);
    }
    for (const auto& [key, feed] : of_channel(tables_.feeds, channel)) {
      const Run* run = find_note(tables_.runs, key.substr(0, key.find('/', channel.size() + 1)));
      if (run == nullptr) continue;
      for (const std::string& path : feed.shared)
        in_force_.insert(channel + '/' + name_key(run->label, path));
      // Another start under its number must pass this name before it can add to the feed.
      newest_.insert(channel + '/' + name_key(run->label, feed.newest_path));
    }
  }

  void renew(const std::vector<std::string_view>& due) {
    std::vector<Candidate> all;
    for (const std::string_view key : due) {
      const NameNote& name = tables_.names.find(key)->second;
      if (in_force_.contains(key) || (newest_.contains(key) && !may_be_named(key, name))) {
        draft_.edits.names[std::string(key)].emplace(name).due = draft_.clock + kFileMemory;
      } else if (may_be_named(key, name)) {
        all.push_back({key, &name});
      }
    }
    if (all.empty()) return;
    for (const auto& [key, name] : of_channel(tables_.names, channel_)) {
      if (name.idle_since && name.due > draft_.clock && !draft_.edits.names.contains(key) &&
          !in_force_.contains(key))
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

  bool may_be_named(std::string_view key, const NameNote& name) const {
    // A replacement that was refused has no bytes, but keeps the content in force from being listed again.
    if (note_ == nullptr || name.files.empty() ||
        (!name.shared && std::ranges::all_of(name.files, &File::released)))
      return false;
    const bool may_return = name.reusable || name.at_break || name.is_between_breaks || name.uses.empty();
    if (!name.shared && (note_->taken_down || !may_return)) return false;
    key.remove_prefix(channel_.size() + 1);
    const std::string_view label = key.substr(0, key.find('/'));
    // A key or a slate may be uploaded long before its encoder starts.
    const bool* is_replaced = find_note(is_replaced_, label);
    return is_replaced == nullptr ? name.uses.empty() : !*is_replaced;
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
  Table<bool> is_replaced_;  // By each label that has a run.
  std::set<std::string, std::less<>> newest_;
  std::set<std::string, std::less<>> in_force_;
};

}  // namespace

bool is_kept(const ChannelNote* channel, const NameNote& name, const File& file, StreamClock now) {
  if (file.released) return false;
  if (name.shared || name.reusable || name.at_break || now < file.came + kFresh) return true;
  const std::optional<UploadTime> bound = last_bound(name, file);
  if (!bound) return channel == nullptr || file.times.done >= channel->cleared;
  return is_kept(channel, {file.object, name.is_between_breaks ? kNever : file.kept_until, *bound}, now);
}

bool is_kept(const ChannelNote* channel, const BoundFile& file, StreamClock now) {
  return now < file.kept_until && channel != nullptr && file.bound >= channel->cleared;
}

bool may_be_packed(const NameNote& name, StreamClock now) {
  const auto is_settled = [&](const File& file) {
    return file.released || (now >= file.came + kFresh && last_bound(name, file));
  };
  return now >= name.due - kFileMemory + kPackedAfter && !name.uses.empty() && !name.idle_since &&
         !name.shared && !name.reusable && !name.at_break && !name.is_between_breaks &&
         std::ranges::all_of(name.files, is_settled);
}

std::vector<BoundFile> bound_files(const NameNote& name) {
  std::vector<BoundFile> files;
  for (const File& file : name.files) {
    const BoundFile each{file.object, std::min(file.kept_until, name.due),
                         last_bound(name, file).value_or(kLongAgo)};
    const auto stands_for_it = [&](const BoundFile& other) {
      return other.object == each.object && other.kept_until >= each.kept_until && other.bound >= each.bound;
    };
    if (!file.released && std::ranges::none_of(files, stands_for_it)) files.push_back(each);
  }
  return files;
}

Duration raised_retention(const ChannelNote* channel, timeline::EventId event) {
  const Duration* raised = channel == nullptr ? nullptr : find_note(channel->retentions, event);
  return raised == nullptr ? 0s : *raised;
}

void release_files(const ChannelNote& channel, NameNote& name, StreamClock now) {
  for (File& file : name.files) file.released = !is_kept(&channel, name, file, now);
}

bool has_bytes_of(const ChannelDraft& channel, const NameNote& name, const File& file) {
  const auto has_its_bytes = [&](const File& each) {
    return each.object.digest == file.object.digest && is_kept(&channel.note, name, each, channel.now());
  };
  return std::ranges::any_of(name.files, has_its_bytes) || is_in_timeline(channel, file.object.digest);
}

void keep_for_retention(const ChannelDraft& channel, NameNote& name, const Digest& digest) {
  for (File& each : name.files) {
    if (each.object.digest != digest) continue;
    each.released = false;
    each.kept_until = channel.now() + std::max(channel.note.retention, kFresh);
  }
}

void note_break(ChannelDraft& channel, const Run& run, const UploadedPlaylist& feed,
                const MediaPlaylist& playlist, Sequence sequence) {
  // The packager may go back to these.
  for (const std::string& path : feed.shared) channel.edit_name(name_key(run.label, path)).at_break = true;
  // The most that a playlist shows of what is already published.
  constexpr Sequence kLongestAd = 12;
  Sequence from = std::max(sequence - 1, playlist.first);
  while (from > playlist.first && from > sequence - kLongestAd && !playlist.at(from).discontinuity) --from;
  if (from == sequence || (!playlist.at(from).discontinuity && from != feed.first)) {
    note_long_break(channel, run, feed, playlist.path, sequence);
    from = sequence;
  }
  for (; from <= sequence; ++from) {
    if (!playlist.at(from).gap)
      channel.edit_name(name_key(run.label, playlist.at(from).path)).at_break = true;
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
