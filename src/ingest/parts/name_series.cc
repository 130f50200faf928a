#include "ingest/parts/name_series.h"

#include <algorithm>
#include <cstdint>

#include "base/text.h"

namespace tidewave::ingest {
namespace {

// A run of digits, or else one character.
std::string_view take_name_field(std::string_view& name) {
  const std::string_view field =
      name.substr(0, std::max<std::size_t>(name.find_first_not_of("0123456789"), 1));
  name.remove_prefix(field.size());
  return field;
}

std::optional<std::uint64_t> numbers_apart(std::string_view one, std::string_view other) {
  const auto first = parse_number<std::uint64_t>(one);
  const auto second = parse_number<std::uint64_t>(other);
  if (!first || !second) return std::nullopt;
  return std::max(*first, *second) - std::min(*first, *second);
}

}  // namespace

bool is_of_series(std::string_view previous, std::string_view newest, std::string_view name) {
  if (previous == newest) return false;
  while (!previous.empty() || !newest.empty() || !name.empty()) {
    const std::string_view before = take_name_field(previous);
    const std::string_view last = take_name_field(newest);
    const std::string_view own = take_name_field(name);
    if (before == last && last == own) continue;
    const auto step = numbers_apart(before, last);
    const auto distance = numbers_apart(last, own);
    if (before == last || !step || !distance || *distance - *distance / 2 > *step) return false;
  }
  return true;
}

}  // namespace tidewave::ingest
