// Tells `tidewave push` where the origins are, whenever cluster.toml changes. Belongs to one loop.
#pragma once

#include "base/ports.h"
#include "config/cluster.h"

namespace tidewave::ops {

class OriginsWatch {
 public:
  using Changed = std::function<void(const std::vector<std::string>& urls)>;

  // A file that cannot be read, or is another cluster's, is passed over. The loop must not run once this is
  // gone.
  OriginsWatch(Scheduler& loop, const config::Cluster& cluster, Changed changed);

 private:
  void look_later();
  void look();

  Scheduler& loop_;
  std::filesystem::path file_;
  std::string cluster_id_;
  Changed changed_;
  std::optional<std::filesystem::file_time_type> written_;
  Handle timer_;
};

}  // namespace tidewave::ops
