// The command line of `--join`.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace tidewave::node {

struct JoinOptions {
  std::vector<std::string> urls;  // Of shields, or for a shield also of origins.
  std::filesystem::path token_file;
  std::filesystem::path dir;  // Empty: one in the current folder, named after the host and the port.
  std::string host;           // Empty: the address that the shield sees.
  std::uint16_t base_port = 9000;
  // 0: counted from `base_port`.
  std::uint16_t viewer_port = 0;
  std::uint16_t viewer_tls_port = 0;
  std::uint32_t max_viewers = 0;  // 0: as [edge] says.

  bool operator==(const JoinOptions&) const = default;
};

}  // namespace tidewave::node
