// Passes a descriptor to the program that takes this process's place, by a variable of the environment.
#pragma once

#include <fcntl.h>

#include <cstdlib>
#include <string>

#include "base/text.h"
#include "net/io/socket.h"

namespace tidewave::net {

// Gives the descriptor, which the caller must keep open across exec.
inline int bequeath_descriptor(const char* variable, const Socket& kept) {
  setenv(variable, std::to_string(kept.descriptor()).c_str(), 1);
  return kept.descriptor();
}

// Closed if there is none.
inline Socket inherit_descriptor(const char* variable) {
  const char* const text = std::getenv(variable);
  const int descriptor = parse_number<int>(text != nullptr ? text : "").value_or(-1);
  unsetenv(variable);
  // What this program has opened itself closes on exec, and so cannot have been inherited.
  if (fcntl(descriptor, F_GETFD) != 0) return Socket();
  fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  return Socket(descriptor);
}

}  // namespace tidewave::net
