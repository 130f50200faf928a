#include "ingest/settings.h"

#include <algorithm>

#include "base/object_size.h"
#include "ingest/limits.h"
#include "timeline/names.h"

namespace tidewave::ingest {

void ChannelSettings::describe(SettingVisitor& visitor) {
  visitor.duration("live_window", live_window, {1s, 1h}, "How much a live playlist lists.");
  visitor.duration("rewind_window", rewind_window, {0s, 6h},
                   "How much a rewind playlist lists. Zero: the channel has none, and cannot be played by "
                   "time. A live event takes a longer one within seconds.");
  visitor.duration(
      "retention", retention, {1s, 14 * 24h},
      "The least time for which a published segment can be fetched. A longer one counts at once, "
      "also for the events that have ended.");
  visitor.duration("hold_back", hold_back, {0s, 10min},
                   "How far behind live players are asked to stay. Never less than three target durations.");
  visitor.flag("low_latency", low_latency,
               "Publish chunked CMAF in parts while it is being uploaded, for Low-Latency HLS.");
  visitor.duration("part_target", part_target, {100ms, 5s},
                   "With `low_latency`, the longest that a part may be. Set it a tenth above the encoder's "
                   "chunk duration.");
  visitor.duration("target_duration", target_duration, {0s, 60s},
                   "The EXT-X-TARGETDURATION that viewers get. Zero: that of the packager's first playlist.");
  visitor.flag("operator_ends", operator_ends,
               "Ignore the packager's EXT-X-ENDLIST, so that only an operator ends the event.");
  visitor.flag("all_sources_end", all_sources_end,
               "EXT-X-ENDLIST counts only once every source that has sent during the event has sent it, or "
               "has long been silent. Unless "
               "set, it is on for a channel with several `sources`.");
  visitor.texts(
      "sources", sources,
      "Source names, best first. The best one that is sending goes on air, and takes the air back once "
      "it has sent for 10 s. Empty: the source on air stays until it falls silent.");
  visitor.flag(
      "locked_encoders", locked_encoders,
      "All sources give a frame the same timestamp, or else the same date, so a takeover goes on at the "
      "same media time.");
  visitor.flag(
      "splice_encrypted", splice_encrypted,
      "Lower variants, and let them stand in for each other, under METHOD=AES-128 with a key server. "
      "Set it only if they have the same PIDs and audio, which Tidewave cannot see.");
  visitor.flag(
      "priority", priority,
      "Store and publish this channel's uploads ahead of those of channels without it. Set it for the "
      "main event when hundreds of channels share the origins.");
  visitor.text(
      "ingest_key_sha256", ingest_key_sha256,
      "The SHA-256, in hex, of a key that uploads must present in place of the cluster's ingest token. "
      "To replace the key, list both for a while, with a space between them.");
}

Result<> ChannelSettings::check() const {
  if (sources.size() > kMostRuns) return fail("`sources` may have at most {} names", kMostRuns);
  for (const std::string& source : sources) {
    if (!timeline::is_channel_name(source) || source.find('.') != std::string::npos)
      return fail("`sources` has \"{}\", but a source's name is 1 to 64 letters, digits, '-' and '_'",
                  source);
    if (std::ranges::count(sources, source) > 1) return fail("`sources` has \"{}\" twice", source);
  }
  if (ingest_key_sha256.empty() || TokenCheck::from_hex(ingest_key_sha256)) return {};
  return fail("`ingest_key_sha256` must be SHA-256 checksums of 64 hex digits, with spaces between them");
}

void Settings::describe(SettingVisitor& visitor) {
  visitor.size("max_upload", max_upload, {std::uint64_t{1} << 10, kLargestObject},
               "The largest segment that a packager may upload.");
  visitor.size("max_buffered", max_buffered, {std::uint64_t{1} << 20, std::uint64_t{1} << 40},
               "Memory for uploads that are not yet on two origins. One channel may fill half of it. Unless "
               "set, no more than a quarter of the machine's or container's.");
  visitor.number("max_channels", max_channels, {1, kMostChannels},
                 "New channels are refused beyond this, and those that exist go on. Publishing keeps its "
                 "deadline for the default, "
                 "with six renditions each.");
}

const ChannelSettings& Settings::of(std::string_view channel) const {
  const auto own = channels.find(channel);
  return own == channels.end() ? defaults : own->second;
}

bool Settings::uses_priority() const {
  return defaults.priority ||
         std::ranges::any_of(channels, [](const auto& channel) { return channel.second.priority; });
}

}  // namespace tidewave::ingest
