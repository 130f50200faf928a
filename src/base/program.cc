#include "base/program.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>

namespace tidewave {

std::string_view protocol_version(std::string_view version) {
  return version.substr(0, version.rfind('.'));
}

std::filesystem::path this_program() {
  // Kept from the first call: after an upgrade has replaced the file, the link no longer gives its path.
  static const std::filesystem::path kPath = std::filesystem::read_symlink("/proc/self/exe");
  return kPath;
}

std::filesystem::path tools_program() {
  return this_program().replace_filename("tidewave-tools");
}

std::filesystem::path daemon_program() {
  return this_program() == tools_program() ? this_program().replace_filename("tidewave") : this_program();
}

Error replace_this_process(const std::vector<std::string>& command, const std::vector<int>& kept) {
  close_descriptors_on_exec();
  for (const int descriptor : kept) fcntl(descriptor, F_SETFD, 0);
  execv(command.at(0).c_str(), pointers_to(command).data());
  return {fmt::format("cannot start {}: {}", command[0], std::strerror(errno))};
}

std::vector<char*> pointers_to(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

void close_descriptors_on_exec() {
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
}

}  // namespace tidewave
