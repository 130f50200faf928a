#include "timeline/stored_settings.h"

#include "timeline/names.h"

namespace tidewave::timeline {

Result<> StoredSettings::apply(const std::string& channel, const StoreSettings& change,
                               std::uint64_t position) {
  if (!is_channel_name(channel)) return fail("\"{}\" is no channel's name", channel);
  if (change.json.size() > kLargestJson) return fail("a channel's settings may take {} bytes", kLargestJson);
  const auto known = channels.find(channel);
  if (change.replaces != (known == channels.end() ? 0 : known->second.version))
    return fail("another request changed the settings of {} meanwhile", channel);
  if (change.json.empty()) {
    channels.erase(channel);
  } else if (known == channels.end() && channels.size() >= kMostChannels) {
    return fail("at most {} channels can have stored settings; delete some", kMostChannels);
  } else {
    channels[channel] = {change.json, position};
  }
  version = position;
  return {};
}

}  // namespace tidewave::timeline
