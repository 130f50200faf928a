#include "manifest/mpd_elements.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <cmath>
#include <set>

#include "base/text.h"
#include "hls/attributes.h"
#include "hls/date.h"

namespace tidewave::manifest {
namespace {

constexpr std::string_view kPlayReadyScheme = "urn:uuid:9a04f079-9840-4286-ab92-e65be0885f95";
constexpr std::string_view kClearKeyScheme = "urn:uuid:e2719d58-a985-b3c9-781a-b030af78d30e";
constexpr std::uint32_t kScteTimescale = 90'000;

// The base64 of a data URI. Empty for any other.
std::string_view inline_data(std::string_view uri) {
  const std::string_view head = take_until(uri, ',');
  return head.starts_with("data:") && head.ends_with(";base64") ? uri : "";
}

std::string protection_element(std::string_view scheme, std::string_view child, std::string_view data) {
  const std::string content = data.empty() ? "" : fmt::format("<{0}>{1}</{0}>", child, xml_text(data));
  return fmt::format("<ContentProtection schemeIdUri=\"{}\">{}</ContentProtection>\n", xml_text(scheme),
                     content);
}

std::string default_kid(const std::vector<timeline::Key>& keys, std::string_view of_init) {
  const auto key = std::ranges::find_if(keys, [](const timeline::Key& each) { return each.id.size() == 32; });
  const std::string id = boost::algorithm::to_lower_copy(key == keys.end() ? std::string(of_init) : key->id);
  if (id.size() != 32 || !from_hex(id)) return {};
  return fmt::format(" cenc:default_KID=\"{}-{}-{}-{}-{}\"", id.substr(0, 8), id.substr(8, 4),
                     id.substr(12, 4), id.substr(16, 4), id.substr(20));
}

// One ad marker.
struct Cue {
  std::string section;          // Its splice_info_section. Empty: the tag has none.
  bool leaves_network = false;  // Only without a section.
  Duration offset{};            // From the start of its segment.
  Duration length{};            // Zero: not stated.
  std::string range;            // The ID and START-DATE of its date range, which may be stated again.
};

// Zero if it makes no sense.
Duration cue_length(std::string_view text) {
  const double seconds = parse_number<double>(text).value_or(0);
  return Duration(seconds > 0 && seconds < 1e6 ? std::llround(seconds * Duration::period::den) : 0);
}

std::string identity_of(const hls::Attributes& range) {
  return fmt::format("{} {}", range.find("ID").value_or(""), range.find("START-DATE").value_or(""));
}

// Its true one, if that is stated.
Duration length_of(const hls::Attributes& range) {
  const Result<WallTime> start = hls::parse_date(range.find("START-DATE").value_or(""));
  const Result<WallTime> end = hls::parse_date(range.find("END-DATE").value_or(""));
  if (!range.find("DURATION") && start && end) return std::max<Duration>(*end - *start, 0s);
  return cue_length(range.find("DURATION").value_or(range.find("PLANNED-DURATION").value_or("")));
}

void add_date_range(Level level, const hls::Attributes& range, const timeline::Slot& slot,
                    std::vector<Cue>& cues) {
  const auto offset_of = [&](std::string_view name) -> std::optional<Duration> {
    const Result<WallTime> date = hls::parse_date(range.find(name).value_or(""));
    return date && slot.date ? std::optional(*date - *slot.date) : std::nullopt;
  };
  const auto add = [&](std::string_view name, Duration offset, Duration length) {
    const std::string_view hex = range.find(name).value_or("");
    if (const auto section = hex.size() > 2 ? from_hex(hex.substr(2)) : std::nullopt)
      cues.push_back({*section, false, offset, length, identity_of(range)});
  };
  if (range.find("SCTE35-IN")) {
    const std::optional<Duration> start = offset_of("START-DATE");
    // This may be the only tag that says how the break began.
    if (level >= kLevelThree && start) add("SCTE35-OUT", *start, length_of(range));
    const Duration length = cue_length(range.find("DURATION").value_or(""));
    return add("SCTE35-IN", offset_of("END-DATE").value_or(start && length > 0s ? *start + length : 0s), 0s);
  }
  for (const std::string_view name : {"SCTE35-OUT", "SCTE35-CMD"})
    add(name, offset_of("START-DATE").value_or(0s), length_of(range));
}

// A slot's track, and its number there. It is null if that track is no member of the interval.
struct Place {
  const timeline::Track* track = nullptr;
  timeline::Number number = 0;
};

constexpr Duration kDateError = 50ms;
// How far back the dates of a backup that has taken over are looked for.
constexpr Duration kLongestReplay = 1min;

Place place_of(const timeline::Event& event, const timeline::Interval& interval, const timeline::Slot& slot) {
  for (const timeline::Interval::Member& member : interval.members) {
    const timeline::Track& track = *event.tracks[member.track];
    for (timeline::Number number = member.last;
         track.has(number) && !lies_before(track.at(number), slot.placement); --number) {
      if (&track.at(number) == &slot) return {&track, number};
    }
  }
  return {};
}

// A rendition that has lost a segment, or had its playlist late, lists that segment's markers with a later
// one. Whether another rendition has had this marker in its place.
bool is_belated(const timeline::Event& event, const Place& place, const timeline::Marker& marker) {
  if (place.track == nullptr || event.level < kLevelThree) return false;
  for (timeline::Number number = place.number - 1; place.track->has(number); --number) {
    const timeline::Slot& lacking = place.track->at(number);
    if (lacking.markers) break;
    const auto has_it = [&](const auto& other) {
      if (!other->has(number)) return false;
      const timeline::Slot& slot = other->at(number);
      return slot.markers && slot.placement.is_level_with(lacking.placement) &&
             std::ranges::count(*slot.markers, marker.line, &timeline::Marker::line) > 0;
    };
    if (std::ranges::any_of(event.tracks, has_it)) return true;
    if (lacking.kind == timeline::Slot::Kind::kSegment) break;
  }
  return false;
}

// The time just before the slot that its track's dates leave out, as a restart does.
Duration skipped_before(const timeline::Event& event, const Place& place) {
  if (place.track == nullptr || event.level < kLevelThree || !place.track->has(place.number - 1)) return 0s;
  const timeline::Slot& before = place.track->at(place.number - 1);
  const std::optional<WallTime>& date = place.track->at(place.number).date;
  return date && before.date ? std::max<Duration>(*date - *before.date - before.duration, 0s) : 0s;
}

// Whether an earlier slot has had the cue's date, as when a backup that lags plays that time again.
bool is_replayed(const timeline::Event& event, const Place& place, const Cue& cue) {
  if (place.track == nullptr || event.level < kLevelThree) return false;
  const timeline::Slot& slot = place.track->at(place.number);
  if (!slot.date) return false;
  const WallTime date = *slot.date + cue.offset + kDateError;
  Duration age{};
  for (timeline::Number number = place.number - 1; place.track->has(number) && age < kLongestReplay;
       --number) {
    const timeline::Slot& earlier = place.track->at(number);
    if (earlier.date && *earlier.date <= date && date < *earlier.date + earlier.duration) return true;
    age += earlier.duration;
  }
  return false;
}

std::vector<Cue> cues_of(const timeline::Event& event, const Place& place, const timeline::Slot& slot) {
  std::vector<Cue> cues;
  std::vector<Cue> plain;
  bool has_ending_range = false;
  for (const timeline::Marker& marker : *slot.markers) {
    if (is_belated(event, place, marker)) continue;
    std::string_view value = marker.line;
    const std::string_view tag = take_until(value, ':');
    const hls::Attributes attributes = hls::Attributes::parse(value).value_or(hls::Attributes());
    if (tag == "#EXT-X-DATERANGE") {
      add_date_range(event.level, attributes, slot, cues);
      has_ending_range |= attributes.find("SCTE35-IN") || attributes.find("SCTE35-CMD");
    } else if (tag == "#EXT-X-CUE-OUT" || tag == "#EXT-X-CUE-IN") {
      plain.push_back(
          {"", tag == "#EXT-X-CUE-OUT", 0s, cue_length(attributes.find("DURATION").value_or(value))});
    } else if (tag.ends_with("-SCTE35")) {
      // Each segment of a break may repeat the cue that began it.
      const bool goes_on = cue_length(attributes.find("ELAPSED").value_or("")) > 0s &&
                           !attributes.find("CUE-IN") && !attributes.find("CUE-OUT");
      if (goes_on || attributes.find("CUE-OUT") == "CONT") continue;
      const std::string section = from_base64(attributes.find("CUE").value_or(value)).value_or("");
      if (!section.empty() && std::ranges::count(cues, section, &Cue::section) == 0)
        cues.push_back({section, false, 0s, cue_length(attributes.find("DURATION").value_or(""))});
    }
  }
  if (cues.empty()) return plain;
  // Packagers write one cue in several styles. But a break's end stays if all sections are for beginnings.
  const auto in = std::ranges::find(plain, false, &Cue::leaves_network);
  const bool has_only_beginnings =
      !has_ending_range &&
      std::ranges::count(cues, "", &Cue::range) <= std::ranges::count(plain, true, &Cue::leaves_network);
  if (event.level >= kLevelThree && in != plain.end() && has_only_beginnings) cues.push_back(*in);
  return cues;
}

std::int64_t scte_ticks(Duration time) {
  return media::rescale(std::max<Duration>(time, 0s).count(), Duration::period::den, kScteTimescale);
}

// Players take events with one id for the same.
std::uint32_t event_id(const Cue& cue, const timeline::Slot& slot) {
  const std::string place =
      cue.range.empty() ? fmt::format("{} {}", slot.position, slot.timing.start) : cue.range;
  return static_cast<std::uint32_t>(
      Digest::of(fmt::format("{} {} {}", place, cue.leaves_network, cue.section)).prefix());
}

struct TimedCue {
  Duration time{};  // In its period.
  std::uint32_t id = 0;
  Cue cue;
};

std::string event_element(const TimedCue& timed) {
  const auto& [time, id, cue] = timed;
  const std::int64_t ticks = scte_ticks(cue.length);
  const std::string content =
      cue.section.empty()
          ? fmt::format(
                "<scte35:SpliceInfoSection><scte35:SpliceInsert spliceEventId=\"{}\" "
                "outOfNetworkIndicator=\"{}\" "
                "spliceImmediateFlag=\"true\"><scte35:Program/>{}</scte35:SpliceInsert></"
                "scte35:SpliceInfoSection>",
                id, cue.leaves_network,
                ticks == 0 ? ""
                           : fmt::format(R"(<scte35:BreakDuration autoReturn="true" duration="{}"/>)", ticks))
          : fmt::format("<scte35:Signal><scte35:Binary>{}</scte35:Binary></scte35:Signal>",
                        to_base64(cue.section));
  return fmt::format("<Event id=\"{}\" presentationTime=\"{}\"{}>{}</Event>\n", id, scte_ticks(time),
                     ticks == 0 ? "" : fmt::format(" duration=\"{}\"", ticks), content);
}

// Renditions carry the same markers, so one is enough.
const timeline::Slot& marked_slot(const timeline::Event& event, const timeline::Interval& interval,
                                  const timeline::Slot& own) {
  if (own.markers) return own;
  for (const auto& member : interval.members) {
    const timeline::Track& track = *event.tracks[member.track];
    for (timeline::Number number = member.last;
         track.has(number) && !lies_before(track.at(number), own.placement); --number) {
      const timeline::Slot& slot = track.at(number);
      if (slot.markers && slot.placement.is_level_with(own.placement) && !lies_before(own, slot.placement))
        return slot;
    }
  }
  return own;
}

// An event must stand in the period of its time. So one that is announced ahead waits for that time's
// interval.
std::vector<Cue> cues_due(const timeline::Event& event, const timeline::Interval& interval,
                          const timeline::Slot& slot) {
  const auto is_ahead = [&](const Cue& cue) {
    return cue.offset > 0s && cue.offset + kDateError >= slot.duration;
  };
  const Place place = place_of(event, interval, slot);
  const Duration skipped = skipped_before(event, place);
  std::vector<Cue> cues = slot.markers ? cues_of(event, place, slot) : std::vector<Cue>();
  std::erase_if(cues, [&](const Cue& cue) {
    return is_ahead(cue) || (interval.covered > 0s && cue.offset < interval.covered);
  });
  std::vector<Cue> announced;
  for (const timeline::Interval::Member& member : interval.members) {
    const timeline::Track& track = *event.tracks[member.track];
    if (!track.date_ranges || !slot.date) continue;
    for (const auto& [number, marker, nth] : *track.date_ranges) {
      const bool is_earlier =
          number < member.first || (number < member.last && lies_before(track.at(number), slot.placement));
      std::string_view value = marker.line;
      if (!is_earlier || marker.until < *slot.date - skipped - kDateError ||
          !take_prefix(value, "#EXT-X-DATERANGE:") || value.find("SCTE35-") == std::string_view::npos)
        continue;
      add_date_range(event.level, hls::Attributes::parse(value).value_or(hls::Attributes()), slot, announced);
    }
  }
  for (Cue& cue : announced) {
    if (-skipped <= cue.offset + kDateError && cue.offset + kDateError < 0s) {
      cue.offset = std::max<Duration>(interval.covered, 0s);
      std::erase_if(cues, [&](const Cue& again) { return again.section == cue.section; });
    }
    if (cue.offset + kDateError >= std::max<Duration>(interval.covered, 0s) && !is_ahead(cue) &&
        std::ranges::count(cues, cue.section, &Cue::section) == 0)
      cues.push_back(std::move(cue));
  }
  return cues;
}

// Whether a slot before the interval has stated the cue's date range.
bool is_restated(const timeline::Event& event, const timeline::Interval& interval, const Cue& cue) {
  return std::ranges::any_of(interval.members, [&](const timeline::Interval::Member& member) {
    const auto& ranges = event.tracks[member.track]->date_ranges;
    return ranges && std::ranges::any_of(*ranges, [&](const timeline::DateRange& earlier) {
             std::string_view value = earlier.marker.line;
             if (earlier.number >= member.first || !take_prefix(value, "#EXT-X-DATERANGE:")) return false;
             std::vector<Cue> stated;
             add_date_range(event.level, hls::Attributes::parse(value).value_or(hls::Attributes()),
                            *interval.lead, stated);
             return std::ranges::any_of(stated, [&](const Cue& each) {
               return each.range == cue.range && each.section == cue.section;
             });
           });
  });
}

bool is_left_out(const timeline::Slot& slot, const timeline::Interval& interval) {
  timeline::Placement start = interval.lead->placement;
  start.start += interval.covered;
  return &slot != interval.lead && lies_before(slot, start);
}

std::string event_stream(std::string_view scheme, std::string_view events) {
  if (events.empty()) return {};
  return fmt::format("<EventStream schemeIdUri=\"urn:scte:scte35:{}\" timescale=\"{}\">\n{}</EventStream>\n",
                     scheme, kScteTimescale, events);
}

}  // namespace

std::string xml_text(std::string_view text) {
  std::string escaped;
  for (const char32_t code : boost::locale::conv::utf_to_utf<char32_t>(std::string(text))) {
    if (code < ' ' || code == 0xFFFE || code == 0xFFFF) continue;
    constexpr std::u32string_view kMarkup = U"&<>\"";
    constexpr std::array kEntities{"&amp;", "&lt;", "&gt;", "&quot;"};
    const std::size_t at = kMarkup.find(code);
    escaped += at < kMarkup.size() ? kEntities[at] : boost::locale::conv::utf_to_utf<char>(&code, &code + 1);
  }
  return escaped;
}

std::string content_protection(const std::vector<timeline::Key>& keys, std::string_view key_id) {
  if (keys.empty()) return {};
  std::string text =
      fmt::format("<ContentProtection schemeIdUri=\"urn:mpeg:dash:mp4protection:2011\" value=\"{}\"{}/>\n",
                  keys.front().method == "SAMPLE-AES" ? "cbcs" : "cenc", default_kid(keys, key_id));
  for (const timeline::Key& key : keys) {
    if (key.format.starts_with("urn:uuid:")) {
      text += protection_element(key.format, "cenc:pssh", inline_data(key.uri));
    } else if (key.format == "com.microsoft.playready") {
      text += protection_element(kPlayReadyScheme, "mspr:pro", inline_data(key.uri));
    } else if (key.format.empty() || key.format == "identity") {
      text += fmt::format("<ContentProtection schemeIdUri=\"{}\" value=\"ClearKey1.0\"/>\n", kClearKeyScheme);
    }
  }
  return text;
}

std::string event_streams(const timeline::Event& event, const timeline::DashPeriod& period) {
  std::vector<TimedCue> timed;
  for (const timeline::Interval& interval : period.intervals) {
    std::set<std::string> sections;
    const auto add = [&](const timeline::Slot& own) {
      const timeline::Slot& slot = marked_slot(event, interval, own);
      const Duration first = interval.start - period.start.presentation_time;
      for (const Cue& cue : cues_due(event, interval, slot)) {
        if (!cue.section.empty() && !sections.insert(cue.section).second) continue;
        // A cue whose time is left out takes effect where the presentation goes on.
        const Duration start = is_left_out(own, interval)
                                   ? first - cue.offset
                                   : first + own.timing.start_time() - interval.media_time();
        const std::uint32_t id = event_id(cue, slot);
        const auto stated = cue.range.empty() ? timed.end() : std::ranges::find(timed, id, &TimedCue::id);
        if (stated != timed.end()) {
          if (cue.length > 0s) stated->cue.length = cue.length;
          continue;
        }
        const bool is_past = !cue.range.empty() && (start + cue.offset < 0s ||
                                                    is_replayed(event, place_of(event, interval, slot), cue));
        if (!is_past || !is_restated(event, interval, cue)) timed.push_back({start + cue.offset, id, cue});
      }
    };
    for (const timeline::Slot* slot : interval.passed) add(*slot);
    add(*interval.lead);
    for (const timeline::Slot* slot : interval.trailing) add(*slot);
  }
  std::string binary;
  std::string plain;
  std::ranges::stable_sort(timed, {}, &TimedCue::time);
  for (const TimedCue& each : timed) (each.cue.section.empty() ? plain : binary) += event_element(each);
  return event_stream("2014:xml+bin", binary) + event_stream("2013:xml", plain);
}

}  // namespace tidewave::manifest
