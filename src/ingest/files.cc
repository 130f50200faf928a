#include "ingest/files.h"

#include <algorithm>
#include <bit>

#include "ingest/limits.h"
#include "ingest/rivals.h"

namespace tidewave::ingest {
namespace {

using timeline::Object;

// How many restarts behind a copy may be and still be recognised.
constexpr std::size_t kMostVersions = 16;

// The unspent upload that the origin had under the name at that time.
const Upload* unspent_by(const FileNote& file, OriginIndex origin, StreamClock time) {
  const auto& last = file.uploads[origin];
  if (!last || last->spent) return nullptr;
  if (last->last_came() <= time) return &*last;
  const auto before = file.displaced.find(origin);
  return before != file.displaced.end() && before->second.last_came() <= time ? &before->second : nullptr;
}

// An awaited segment, with the means to find its files.
class Finder {
 public:
  Finder(const ChannelDraft& channel, const TrackNote& track, const Awaited& awaited)
      : channel_(channel), track_(track), awaited_(awaited) {}

  // An init segment or a key is sent once, perhaps long before, and perhaps to another origin.
  std::optional<Object> shared(const std::string& path) const {
    if (const auto pinned = awaited_.pinned.find(path); pinned != awaited_.pinned.end())
      return pinned->second;
    if (const FileNote* file = channel_.file(path)) {
      if (const Object* opening = opened_the_run(*file)) return *opening;
      if (const Upload* upload = replacement(*file)) return upload->object;
      if (!file->versions.empty()) return file->versions.back().object;
    }
    for (const TrackNote& track : channel_.tracks) {
      if (const auto kept = track.shared_files.find(path); kept != track.shared_files.end())
        return kept->second;
    }
    return std::nullopt;
  }

  // What has come under the name since is the next take's.
  StreamClock cutoff(const FileNote& file) const {
    return std::min(latest(file), std::max(track_.copies[awaited_.origin].heard, track_.fed));
  }

  bool follows_break() const { return awaited_.segment.discontinuity || track_.opening; }

 private:
  // Each copy sends a run's files before its segments, so the order in which bytes first came is the
  // packager's, however the copies lag, retry and interleave.
  const Object* opened_the_run(const FileNote& file) const {
    if (!follows_break()) return nullptr;
    const OriginIndex own = awaited_.came_to;
    const bool has_copies =
        file.versions.empty() || has_rival(channel_, track_, own) || is_astray(channel_, track_, own);
    const auto rank = [&](const Seen& seen) {
      const bool is_own = seen.came_to[own] > 0s && !file.has_version(seen.checksum);
      return seen.first_came + (is_own ? kDoubt : 0s);
    };
    const Seen* last = nullptr;
    for (const Seen& seen : file.seen) {
      if (seen.first_came > awaited_.came || seen.first_came + 2 * track_.silence() < awaited_.came) continue;
      if (last == nullptr || rank(seen) > rank(*last)) last = &seen;
    }
    if (last == nullptr || !last->object) return nullptr;
    // It may be another packager's.
    if (last->came_to[own] == 0s && has_copies) return nullptr;
    // The packager may have gone back to an earlier run's settings.
    const Upload* again = unspent_by(file, own, awaited_.came);
    const bool went_back = again != nullptr && again->novelty == Upload::Novelty::kRepeat &&
                           last->came_to[own] > 0s && again->clock > last->came_to[own];
    return went_back ? &again->object : &*last->object;
  }

  // A file that came well after the segment is its own only if none came before it.
  StreamClock latest(const FileNote& file) const {
    const bool has_earlier = (!follows_break() && !file.versions.empty()) ||
                             std::ranges::any_of(kEveryOrigin, [&](OriginIndex at) {
                               return unspent_by(file, at, awaited_.came) != nullptr;
                             });
    return awaited_.came > 0s && has_earlier ? awaited_.came + kMostOvertaking : StreamClock::max();
  }

  // Within a take: what came before the segment, or else between it and its playlist.
  const Upload* rotation(const FileNote& file) const {
    const OriginIndex own = awaited_.came > 0s ? awaited_.came_to : awaited_.origin;
    const StreamClock came = awaited_.came > 0s ? awaited_.came : latest(file);
    for (const StreamClock time : {came, std::min(latest(file), awaited_.listed)}) {
      const Upload* upload = unspent_by(file, own, time);
      if (upload == nullptr || upload->clock < track_.began + kMostOvertaking) continue;
      // Published bytes are a stale request, unless the packager changes the file as it goes.
      const bool returns = file.rotates && upload->novelty == Upload::Novelty::kRepeat &&
                           upload->clock >= file.versions.back().accepted &&
                           !file.is_newest(upload->object.digest);
      if (upload->is_new() || returns) return upload;
    }
    return nullptr;
  }

  // Another origin's bytes may be another packager's, so they replace good ones only at a break.
  const Upload* replacement(const FileNote& file) const {
    if (!file.versions.empty() && !follows_break()) return rotation(file);
    const Upload* best = unspent_by(file, awaited_.origin, latest(file));
    // The last that came before the segment. Of two copies that came together, the listing origin's.
    const bool has_copies = file.versions.empty() || track_.copies[awaited_.origin].whole;
    const auto is_recent = [&](const Upload* upload) {
      return upload != nullptr && cutoff(file) < upload->last_came() + 2 * track_.silence();
    };
    // Beside new bytes, published ones are a stale request.
    const bool has_new = std::ranges::any_of(kEveryOrigin, [&](OriginIndex at) {
      const Upload* upload = unspent_by(file, at, cutoff(file));
      return is_recent(upload) && upload->is_new() && !is_astray(channel_, track_, at);
    });
    if (best != nullptr && !best->is_new() && has_new && !has_copies) best = nullptr;
    StreamClock best_came =
        best == nullptr ? StreamClock::min() : best->last_came() + (has_copies ? track_.moment() : 0s);
    const bool has_own = is_recent(best);
    for (const OriginIndex other : kEveryOrigin) {
      const Upload* upload = unspent_by(file, other, latest(file));
      if (upload == nullptr || upload->last_came() <= best_came || is_astray(channel_, track_, other))
        continue;
      const bool is_behind =
          !upload->is_new() && (has_own || has_new || lag_of(channel_, track_, other) > 0s);
      if (!file.versions.empty() && (is_behind || upload->last_came() > cutoff(file))) continue;
      best = upload;
      best_came = upload->last_came();
    }
    return best;
  }

  const ChannelDraft& channel_;
  const TrackNote& track_;
  const Awaited& awaited_;
};

std::vector<Version>::iterator find_version(FileNote& file, const Digest& digest) {
  return std::ranges::find(file.versions, digest,
                           [](const Version& version) { return version.object.digest; });
}

std::vector<std::string> shared_paths(const ListedSegment& segment) {
  std::vector<std::string> paths{segment.init_path};
  for (const auto* keys : {&segment.init_keys, &segment.keys}) {
    for (const ListedKey& key : *keys) paths.push_back(key.path);
  }
  std::erase(paths, "");
  return paths;
}

void note_published(FileNote& file, const Object& object, StreamClock now) {
  Version version{.object = object, .accepted = now};
  if (const auto known = find_version(file, object.digest); known != file.versions.end()) {
    version.received_by = known->received_by;
    file.versions.erase(known);
  }
  for (OriginIndex origin = 0; origin < kOrigins; ++origin) {
    auto& upload = file.uploads[origin];
    if (!upload || upload->object.digest != object.digest) continue;
    upload->spent = true;
    version.received_by |= 1 << origin;
  }
  if (file.versions.size() == kMostVersions) file.versions.erase(file.versions.begin());
  file.versions.push_back(version);
}

void note_place(FileNote& file, const TrackNote& track, const ListedSegment& segment, Sequence sequence) {
  file.take = track.take;
  file.sequence = sequence;
  file.date = segment.date;
}

// Remembers the bytes for as long as a delayed request could bring them again.
Seen note_seen(FileNote& file, const Object& object, OriginIndex origin, StreamClock now) {
  std::erase_if(file.seen,
                [&](const Seen& each) { return std::ranges::max(each.came_to) + kMostDelay < now; });
  auto seen = std::ranges::find(file.seen, object.digest.prefix(), &Seen::checksum);
  if (seen == file.seen.end()) {
    if (file.seen.size() == kMostVersions) file.seen.erase(file.seen.begin());
    seen = file.seen.insert(file.seen.end(),
                            {.checksum = object.digest.prefix(), .first_came = now, .object = object});
  }
  if (now < seen->first_came + kDoubt) seen->came_at_once |= 1 << origin;
  seen->came_to[origin] = now;
  return *seen;
}

void note_lag(Lag& lag, const Seen& seen, OriginIndex origin, StreamClock now) {
  const unsigned others = seen.came_at_once & ~(1U << origin);
  if (others == 0) return;
  const Duration behind = now - seen.first_came;
  if (std::popcount(others) < kOrigins - 1 || others != seen.came_at_once) {
    lag.behind = std::min(lag.behind, behind);
    return;
  }
  if (lag.seen == 0s || now >= lag.seen + kMostLag) lag = {.since = seen.first_came};
  lag = {behind, now, lag.since, lag.is_sure || seen.first_came >= lag.since + kMostOvertaking};
}

// A stale request does not displace new bytes that are waiting for their playlist.
bool keeps_its_place(const Upload& before, const Upload& upload, StreamClock now) {
  const bool is_stale = !upload.is_new() || upload.clock < before.clock;
  return is_stale && before.is_new() && now < before.clock + kPatience;
}

// Makes `object` the bytes for a shared name, in place of all that had come by `cutoff`.
void adopt(ChannelDraft& channel, const std::string& path, const Object& object, StreamClock cutoff) {
  const FileNote* before = channel.file(path);
  const auto is_replaced = [&](const std::optional<Upload>& upload) {
    return upload && !upload->spent && upload->last_came() <= cutoff;
  };
  if (before->is_newest(object.digest) && std::ranges::none_of(before->uploads, is_replaced)) return;
  FileNote& file = channel.edit_file(path);
  note_published(file, object, channel.now());
  file.shared = true;
  file.displaced.clear();
  for (auto& upload : file.uploads) {
    if (upload && is_replaced(upload)) upload->spent = true;
  }
}

Object as(timeline::Format format, Object object) {
  object.format = format;
  return object;
}

timeline::Decoding decoding_of(const ListedSegment& segment, const std::map<std::string, Object>& files) {
  const auto keys = [&](const std::vector<ListedKey>& listed) {
    std::vector<timeline::Key> all;
    for (const ListedKey& key : listed) {
      all.push_back({key.attributes});
      if (!key.path.empty()) all.back().stored = as(timeline::Format::kKey, files.at(key.path));
    }
    return all;
  };
  timeline::Decoding decoding{.init_keys = keys(segment.init_keys), .keys = keys(segment.keys)};
  if (!segment.init_path.empty()) {
    const bool mp4 = segment.format == timeline::Format::kMp4;
    decoding.init = as(mp4 ? timeline::Format::kInit : segment.format, files.at(segment.init_path));
  }
  return decoding;
}

}  // namespace

bool note_upload(ChannelDraft& channel, const Uploaded& uploaded, const Stamp& stamp) {
  if (const FileNote* known = channel.file(uploaded.path)) {
    const auto& before = known->uploads[stamp.origin];
    if (before && !stamp.follows(before->stamp)) return false;
  }
  FileNote& file = channel.edit_file(uploaded.path);
  Upload upload{uploaded.object, stamp, channel.now()};
  if (const Seen* known = file.find_seen(uploaded.object.digest))
    upload.had_before = known->came_to[stamp.origin];
  const Seen seen = note_seen(file, uploaded.object, stamp.origin, channel.now());
  if (const auto version = find_version(file, uploaded.object.digest); version != file.versions.end()) {
    upload.novelty =
        version->was_received_by(stamp.origin) ? Upload::Novelty::kRepeat : Upload::Novelty::kEcho;
    version->received_by |= 1 << stamp.origin;
  } else if (file.came_late == uploaded.object.digest) {
    upload.novelty = Upload::Novelty::kEcho;
  } else if (seen.first_came < channel.now()) {
    upload.repeated = std::exchange(upload.clock, seen.first_came);
  }
  if (upload.novelty != Upload::Novelty::kRepeat && !file.shared)
    note_lag(channel.note.lags[stamp.origin], seen, stamp.origin, channel.now());
  auto& before = file.uploads[stamp.origin];
  if (before && !before->spent && !file.shared) {
    if (keeps_its_place(*before, upload, channel.now())) return true;
    // A request that is sent again says no more than it did the first time.
    if (before->object == upload.object && !before->is_new()) {
      upload.novelty = before->novelty;
      upload.had_before = before->had_before;
    }
  }
  if (before && !before->spent && before->object.digest != upload.object.digest)
    file.displaced[stamp.origin] = *before;
  before = upload;
  return true;
}

const Upload* unspent(const TrackNote& track, const FileNote& file, OriginIndex origin) {
  const auto& upload = file.uploads[origin];
  // Bytes that a take has been missing are its own, however closely the next take follows them.
  const StreamClock earliest = track.began + (file.missed && track.began > 0s ? kMostOvertaking : 0s);
  if (!upload || upload->spent) return nullptr;
  return upload->clock >= earliest || (track.replays && upload->repeated >= earliest) ? &*upload : nullptr;
}

bool may_be_remade(const TrackNote& track, const Upload& upload) {
  return upload.novelty == Upload::Novelty::kRepeat && upload.had_before <= track.fed &&
         upload.clock >= std::max(track.fed, upload.had_before + kDoubt);
}

std::optional<std::string> lacking(const ChannelDraft& channel, const TrackNote& track,
                                   const Awaited& awaited) {
  if (!awaited.bytes) return awaited.segment.path;
  const Finder finder(channel, track, awaited);
  for (const std::string& path : shared_paths(awaited.segment)) {
    if (!finder.shared(path)) return path;
  }
  return std::nullopt;
}

bool needs(const ListedSegment& segment, const std::string& path) {
  const auto is_in = [&](const auto& keys) { return std::ranges::count(keys, path, &ListedKey::path) > 0; };
  return segment.init_path == path || is_in(segment.keys) || is_in(segment.init_keys);
}

void pin(const ChannelDraft& channel, TrackNote& track, const std::string& path) {
  for (auto& [sequence, awaited] : track.awaited) {
    // After a break, the playlist may have overtaken the file as well as the segment.
    const Finder finder(channel, track, awaited);
    if (!needs(awaited.segment, path) || (!awaited.bytes && finder.follows_break())) continue;
    if (const auto object = finder.shared(path)) awaited.pinned[path] = *object;
  }
}

timeline::AddSegment spend(ChannelDraft& channel, TrackNote& track, const Awaited& awaited) {
  const ListedSegment& segment = awaited.segment;
  const Finder finder(channel, track, awaited);
  const Object object = as(segment.format, awaited.bytes.value_or(Object{}));
  std::map<std::string, Object> shared;
  for (const std::string& path : shared_paths(segment)) shared[path] = finder.shared(path).value_or(Object{});
  for (const auto& [path, bytes] : shared) {
    const FileNote* file = channel.file(path);
    if (file == nullptr) continue;
    const bool breaks = finder.follows_break() && !awaited.pinned.contains(path);
    const bool rotates = !finder.follows_break() && file->shared && !file->is_newest(bytes.digest);
    adopt(channel, path, bytes, breaks ? finder.cutoff(*file) : StreamClock());
    if (rotates) channel.edit_file(path).rotates = true;
  }
  track.shared_files = std::move(shared);
  track.opening = false;
  return {.object = object,
          .duration = segment.duration,
          .date = segment.date,
          .decoding = decoding_of(segment, track.shared_files),
          .markers = segment.markers};
}

void note_accepted(ChannelDraft& channel, const TrackNote& track, const ListedSegment& segment,
                   Sequence sequence, const Object& bytes) {
  FileNote& file = channel.edit_file(segment.path);
  note_published(file, bytes, channel.now());
  note_place(file, track, segment, sequence);
  file.missed = false;
}

void note_missed(ChannelDraft& channel, const TrackNote& track, const ListedSegment& segment,
                 Sequence sequence, const std::optional<Object>& bytes) {
  FileNote& file = channel.edit_file(segment.path);
  note_place(file, track, segment, sequence);
  file.missed = true;
  file.came_late.reset();
  if (!bytes) return;
  if (file.is_newest(bytes->digest)) file.versions.pop_back();
  file.came_late = bytes->digest;
}

void note_late(ChannelDraft& channel, const std::string& path, const Digest& digest) {
  FileNote& file = channel.edit_file(path);
  file.came_late = digest;
  for (auto& upload : file.uploads) {
    if (upload && upload->object.digest == digest) upload->spent = true;
  }
}

void discard_upload(ChannelDraft& channel, const std::string& path, OriginIndex origin) {
  const FileNote* file = channel.file(path);
  if (file == nullptr) return;
  if (const auto& upload = file->uploads[origin]; !upload || upload->spent) return;
  if (auto& upload = channel.edit_file(path).uploads[origin]) upload->spent = true;
}

}  // namespace tidewave::ingest
