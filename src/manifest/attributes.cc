#include "manifest/attributes.h"

#include <fmt/format.h>

#include <array>

namespace tidewave::manifest {
namespace {

// Leaves out an attribute whose value is empty or zero.
class AttributeList {
 public:
  void plain(std::string_view name, std::string_view value, std::string_view before = "",
             std::string_view after = "") {
    if (value.empty()) return;
    if (!text_.empty()) text_ += ',';
    text_.append(name).append("=").append(before).append(value).append(after);
  }
  void quoted(std::string_view name, std::string_view value, std::string_view prefix = "") {
    plain(name, value, std::string("\"").append(prefix), "\"");
  }
  void number(std::string_view name, std::uint64_t value) {
    plain(name, value == 0 ? "" : std::to_string(value));
  }
  void flag(std::string_view name, bool value) { plain(name, value ? "YES" : ""); }

  std::string finish(const std::string& others) && {
    if (!others.empty()) text_.append(",").append(others);
    return std::move(text_);
  }

 private:
  std::string text_;
};

std::string_view name_of(timeline::GroupType type) {
  constexpr std::array kNames{"AUDIO", "VIDEO", "SUBTITLES", "CLOSED-CAPTIONS"};
  return kNames[static_cast<std::size_t>(type) % kNames.size()];
}

}  // namespace

std::string attributes_of(const timeline::Variant& variant, std::string_view group_prefix) {
  AttributeList list;
  list.plain("BANDWIDTH", std::to_string(variant.peak_bandwidth()));
  list.number("AVERAGE-BANDWIDTH", variant.average_bandwidth);
  if (variant.width != 0) list.plain("RESOLUTION", fmt::format("{}x{}", variant.width, variant.height));
  list.quoted("CODECS", fmt::format("{}", fmt::join(variant.codecs, ",")));
  if (variant.frame_rate > 0) list.plain("FRAME-RATE", fmt::format("{:.3f}", variant.frame_rate));
  for (const auto& [type, group] : variant.groups) list.quoted(name_of(type), group, group_prefix);
  return std::move(list).finish(variant.other_attributes);
}

std::string attributes_of(const timeline::Alternative& alternative, std::string_view group_prefix) {
  AttributeList list;
  list.plain("TYPE", name_of(alternative.type));
  list.quoted("GROUP-ID", alternative.group, group_prefix);
  list.quoted("NAME", alternative.name);
  list.quoted("LANGUAGE", alternative.language);
  list.flag("DEFAULT", alternative.is_default);
  list.flag("AUTOSELECT", alternative.autoselect);
  if (alternative.channels != 0) list.quoted("CHANNELS", std::to_string(alternative.channels));
  return std::move(list).finish(alternative.other_attributes);
}

std::string attributes_of(const timeline::Key& key) {
  AttributeList list;
  list.plain("METHOD", key.method);
  list.quoted("URI", key.uri);
  list.plain("KEYID", key.id, "0x");
  list.plain("IV", key.iv, "0x");
  list.quoted("KEYFORMAT", key.format);
  return std::move(list).finish(key.other_attributes);
}

}  // namespace tidewave::manifest
