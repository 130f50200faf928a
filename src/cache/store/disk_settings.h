// What an operator can set about an edge's or a shield's disk cache.
#pragma once

#include "base/settings.h"

namespace tidewave::cache {

struct DiskSettings {
  // Lets a site keep hours of old segments, so that viewers who start over cost its uplink nothing. Off, as
  // it needs a disk, and wears it. Set it wherever the windows that viewers use exceed the memory of a site's
  // edges, or of the shields. See journal/site-pool.md.
  std::string cache_dir;
  ByteSize cache_disk{std::uint64_t{64} << 30};

  void describe(SettingVisitor& visit) {
    visit.text("cache_dir", cache_dir,
               "A folder for old segments, like \"/var/cache/tidewave\". Each node uses a subfolder of its "
               "own name. "
               "Empty: they are kept only in memory. A change needs a restart.");
    visit.size("cache_disk", cache_disk, {std::uint64_t{1} << 20, std::uint64_t{1} << 44},
               "The most that a node keeps in `cache_dir`. A change needs a restart.");
  }
};

}  // namespace tidewave::cache
