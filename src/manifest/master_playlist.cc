#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "manifest/playlist.h"
#include "timeline/earlier_variants.h"

namespace tidewave::manifest {
namespace {

using timeline::Alternative;
using timeline::Variant;

// Each pathway after the first has rendition groups of its own, named with a prefix.
std::string in_groups_of(std::size_t pathway, std::string_view attributes) {
  constexpr std::array<std::string_view, 5> kGroupAttributes = {
      "GROUP-ID=", "AUDIO=", "VIDEO=", "SUBTITLES=", "CLOSED-CAPTIONS="};
  std::string renamed;
  std::size_t name_start = 0;
  bool quoted = false;
  for (std::size_t at = 0; at < attributes.size(); ++at) {
    renamed += attributes[at];
    if (attributes[at] == ',' && !quoted) name_start = at + 1;
    if (attributes[at] != '"') continue;
    quoted = !quoted;
    const std::string_view name = attributes.substr(name_start, at - name_start);
    if (pathway > 0 && std::ranges::find(kGroupAttributes, name) != kGroupAttributes.end()) {
      renamed += fmt::format("p{}-", pathway);
    }
  }
  return renamed;
}

std::string pathway_lines(const Master& master, const Offer& offer, std::size_t index) {
  const Pathway& pathway = offer.pathways[index];
  const auto uri = [&](TrackId track) { return fmt::format("{}{}{}", pathway.before, track, pathway.after); };
  std::string text;
  for (const Alternative& alternative : master.alternatives) {
    text += "#EXT-X-MEDIA:" + in_groups_of(index, alternative.attributes);
    text += alternative.track ? fmt::format(",URI=\"{}\"\n", uri(*alternative.track)) : "\n";
  }
  for (const Variant& variant : master.variants) {
    if (&master.within(variant, offer.max_bandwidth) != &variant) continue;
    text += "#EXT-X-STREAM-INF:" + in_groups_of(index, variant.attributes);
    if (!pathway.id.empty()) text += fmt::format(",PATHWAY-ID=\"{}\"", pathway.id);
    text += fmt::format("\n{}\n", uri(variant.track));
  }
  return text;
}

}  // namespace

std::shared_ptr<const Master> offered_master(const Event& event, bool rewind) {
  if (!event.earlier_variants) return event.master;
  auto master = std::make_shared<Master>(*event.master);
  for (const auto& [earlier, until] : *event.earlier_variants) {
    if (first_listed(event, {.track = earlier.track, .rewind = rewind}) >= until) continue;
    for (Variant& variant : master->variants) {
      if (is_same_variant(variant, earlier)) variant = covering(variant, earlier);
    }
  }
  return master;
}

std::string write_master_playlist(const Master& master, const Offer& offer) {
  std::string text = "#EXTM3U\n";
  if (master.lines.empty() || !master.lines.front().starts_with("#EXT-X-VERSION:"))
    text += "#EXT-X-VERSION:6\n";
  for (const std::string& line : master.lines) text += line + '\n';
  if (!offer.steering_uri.empty()) {
    text += fmt::format("#EXT-X-CONTENT-STEERING:SERVER-URI=\"{}\",PATHWAY-ID=\"{}\"\n", offer.steering_uri,
                        offer.pathways.front().id);
  }
  for (std::size_t index = 0; index < offer.pathways.size(); ++index)
    text += pathway_lines(master, offer, index);
  return text;
}

}  // namespace tidewave::manifest
