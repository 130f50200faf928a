// What an operator can set about ingest.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/fleet.h"
#include "base/settings.h"

namespace tidewave::ingest {

// All but the last four take effect when an event begins.
struct ChannelSettings {
  std::uint32_t format = kNewestFormat;  // The cluster's, so it is not described.
  bool awaits_release = false;           // Likewise: its origin's.
  Duration delta = 300ms;
  Duration live_window = 30s;
  Duration rewind_window = 600s;
  Duration retention = 600s;
  Duration hold_back{};
  Duration target_duration{};
  bool operator_ends = false;
  bool splice_encrypted = false;
  bool priority = false;
  std::string ingest_key_sha256;

  void describe(SettingVisitor& visitor);
  Result<> check() const;
};

struct Settings {
  ByteSize max_upload{std::uint64_t{64} << 20};
  ByteSize max_buffered{std::uint64_t{1} << 30};
  std::int64_t max_channels = 256;
  // The rest is not described.
  ChannelSettings defaults;
  std::map<std::string, ChannelSettings, std::less<>> channels;
  TokenCheck token;  // Good for every channel that has no key of its own.

  void describe(SettingVisitor& visitor);
  const ChannelSettings& of(std::string_view channel) const;
};

}  // namespace tidewave::ingest
