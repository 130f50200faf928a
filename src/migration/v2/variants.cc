#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"
#include "hls/attributes.h"
#include "migration/v2/rules.h"

namespace tidewave::migration::v2 {
namespace {

constexpr Duration kLongestTarget = 60s;
// Segments keep exceeding the target if two do in a row, or so many among the last few.
constexpr int kTooMany = 3;
constexpr Number kLastFew = 10;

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

// The variant, asking at least as much of a player as `other` does. Each codec is named once, at its higher
// profile: a player may take a second name for a second stream.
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

// A track may be offered with several audio groups.
bool is_same(const Variant& one, const Variant& other) {
  return one.track == other.track && attributes_of(one).find("AUDIO") == attributes_of(other).find("AUDIO");
}

void keep(Event& event, std::vector<EarlierVariant> all) {
  event.earlier_variants =
      all.empty() ? nullptr : std::make_shared<std::vector<EarlierVariant>>(std::move(all));
}

const std::string& ladder_of(const Variant& variant) {
  return variant.ladder.empty() ? variant.family : variant.ladder;
}

// A master may offer one track with several audio groups. It fits under a ceiling only if all of them do.
std::uint64_t peak_bandwidth(const Master& master, TrackId track) {
  std::uint64_t peak = 0;
  for (const Variant& variant : master.variants) {
    if (variant.track == track) peak = std::max(peak, variant.bandwidth);
  }
  return peak;
}

bool can_splice(const Slot& own, const Slot& other) {
  const std::uint32_t ours = signature_of(own);
  const std::uint32_t theirs = signature_of(other);
  return own.object.format == other.object.format && (ours == theirs || ours == 0 || theirs == 0);
}

std::uint32_t whole_seconds(Duration duration) {
  return static_cast<std::uint32_t>((duration + 500ms) / 1s);
}

bool exceeds_target(const Event& event, const Slot& slot) {
  return slot.kind == Slot::Kind::kSegment && whole_seconds(slot.duration) > event.policy.target_duration;
}

}  // namespace

const Variant& Master::within(const Variant& variant, std::uint64_t ceiling) const {
  const auto fits = [&](const Variant& candidate) { return ceiling == 0 || candidate.bandwidth <= ceiling; };
  if (fits(variant)) return variant;
  const Variant* best = &variant;
  for (const Variant& other : variants) {
    if (other.family != variant.family) continue;
    const bool better =
        fits(*best) ? fits(other) && other.bandwidth > best->bandwidth : other.bandwidth < best->bandwidth;
    if (better) best = &other;
  }
  return *best;
}

// An init segment describes the media that follows it.
std::uint32_t signature_of(const Slot& slot) {
  const bool from_init = slot.object.signature == 0 && slot.decoding && slot.decoding->init;
  return from_init ? slot.decoding->init->signature : slot.object.signature;
}

bool lags_behind(const Event& event, TrackId source, TrackId track) {
  // A little more than a lost segment takes to get its stand-in.
  constexpr Duration kLongestWait = 3s;
  const Track& own = *event.tracks[track];
  const Track& other = *event.tracks[source];
  if (!event.policy.heeds_lag() || own.blocks.empty() || other.blocks.empty()) return false;
  const auto has_waited = [&](Number number, StreamClock until) {
    return number < own.next && own.at(std::max(number, own.first)).added + kLongestWait < until;
  };
  // One that has been stood in for may come back any distance behind.
  const auto is_lost = [&](Number number) {
    return other.has(number) && other.at(number).kind != Slot::Kind::kSegment;
  };
  return own.newest().placement.family == other.newest().placement.family &&
         ((is_lost(other.next - 1) && is_lost(other.next - 2)) ||
          has_waited(other.next - 1, other.newest().added) || has_waited(other.next, own.newest().added));
}

const Variant& lowered_variant(const Event& event, const Variant& variant, std::uint64_t ceiling) {
  const Master& master = *event.master;
  if (!event.policy.checks_splices()) return master.within(variant, ceiling);
  const Variant* best = &variant;
  std::uint64_t best_peak = peak_bandwidth(master, variant.track);
  if (ceiling == 0 || best_peak <= ceiling) return variant;
  const Slot& own = event.tracks[variant.track]->newest();
  for (const Variant& other : master.variants) {
    const Slot& newest = event.tracks[other.track]->newest();
    if (ladder_of(other) != ladder_of(variant) || newest.placement.family != own.placement.family ||
        own.placement.doubted || newest.placement.doubted || !can_splice(own, newest) ||
        lags_behind(event, other.track, variant.track))
      continue;
    const std::uint64_t peak = peak_bandwidth(master, other.track);
    if (best_peak <= ceiling ? peak <= ceiling && peak > best_peak : peak < best_peak) {
      best = &other;
      best_peak = peak;
    }
  }
  return *best;
}

void note_earlier_variants(Event& event, const Master& next) {
  if (!event.master) return;
  auto all = event.earlier_variants ? *event.earlier_variants : std::vector<EarlierVariant>();
  // What the next master does not offer is not kept, so that these never outnumber its variants.
  std::vector<EarlierVariant> kept;
  for (const Variant& variant : next.variants) {
    const auto is_its = [&](const Variant& other) { return is_same(variant, other); };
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

std::optional<std::uint32_t> raised_target(const Event& event, TrackId track, const Slot& next) {
  if (!event.policy.may_raise_target() || event.first_target_duration != 0 || !exceeds_target(event, next)) {
    return std::nullopt;
  }
  const Track& slots = *event.tracks[track];
  Duration longest = next.duration;
  int count = 1;
  for (Number back = 1; back < kLastFew && slots.has(slots.next - back); ++back) {
    const Slot& earlier = slots.at(slots.next - back);
    if (!exceeds_target(event, earlier)) continue;
    longest = std::max(longest, earlier.duration);
    if (++count < kTooMany && back > 1) continue;
    const std::uint32_t target = whole_seconds(std::min(longest, kLongestTarget));
    return target > event.policy.target_duration ? std::optional(target) : std::nullopt;
  }
  return std::nullopt;
}

}  // namespace tidewave::migration::v2
