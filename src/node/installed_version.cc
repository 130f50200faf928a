#include "node/installed_version.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "base/program.h"
#include "base/text.h"

namespace tidewave::node {

std::optional<std::string> installed_version(const std::string& program) {
  constexpr int kPatienceMs = 4000;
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
  std::array<char, 128> line{};
  pollfd output{.fd = ends[0], .events = POLLIN};
  const bool says =
      runs && poll(&output, 1, kPatienceMs) == 1 && read(ends[0], line.data(), line.size() - 1) > 0;
  close(ends[0]);
  if (runs) {
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
  }
  if (!says) return std::nullopt;
  std::string_view rest = line.data();
  const std::string_view words = take_until(rest, '\n');
  return std::string(words.substr(words.rfind(' ') + 1));
}

}  // namespace tidewave::node
