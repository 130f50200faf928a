// Structured logs: a fixed message and named values. Never pass a token, key or session URL.
//
//   log::warn("upload refused", {{"channel", channel}, {"reason", reason}});
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>

namespace tidewave::log {

struct Field {
  template <class Value>
  Field(std::string_view name, const Value& value) : name(name), value(fmt::to_string(value)) {}

  std::string_view name;
  std::string value;
};
using Fields = std::initializer_list<Field>;

// Sends this process's log to standard error, a JSON object a line. Until then nothing is logged. A thread of
// its own does the writing, and if it blocks the oldest lines are dropped.
void start(std::string_view node_name);

// Waits for queued lines to be written, but not for long: the log may be blocked.
void finish();
std::uint64_t dropped_lines();

void info(std::string_view message, Fields fields = {});
void warn(std::string_view message, Fields fields = {});
void error(std::string_view message, Fields fields = {});

}  // namespace tidewave::log
