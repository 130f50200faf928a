#include "node/link_rate.h"

#include <fstream>
#include <string>

namespace tidewave::node {
namespace {

bool has_hypervisor(const std::filesystem::path& root) {
  std::ifstream words(root / "proc/cpuinfo");
  for (std::string word; words >> word && word != "bogomips";) {
    if (word == "hypervisor") return true;
  }
  return false;
}

}  // namespace

std::optional<double> card_rate(const std::filesystem::path& root) {
  if (has_hypervisor(root)) return std::nullopt;
  std::optional<double> sum;
  std::error_code error;
  for (const auto& card : std::filesystem::directory_iterator(root / "sys/class/net", error)) {
    int carrier = 0;
    std::ifstream(card.path() / "carrier") >> carrier;
    // Bonds, bridges, VLANs, veth and tap have a speed too, but no device.
    if (carrier != 1 || !exists(card.path() / "device", error)) continue;
    double megabits = 0;
    std::ifstream(card.path() / "speed") >> megabits;
    if (megabits <= 0) return std::nullopt;
    sum = sum.value_or(0) + 1e6 * megabits;
  }
  return sum;
}

}  // namespace tidewave::node
