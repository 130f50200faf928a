#include "hls/attributes.h"

#include "base/text.h"

namespace tidewave::hls {
namespace {

constexpr std::size_t kMostAttributes = 64;

// Removes one attribute, and the comma after it, from the front of `list`.
Result<Attribute> take_attribute(std::string_view& list) {
  const std::size_t equals = list.find_first_of("=,\"");
  if (equals == std::string_view::npos || equals == 0 || list[equals] != '=') {
    return fail("expected NAME=VALUE at \"{:.40}\"", list);
  }
  const std::string_view name = trim(list.substr(0, equals));
  if (list.substr(equals + 1).starts_with('"')) {
    const std::size_t close = list.find('"', equals + 2);
    if (close == std::string_view::npos) return fail("{:.40} has no closing quote", name);
    const Attribute quoted{name, list.substr(equals + 2, close - equals - 2), list.substr(0, close + 1)};
    list.remove_prefix(close + 1);
    if (!trim(take_until(list, ',')).empty()) return fail("expected a comma after {:.40}", name);
    return quoted;
  }
  const std::string_view text = trim(take_until(list, ','));
  if (text.find('"') != std::string_view::npos) return fail("{:.40} has a stray quote", name);
  return Attribute{name, trim(text.substr(equals + 1)), text};
}

}  // namespace

Result<Attributes> Attributes::parse(std::string_view list) {
  Attributes attributes;
  while (!(list = trim(list)).empty()) {
    if (attributes.all.size() == kMostAttributes) return fail("more than {} attributes", kMostAttributes);
    const auto attribute = take_attribute(list);
    if (!attribute) return fail(attribute.error());
    if (attributes.find(attribute->name)) return fail("{:.40} appears twice", attribute->name);
    attributes.all.push_back(*attribute);
  }
  return attributes;
}

std::optional<std::string_view> Attributes::find(std::string_view name) const {
  for (const Attribute& attribute : all) {
    if (attribute.name == name) return attribute.value;
  }
  return std::nullopt;
}

}  // namespace tidewave::hls
