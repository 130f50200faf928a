#include "ingest/files.h"

#include <algorithm>

#include "ingest/evidence.h"

namespace tidewave::ingest {
namespace {

using timeline::Object;

// How many restarts behind a copy may be and still be recognised.
constexpr std::size_t kMostVersions = 8;
// A playlist follows its segment within this time.
constexpr Duration kJustCome = 1s;

// An awaited segment, with the means to find its files.
class Finder {
 public:
  Finder(const ChannelDraft& channel, const TrackNote& track, const Awaited& awaited)
      : channel_(channel), track_(track), awaited_(awaited) {}

  // Bytes that were published before are most likely a stray from an earlier take, and so are those that came
  // long before their listing. Otherwise the origin that received the listing knows best.
  const Upload* segment() const {
    const FileNote* file = channel_.file(awaited_.segment.path);
    const Upload* best = nullptr;
    std::tuple<bool, bool, StreamClock> best_rank;
    for (OriginIndex origin = 0; file != nullptr && origin < kOrigins; ++origin) {
      const Upload* upload = unspent(track_, *file, origin);
      if (upload == nullptr) continue;
      // A restart at this origin casts no doubt on what came before the end marker.
      const bool came_before_end =
          origin == awaited_.origin && track_.ended && upload->clock <= *track_.ended;
      if (!came_before_end && is_astray(channel_, track_, origin)) continue;
      const bool is_new = upload->novelty == Upload::Novelty::kNew;
      const bool came_with_listing =
          origin == awaited_.origin && upload->clock + track_.silence() > awaited_.listed;
      if (!is_new && !track_.replays && !(came_with_listing && upload->novelty == Upload::Novelty::kRepeat))
        continue;
      const std::tuple rank(is_new, came_with_listing, upload->clock);
      if (best != nullptr && rank <= best_rank) continue;
      best = upload;
      best_rank = rank;
    }
    return best;
  }

  // An init segment or a key is sent once, perhaps long before, and perhaps to another origin.
  std::optional<Object> shared(const std::string& path) const {
    if (const FileNote* file = channel_.file(path)) {
      if (const Upload* upload = replacement(*file)) return upload->object;
      if (!file->versions.empty()) return file->versions.back().object;
    }
    for (const TrackNote& track : channel_.tracks) {
      if (const auto kept = track.shared_files.find(path); kept != track.shared_files.end())
        return kept->second;
    }
    return std::nullopt;
  }

 private:
  // Another origin's bytes may be another packager's, so they replace good ones only at a break.
  const Upload* replacement(const FileNote& file) const {
    const auto& own = file.uploads[awaited_.origin];
    if (own && !own->spent && (own->novelty != Upload::Novelty::kEcho || track_.opening)) return &*own;
    if (!file.versions.empty() && !awaited_.segment.discontinuity && !track_.opening) return nullptr;
    const Upload* newest = nullptr;
    for (OriginIndex origin = 0; origin < kOrigins; ++origin) {
      const auto& upload = file.uploads[origin];
      if (!upload || upload->spent || is_astray(channel_, track_, origin)) continue;
      if (newest == nullptr || upload->clock > newest->clock) newest = &*upload;
    }
    return newest;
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

void note_published(FileNote& file, const Object& object) {
  Version version{object};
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

// Makes `object` the bytes for a shared name, in place of all that have come so far.
void adopt(ChannelDraft& channel, const std::string& path, const Object& object) {
  const FileNote* before = channel.file(path);
  if (before == nullptr || before->is_newest(object.digest)) return;
  FileNote& file = channel.edit_file(path);
  note_published(file, object);
  file.shared = true;
  for (auto& upload : file.uploads) {
    if (upload) upload->spent = true;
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
  if (const auto version = find_version(file, uploaded.object.digest); version != file.versions.end()) {
    upload.novelty =
        version->was_received_by(stamp.origin) ? Upload::Novelty::kRepeat : Upload::Novelty::kEcho;
    version->received_by |= 1 << stamp.origin;
  } else if (file.came_late == uploaded.object.digest) {
    upload.novelty = Upload::Novelty::kEcho;
  }
  if (file.missed && !file.came_late && upload.novelty != Upload::Novelty::kEcho)
    file.came_late = uploaded.object.digest;
  file.uploads[stamp.origin] = upload;
  return true;
}

bool is_astray(const ChannelDraft& channel, const TrackNote& track, OriginIndex origin) {
  const Copy& copy = track.copies[origin];
  if (!copy.astray || channel.now() >= copy.heard + 3 * track.silence()) return false;
  // If the take has gone on and no copy has all of it, the packager roams, and the straggler was one request.
  return copy.standing != Copy::Standing::kStraggling || track.advanced <= *copy.astray ||
         has_rival(channel, track, origin);
}

const Upload* unspent(const TrackNote& track, const FileNote& file, OriginIndex origin) {
  const auto& upload = file.uploads[origin];
  const StreamClock earliest = std::max(track.began, track.copies[origin].trusted_from);
  return upload && !upload->spent && upload->clock >= earliest ? &*upload : nullptr;
}

std::optional<std::string> lacking(const ChannelDraft& channel, const TrackNote& track,
                                   const Awaited& awaited) {
  const Finder finder(channel, track, awaited);
  if (finder.segment() == nullptr) return awaited.segment.path;
  for (const std::string& path : shared_paths(awaited.segment)) {
    if (!finder.shared(path)) return path;
  }
  return std::nullopt;
}

timeline::AddSegment spend(ChannelDraft& channel, TrackNote& track, const Awaited& awaited) {
  const ListedSegment& segment = awaited.segment;
  const Finder finder(channel, track, awaited);
  const Object object = as(segment.format, finder.segment()->object);
  std::map<std::string, Object> shared;
  for (const std::string& path : shared_paths(segment)) shared[path] = finder.shared(path).value_or(Object{});
  for (const auto& [path, bytes] : shared) adopt(channel, path, bytes);
  track.shared_files = std::move(shared);
  track.opening = false;

  FileNote& file = channel.edit_file(segment.path);
  note_published(file, object);
  note_place(file, track, segment, track.head);
  file.missed = false;
  return {.object = object,
          .duration = segment.duration,
          .date = segment.date,
          .decoding = decoding_of(segment, track.shared_files),
          .markers = segment.markers};
}

void note_missed(ChannelDraft& channel, const TrackNote& track, const ListedSegment& segment,
                 Sequence sequence) {
  FileNote& file = channel.edit_file(segment.path);
  note_place(file, track, segment, sequence);
  file.missed = true;
  file.came_late.reset();
  for (OriginIndex origin = 0; origin < kOrigins; ++origin) {
    if (const Upload* upload = unspent(track, file, origin)) file.came_late = upload->object.digest;
  }
}

void discard_uploads(ChannelDraft& channel, const Listing& listing, OriginIndex origin, Sequence end) {
  for (Sequence sequence = listing.first; sequence < std::min(end, listing.next()); ++sequence) {
    const std::string& path = listing.at(sequence).path;
    const FileNote* file = channel.file(path);
    if (file == nullptr) continue;
    const auto& upload = file->uploads[origin];
    if (!upload || upload->spent) continue;
    // New bytes under an old name may begin a restart, whose playlist is behind this one.
    const bool is_old_name = sequence + 1 < listing.next();
    if (is_old_name && upload->novelty == Upload::Novelty::kNew && channel.now() < upload->clock + kJustCome)
      continue;
    if (auto& edited = channel.edit_file(path).uploads[origin]) edited->spent = true;
  }
}

}  // namespace tidewave::ingest
