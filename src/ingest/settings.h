// What an operator can set about ingest.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/fleet.h"
#include "base/settings.h"

namespace tidewave::ingest {

// Those down to `target_duration` take effect when an event begins.
struct ChannelSettings {
  bool awaits_release = false;  // Its origin's, so it is not described.
  Duration live_window = 30s;
  Duration rewind_window = 600s;
  Duration retention = 600s;
  // Asks players to stay further behind live, with more buffered. The gain was not measured. Off, as it adds
  // delay, and only hls.js and Shaka Player follow it. Set it where delay matters less than stalls. No
  // journal entry covers it; journal/players.md has what players do near the live edge.
  Duration hold_back{};
  // Cuts chunked CMAF into parts, for Low-Latency HLS, whose players are some 5 s nearer to live. Off, as
  // they have one second to spare where others have four, and make four times the requests. Turn it on where
  // delay matters more than stalls. See journal/parts.md.
  bool low_latency = false;
  // Fits chunks of 0.5 s, which whole frames make up to 0.52 s long.
  Duration part_target = 550ms;
  // Keeps ExoPlayer from giving up when the first segments are shorter than the rest, as with ffmpeg's
  // -hls_init_time, and keeps entries within the tag. The gain was not measured. Off, as the packager's first
  // playlist is usually right. Set it to the longest segment if it is not. See journal/playlist-text.md and
  // journal/bugs/entry-over-target.md.
  Duration target_duration{};
  // An encoder that is stopped by mistake cannot end the event for every viewer. The gain was not measured.
  // Off, as viewers then wait for `tidewave end`, and so does a last segment under a second. Turn it on for
  // an event that an operator watches. See journal/bugs/short-last-loops.md.
  bool operator_ends = false;
  // A backup that fails with an end marker cannot end the event while the main is down. Off unless `sources`
  // lists several, as an event that has lost a source then needs `tidewave end`. Turn it on for any channel
  // with a backup. See journal/promises-of-0.4.0.md.
  bool all_sources_end = false;
  // Empty, as Tidewave cannot tell a slate from a backup. Set it where a channel has three sources, or where
  // the main should take the air back. See journal/ingest-placement.md.
  std::vector<std::string> sources;
  // A takeover then repeats and loses nothing, where it otherwise does either by about a segment, or by the
  // backup's lag. Off, as the timestamps of encoders that started apart look the same and mean nothing. Turn
  // it on if all sources stamp the same frame alike. See journal/ingest-placement.md.
  bool locked_encoders = false;
  // Gives a channel with a key server its lowering and stand-ins back. The gain was not measured. Off, as we
  // cannot see into such segments, and variants that differ would give silence or wrong sound. Turn it on if
  // all have the same PIDs and audio. See journal/splicing.md.
  bool splice_encrypted = false;
  // Beside 500 channels that upload at one instant, the slowest publish took 83 to 150 ms with it, and 691 to
  // 1,070 ms without. Off, as an origin sees no audience, and so cannot tell which channel matters. Turn it
  // on for the main event among hundreds. See journal/channel-isolation.md.
  bool priority = false;
  // The channel's encoder then needs no token that is good for other channels. There is no figure to measure.
  // Off, as it needs a key to be made and handed out. Set it where channels have different owners. See
  // journal/bugs/empty-ingest-key.md.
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
  bool uses_priority() const;
};

}  // namespace tidewave::ingest
