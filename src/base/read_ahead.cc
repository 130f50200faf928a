#include "base/read_ahead.h"

#include "base/log.h"

namespace tidewave {

ReadAhead*& ReadAhead::current() {
  thread_local ReadAhead* in_use = nullptr;
  return in_use;
}

void ReadAhead::note_miss(const std::string& key) const {
  if (is_finished_) log::warn("the loop waited for the disk", {{"read", key}});
}

}  // namespace tidewave
