// The speed of this machine's network cards.
#pragma once

#include <filesystem>
#include <optional>

namespace tidewave::node {

// The sum over the physical cards that have a carrier, in bit/s. Nothing if one of them does not say, as for
// Wi-Fi, or in a virtual machine, whose cards make a speed up. `root` is where /proc and /sys are found.
std::optional<double> card_rate(const std::filesystem::path& root = "/");

}  // namespace tidewave::node
