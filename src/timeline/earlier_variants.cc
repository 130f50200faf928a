#include "timeline/earlier_variants.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/text.h"
#include "hls/attributes.h"

namespace tidewave::timeline {
namespace {

hls::Attributes attributes_of(const Variant& variant) {
  return hls::Attributes::parse(variant.attributes).value_or(hls::Attributes());
}

std::vector<std::string_view> codecs_of(const hls::Attributes& variant) {
  std::vector<std::string_view> codecs;
  for (std::string_view list = variant.find("CODECS").value_or(""); !list.empty();)
    codecs.push_back(trim(take_until(list, ',')));
  return codecs;
}

// Such as avc1 for avc1.64001f. Where a stream keeps its parameter sets makes no other codec of it.
std::string_view kind_of(std::string_view codec) {
  const std::string_view kind = take_until(codec, '.');
  return kind == "avc3" ? "avc1" : kind == "hev1" ? "hvc1" : kind;
}

// Orders numbers, and so the profiles and levels of one codec.
std::string_view higher(std::string_view one, std::string_view other) {
  return std::pair(one.size(), one) < std::pair(other.size(), other) ? other : one;
}

bool has_codec_beside(const Variant& variant, const Variant& other) {
  const std::vector<std::string_view> theirs = codecs_of(attributes_of(other));
  return std::ranges::any_of(codecs_of(attributes_of(variant)), [&](std::string_view codec) {
    return std::ranges::count(theirs, kind_of(codec), kind_of) == 0;
  });
}

// What a player takes the track for, in the words of EXT-X-MEDIA's TYPE. Empty if the master does not tell.
std::set<std::string> types_of(const Master& master, TrackId track) {
  std::set<std::string> types;
  for (const Alternative& alternative : master.alternatives) {
    if (alternative.track != track) continue;
    if (const auto attributes = hls::Attributes::parse(alternative.attributes))
      types.emplace(attributes->find("TYPE").value_or(""));
  }
  for (const Variant& variant : master.variants) {
    if (variant.track != track || variant.ladder.empty() || variant.ladder.starts_with("unknown")) continue;
    // A ladder's name begins with its video codecs.
    const bool is_sound = variant.ladder.starts_with('/') && !attributes_of(variant).find("RESOLUTION");
    types.emplace(is_sound ? "AUDIO" : "VIDEO");
  }
  return types;
}

bool changes_type(const Master& before, const Master& after, TrackId track) {
  const std::set<std::string> old = types_of(before, track);
  const std::set<std::string> now = types_of(after, track);
  return !old.empty() && !now.empty() && std::ranges::find_first_of(now, old) == now.end();
}

void keep(Event& event, std::vector<EarlierVariant> all) {
  event.earlier_variants =
      all.empty() ? nullptr : std::make_shared<std::vector<EarlierVariant>>(std::move(all));
}

}  // namespace

Variant covering(const Variant& variant, const Variant& other) {
  const hls::Attributes own = attributes_of(variant);
  const hls::Attributes theirs = attributes_of(other);
  std::vector<std::string> texts;
  for (const auto& [name, value, text] : own.all) {
    std::string& written = texts.emplace_back(text);
    if (name == "BANDWIDTH")
      written = fmt::format("{}={}", name, higher(value, theirs.find(name).value_or("")));
    if (name != "CODECS") continue;
    std::vector<std::string_view> codecs = codecs_of(own);
    for (const std::string_view earlier : codecs_of(theirs)) {
      const auto same = std::ranges::find(codecs, kind_of(earlier), kind_of);
      if (same != codecs.end()) *same = higher(*same, earlier);
    }
    if (codecs != codecs_of(own)) written = fmt::format("{}=\"{}\"", name, fmt::join(codecs, ","));
  }
  Variant both = variant;
  if (!texts.empty()) both.attributes = fmt::format("{}", fmt::join(texts, ","));
  return both;
}

bool is_same_variant(const Variant& one, const Variant& other) {
  return one.track == other.track && attributes_of(one).find("AUDIO") == attributes_of(other).find("AUDIO");
}

void note_earlier_variants(Event& event, const Master& next) {
  if (!event.master) return;
  auto all = event.earlier_variants ? *event.earlier_variants : std::vector<EarlierVariant>();
  // What the next master does not offer is not kept, so that these never outnumber its variants.
  std::vector<EarlierVariant> kept;
  for (const Variant& variant : next.variants) {
    const auto is_its = [&](const Variant& other) { return is_same_variant(variant, other); };
    const auto last = std::ranges::find_if(event.master->variants, is_its);
    const auto earlier = std::ranges::find_if(all, is_its, &EarlierVariant::variant);
    if (last != event.master->variants.end() && covering(variant, *last) != variant) {
      kept.push_back({earlier == all.end() ? *last : covering(*last, earlier->variant),
                      event.tracks[variant.track]->next});
    } else if (earlier != all.end()) {
      kept.push_back(*earlier);
    }
  }
  keep(event, std::move(kept));
}

void trim_earlier_variants(Event& event) {
  if (!event.earlier_variants) return;
  auto all = *event.earlier_variants;
  std::erase_if(
      all, [&](const EarlierVariant& each) { return each.until <= event.tracks[each.variant.track]->first; });
  keep(event, std::move(all));
}

bool changes_codec(const Master& before, const Master& after) {
  const auto is_retyped = [&](const auto& rendition) {
    const std::optional<TrackId> track = rendition.track;
    return track && changes_type(before, after, *track);
  };
  if (std::ranges::any_of(after.variants, is_retyped) || std::ranges::any_of(after.alternatives, is_retyped))
    return true;
  return std::ranges::any_of(after.variants, [&](const Variant& variant) {
    return std::ranges::any_of(before.variants, [&](const Variant& old) {
      return is_same_variant(variant, old) && has_codec_beside(variant, old) &&
             has_codec_beside(old, variant);
    });
  });
}

}  // namespace tidewave::timeline
