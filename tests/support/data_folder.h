// A data folder from tests/data, for a simulated disk.
#pragma once

#include <filesystem>
#include <fstream>
#include <sstream>

#include "sim/world/world.h"

namespace tidewave {

inline sim::MemoryDisk::Image read_data_folder(const std::string& name) {
  const std::filesystem::path folder = std::filesystem::path(TIDEWAVE_TEST_DATA) / name;
  sim::MemoryDisk::Image image;
  for (const auto& file : std::filesystem::recursive_directory_iterator(folder)) {
    if (!file.is_regular_file()) continue;
    std::ostringstream content;
    content << std::ifstream(file.path(), std::ios::binary).rdbuf();
    image[file.path().lexically_relative(folder)] = content.str();
  }
  return image;
}

}  // namespace tidewave
