// What an operator can set on a router.
#pragma once

#include <cstdint>

#include "base/settings.h"

namespace tidewave::config {

struct RouterSettings {
  std::int64_t loops = 0;
  bool access_log = false;

  void describe(SettingVisitor& visit) {
    visit.number(
        "loops", loops, {0, 256},
        "Event loops, each on a thread of its own. 0 is one for each core. A change needs a restart.");
    visit.flag("access_log", access_log,
               "Logs each viewer's request, without its query. A change needs a restart.");
  }
};

}  // namespace tidewave::config
