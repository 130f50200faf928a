#include "node/installed_version.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "base/program.h"

namespace tidewave::node {

std::optional<std::string> installed_version(const std::string& program) {
  constexpr int kTimeoutMs = 4000;
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return std::nullopt;
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, ends[1], STDOUT_FILENO);
  const std::vector<std::string> command{program, "--version"};
  pid_t child = 0;
  const bool runs =
      posix_spawn(&child, program.c_str(), &actions, nullptr, pointers_to(command).data(), environ) == 0;
  posix_spawn_file_actions_destroy(&actions);
  close(ends[1]);
  std::array<char, 4096> text{};
  std::size_t size = 0;
  for (pollfd output{.fd = ends[0], .events = POLLIN}; runs && poll(&output, 1, kTimeoutMs) == 1;) {
    const ssize_t more = read(ends[0], text.data() + size, text.size() - size);
    if (more <= 0) break;
    size += more;
  }
  close(ends[0]);
  if (runs) {
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
  }
  // A script that wraps the program may print more.
  std::string_view said(text.data(), size);
  if (said.ends_with('\n')) said.remove_suffix(1);
  said.remove_prefix(said.find_last_of(" \n") + 1);
  if (std::ranges::count(said, '.') != 2 || said.find_first_not_of("0123456789.") != std::string_view::npos)
    return std::nullopt;
  return std::string(said);
}

}  // namespace tidewave::node
