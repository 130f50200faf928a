#include "ops/folder_lock.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cstring>

#include "ops/progress.h"

namespace tidewave::ops {

Result<config::Cluster> lock_and_load(const std::filesystem::path& file) {
  if (!std::filesystem::exists(file)) return config::load(file);
  const std::filesystem::path folder = std::filesystem::absolute(file).parent_path();
  const int lock = open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  bool locked = lock >= 0 && flock(lock, LOCK_EX | LOCK_NB) == 0;
  if (!locked && errno == EWOULDBLOCK) {
    warn("Waiting for another command that is changing {}.", folder.string());
    locked = TEMP_FAILURE_RETRY(flock(lock, LOCK_EX)) == 0;
  }
  if (!locked) return fail("{}: cannot be locked: {}", folder.string(), std::strerror(errno));
  return config::load(file);
}

}  // namespace tidewave::ops
