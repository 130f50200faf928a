#include <fmt/core.h>

#include "hls/attributes.h"
#include "manifest/attributes.h"
#include "manifest/playlist.h"
#include "timeline/earlier_variants.h"

namespace tidewave::manifest {
namespace {

using timeline::Alternative;
using timeline::Variant;

std::optional<hls::Attribute> find_attribute(std::string_view list, std::string_view name) {
  const hls::Attributes attributes = hls::Attributes::parse(list).value_or(hls::Attributes());
  for (const hls::Attribute& each : attributes.all) {
    if (each.name == name) return each;
  }
  return std::nullopt;
}

std::string pathway_lines(const Master& master, const Offer& offer, std::size_t index) {
  const Pathway& pathway = offer.pathways[index];
  const auto uri = [&](TrackId track) { return fmt::format("{}{}{}", pathway.before, track, pathway.after); };
  // Each pathway after the first has rendition groups of its own.
  const std::string group_prefix = index == 0 ? "" : fmt::format("p{}-", index);
  // ExoPlayer matches the pathways' playlists by their attributes, leaving groups aside. It refuses a master
  // in which two of one pathway look the same.
  const auto stable_id = [&](std::string_view name, TrackId track, std::string_view stated) {
    const bool is_needed = !pathway.id.empty() && !find_attribute(stated, name);
    return is_needed ? fmt::format(",{}=\"track-{}\"", name, track) : "";
  };
  std::string text;
  for (const Alternative& alternative : master.alternatives) {
    text += "#EXT-X-MEDIA:" + attributes_of(alternative, group_prefix);
    if (alternative.track)
      text += stable_id("STABLE-RENDITION-ID", *alternative.track, alternative.other_attributes);
    text += alternative.track ? fmt::format(",URI=\"{}\"\n", uri(*alternative.track)) : "\n";
  }
  for (const Variant& variant : master.variants) {
    if (&master.within(variant, offer.max_bandwidth) != &variant) continue;
    text += "#EXT-X-STREAM-INF:" + attributes_of(variant, group_prefix);
    if (!pathway.id.empty()) text += fmt::format(",PATHWAY-ID=\"{}\"", pathway.id);
    text += stable_id("STABLE-VARIANT-ID", variant.track, variant.other_attributes);
    text += fmt::format("\n{}\n", uri(variant.track));
  }
  for (const Variant& variant : offer.i_frame_variants) {
    text += "#EXT-X-I-FRAME-STREAM-INF:" + attributes_of(variant, group_prefix);
    if (!pathway.id.empty()) text += fmt::format(",PATHWAY-ID=\"{}\"", pathway.id);
    text += fmt::format(",URI=\"{}{}{}{}\"\n", pathway.before, variant.track, kIFramesInfix, pathway.after);
  }
  return text;
}

// Of the newest segment that begins with a key frame. Null if there is none.
const media::Stream* video_with_key_frames(const timeline::Track& track) {
  for (Number number = track.next; number-- > track.first;) {
    const Slot& slot = track.at(number);
    if (slot.object.key_frame_end == 0 || !slot.decoding) continue;
    const auto video = std::ranges::find(slot.decoding->streams, media::Kind::kVideo, &media::Stream::kind);
    return video == slot.decoding->streams.end() ? nullptr : &*video;
  }
  return nullptr;
}

// Of its newest segment. False if they are not all known.
bool add_codecs(const timeline::Track& track, std::vector<std::string>& codecs) {
  const auto decoding = track.first < track.next ? track.newest().tracks_decoding() : nullptr;
  if (!decoding || decoding->streams.empty()) return false;
  for (const media::Stream& stream : decoding->streams) {
    if (stream.kind != media::Kind::kSubtitles && std::ranges::count(codecs, stream.codec) == 0)
      codecs.push_back(stream.codec);
  }
  return std::ranges::all_of(decoding->streams, &media::Stream::has_profile);
}

}  // namespace

std::shared_ptr<const Master> offered_master(const Event& event, bool rewind) {
  if (!event.earlier_variants) return event.master;
  auto master = std::make_shared<Master>(*event.master);
  for (const auto& [earlier, until] : *event.earlier_variants) {
    // Only its pages could tell where a rewind playlist begins.
    const bool is_sealed = rewind && event.archive;
    if (!is_sealed && first_listed(event, {.track = earlier.track, .rewind = rewind}) >= until) continue;
    cover(*master, earlier);
  }
  return master;
}

std::optional<Master> with_all_codecs(const Event& event, const Master& master) {
  const auto names_none = [](const Variant& variant) { return variant.codecs.empty(); };
  if (std::ranges::none_of(master.variants, names_none) || std::ranges::all_of(master.variants, names_none))
    return std::nullopt;
  Master whole = master;
  for (Variant& variant : whole.variants) {
    if (!names_none(variant)) continue;
    bool is_known = add_codecs(*event.tracks[variant.track], variant.codecs);
    const auto audio = variant.groups.find(timeline::GroupType::kAudio);
    for (const Alternative& each : master.alternatives) {
      if (each.track && audio != variant.groups.end() && each.type == audio->first &&
          each.group == audio->second)
        is_known &= add_codecs(*event.tracks[*each.track], variant.codecs);
    }
    if (!is_known) variant.codecs.clear();
  }
  return whole;
}

// The variant's own BANDWIDTH is the only bound that holds for the key frames in pages, and those to come.
std::vector<Variant> i_frame_variants(const Event& event, const Master& master) {
  std::map<std::pair<std::string_view, std::string_view>, Variant> lowest;
  for (const Variant& variant : master.variants) {
    const media::Stream* video = video_with_key_frames(*event.tracks[variant.track]);
    if (video == nullptr) continue;
    const hls::Attribute range =
        find_attribute(variant.other_attributes, "VIDEO-RANGE").value_or(hls::Attribute{.value = "SDR"});
    Variant& chosen = lowest[{video->codec_family(), range.value}];
    if (!chosen.codecs.empty() && chosen.bandwidth <= variant.peak_bandwidth()) continue;
    chosen = {.track = variant.track,
              .bandwidth = variant.peak_bandwidth(),
              .codecs = {video->codec},
              .width = video->width,
              .height = video->height,
              .other_attributes = std::string(range.text)};
  }
  std::vector<Variant> variants;
  variants.reserve(lowest.size());
  for (auto& [kind, variant] : lowest) variants.push_back(std::move(variant));
  return variants;
}

std::string write_master_playlist(const Master& master, const Offer& offer) {
  std::string text = "#EXTM3U\n";
  if (master.lines.empty() || !master.lines.front().starts_with("#EXT-X-VERSION:"))
    text += "#EXT-X-VERSION:6\n";
  // ffmpeg 9 takes a playlist for a media playlist from this tag on.
  std::string start;
  for (const std::string& line : master.lines)
    (line.starts_with("#EXT-X-START:") ? start : text) += line + '\n';
  if (!offer.steering_uri.empty()) {
    text += fmt::format("#EXT-X-CONTENT-STEERING:SERVER-URI=\"{}\",PATHWAY-ID=\"{}\"\n", offer.steering_uri,
                        offer.pathways.front().id);
  }
  for (std::size_t index = 0; index < offer.pathways.size(); ++index)
    text += pathway_lines(master, offer, index);
  return offer.omits_start ? text : text + start;
}

}  // namespace tidewave::manifest
