#include "ingest/sequencer/cues.h"

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "base/text.h"
#include "hls/attributes.h"
#include "ingest/sequencer/cue_meaning.h"
#include "ingest/sequencer/sources.h"

namespace tidewave::ingest::sequencer {
namespace {

// One name for the tags that begin and end a break in one style. Empty for other tags.
std::string_view style_of(const timeline::Marker& marker) {
  std::string_view line = marker.line;
  const std::string_view tag = take_until(line, ':');
  if (tag == "#EXT-X-CUE-OUT" || tag == "#EXT-X-CUE-IN") return "#EXT-X-CUE";
  return tag.ends_with("-SCTE35") ? tag : "";
}

struct ListedCue {
  const timeline::Marker* marker = nullptr;
  Duration age{};  // How much the track has listed from its segment's start on.
  std::uint64_t period = 0;
};

// In order.
std::deque<ListedCue> cues_of_last(Duration span, const timeline::Track& slots) {
  std::deque<ListedCue> cues;
  Duration age{};
  for (Number number = slots.next - 1; slots.has(number) && age < span; --number) {
    const Slot& slot = slots.at(number);
    age += slot.duration;
    if (!slot.markers) continue;
    for (auto each = slot.markers->rbegin(); each != slot.markers->rend(); ++each) {
      if (!each->until) cues.push_front({&*each, age, slot.placement.discontinuity_sequence});
    }
  }
  return cues;
}

// Whether it began a break that has had its stated length, so that the same words begin the next.
bool has_run_out(const timeline::Marker& marker, Duration age) {
  std::string_view value = marker.line;
  if (!take_prefix(value, "#EXT-X-CUE-OUT:")) return false;
  const hls::Attributes attributes = hls::Attributes::parse(value).value_or(hls::Attributes());
  const double seconds = parse_number<double>(attributes.find("DURATION").value_or(value)).value_or(0);
  return seconds > 0 && to_seconds(age + kTolerance) >= seconds;
}

// Whether its date shows that the track never had its time, as when the backup is ahead. A date that is
// further ahead than a source can be only shows a wrong clock.
bool is_dated_after(const Slot& last, const PlaylistEntry& entry) {
  if (!last.date || !entry.date) return false;
  const Duration ahead = *entry.date - *last.date - last.duration;
  return -entry.duration / 2 < ahead && ahead <= kMostLag;
}

}  // namespace

void drop_listed_cues(const timeline::Track& slots, const Period& takeover,
                      std::optional<Duration> locked_error, InputPlaylist& feed) {
  const Duration error = locked_error.value_or(kLongestAwaited);
  std::deque<ListedCue> listed = cues_of_last(2 * kMostLag + error, slots);
  for (auto& [sequence, pending] : feed.pending) {
    if (!pending.start) continue;
    const Duration age = takeover.start - *pending.start;
    if (age <= pending.entry.duration / 2 || (!locked_error && is_dated_after(slots.newest(), pending.entry)))
      break;
    std::erase_if(pending.entry.markers, [&](const timeline::Marker& marker) {
      const std::string meaning = meaning_of_cue(marker.line);
      const auto is_near = [&](const ListedCue& cue) { return std::chrono::abs(cue.age - age) < error; };
      const auto is_alike = [&](const ListedCue& cue) { return meaning_of_cue(cue.marker->line) == meaning; };
      auto same = std::ranges::find_if(
          listed, [&](const auto& cue) { return is_near(cue) && *cue.marker == marker; });
      if (same == listed.end())
        same = std::ranges::find_if(listed, [&](const auto& cue) { return is_near(cue) && is_alike(cue); });
      if (same == listed.end()) return false;
      // Cues keep their order, so no later one can repeat those before this.
      ++same;
      listed.erase(std::remove_if(listed.begin(), same, is_alike), same);
      return true;
    });
  }
}

void drop_cues_listed_by_others(const std::deque<ListedMarker>& listed,
                                std::vector<timeline::Marker>& passed) {
  const auto repeats = [](const ListedMarker& one, const timeline::Marker* marker) {
    return !one.is_own && !marker->until && *one.marker == *marker;
  };
  std::map<std::string, std::vector<const timeline::Marker*>> by_style;
  for (const timeline::Marker& marker : passed) by_style[std::string(style_of(marker))].push_back(&marker);
  std::map<std::string, std::ptrdiff_t, std::less<>> overlaps;
  for (const auto& [style, markers] : by_style) {
    std::vector<ListedMarker> alike;
    std::ranges::copy_if(listed, std::back_inserter(alike),
                         [&, &its = style](const ListedMarker& one) { return style_of(*one.marker) == its; });
    // Its words begin the next break by now. A more recent cue may be the one that a wrong clock has kept.
    if (!alike.empty() && alike.back().age > kLongestAwaited &&
        has_run_out(*alike.back().marker, alike.back().age))
      alike.clear();
    std::ptrdiff_t& overlap = overlaps[style] = std::min(std::ssize(alike), std::ssize(markers));
    while (!std::equal(alike.end() - overlap, alike.end(), markers.begin(), repeats)) --overlap;
  }
  std::erase_if(passed, [&](const timeline::Marker& marker) {
    const std::string_view style = style_of(marker);
    if (!style.empty()) return overlaps.find(style)->second-- > 0;
    return std::ranges::any_of(listed, [&](const ListedMarker& one) { return repeats(one, &marker); });
  });
}

bool has_cue_ahead(const Context& context, const timeline::Track& slots, const Pending& pending) {
  if (std::ranges::all_of(pending.entry.markers, [](const auto& marker) { return marker.until.has_value(); }))
    return false;
  return is_dated_after(slots.newest(), pending.entry) ||
         (shown_until(context) + -kLongestAwaited).is_before(pending, pending.made);
}

void drop_cues_in_force(const timeline::Track& slots, const Period& takeover,
                        const std::vector<timeline::Marker>& before, std::vector<timeline::Marker>& markers) {
  if (markers.empty()) return;
  const std::deque<ListedCue> listed = cues_of_last(kLongestAwaited, slots);
  // After a marker that stays, the old source's last of that style is in force no more.
  std::set<std::string> superseded;
  for (const timeline::Marker& marker : before) superseded.emplace(style_of(marker));
  std::erase_if(markers, [&](const timeline::Marker& marker) {
    const std::string style(style_of(marker));
    if (style.empty() || superseded.contains(style)) return false;
    const auto last = std::find_if(listed.rbegin(), listed.rend(),
                                   [&](const ListedCue& cue) { return style_of(*cue.marker) == style; });
    if (last != listed.rend() && last->period < takeover.id && *last->marker == marker &&
        !has_run_out(marker, last->age))
      return true;
    superseded.insert(style);
    return false;
  });
}

}  // namespace tidewave::ingest::sequencer
