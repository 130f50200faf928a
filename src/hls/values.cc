#include "hls/values.h"

#include <algorithm>
#include <map>

#include "base/text.h"
#include "hls/date.h"

namespace tidewave::hls {
namespace {

bool is_made_of(std::string_view text, std::string_view characters) {
  return !text.empty() && text.find_first_not_of(characters) == std::string_view::npos;
}

// ExoPlayer reads these into 32 bits.
bool is_integer(std::string_view text) {
  return is_made_of(text, "0123456789") && parse_number<std::int32_t>(text);
}

bool is_decimal(std::string_view text) {
  return is_made_of(text, "0123456789.") && parse_number<double>(text);
}

bool is_signed_decimal(std::string_view text) {
  take_prefix(text, "-");
  return is_decimal(text);
}

bool is_resolution(std::string_view text) {
  return is_integer(take_until(text, 'x')) && is_integer(text);
}

bool is_iv(std::string_view text) {
  return (take_prefix(text, "0x") || take_prefix(text, "0X")) && text.size() <= 32 &&
         is_made_of(text, "0123456789abcdefABCDEF");
}

bool is_one_of(std::string_view text, std::initializer_list<std::string_view> words) {
  return std::ranges::find(words, text) != words.end();
}

bool is_yes_or_no(std::string_view text) {
  return is_one_of(text, {"YES", "NO"});
}

bool is_media_type(std::string_view text) {
  return is_one_of(text, {"AUDIO", "VIDEO", "SUBTITLES", "CLOSED-CAPTIONS"});
}

// Those of the specification, and then those that only some players know.
bool is_key_method(std::string_view text) {
  return is_one_of(text, {"NONE", "AES-128", "SAMPLE-AES", "SAMPLE-AES-CTR", "AES-256-GCM", "AES-256",
                          "AES-256-CTR", "SAMPLE-AES-CENC", "ISO-23001-7"});
}

bool is_caption_channel(std::string_view text) {
  return !(take_prefix(text, "CC") || take_prefix(text, "SERVICE")) || is_integer(text);
}

bool is_text(std::string_view text) {
  return !text.empty();
}

struct Type {
  bool (*fits)(std::string_view);
  bool quoted = false;
};

const Type* type_of(std::string_view name) {
  constexpr Type kText{is_text, true};
  static const std::map<std::string_view, Type> types = {{"AUDIO", kText},
                                                         {"AUTOSELECT", {is_yes_or_no}},
                                                         {"AVERAGE-BANDWIDTH", {is_integer}},
                                                         {"BANDWIDTH", {is_integer}},
                                                         {"CHANNELS", kText},
                                                         {"CLASS", kText},
                                                         {"CLOSED-CAPTIONS", kText},
                                                         {"CODECS", kText},
                                                         {"DEFAULT", {is_yes_or_no}},
                                                         {"DURATION", {is_decimal}},
                                                         {"FORCED", {is_yes_or_no}},
                                                         {"FRAME-RATE", {is_decimal}},
                                                         {"GROUP-ID", kText},
                                                         {"ID", kText},
                                                         {"INSTREAM-ID", {is_caption_channel, true}},
                                                         {"IV", {is_iv}},
                                                         {"KEYFORMAT", kText},
                                                         {"LANGUAGE", kText},
                                                         {"METHOD", {is_key_method}},
                                                         {"NAME", kText},
                                                         {"PLANNED-DURATION", {is_decimal}},
                                                         {"PRECISE", {is_yes_or_no}},
                                                         {"RESOLUTION", {is_resolution}},
                                                         {"SCORE", {is_decimal}},
                                                         {"SUBTITLES", kText},
                                                         {"TIME-OFFSET", {is_signed_decimal}},
                                                         {"TYPE", {is_media_type}},
                                                         {"URI", kText},
                                                         {"VIDEO", kText}};
  const auto found = types.find(name);
  return found == types.end() ? nullptr : &found->second;
}

// Whether the text has the pattern's characters, with a digit for each 0.
bool has_shape(std::string_view text, std::string_view pattern) {
  return std::ranges::equal(
      text, pattern, [](char c, char wanted) { return wanted == '0' ? c >= '0' && c <= '9' : c == wanted; });
}

// Players read only 2027-01-04T21:30:44, then perhaps a fraction, then Z or hours and minutes.
std::string usual_date(std::string_view text, WallTime date) {
  constexpr std::string_view kUsual = "0000-00-00T00:00:00";
  if (has_shape(text.substr(0, kUsual.size()), kUsual)) {
    const std::string_view zone =
        text.substr(std::min(text.find_first_not_of(".0123456789", kUsual.size()), text.size()));
    const auto fits = [&](std::string_view shape) { return has_shape(zone, shape); };
    if (std::ranges::any_of(std::array{"Z", "+00:00", "-00:00", "+0000", "-0000"}, fits))
      return std::string(text);
  }
  return date_text(date);
}

}  // namespace

Result<std::string> well_formed(const Attribute& attribute) {
  const auto& [name, value, text] = attribute;
  if (name == "START-DATE" || name == "END-DATE") {
    return parse_date(value).map([&](WallTime date) {
      return fmt::format("{}=\"{}\"", attribute.name, usual_date(attribute.value, date));
    });
  }
  const Type* type = type_of(name);
  if (type == nullptr || text == "CLOSED-CAPTIONS=NONE") return std::string(text);
  if (!type->fits(value)) return fail("{} cannot be \"{:.40}\"", name, value);
  return fmt::format("{0}={2}{1}{2}", name, value, type->quoted ? "\"" : "");
}

}  // namespace tidewave::hls
