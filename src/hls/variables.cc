#include "hls/variables.h"

#include <map>

#include "base/text.h"
#include "hls/attributes.h"

namespace tidewave::hls {

Result<std::string> expand_variables(std::string_view text, std::size_t most) {
  if (!has_variable(text)) return std::string(text);
  std::map<std::string_view, std::string_view> values;
  std::string expanded;
  while (!text.empty()) {
    std::string_view line = take_until(text, '\n');
    if (std::string_view list = trim(line); take_prefix(list, "#EXT-X-DEFINE:")) {
      const Attributes define = Attributes::parse(list).value_or(Attributes());
      if (const auto value = define.find("VALUE")) values.emplace(define.find("NAME").value_or(""), *value);
    }
    for (auto at = line.find("{$"); at != std::string_view::npos; at = line.find("{$")) {
      const std::size_t end = line.find_first_of("{}", at + 2);
      const bool is_closed = end != std::string_view::npos && line[end] == '}';
      const auto known = is_closed ? values.find(line.substr(at + 2, end - at - 2)) : values.end();
      expanded.append(line.substr(0, at)).append(known == values.end() ? "{$" : known->second);
      line.remove_prefix(known == values.end() ? at + 2 : end + 1);
      if (expanded.size() > most)
        return fail("with its variables written out, the playlist is over {} bytes", most);
    }
    expanded.append(line).push_back('\n');
  }
  return expanded;
}

}  // namespace tidewave::hls
