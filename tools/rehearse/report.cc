#include "rehearse/report.h"

#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "config/files.h"
#include "rehearse/assets.h"

namespace tidewave::rehearse {

using Json = nlohmann::ordered_json;

static void to_json(Json& json, const Check& check) {
  constexpr const char* kStates[] = {"held", "broken", "unjudged"};
  json = {{"name", check.name},
          {"state", kStates[static_cast<int>(check.state)]},
          {"measured", check.measured},
          {"limit", check.limit},
          {"examples", check.examples}};
}

static void to_json(Json& json, const StepReport& step) {
  const auto in_ms = [](std::optional<Duration> time) { return time ? Json(time->count() / 1e3) : Json(); };
  json = {{"text", step.text},
          {"from_s", to_seconds(step.period.from)},
          {"to_s", to_seconds(step.period.until)},
          {"stalls", step.stalls},
          {"wait_p999_ms", in_ms(step.wait_p999)},
          {"publish_max_ms", in_ms(step.publish_max)}};
}

static void to_json(Json& json, const Plot& plot) {
  json = {{"title", plot.title}, {"lines", Json::array()}};
  for (const Plot::Line& line : plot.lines) {
    Json values = Json::array();
    for (const auto& value : line.values)
      values.push_back(value ? Json(std::round(*value * 100) / 100) : Json());
    json["lines"].push_back({{"name", line.name}, {"values", std::move(values)}});
  }
}

namespace {

constexpr const char* kResultFile = "result.json";
constexpr const char* kPageFile = "report.html";

std::string lines_of(const std::vector<Check>& checks, const char* failed) {
  const char* const marks[] = {"held", failed, "-"};
  std::string text;
  for (const Check& check : checks) {
    const bool broken = check.state == Check::State::kBroken;
    text +=
        fmt::format("  {:<6}  {}: {}{}\n", marks[static_cast<int>(check.state)], check.name, check.measured,
                    broken && !check.limit.empty() ? " (limit: " + check.limit + ")" : "");
    for (std::size_t i = 0; broken && i < check.examples.size(); ++i)
      text += fmt::format("{:12}{}\n", "", check.examples[i]);
  }
  return text;
}

}  // namespace

std::string to_text(const Report& report) {
  return fmt::format("\n{}\n{}\n\nGuards\n{}\nPromises\n{}\n{}\n", report.title, report.setting,
                     lines_of(report.guards, "MISSED"), lines_of(report.promises, "BROKEN"), report.summary);
}

std::string to_json(const Report& report) {
  constexpr const char* kOutcomes[] = {"held", "broken", "void"};
  const Json json{{"title", report.title},
                  {"setting", report.setting},
                  {"outcome", kOutcomes[static_cast<int>(report.outcome)]},
                  {"summary", report.summary},
                  {"promises", report.promises},
                  {"guards", report.guards},
                  {"steps", report.steps},
                  {"figures", report.figures},
                  {"counters", report.counters},
                  {"plots", report.plots}};
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string to_html(const Report& report) {
  std::string page(asset("rehearse/report.html"));
  boost::replace_first(page, "{{SCRIPT}}", asset("rehearse/report.js"));
  // Without a '<', no text in the result can end its script element.
  boost::replace_first(page, "{{RESULT}}", boost::replace_all_copy(to_json(report), "<", "\\u003c"));
  return page;
}

void forget_judgement(const Run& run) {
  std::error_code ignored;
  for (const char* file : {kResultFile, kPageFile}) std::filesystem::remove(run.results / file, ignored);
}

Result<Outcome> give_judgement(const Run& run, const std::optional<std::string>& doubt) {
  Records records = gather(run);
  records.doubt = doubt;
  const Report report = judge(run, records);
  const std::filesystem::path page = run.results / kPageFile;
  fmt::print("{}Report: {}\n", to_text(report), page.string());
  return config::write_file(run.results / kResultFile, to_json(report))
      .and_then([&] { return config::write_file(page, to_html(report)); })
      .map([&] { return report.outcome; });
}

}  // namespace tidewave::rehearse
