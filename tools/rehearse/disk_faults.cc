#include "rehearse/disk_faults.h"

#include <fstream>
#include <random>
#include <set>

namespace tidewave::rehearse {
namespace {

namespace fs = std::filesystem;

std::set<fs::path> files_in(const fs::path& folder) {
  std::set<fs::path> files;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(folder, error); entry != end(entry); entry.increment(error)) {
    if (entry->is_regular_file(error)) files.insert(entry->path());
  }
  return files;
}

}  // namespace

void copy_folder(const fs::path& from, const fs::path& to) {
  empty_folder(to);
  std::error_code vanished;
  for (const fs::path& file : files_in(from)) {
    const fs::path copy = to / file.lexically_relative(from);
    fs::create_directories(copy.parent_path(), vanished);
    fs::copy_file(file, copy, vanished);
  }
}

void empty_folder(const fs::path& folder) {
  std::error_code error;
  fs::remove_all(folder, error);
  fs::create_directories(folder, error);
}

void flip_bytes(const fs::path& folder, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  for (const fs::path& path : files_in(folder)) {
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary | std::ios::ate);
    const std::streamoff size = file.tellg();
    if (size <= 0) continue;
    const auto place = static_cast<std::streamoff>(random() % size);
    const int byte = file.seekg(place).get();
    file.seekp(place).put(static_cast<char>(~byte));
  }
}

}  // namespace tidewave::rehearse
