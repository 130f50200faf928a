// How the edge's two child processes begin.
#pragma once

#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <vector>

namespace tidewave::net::direct {

// Closes all descriptors but `kept`. Neither allocates nor locks, as the parent may have threads.
inline void become_helper_process(const char* name, std::vector<int> kept) {
  // Signals for the edge's process group or unit must not end it first.
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, nullptr);
  setsid();
  prctl(PR_SET_NAME, name);
  std::ranges::sort(kept);
  unsigned from = 0;
  for (const unsigned descriptor : kept) {
    if (descriptor > from) close_range(from, descriptor - 1, 0);
    from = descriptor + 1;
  }
  close_range(from, ~0U, 0);
}

}  // namespace tidewave::net::direct
