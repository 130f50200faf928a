#include "node/cache_disk.h"

#include "base/log.h"
#include "net/io/disk.h"
#include "net/io/expendable_disk.h"
#include "net/io/loop.h"

namespace tidewave::node {

std::unique_ptr<Disk> open_cache_disk(Host& host, const Setup& setup, const cache::DiskSettings& settings) {
  if (settings.cache_dir.empty()) return nullptr;
  const auto folder = setup.cluster.resolve(settings.cache_dir) / setup.self.name;
  return net::open_expendable_disk(host.loop(), [folder](Scheduler& scheduler) {
    auto disk = net::open_disk(scheduler, folder);
    if (!disk)
      log::error("running without a disk cache, as `cache_dir` cannot be used",
                 {{"cause", disk.error().message}});
    return disk;
  });
}

}  // namespace tidewave::node
