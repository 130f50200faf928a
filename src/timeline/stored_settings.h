// Channels' settings that were given over HTTP. The timeline only carries them: config/stored_settings.h says
// what they mean.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "base/tags.h"

namespace tidewave::timeline {

// Replaces the settings of the change's channel, unless they have changed since they were read.
struct StoreSettings {
  Bytes json;                  // Empty removes them.
  std::uint64_t replaces = 0;  // Their version, or 0 if there were none.

  TIDEWAVE_TAGS(StoreSettings, (1, json), (2, replaces));
  static constexpr codec::Tag kAlternativeTag = 51;
};

struct StoredSettings {
  static constexpr std::size_t kMostChannels = 2000;
  static constexpr std::size_t kLargestJson = 8 << 10;

  struct Channel {
    Bytes json;
    std::uint64_t version = 0;  // The position of the entry that stored them.

    TIDEWAVE_TAGS(Channel, (1, json), (2, version));
  };

  std::map<std::string, Channel, std::less<>> channels;
  std::uint64_t version = 0;  // The position of the last change.

  std::uint64_t version_of(std::string_view channel) const;  // 0 if it has none.
  Result<> apply(const std::string& channel, const StoreSettings& change, std::uint64_t position);

  TIDEWAVE_TAGS(StoredSettings, (1, channels), (2, version));
};

}  // namespace tidewave::timeline
