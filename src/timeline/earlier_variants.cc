#include "timeline/earlier_variants.h"

#include <algorithm>
#include <set>

#include "base/text.h"

namespace tidewave::timeline {
namespace {

// Such as avc1 for avc1.64001f. Where a stream keeps its parameter sets makes no other codec of it.
std::string_view kind_of(std::string_view codec) {
  const std::string_view kind = take_until(codec, '.');
  return kind == "avc3" ? "avc1" : kind == "hev1" ? "hvc1" : kind;
}

// Orders the profiles and levels of one codec.
std::string_view higher(std::string_view one, std::string_view other) {
  return std::pair(one.size(), one) < std::pair(other.size(), other) ? other : one;
}

bool has_codec_beside(const Variant& variant, const Variant& other) {
  return std::ranges::any_of(variant.codecs, [&](std::string_view codec) {
    return std::ranges::count(other.codecs, kind_of(codec), kind_of) == 0;
  });
}

// What a player takes the track for. Empty if the master does not tell.
std::set<GroupType> types_of(const Master& master, TrackId track) {
  std::set<GroupType> types;
  for (const Alternative& alternative : master.alternatives) {
    if (alternative.track == track) types.insert(alternative.type);
  }
  for (const Variant& variant : master.variants) {
    if (variant.track != track || variant.ladder.empty() || variant.ladder.starts_with("unknown")) continue;
    types.insert(variant.is_audio_only() ? GroupType::kAudio : GroupType::kVideo);
  }
  return types;
}

bool changes_type(const Master& before, const Master& after, TrackId track) {
  const std::set<GroupType> old = types_of(before, track);
  const std::set<GroupType> now = types_of(after, track);
  return !old.empty() && !now.empty() && std::ranges::find_first_of(now, old) == now.end();
}

std::string_view audio_group(const Variant& variant) {
  const auto group = variant.groups.find(GroupType::kAudio);
  return group == variant.groups.end() ? std::string_view() : group->second;
}

void keep(Event& event, std::vector<EarlierVariant> all) {
  event.earlier_variants =
      all.empty() ? nullptr : std::make_shared<std::vector<EarlierVariant>>(std::move(all));
}

}  // namespace

Variant covering(const Variant& variant, const Variant& other) {
  Variant both = variant;
  if (other.peak_bandwidth() > both.peak_bandwidth()) both.earlier_bandwidth = other.peak_bandwidth();
  for (const std::string& earlier : other.codecs) {
    const auto same = std::ranges::find(both.codecs, kind_of(earlier), kind_of);
    if (same != both.codecs.end()) *same = higher(*same, earlier);
  }
  return both;
}

bool is_same_variant(const Variant& one, const Variant& other) {
  return one.track == other.track && audio_group(one) == audio_group(other);
}

bool cover(Master& master, const Variant& other) {
  bool has_it = false;
  for (Variant& variant : master.variants) {
    if (!is_same_variant(variant, other)) continue;
    variant = covering(variant, other);
    has_it = true;
  }
  return has_it;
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
      all, [&](const EarlierVariant& each) { return each.until <= event.oldest_number(each.variant.track); });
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
