#include "ops/progress.h"

#include <poll.h>

#include <climits>
#include <csignal>
#include <string>

namespace tidewave::ops {

void write_line(int descriptor, std::string_view text) {
  constexpr int kTimeoutMs = 100;
  std::signal(SIGPIPE, SIG_IGN);
  const std::string line = std::string(text) + '\n';
  // A pipe that polls as writable takes PIPE_BUF bytes without blocking.
  for (std::string_view rest = line; !rest.empty();) {
    pollfd output{.fd = descriptor, .events = POLLOUT};
    if (TEMP_FAILURE_RETRY(poll(&output, 1, kTimeoutMs)) != 1) return;
    const ssize_t written = write(descriptor, rest.data(), std::min<std::size_t>(rest.size(), PIPE_BUF));
    if (written <= 0) return;
    rest.remove_prefix(written);
  }
}

}  // namespace tidewave::ops
