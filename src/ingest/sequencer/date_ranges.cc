#include "ingest/sequencer/date_ranges.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"
#include "hls/attributes.h"
#include "hls/date.h"
#include "ingest/sequencer/context.h"

namespace tidewave::ingest::sequencer {
namespace {

template <class Value>
using ByName = std::map<std::string, Value, std::less<>>;

constexpr std::string_view kTag = "#EXT-X-DATERANGE:";
// Each encoder dates a range by its own clock, and by when the signal reached it.
constexpr Duration kClockError = 2s;

bool is_date_range(const timeline::Marker& marker) {
  return marker.until.has_value();
}

hls::Attributes attributes_of(std::string_view line) {
  take_prefix(line, kTag);
  return hls::Attributes::parse(line).value_or(hls::Attributes());
}

// All that the lines of one ID have said.
struct Range {
  std::set<std::string, std::less<>> lines;
  ByName<std::string> values;

  void add(const std::string& line) {
    if (line.empty() || !lines.insert(line).second) return;
    for (const auto& [name, value, text] : attributes_of(line).all) values.emplace(name, value);
  }
  bool contradicts(std::string_view name, std::string_view value) const {
    const std::string* known = find(values, name);
    return known != nullptr && *known != value;
  }
  bool starts_elsewhere(const hls::Attributes& tag) const {
    const std::string* known = find(values, "START-DATE");
    const auto start = tag.find("START-DATE");
    return known != nullptr && start &&
           std::chrono::abs(hls::parse_date(*known).value_or(WallTime()) -
                            hls::parse_date(*start).value_or(WallTime())) >= kClockError;
  }
};

// The ranges that have had one of the packager's IDs, counted from 1.
using Namesakes = std::map<std::uint32_t, Range>;

// Files the listed ranges under the packager's IDs that are asked for.
void collect(const timeline::Event& event, ByName<Namesakes>& by_id) {
  for (const auto& track : event.tracks) {
    if (!track->date_ranges) continue;
    for (const auto& [number, marker, nth] : *track->date_ranges) {
      if (Namesakes* namesakes = find(by_id, marker.id)) (*namesakes)[1].add(marker.line);
      const std::string_view id = marker.id;
      const std::size_t mark = id.rfind('~');
      Namesakes* namesakes = mark == std::string_view::npos ? nullptr : find(by_id, id.substr(0, mark));
      if (namesakes == nullptr) continue;
      if (const auto count = parse_number<std::uint32_t>(id.substr(mark + 1)); count > 1U)
        (*namesakes)[count.value_or(0)].add(marker.line);
    }
  }
}

void reconcile(timeline::Marker& marker, Namesakes& namesakes) {
  const hls::Attributes tag = attributes_of(marker.line);
  const auto its = std::find_if(namesakes.rbegin(), namesakes.rend(),
                                [&](const auto& each) { return !each.second.starts_elsewhere(tag); });
  const std::uint32_t newest = namesakes.empty() ? 0 : namesakes.rbegin()->first;
  const std::uint32_t count = its == namesakes.rend() ? newest + 1 : its->first;
  Range& range = namesakes[count];
  if (count > 1) marker.id += fmt::format("~{}", count);
  std::vector<std::string> kept;
  for (const auto& [name, value, text] : tag.all) {
    if (name == "ID") {
      kept.push_back(fmt::format("ID=\"{}\"", marker.id));
    } else if (!range.contradicts(name, value)) {
      kept.emplace_back(text);
    } else if (name == "START-DATE") {
      kept.push_back(fmt::format("{}=\"{}\"", name, range.values.at("START-DATE")));
    }
  }
  marker.line = fmt::format("{}{}", kTag, fmt::join(kept, ","));
  range.add(marker.line);
}

}  // namespace

void hand_on_date_ranges(InputPlaylist& from, InputPlaylist& to) {
  std::vector<timeline::Marker> ranges;
  const auto take = [&](const std::vector<timeline::Marker>& markers) {
    for (const timeline::Marker& marker : markers) {
      if (is_date_range(marker) && ranges.size() + to.carried.size() < kMostMarkers) ranges.push_back(marker);
    }
  };
  take(from.carried);
  std::erase_if(from.carried, is_date_range);
  // An entry keeps its own. Its source may return to the air, and it may then stand in for a track that
  // never had them.
  for (const auto& [sequence, pending] : from.pending) take(pending.entry.markers);
  to.carried.insert(to.carried.begin(), ranges.begin(), ranges.end());
}

void drop_date_ranges_ended_by(WallTime date, std::vector<timeline::Marker>& markers) {
  const auto identity_of = [](const timeline::Marker& marker) {
    return fmt::format("{} {}", marker.id, attributes_of(marker.line).find("START-DATE").value_or(""));
  };
  // A range's last line says when it ends.
  ByName<WallTime> ends;
  for (const timeline::Marker& marker : markers) {
    if (marker.until) ends[identity_of(marker)] = *marker.until;
  }
  std::erase_if(markers, [&](const timeline::Marker& marker) {
    return is_date_range(marker) && ends.at(identity_of(marker)) < date;
  });
}

void reconcile_date_ranges(const timeline::Event& event, std::vector<timeline::Marker>& markers) {
  ByName<Namesakes> by_id;
  for (const timeline::Marker& marker : markers) {
    if (is_date_range(marker)) by_id[marker.id];
  }
  if (by_id.empty()) return;
  collect(event, by_id);
  for (timeline::Marker& marker : markers) {
    if (is_date_range(marker)) reconcile(marker, by_id.at(marker.id));
  }
}

}  // namespace tidewave::ingest::sequencer
