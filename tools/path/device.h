// What the path asks of Linux's devices and scheduler.
#pragma once

#include <linux/ethtool.h>

#include "path/namespace.h"

namespace tidewave::path {

// Makes a tun or tap, or adds a queue to one. `flags` are TUNSETIFF's.
Result<Descriptor> open_tun(const Namespace& where, std::string_view device, int flags);
Result<> set_feature(const Namespace& where, const std::string& device, ethtool_value setting);
void pin_thread_to(int core);

}  // namespace tidewave::path
