// Whole small files: configuration and secrets.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace tidewave::config {

// Without any byte order mark.
Result<std::string> read_file(const std::filesystem::path& path, std::size_t most_mib = 16);

// It is unknown if the disk fails, or the folder may not be read.
enum class Presence : std::uint8_t { kThere, kMissing, kUnknown };
Presence presence_of(const std::filesystem::path& path);

enum class Access : std::uint8_t { kEveryone, kOwner };

// Creates the folders, and replaces the file in one step: a reader sees all of the old or all of the new.
// Whoever could read it still can, also if root writes it. A symbolic link stays one.
Result<> write_file(const std::filesystem::path& path, std::string_view content,
                    Access access = Access::kEveryone);

struct NewFile {
  std::filesystem::path path;
  std::string_view content;
  Access access = Access::kEveryone;
};

// Likewise, in this order, and only once the disk has taken them all.
Result<> write_files(const std::vector<NewFile>& files);

}  // namespace tidewave::config
