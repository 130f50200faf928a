#include "rehearse/step_file.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/text.h"
#include "config/units.h"

namespace tidewave::rehearse {
namespace {

using config::TableReader;

// In the order of Action.
const std::vector<std::string_view> kActions{"kill",       "flap",        "pause",        "stutter",
                                             "limit-cpu",  "spin",        "rude",         "fill-disk",
                                             "slow-syncs", "flip-bytes",  "shift-clock",  "forget-shields",
                                             "cap",        "drop",        "delay",        "trickle",
                                             "command",    "edit-config", "crowd",        "restart-players",
                                             "storm",      "rewind",      "pause-stream", "note"};

std::optional<Target> parse_target(std::string_view text) {
  using Kind = Target::Kind;
  const auto busiest = [](std::string_view role, double share) -> std::optional<Target> {
    if (role.ends_with('s')) role.remove_suffix(1);
    const auto named = config::role_named(role);
    if (!named || !(share >= 0 && share <= 1)) return std::nullopt;
    return Target{.kind = Kind::kBusiest, .role = *named, .share = share};
  };
  if (text == "same") return Target{Kind::kSame};
  if (text == "first relay") return Target{Kind::kRelay};
  if (text == "leading origin") return Target{Kind::kLeader};
  if (text == "following origin") return Target{Kind::kFollower};
  if (text == "last site") return Target{Kind::kSite};
  if (text == "busiest site") return Target{Kind::kBusiestSite};
  if (text == "busiest region") return Target{Kind::kRegion};
  if (text == "the rest") return Target{Kind::kRest};
  if (take_prefix(text, "region ")) return Target{.kind = Kind::kRegion, .name = std::string(text)};
  if (take_prefix(text, "site ")) return Target{.kind = Kind::kSite, .name = std::string(text)};
  if (take_prefix(text, "busiest ")) return busiest(text, 0);
  if (take_prefix(text, "all ")) return busiest(text, 1);
  if (text.find(' ') == std::string_view::npos)
    return Target{.kind = Kind::kNamed, .name = std::string(text)};
  const auto percent = parse_number<double>(take_until(text, '%'));
  return percent && take_prefix(text, " of ") ? busiest(text, *percent / 100) : std::nullopt;
}

Target read_target(TableReader& table, std::string_view key, bool required) {
  if (table.find(key, required) == nullptr) return {};
  const auto target = parse_target(table.text(key));
  if (!target) {
    table.reject(key,
                 fmt::format(R"(`{}` must be a node's name, or like "leading origin", "following origin", )"
                             R"("busiest shield", "5% of edges", "all origins", "site NAME", "last site", )"
                             R"("busiest site", "region NAME", "busiest region", "the rest" or "same")",
                             key));
  }
  return target.value_or(Target{});
}

// `names` are those of the enumerators, in order. The first is the default.
template <class Enum>
Enum read_choice(TableReader& table, std::string_view key, const std::vector<std::string_view>& names) {
  const auto found = std::ranges::find(names, table.text(key, std::string(names.front())));
  if (found != names.end()) return static_cast<Enum>(found - names.begin());
  table.reject(key, fmt::format("`{}` must be one of {}", key, fmt::join(names, ", ")));
  return Enum{};
}

double read_rate(TableReader& table, std::optional<std::string> fallback = std::nullopt) {
  static const std::map<std::string_view, double> kUnits{{"kbit/s", 1e3}, {"Mbit/s", 1e6}, {"Gbit/s", 1e9}};
  const std::string text = table.text("rate", std::move(fallback));
  std::string_view unit = text;
  const double number = parse_number<double>(take_until(unit, ' ')).value_or(0);
  if (number >= 0.1 && number <= 1e6 && kUnits.contains(unit)) return number * kUnits.at(unit);
  table.reject("rate", R"(`rate` must be like "80 kbit/s", "10 Mbit/s" or "1 Gbit/s")");
  return 0;
}

Duration read_shift(TableReader& table) {
  const std::string text = table.text("by");
  std::string_view size = text;
  const bool back = take_prefix(size, "-");
  const std::optional<Duration> shift = config::parse_duration(size);
  if (!shift) table.reject("by", R"(`by` must be a time like "30s" or "-10min")");
  return shift.value_or(0s) * (back ? -1 : 1);
}

// Reads the keys that only some actions have.
void read_details(TableReader& table, Step& step) {
  switch (step.action) {
    case Action::kKill:
      step.disk = read_choice<DiskState>(table, "disk", {"kept", "empty", "old", "flipped"});
      if (step.disk == DiskState::kOld) step.amount = table.duration("age", kTimeRange, 20s);
      step.restarts_second_origin = table.flag("second_origin", false);
      break;
    case Action::kFlap:
      step.amount = table.duration("every", {200ms, 1h}, 3s);
      break;
    case Action::kLimitCpu:
      step.share = table.real("share", {0.001, 64});
      step.share_of_use = read_choice<bool>(table, "of", {"core", "use"});
      break;
    case Action::kSpin:
      step.count = table.number("threads", {0, 16}, 1);
      break;
    case Action::kRude:
      step.rudeness = read_choice<audience::Rudeness>(
          table, "how", {"download", "read-slowly", "stop-reading", "repeat-master"});
      step.count = table.number("clients", {1, 10'000}, 1);
      if (step.rudeness == audience::Rudeness::kReadSlowly)
        step.bits_per_second = read_rate(table, "160 kbit/s");
      break;
    case Action::kSlowSyncs:
      step.amount = table.duration("by", {1ms, 1min}, 2s);
      step.share = table.real("share", {0, 1}, 1);
      break;
    case Action::kShiftClock:
      step.amount = read_shift(table);
      break;
    case Action::kForgetShields:
      step.share = table.real("share", {0, 0.9}, 0.25);
      break;
    case Action::kCap:
      step.share = table.real("share", {0.01, 10}, 0);
      step.small_share = table.real("small_share", {0.01, 10}, 0);
      if (step.share == 0) step.bits_per_second = read_rate(table);
      step.direction =
          read_choice<bool>(table, "direction", {"out", "in"}) ? Direction::kIn : Direction::kOut;
      break;
    case Action::kDelay:
      step.amount = table.duration("by", {1ms, 1min});
      break;
    case Action::kTrickle:
      step.bits_per_second = read_rate(table, "8 kbit/s");
      break;
    case Action::kCommand:
      table.find("run", true);
      step.arguments = table.texts("run");
      step.exit_code = table.number("exit_code", {0, 255}, 0);
      step.drops_viewers = table.has("takes_down_channel");
      step.ends_channel = table.text(step.drops_viewers ? "takes_down_channel" : "ends_channel", "");
      break;
    case Action::kEditConfig:
      step.appended = table.text("append");
      break;
    case Action::kCrowd:
      step.amount = table.duration("within", {1ms, 24h}, 5s);
      step.share = table.real("times_capacity", {0.01, 100}, 0);
      if (step.share == 0) step.viewers = table.number("viewers", kViewersRange);
      break;
    case Action::kRestartPlayers:
    case Action::kStorm:
    case Action::kRewind:
      step.share = table.real("share", kShareRange, 1);
      break;
    default:
      break;
  }
}

// Such as "kill leading origin, disk empty". It reads a copy, since reading a key makes it a known one.
std::string describe(TableReader table, const Step& step) {
  if (!step.arguments.empty()) return fmt::format("tidewave {}", fmt::join(step.arguments, " "));
  std::string text = table.text("do");
  if (table.has("on")) text += " " + table.text("on");
  for (const char* key : {"how", "clients", "with", "direction", "disk", "by", "rate", "share", "small_share",
                          "viewers", "times_capacity"}) {
    const toml::node* value = table.find(key);
    if (value == nullptr) continue;
    text += fmt::format(", {} {}", key, value->value_or(fmt::to_string(value->value_or(0.0))));
  }
  return text;
}

}  // namespace

Step read_step(TableReader& table, Duration length) {
  table.find("do", true);
  Step step{.action = read_choice<Action>(table, "do", kActions)};
  const Action action = step.action;
  const bool brief =
      action == Action::kCommand || action == Action::kFlipBytes || action == Action::kRestartPlayers;
  step.period.from = table.duration("at", {0s, length - 1ms});
  step.period.until =
      std::min(step.period.from + table.duration("for", kTimeRange, brief ? 5s : length), length);

  if (action <= Action::kCrowd || action == Action::kNote) {
    step.on = read_target(table, "on", action < Action::kCommand || action == Action::kCrowd);
  }
  if (step.is_on_links()) {
    step.with = read_target(table, "with", false);
    step.direction = read_choice<Direction>(table, "direction", {"both", "in", "out"});
  }
  read_details(table, step);
  step.beyond_promises = table.flag("beyond_promises", action == Action::kPauseStream);
  step.text = table.text("text", describe(table, step));
  table.finish();
  return step;
}

}  // namespace tidewave::rehearse
