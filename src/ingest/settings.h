// What an operator can set about ingest.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/settings.h"

namespace tidewave::ingest {

// All but `ingest_key` take effect when an event begins.
struct ChannelSettings {
  Duration delta = 300ms;
  Duration live_window = 30s;
  Duration rewind_window = 600s;
  Duration retention = 600s;
  Duration target_duration{};
  bool operator_ends = false;
  std::string ingest_key;

  void describe(SettingVisitor& visitor);
};

struct Settings {
  ByteSize max_upload{std::uint64_t{64} << 20};
  ByteSize max_buffered{std::uint64_t{1} << 30};
  ChannelSettings defaults;
  // These two are not described. A channel's own settings start as a copy of `defaults`.
  std::map<std::string, ChannelSettings, std::less<>> channels;
  std::string token;  // Good for every channel that has no `ingest_key`.

  // Includes `defaults`.
  void describe(SettingVisitor& visitor);
  const ChannelSettings& of(std::string_view channel) const;
};

}  // namespace tidewave::ingest
