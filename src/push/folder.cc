#include "push/folder.h"

#include "base/text.h"
#include "ingest/resolve/key_trial.h"

namespace tidewave::push {
namespace {

using ingest::folder_of;
using ingest::name_of;

constexpr std::size_t kOverhead = 2048;  // Of a file.
constexpr std::size_t kMostEarlierKeys = 8;

}  // namespace

Folder::Key Folder::key_of(std::string_view path) {
  return Key(name_of(path), folder_of(path));
}

VersionPtr Folder::open(const std::string& path) {
  auto version = std::make_shared<Version>(Version{.path = path});
  if (const VersionPtr last = at(path)) {
    std::vector<Bytes>& keys = version->earlier_keys = last->earlier_keys;
    if (last->body && last->body->size() == ingest::kCipherBlock) keys.insert(keys.begin(), *last->body);
    if (keys.size() > kMostEarlierKeys) keys.pop_back();
  }
  remove(path);
  files_[key_of(path)].version = version;
  note_use(version, Reuse::kLikely);
  return version;
}

void Folder::complete(const VersionPtr& version, Bytes body) {
  version->body = std::move(body);
  note_use(version, Reuse::kLikely);
  while (bytes_ > kFolderBytes) {
    const Reuse from = decoding_bytes_ > kDecodingBytes ? Reuse::kDecoding : Reuse::kUnlikely;
    remove(std::string(paths_by_age_.lower_bound({from, 0})->second));
  }
}

void Folder::remove(const std::string& path) {
  const auto removed = files_.extract(key_of(path));
  if (removed) discount(removed.mapped());
}

void Folder::discount(const Kept& kept) {
  bytes_ -= kept.bytes;
  if (kept.age.first == Reuse::kDecoding) decoding_bytes_ -= kept.bytes;
  paths_by_age_.erase(kept.age);
}

void Folder::note_use(const VersionPtr& version, Reuse reuse) {
  if (at(version->path) != version) return;
  Kept& kept = files_.at(key_of(version->path));
  discount(kept);
  kept.age = {reuse, ++uses_};
  kept.bytes = kOverhead + version->body.value_or(Bytes()).size();
  bytes_ += kept.bytes;
  if (reuse == Reuse::kDecoding) decoding_bytes_ += kept.bytes;
  paths_by_age_[kept.age] = version->path;
}

VersionPtr Folder::at(std::string_view path) const {
  const auto found = files_.find(key_of(path));
  return found == files_.end() ? nullptr : found->second.version;
}

VersionPtr Folder::find(const ingest::Location& playlist, std::string_view uri) const {
  const auto path = ingest::Source{playlist}.find(uri);
  if (!path) return nullptr;
  if (const std::optional<std::string>& local = *path) {
    const VersionPtr version = at(*local);
    return version ? version : in_subfolder(playlist.path, *local);
  }
  return by_base_url(folder_of(playlist.path), uri);
}

// A URL on another host means the longest uploaded path that it ends with. But a file has only one such URL:
// an ad server's may end in the same way.
VersionPtr Folder::by_base_url(std::string_view folder, std::string_view url) const {
  for (auto tail = url.substr(0, url.find_first_of("?#")); !tail.empty(); take_until(tail, '/')) {
    VersionPtr version = at(std::string(folder).append(tail));
    if (!version && tail != name_of(tail)) version = at(tail);
    if (version)
      return version->listed_as.empty() || version->listed_as.begin()->second == url ? version : nullptr;
  }
  return nullptr;
}

// ffmpeg lists a bare name for a file that it sent to a subfolder. There must be just one that is free.
VersionPtr Folder::in_subfolder(const std::string& playlist, std::string_view path) const {
  const Key listed = key_of(path);
  VersionPtr only;
  for (auto file = files_.lower_bound(listed); file != files_.end(); ++file) {
    const auto& [name, folder] = file->first;
    if (name != listed.first || !folder.starts_with(listed.second)) break;
    const VersionPtr& version = file->second.version;
    if (!version->listed_as.empty() && !version->listed_as.contains(playlist)) continue;
    if (only) return nullptr;
    only = version;
  }
  return only;
}

}  // namespace tidewave::push
