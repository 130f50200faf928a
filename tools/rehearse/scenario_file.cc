// Reads scenario files. A key that is absent leaves the value that the file's base gave it.
#include <algorithm>

#include "config/schema.h"
#include "config/units.h"
#include "rehearse/assets.h"
#include "rehearse/step_file.h"

namespace tidewave::rehearse {
namespace {

namespace fs = std::filesystem;
using config::TableReader;
using config::TomlFile;

constexpr int kMaxBases = 8;
constexpr std::string_view kBuiltInFolder = "scenarios/";

void read_settings(TableReader table, const config::Schema& schema, config::Values& values) {
  for (auto& [name, value] : table.finish_as_settings(schema)) values[name] = std::move(value);
}

void read_fleet(TableReader table, Scenario& scenario) {
  scenario.shields = table.number("shields", {1, 1000}, scenario.shields);
  scenario.edges = table.number("edges", {1, 10'000}, scenario.edges);
  scenario.sites = table.number("sites", {1, scenario.edges}, scenario.sites);
  scenario.isps = table.number("isps", {0, std::min(scenario.sites - 1, 200)}, scenario.isps);
  scenario.regions =
      table.number("regions", {1, std::min(scenario.sites, scenario.shields)}, scenario.regions);
  scenario.region_round_trip = table.duration("region_round_trip", {0s, 1s}, scenario.region_round_trip);
  scenario.routers = table.number("routers", {0, 1000}, scenario.routers);
  scenario.tls = table.flag("tls", scenario.tls);
  scenario.edge_descriptors = table.number("edge_descriptors", {0, 10'000'000}, scenario.edge_descriptors);
  scenario.small_set_aside_after = table.text("small_set_aside_after", scenario.small_set_aside_after);
  for (const config::Role role : config::kRoles) {
    read_settings(table.table(to_string(role)), config::role_schema(role), scenario.settings[role]);
  }
  read_settings(table.table("channels"), config::channel_schema(), scenario.channel_settings);
  read_settings(table.table("match"), config::channel_schema(), scenario.match_settings);
  // Side channels have no tables, and would be closed beside a paid match.
  if (scenario.match_settings.contains("require_entry"))
    scenario.channel_settings.emplace("require_entry", false);
  table.finish();
}

void read_stream(TableReader table, Scenario& scenario) {
  scenario.side_channels = table.number("side_channels", {0, 255}, scenario.side_channels);
  scenario.small_side_channels = table.number("small_side_channels", {0, 255}, scenario.small_side_channels);
  scenario.send_to_all = table.flag("send_to_all", scenario.send_to_all);
  scenario.side_sites = table.number("side_sites", {1, 10'000}, scenario.side_sites);
  scenario.side_share = table.real("side_share", {0, 0.9}, scenario.side_share);
  scenario.byte_scale = table.real("byte_scale", {0.0001, 1}, scenario.byte_scale);
  table.finish();
}

std::optional<std::vector<audience::CurvePoint>> parse_curve(const toml::node& list) {
  if (!list.is_array()) return std::nullopt;
  std::vector<audience::CurvePoint> curve;
  for (const toml::node& node : *list.as_array()) {
    const toml::array* pair = node.as_array();
    if (pair == nullptr || pair->size() != 2) return std::nullopt;
    const Duration at = config::parse_duration(pair->front().value_or("")).value_or(-1s);
    const std::int64_t viewers = pair->back().value_exact<std::int64_t>().value_or(-1);
    const Duration earliest = curve.empty() ? 0s : curve.back().at;
    if (at < earliest || at > kTimeRange.most || viewers < 0 || viewers > kViewersRange.most)
      return std::nullopt;
    curve.push_back({at, static_cast<std::uint64_t>(viewers)});
  }
  return curve;
}

void read_habits(TableReader& table, audience::Habits& habits) {
  using audience::Habits;
  double sum = 0;
  for (const auto& [key, habit] : {std::pair{"hoppers", &Habits::hoppers},
                                   {"rewinders", &Habits::rewinders},
                                   {"stormers", &Habits::stormers},
                                   {"slow_readers", &Habits::slow_readers},
                                   {"idlers", &Habits::idlers}}) {
    sum += habits.*habit = table.real(key, kShareRange, habits.*habit);
    if (sum > 1)
      table.reject(key, "the habits are shares of the audience, and must not add up to more than 1");
  }
}

void read_audience(TableReader table, Scenario& scenario) {
  if (const toml::node* curve = table.find("curve"))
    scenario.curve = parse_curve(*curve).value_or(Scenario{}.curve);
  scenario.busiest_edge = table.real("busiest_edge", {1, 5}, scenario.busiest_edge);
  scenario.across_machines = table.real("across_machines", kShareRange, scenario.across_machines);
  scenario.batch = table.duration("batch", {0s, 50ms}, scenario.batch);
  scenario.handover = table.flag("handover", scenario.handover);
  scenario.resumers = table.real("resumers", kShareRange, scenario.resumers);
  scenario.small_viewers = table.number("small_viewers", {0, 10'000}, scenario.small_viewers);
  scenario.quitters = table.real("quitters", kShareRange, scenario.quitters);
  scenario.low_latency = table.real("low_latency", kShareRange, scenario.low_latency);
  if (scenario.low_latency > 0) scenario.match_settings["low_latency"] = scenario.send_to_all = true;
  scenario.library = table.real("library", kShareRange, scenario.library);
  scenario.arrive_at = table.text("arrive_at", scenario.arrive_at);
  read_habits(table, scenario.habits);
  table.finish();
  if (scenario.curve.empty() || scenario.peak_viewers() == 0) {
    table.reject(
        "curve",
        R"([audience] needs a `curve` of times and viewers, in order, like [["0s", 500], ["30s", 5000]])");
  }
}

void read_bounds(TableReader& root, std::string_view key, std::map<std::string, double>& bounds) {
  TableReader table = root.table(key);
  const toml::node* node = root.find(key);
  if (node == nullptr || !node->is_table()) return;
  for (const auto& [name, value] : *node->as_table())
    bounds[std::string(name.str())] = table.real(name, {0, 1e12});
}

void read_numbers(TableReader& table, std::string_view key, Range<double> range,
                  std::vector<double>& numbers) {
  const toml::node* list = table.find(key);
  if (list == nullptr) return;
  numbers.clear();
  if (list->is_array()) {
    for (const toml::node& item : *list->as_array()) numbers.push_back(item.value_or(-1.0));
  }
  const auto fits = [&](double number) { return number >= range.least && number <= range.most; };
  if (numbers.empty() || !std::ranges::all_of(numbers, fits))
    table.reject(key, fmt::format("`{}` is a list of numbers from {} to {}", key, range.least, range.most));
}

void read_path(TableReader table, path::LinkMix& links) {
  read_numbers(table, "round_trips_ms", {0, 1000}, links.round_trip_ms);
  read_numbers(table, "link_rates_mbit", {0.1, 10'000}, links.mbit);
  links.loss = table.real("loss", {0, 0.5}, links.loss);
  links.shared = table.flag("shared", links.shared);
  table.finish();
}

std::vector<Step> read_steps(TableReader& root, Duration length) {
  std::vector<Step> steps;
  for (TableReader& table : root.tables("step")) {
    const Duration earliest = steps.empty() ? 0s : steps.back().period.from;
    if (steps.emplace_back(read_step(table, length)).period.from < earliest) {
      table.reject("at", "this step begins before the one above it; put the steps in order");
    }
  }
  return steps;
}

Result<TomlFile> find_file(const fs::path& folder, const std::string& name) {
  for (const fs::path& file : {folder / name, folder / (name + ".toml")}) {
    std::error_code ignored;
    if (fs::is_regular_file(file, ignored)) return TomlFile::read(file);
  }
  const auto built_in = assets().find(fmt::format("{}{}.toml", kBuiltInFolder, name));
  if (built_in != assets().end()) return TomlFile::parse(name + ".toml", std::string(built_in->second));
  return fail("{} is neither a file nor a built-in scenario; `tidewave rehearse --list` names those", name);
}

Result<Scenario> read_scenario(Result<TomlFile> file, int depth = 0) {
  if (!file) return fail(file.error());
  const fs::path path = file->name;
  TableReader root(*file);
  Scenario scenario;
  if (const std::string name = root.text("based_on", ""); !name.empty()) {
    if (depth == kMaxBases)
      return fail("{}: `based_on` leads in a circle; remove it from one file", file->name);
    Result<TomlFile> base_file = find_file(path.parent_path(), name);
    if (!base_file) root.reject("based_on", base_file.error().message);
    Result<Scenario> base =
        file->outcome.and_then([&] { return read_scenario(std::move(base_file), depth + 1); });
    if (!base) return base;
    scenario = std::move(*base);
  }
  scenario.name = path.stem();
  scenario.title = root.text("title", scenario.name);
  scenario.length = root.duration("length", {6s, kTimeRange.most}, scenario.length);
  scenario.overload = root.flag("overload", scenario.overload);
  scenario.seed = root.number("seed", {0, std::int64_t{1} << 48}, scenario.seed);
  if (root.has("power_cut_after")) scenario.power_cut_after = root.duration("power_cut_after", {4s, 1min});
  read_fleet(root.table("fleet"), scenario);
  read_stream(root.table("stream"), scenario);
  read_bounds(root, "at_least", scenario.at_least);
  read_bounds(root, "at_most", scenario.at_most);
  if (root.has("path") && !scenario.path) scenario.path.emplace();
  if (TableReader table = root.table("path"); scenario.path) read_path(std::move(table), *scenario.path);
  const TableReader audience = root.table("audience");
  scenario.steps = read_steps(root, scenario.length);
  root.finish();
  read_audience(audience, scenario);
  return file->outcome.map([&] { return scenario; });
}

}  // namespace

Result<Scenario> parse_scenario(std::string_view text, const fs::path& file) {
  return read_scenario(TomlFile::parse(file, std::string(text)));
}

Result<Scenario> load_scenario(const std::string& name) {
  return read_scenario(find_file({}, name));
}

std::vector<std::string> built_in_scenarios() {
  std::vector<std::string> names;
  for (const auto& asset : assets()) {
    const fs::path path = asset.first;
    if (path.parent_path() / "" == kBuiltInFolder && path.extension() == ".toml")
      names.push_back(path.stem());
  }
  return names;
}

}  // namespace tidewave::rehearse
