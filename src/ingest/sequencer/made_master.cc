#include "ingest/sequencer/made_master.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

namespace tidewave::ingest {
namespace {

using media::Kind;
using timeline::GroupType;

struct Rendition {
  timeline::TrackId track = 0;
  std::uint64_t bandwidth = 0;
  std::vector<media::Stream> streams;

  const media::Stream& main() const { return streams.front(); }
};
using Renditions = std::vector<Rendition>;

// Begins the family of a variant that cannot be read. Each has its own, so that none is lowered to another.
constexpr std::string_view kUnread = "unread-";

timeline::Format format_of(const timeline::Event& event, const Rendition& rendition) {
  return event.tracks[rendition.track]->newest().object.format;
}

bool has_profiles(const std::vector<media::Stream>& streams) {
  return std::ranges::all_of(streams, &media::Stream::has_profile);
}

// With the peak bit rate of its segments. One of under half the target duration, which may be little more
// than a key frame, counts only where there is no other (RFC 8216, 4.1).
Rendition rendition_of(const timeline::Event& event, timeline::TrackId id) {
  constexpr double kMostBandwidth = std::numeric_limits<std::int32_t>::max() / 2.0;  // ExoPlayer's, for two.
  const timeline::Track& track = *event.tracks[id];
  Rendition rendition{id};
  std::pair<bool, double> peak;
  for (timeline::Number number = track.first; number < track.next; ++number) {
    const timeline::Slot& slot = track.at(number);
    if (slot.kind != timeline::Slot::Kind::kSegment) continue;
    const double seconds = to_seconds(slot.duration);
    peak = std::max(
        peak, {2 * seconds >= event.policy.target_duration, 8.0 * slot.object.size / std::max(0.1, seconds)});
    if (!slot.decoding || slot.decoding->streams.empty()) continue;
    if (rendition.streams.empty() || has_profiles(slot.decoding->streams))
      rendition.streams = slot.decoding->streams;
  }
  rendition.bandwidth = static_cast<std::uint64_t>(std::clamp(peak.second, 1.0, kMostBandwidth));
  return rendition;
}

void add_codec(timeline::Variant& variant, const media::Stream& stream) {
  if (std::ranges::count(variant.codecs, stream.codec) == 0) variant.codecs.push_back(stream.codec);
  variant.family.append(stream.codec_family()).append("+");
}

timeline::Variant variant_of(const Rendition& rendition) {
  const media::Stream& main = rendition.main();
  timeline::Variant variant{
      .track = rendition.track, .bandwidth = rendition.bandwidth, .width = main.width, .height = main.height};
  if (main.kind == Kind::kVideo) variant.ladder = main.codec_family();
  for (const media::Stream& stream : rendition.streams) {
    if (stream.kind != Kind::kSubtitles) add_codec(variant, stream);
    if (stream.kind == Kind::kAudio) variant.ladder += fmt::format("/{}:{}", stream.codec, stream.language);
  }
  return variant;
}

void add_group(timeline::Master& master, GroupType type, const std::string& group,
               const Renditions& members) {
  std::map<std::string, int> counts;
  for (const Rendition& member : members) {
    const std::string& language = member.main().language;
    const std::string name = language.empty() ? "Main" : language;
    const int count = ++counts[language];
    master.alternatives.push_back({.track = member.track,
                                   .type = type,
                                   .group = group,
                                   .name = count == 1 ? name : fmt::format("{} {}", name, count),
                                   .language = language,
                                   .is_default = &member == &members.front(),
                                   .autoselect = count == 1,
                                   .channels = member.main().channels});
  }
}

// Offers each video with each codec's group. With no video, a group's first member carries it.
void add_audio_groups(timeline::Master& master, const Renditions& silent_video, const Renditions& audio) {
  std::map<std::string, Renditions> groups;
  for (const Rendition& each : audio) groups["audio-" + each.main().codec].push_back(each);
  for (const auto& [group, members] : groups) {
    add_group(master, GroupType::kAudio, group, members);
    const std::uint64_t bandwidth = std::ranges::max_element(members, {}, &Rendition::bandwidth)->bandwidth;
    for (const Rendition& carrier : silent_video.empty() ? Renditions{members.front()} : silent_video) {
      timeline::Variant& variant = master.variants.emplace_back(variant_of(carrier));
      variant.bandwidth = bandwidth + (silent_video.empty() ? 0 : carrier.bandwidth);
      variant.groups[GroupType::kAudio] = group;
      variant.family += group;
      add_codec(variant, members.front().main());
    }
  }
}

}  // namespace

timeline::Master make_master(const timeline::Event& event) {
  timeline::Master master;
  std::map<Kind, Renditions> others;  // All but video with audio of its own.
  Renditions unread;
  bool knows_codecs = true;
  for (std::size_t id = 0; id < event.tracks.size(); ++id) {
    const Rendition rendition = rendition_of(event, id);
    if (rendition.streams.empty() && event.tracks.size() == 1)
      return {.variants = {{0, rendition.bandwidth}}};
    knows_codecs &= has_profiles(rendition.streams);
    if (rendition.streams.empty()) {
      unread.push_back(rendition);
    } else if (has_kind(rendition.streams, Kind::kVideo) && has_kind(rendition.streams, Kind::kAudio)) {
      master.variants.push_back(variant_of(rendition));
    } else {
      others[rendition.main().kind].push_back(rendition);
    }
  }
  const Renditions& silent_video = others[Kind::kVideo];
  const Renditions& audio = others[Kind::kAudio];
  const bool has_languages = std::ranges::any_of(
      audio, [&](const Rendition& each) { return each.main().language != audio.front().main().language; });
  if (!audio.empty() && (!silent_video.empty() || (has_languages && master.variants.empty()))) {
    add_audio_groups(master, silent_video, audio);
  } else {
    std::ranges::transform(silent_video, std::back_inserter(master.variants), variant_of);
    std::ranges::transform(audio, std::back_inserter(master.variants), variant_of);
  }
  if (!unread.empty() && !master.variants.empty()) return {};
  for (const Rendition& each : unread) {
    if (format_of(event, each) != format_of(event, unread.front())) return {};
    master.variants.push_back({.track = each.track,
                               .bandwidth = each.bandwidth,
                               .family = fmt::format("{}{}", kUnread, each.track)});
  }
  add_group(master, GroupType::kSubtitles, "subtitles", others[Kind::kSubtitles]);
  for (timeline::Variant& variant : master.variants) {
    if (!others[Kind::kSubtitles].empty()) variant.groups[GroupType::kSubtitles] = "subtitles";
    // Players refuse a codec with no profile, but guess where none is named.
    if (!knows_codecs) variant.codecs.clear();
  }
  return master;
}

bool is_guessed(const timeline::Master& master) {
  return !master.variants.empty() && master.variants.front().family.starts_with(kUnread);
}

}  // namespace tidewave::ingest
