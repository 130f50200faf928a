// Attribute lists, as in `BANDWIDTH=800000,CODECS="avc1.64001f,mp4a.40.2"`. Results are views of the input.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace tidewave::hls {

struct Attribute {
  std::string_view name;
  std::string_view value;  // Without its quotes.
  std::string_view text;   // Name and value as written.
};

struct Attributes {
  static Result<Attributes> parse(std::string_view list);

  std::optional<std::string_view> find(std::string_view name) const;

  std::vector<Attribute> all;
};

}  // namespace tidewave::hls
