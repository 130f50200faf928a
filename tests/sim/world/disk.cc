#include "sim/world/disk.h"

#include <algorithm>

#include "sim/world/world.h"

namespace tidewave::sim {

template <class Effect, class Callback>
void MemoryDisk::perform(Duration time, Effect effect, Callback done, Duration wait) {
  World& world = host_.world();
  world.schedule(wait + world.between(time / 2, time), host_.in_process([this, effect = std::move(effect),
                                                                         done = std::move(done)]() mutable {
    host_.world().schedule(20us, host_.in_process([result = effect(), done = std::move(done)]() mutable {
      done(std::move(result));
    }));
  }));
}

Result<> MemoryDisk::add(Inode& inode, std::string_view content) {
  if (!full || content.empty()) {
    inode.content += content;
    return {};
  }
  inode.content += content.substr(0, host_.world().below(content.size()));
  return fail("No space left on device");
}

void MemoryDisk::write(Lane /*lane*/, std::string path, Bytes content, Done done) {
  const auto effect = [=, this] { return add(*(names_[path] = std::make_shared<Inode>()), content.view()); };
  perform(other_time, effect, std::move(done));
}

void MemoryDisk::append(Lane /*lane*/, std::string path, Bytes content, Done done) {
  const auto effect = [=, this]() -> Result<> {
    const auto found = names_.find(path);
    if (found == names_.end()) return fail("{}: no such file", path);
    return add(*found->second, content.view());
  };
  perform(other_time, effect, std::move(done));
}

Duration MemoryDisk::wait_for_worker(Lane lane) {
  if (syncs_at_once == 0) return {};
  std::multiset<Duration>& free_at = workers_free_at_[lane];
  const Duration now = host_.world().elapsed();
  const Duration start =
      free_at.size() < syncs_at_once ? now : std::max(now, free_at.extract(free_at.begin()).value());
  free_at.insert(start + sync_time);
  return start - now;
}

void MemoryDisk::sync(Lane lane, std::string path, Done done) {
  // A sync covers what had been written when it was called.
  const auto found = names_.find(path);
  const auto inode = found == names_.end() ? nullptr : found->second;
  const auto effect = [=, this, size = inode ? inode->content.size() : 0]() -> Result<> {
    if (!inode) return fail("{}: No such file or directory", path);
    inode->synced = std::max(inode->synced, size);
    if (const auto named = names_.find(path); named != names_.end() && named->second == inode) {
      synced_names_[path] = inode;
    }
    return {};
  };
  const Duration extra = sync_spread > 0s ? host_.world().between(0s, sync_spread) : Duration();
  perform(sync_time, effect, std::move(done), wait_for_worker(lane) + extra);
}

void MemoryDisk::rename(Lane /*lane*/, std::string from, std::string to, Done done) {
  const auto effect = [=, this]() -> Result<> {
    auto moved = names_.extract(from);
    if (!moved) return fail("{}: No such file or directory", from);
    names_[to] = std::move(moved.mapped());
    return {};
  };
  perform(other_time, effect, std::move(done));
}

void MemoryDisk::remove(Lane /*lane*/, std::string path, Done done) {
  const auto effect = [=, this]() -> Result<> {
    if (removals_fail) return fail("{}: Read-only file system", path);
    names_.erase(path);
    if (host_.world().chance(0.9)) synced_names_.erase(path);  // The rest come back after a power cut.
    return {};
  };
  perform(other_time, effect, std::move(done));
}

void MemoryDisk::read(Lane /*lane*/, std::string path,
                      std::function<void(Result<std::optional<Bytes>>)> done) {
  const auto effect = [=, this]() -> Result<std::optional<Bytes>> {
    if (unreadable) return fail("{}: Too many open files", path);
    const auto found = names_.find(path);
    if (found == names_.end()) return std::nullopt;
    return Bytes(found->second->content);
  };
  perform(other_time, effect, std::move(done));
}

void MemoryDisk::list(Lane /*lane*/, std::string folder,
                      std::function<void(Result<std::vector<File>>)> done) {
  if (folder == ".") folder.clear();
  if (!folder.empty() && folder.back() != '/') folder += '/';
  const auto effect = [=, this]() -> Result<std::vector<File>> {
    std::vector<File> files;
    for (auto at = names_.lower_bound(folder); at != names_.end() && at->first.starts_with(folder); ++at) {
      std::string name = at->first.substr(folder.size());
      if (name.find('/') == std::string::npos) files.push_back({std::move(name), at->second->content.size()});
    }
    return files;
  };
  perform(other_time + listing_time, effect, std::move(done));
}

void MemoryDisk::lose_power() {
  World& world = host_.world();
  Image left;
  for (const auto& [path, inode] : world.chance(0.7) ? synced_names_ : names_) {
    const std::size_t torn = world.chance(0.5) ? 0 : world.below(inode->content.size() - inode->synced + 1);
    left[path] = inode->content.substr(0, inode->synced + torn);
  }
  restore(left);
}

MemoryDisk::Image MemoryDisk::image() const {
  Image image;
  for (const auto& [path, inode] : names_) image[path] = inode->content;
  return image;
}

MemoryDisk::Image MemoryDisk::synced_image() const {
  Image image;
  for (const auto& [path, inode] : synced_names_) image[path] = inode->content.substr(0, inode->synced);
  return image;
}

bool MemoryDisk::has_synced(std::string_view content) const {
  return std::ranges::any_of(synced_names_, [&](const auto& file) {
    const Inode& inode = *file.second;
    return std::string_view(inode.content).substr(0, inode.synced).find(content) != std::string_view::npos;
  });
}

void MemoryDisk::restore(const Image& image) {
  names_.clear();
  for (const auto& [path, content] : image)
    names_[path] = std::make_shared<Inode>(Inode{content, content.size()});
  synced_names_ = names_;
}

void MemoryDisk::corrupt(const std::string& path) {
  std::string& content = names_.at(path)->content;
  char& victim = content[host_.world().below(content.size())];
  victim = static_cast<char>(victim ^ (1 << host_.world().below(8)));
}

}  // namespace tidewave::sim
