// A settings struct lists its fields once, in `void describe(SettingVisitor&)`. The configuration loader and
// the settings reference are both visitors. A field's initial value is its default.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace tidewave {

// Written like "512 MiB".
struct ByteSize {
  std::uint64_t bytes = 0;
};

template <class T>
struct Range {
  T least;
  T most;
};

class SettingVisitor {
 public:
  virtual ~SettingVisitor() = default;

  virtual void flag(std::string_view name, bool& value, std::string_view help) = 0;
  virtual void text(std::string_view name, std::string& value, std::string_view help) = 0;
  virtual void texts(std::string_view name, std::vector<std::string>& value, std::string_view help) = 0;
  virtual void number(std::string_view name, std::int64_t& value, Range<std::int64_t> range,
                      std::string_view help) = 0;
  virtual void size(std::string_view name, ByteSize& value, Range<std::uint64_t> range,
                    std::string_view help) = 0;
  // Written like "300ms" or "10min".
  virtual void duration(std::string_view name, Duration& value, Range<Duration> range,
                        std::string_view help) = 0;
};

}  // namespace tidewave
