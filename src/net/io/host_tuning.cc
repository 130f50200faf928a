#include "net/io/host_tuning.h"

#include <algorithm>
#include <fstream>

#include "base/assets.h"
#include "base/text.h"

namespace tidewave::net {

std::string_view wanted_sysctls() {
  return asset("net/60-tidewave.conf");
}

std::vector<std::string> missing_sysctls(const std::filesystem::path& proc_sys) {
  std::vector<std::string> missing;
  for (std::string_view lines = wanted_sysctls(); !lines.empty();) {
    const std::string_view line = take_until(lines, '\n');
    if (line.empty() || line.starts_with('#')) continue;
    std::string_view wanted = line;
    std::string file(trim(take_until(wanted, '=')));
    wanted = trim(wanted);
    std::ranges::replace(file, '.', '/');
    std::string value;
    std::ifstream(proc_sys / file) >> value;
    const auto least = parse_number<int>(wanted);
    if (least ? parse_number<int>(value) < least : value != wanted) missing.emplace_back(line);
  }
  return missing;
}

std::vector<std::string> missing_tuning(const Result<>& xdp, const Result<>& socket_filter) {
  std::vector<std::string> missing = missing_sysctls();
  for (std::string& line : missing) line.insert(0, "the sysctl ");
  if (xdp) return missing;
  missing.push_back(socket_filter ? "the acknowledgement filter in XDP: " + xdp.error().message
                                  : "the acknowledgement filter: " + socket_filter.error().message);
  return missing;
}

}  // namespace tidewave::net
