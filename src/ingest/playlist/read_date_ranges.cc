#include "ingest/playlist/read_date_ranges.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

#include "base/text.h"
#include "hls/date.h"
#include "ingest/playlist/read_tags.h"

namespace tidewave::ingest {
namespace {

// For a range that gives no hint of its end. Some packagers drop the tag with its segment.
constexpr Duration kOpenRange = 1h;
constexpr Duration kLongestRange = 24h * 365;

// The first of a fixed series of times after `expected` that is not before `live_end`. Each new one costs a
// renewal in the timeline, so they lie further apart as a range goes on.
WallTime extended(WallTime expected, WallTime live_end) {
  constexpr Duration kShortestStep = 16s;
  constexpr Duration kLongestStep = 256s;
  const Duration overrun = live_end - expected;
  if (overrun <= Duration::zero()) return expected;
  Duration step = kShortestStep;
  while (step < std::min(overrun, kLongestStep)) step *= 2;
  return expected + (overrun + step - 1us) / step * step;
}

}  // namespace

Result<timeline::Marker> DateRangeReader::read(hls::Attributes tag, const Source& source, LeftOut& left_out) {
  // An interstitial or a preload is nothing without these.
  for (const std::string_view name : {"X-ASSET-URI", "X-ASSET-LIST", "X-URI"}) {
    if (const auto uri = tag.find(name); uri && !is_whole_url(*uri))
      return fail("its {} is not a whole URL", name);
  }
  std::erase_if(tag.all, [&](const hls::Attribute& each) {
    if (!(each.name.ends_with("-URI") || each.name.ends_with("-URL")) || is_whole_url(each.value))
      return false;
    left_out.add(fmt::format("{} of EXT-X-DATERANGE", each.name), "it is not a whole URL");
    return true;
  });
  const auto attributes = public_attributes(tag, source, {"ID"});
  if (!attributes) return fail(attributes.error());
  const std::string id(tag.find("ID").value_or(""));
  Range& range = ranges_[id];
  for (const auto& [name, value, text] : tag.all) {
    if (name == "START-DATE" || name == "END-DATE") {
      (name == "END-DATE" ? range.end : range.start) = hls::parse_date(value).value();
    } else if (name == "DURATION" || name == "PLANNED-DURATION") {
      const double seconds = std::min(parse_number<double>(value).value_or(0), to_seconds(kLongestRange));
      (name == "DURATION" ? range.duration : range.planned) = from_seconds(seconds);
    }
    range.is_over |= name == "SCTE35-IN" || name == "SCTE35-CMD";
    range.is_pre_or_post_roll |= name == "CUE" && (boost::algorithm::contains(value, "PRE") ||
                                                   boost::algorithm::contains(value, "POST"));
  }
  return timeline::Marker{"#EXT-X-DATERANGE:" + *attributes, WallTime(), id};
}

WallTime DateRangeReader::until(const std::string& id, WallTime live_end) const {
  const Range& range = ranges_.at(id);
  const WallTime start = range.start.value_or(WallTime());
  std::optional<WallTime> end = range.end;
  if (!end && range.start && range.duration) end = start + *range.duration;
  if (end) return range.is_pre_or_post_roll ? extended(*end, live_end) : *end;
  return extended(start + range.planned.value_or(range.is_over ? 0s : kOpenRange), live_end);
}

}  // namespace tidewave::ingest
