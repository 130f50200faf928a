// Delivers the process's signals as calls on a loop, for as long as it lives.
#pragma once

#include <functional>
#include <initializer_list>

#include "net/io/loop.h"

namespace tidewave::net {

[[nodiscard]] Handle watch_signals(Loop& loop, std::initializer_list<int> numbers,
                                   std::function<void(int)> on_signal);

}  // namespace tidewave::net
