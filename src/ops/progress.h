// What a command prints between two steps. A closed, full or blocked output loses the line, and never stops
// the work half way.
#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <string_view>

namespace tidewave::ops {

void write_line(int descriptor, std::string_view text);

template <class... Arguments>
void say(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_line(STDOUT_FILENO, fmt::format(format, std::forward<Arguments>(arguments)...));
}

template <class... Arguments>
void warn(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_line(STDERR_FILENO, fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace tidewave::ops
