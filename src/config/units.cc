#include "config/units.h"

#include <fmt/core.h>

#include <cmath>
#include <span>

#include "base/text.h"

namespace tidewave::config {
namespace {

struct Unit {
  std::string_view name;
  std::uint64_t scale;
};

// Largest first.
constexpr Unit kTimeUnits[] = {
    {"h", 3'600'000'000}, {"min", 60'000'000}, {"s", 1'000'000}, {"ms", 1000}, {"us", 1}};
constexpr Unit kSizeUnits[] = {{"TiB", 1ULL << 40},
                               {"TB", 1'000'000'000'000},
                               {"GiB", 1 << 30},
                               {"GB", 1'000'000'000},
                               {"MiB", 1 << 20},
                               {"MB", 1'000'000},
                               {"KiB", 1 << 10},
                               {"kB", 1000},
                               {"B", 1}};

std::optional<std::uint64_t> parse(std::string_view text, std::span<const Unit> units) {
  constexpr double kLargest = 9e18;
  text = trim(text);
  const std::size_t unit_at = std::min(text.find_first_not_of("0123456789."), text.size());
  const auto amount = parse_number<double>(text.substr(0, unit_at));
  if (!amount) return std::nullopt;
  for (const Unit& unit : units) {
    const double scaled = *amount * static_cast<double>(unit.scale);
    if (equal_ignoring_case(trim(text.substr(unit_at)), unit.name) && scaled < kLargest) {
      return std::llround(scaled);
    }
  }
  return std::nullopt;
}

const Unit& exact_unit(std::uint64_t value, std::span<const Unit> units) {
  for (const Unit& unit : units) {
    if (value % unit.scale == 0) return unit;
  }
  return units.back();
}

}  // namespace

std::optional<Duration> parse_duration(std::string_view text) {
  const auto count = parse(text, kTimeUnits);
  return count ? std::optional(Duration(*count)) : std::nullopt;
}

std::optional<ByteSize> parse_size(std::string_view text) {
  const auto bytes = parse(text, kSizeUnits);
  return bytes ? std::optional(ByteSize{*bytes}) : std::nullopt;
}

std::string format_duration(Duration value) {
  if (value == 0s) return "0s";
  const Unit& unit = exact_unit(value.count(), kTimeUnits);
  return fmt::format("{}{}", value.count() / unit.scale, unit.name);
}

std::string format_size(ByteSize value) {
  if (value.bytes == 0) return "0 B";
  const Unit& unit = exact_unit(value.bytes, kSizeUnits);
  return fmt::format("{} {}", value.bytes / unit.scale, unit.name);
}

}  // namespace tidewave::config
