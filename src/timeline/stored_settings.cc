#include "timeline/stored_settings.h"

#include "timeline/names.h"

namespace tidewave::timeline {

std::uint64_t StoredSettings::version_of(std::string_view channel) const {
  const auto found = channels.find(channel);
  return found == channels.end() ? 0 : found->second.version;
}

Result<> StoredSettings::apply(const std::string& channel, const StoreSettings& change,
                               std::uint64_t position) {
  if (!is_channel_name(channel)) return fail("\"{}\" is no channel's name", channel);
  if (change.json.size() > kLargestJson) return fail("a channel's settings may take {} bytes", kLargestJson);
  if (change.replaces != version_of(channel))
    return fail("another request changed the settings of {} meanwhile", channel);
  if (change.json.empty()) {
    channels.erase(channel);
  } else if (!channels.contains(channel) && channels.size() >= kMostChannels) {
    return fail("at most {} channels can have stored settings; delete some", kMostChannels);
  } else {
    channels[channel] = {change.json, position};
  }
  version = position;
  return {};
}

}  // namespace tidewave::timeline
