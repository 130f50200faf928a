// A tally as JSON. Times are whole microseconds, and a histogram is a list of [value, count].
#include <nlohmann/json.hpp>

#include "audience/tally.h"

namespace tidewave::audience {

using nlohmann::json;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SiteFigures, arrivals, admissions, turned_away)

namespace {

constexpr int kFormat = 1;

Duration read_duration(const json& value) {
  return Duration(value.get<std::int64_t>());
}

json write(const Histogram& histogram) {
  json bins = json::array();
  for (const Histogram::Bin& bin : histogram.bins()) bins.push_back({bin.value.count(), bin.count});
  return bins;
}

Histogram read_histogram(const json& bins) {
  Histogram histogram;
  for (const json& bin : bins) histogram.add(read_duration(bin.at(0)), bin.at(1));
  return histogram;
}

json write(const Figures& figures) {
  json object;
  for (const auto& [name, count] : count_names()) object[name] = figures.*count;
  for (const auto& [name, histogram] : histogram_names()) object[name] = write(figures.*histogram);
  return object;
}

Figures read_figures(const json& object) {
  Figures figures;
  for (const auto& [name, count] : count_names()) figures.*count = object.at(name);
  for (const auto& [name, histogram] : histogram_names())
    figures.*histogram = read_histogram(object.at(name));
  return figures;
}

}  // namespace

std::string Tally::to_json() const {
  json object{{"format", kFormat},
              {"sites", sites},
              {"seconds", json::array()},
              {"violations", json::array()},
              {"spreads", json::array()}};
  for (const Figures& figures : seconds) object["seconds"].push_back(write(figures));
  for (const Violation& one : violations) {
    object["violations"].push_back(
        {{"at", one.at.count()}, {"kind", one.kind}, {"edge", one.edge}, {"detail", one.detail}});
  }
  for (const auto& [segment, spread] : spreads) {
    object["spreads"].push_back({{"channel", segment.first},
                                 {"number", segment.second},
                                 {"sent", spread.sent.count()},
                                 {"delay", write(spread.delay)},
                                 {"slowest_edge", spread.slowest_edge}});
  }
  // A violation may quote bytes that a server sent.
  return object.dump(-1, ' ', false, json::error_handler_t::replace);
}

Result<Tally> Tally::from_json(std::string_view text) {
  try {
    const json object = json::parse(text);
    if (object.at("format") != kFormat) return fail("the tally is from another version of tidewave");
    Tally tally;
    object.at("sites").get_to(tally.sites);
    for (const json& second : object.at("seconds")) tally.seconds.push_back(read_figures(second));
    for (const json& one : object.at("violations")) {
      tally.violations.push_back(
          {read_duration(one.at("at")), one.at("kind"), one.at("edge"), one.at("detail")});
    }
    for (const json& one : object.at("spreads")) {
      tally.spreads[{one.at("channel").get<std::string>(), one.at("number").get<std::uint64_t>()}] = {
          read_duration(one.at("sent")), read_histogram(one.at("delay")), one.at("slowest_edge")};
    }
    return tally;
  } catch (const json::exception& error) {
    return fail("not an audience's tally: {}", error.what());
  }
}

}  // namespace tidewave::audience
