#include "node/unwritten_note.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <system_error>
#include <tuple>
#include <utility>

namespace tidewave::node {

std::size_t UnwrittenNote::write(const Facts& facts) {
  const std::filesystem::path log(facts.log);
  std::error_code error;
  const std::filesystem::file_status kind = std::filesystem::symlink_status(log, error);
  if (std::filesystem::exists(kind) && !std::filesystem::is_regular_file(kind)) return 0;

  std::size_t left = 0;
  const std::string file =
      log.parent_path() / fmt::format(".{}.{}.unwritten", log.filename().string(), facts.edge);
  if (const std::string before = std::exchange(file_, file); before != file) {
    std::filesystem::remove(before, error);
    std::ifstream(file) >> left;
  }
  if (facts.records == 0) {
    std::filesystem::remove(file, error);
  } else if (const int note = open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0640); note >= 0) {
    // In place and at one width, so that a crash cannot find it empty, and a full disk still takes it.
    const std::string text = fmt::format("{:12}\n", facts.records);
    std::ignore = ::write(note, text.data(), text.size());
    close(note);
  }
  return left;
}

}  // namespace tidewave::node
