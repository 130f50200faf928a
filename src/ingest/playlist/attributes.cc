#include "ingest/playlist/attributes.h"

#include <fmt/format.h>

#include <algorithm>
#include <concepts>

#include "base/text.h"
#include "hls/attributes.h"

namespace tidewave::ingest {
namespace {

using timeline::GroupType;

// These say whether the field now holds the value. Zero and empty would read as absent.
bool set(std::string& field, std::string_view value) {
  field = value;
  return !value.empty();
}

template <std::unsigned_integral Number>
bool set(Number& field, std::string_view value) {
  field = parse_number<Number>(value).value_or(0);
  return field != 0;
}

bool set(bool& field, std::string_view value) {
  field = value == "YES";
  return field;
}

bool set_digits(std::string& field, std::string_view value) {
  return (take_prefix(value, "0x") || take_prefix(value, "0X")) && set(field, value);
}

bool set_resolution(timeline::Variant& variant, std::string_view value) {
  if (set(variant.width, take_until(value, 'x')) && set(variant.height, value)) return true;
  variant.width = 0;
  return false;
}

std::optional<GroupType> group_type(std::string_view name) {
  static const std::map<std::string_view, GroupType> types = {{"AUDIO", GroupType::kAudio},
                                                              {"VIDEO", GroupType::kVideo},
                                                              {"SUBTITLES", GroupType::kSubtitles},
                                                              {"CLOSED-CAPTIONS", GroupType::kCaptions}};
  const auto type = types.find(name);
  return type == types.end() ? std::nullopt : std::optional(type->second);
}

bool take(timeline::Variant& variant, const hls::Attribute& attribute) {
  auto [name, value, text] = attribute;
  if (name == "AVERAGE-BANDWIDTH") return set(variant.average_bandwidth, value);
  if (name == "RESOLUTION") return set_resolution(variant, value);
  if (name == "BANDWIDTH") {
    const std::uint64_t stated = parse_number<std::uint64_t>(value).value_or(0);
    variant.earlier_bandwidth = stated > variant.bandwidth ? stated : 0;
    return true;
  }
  if (name == "FRAME-RATE") {
    variant.frame_rate = std::max(0.0, parse_number<double>(value).value_or(0));
    return variant.frame_rate > 0;
  }
  if (name == "CODECS") {
    while (!value.empty()) variant.codecs.emplace_back(trim(take_until(value, ',')));
    return true;
  }
  const std::optional<GroupType> type = group_type(name);
  if (!type || text == "CLOSED-CAPTIONS=NONE") return false;
  variant.groups[*type] = value;
  return true;
}

bool take(timeline::Alternative& alternative, const hls::Attribute& attribute) {
  const auto& [name, value, text] = attribute;
  if (name == "GROUP-ID") return set(alternative.group, value);
  if (name == "NAME") return set(alternative.name, value);
  if (name == "LANGUAGE") return set(alternative.language, value);
  if (name == "DEFAULT") return set(alternative.is_default, value);
  if (name == "AUTOSELECT") return set(alternative.autoselect, value);
  if (name == "CHANNELS") return set(alternative.channels, value);
  if (name == "TYPE") alternative.type = group_type(value).value_or(alternative.type);
  return name == "TYPE";
}

bool take(timeline::Key& key, const hls::Attribute& attribute) {
  const auto& [name, value, text] = attribute;
  if (name == "METHOD") return set(key.method, value);
  if (name == "URI") return set(key.uri, value);
  if (name == "KEYFORMAT") return set(key.format, value);
  if (name == "KEYID") return set_digits(key.id, value);
  return name == "IV" && set_digits(key.iv, value);
}

template <class Model>
Model read(Model model, std::string_view list) {
  std::vector<std::string_view> others;
  const hls::Attributes attributes = hls::Attributes::parse(list).value_or(hls::Attributes());
  for (const hls::Attribute& attribute : attributes.all) {
    if (!take(model, attribute)) others.push_back(attribute.text);
  }
  model.other_attributes = fmt::format("{}", fmt::join(others, ","));
  return model;
}

}  // namespace

timeline::Variant with_attributes(timeline::Variant variant, std::string_view list) {
  return read(std::move(variant), list);
}

timeline::Alternative with_attributes(timeline::Alternative alternative, std::string_view list) {
  return read(std::move(alternative), list);
}

timeline::Key with_attributes(timeline::Key key, std::string_view list) {
  return read(std::move(key), list);
}

}  // namespace tidewave::ingest
