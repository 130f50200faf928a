#include "ops/status/status_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/text.h"

namespace tidewave::ops {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeState, name, role, host, site, state, figures)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SharedSession, channel, session, subject, addresses)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ViewerGroup, kind, name, figures)

namespace {

constexpr std::size_t kMostRows = 12;

using Row = std::vector<std::string>;
using Named = std::pair<std::string, Figures>;

// A node's words could otherwise drive the operator's terminal.
std::string printable(std::string text) {
  std::ranges::replace_if(
      text, [](unsigned char c) { return c < ' ' || c == 0x7f; }, '?');
  // U+0080 to U+009F are controls too.
  for (std::size_t at = 0; (at = text.find('\xc2', at)) != std::string::npos; ++at) {
    if (at + 1 < text.size() && static_cast<unsigned char>(text[at + 1]) < 0xa0) text.replace(at, 2, "?");
  }
  return text;
}

// The first row is the heading.
std::string table(const std::vector<Row>& rows) {
  const std::size_t shown = std::min(rows.size(), kMostRows + 1);
  std::vector<std::size_t> widths(rows[0].size());
  for (std::size_t row = 0; row < shown; ++row) {
    for (std::size_t i = 0; i < widths.size(); ++i) widths[i] = std::max(widths[i], rows[row][i].size());
  }
  std::string text = "\n";
  for (std::size_t row = 0; row < shown; ++row) {
    std::string line;
    for (std::size_t i = 0; i < widths.size(); ++i)
      line += fmt::format("{:{}}  ", printable(rows[row][i]), widths[i]);
    text += fmt::format("{}\n", trim(line));
  }
  if (shown < rows.size()) text += fmt::format("and {} more; --json has them all\n", rows.size() - shown);
  return text;
}

std::string count(const Figures& figures, const std::string& name) {
  if (!figures.contains(name)) return "-";
  std::string digits = fmt::format("{:.0f}", figures.at(name));
  for (auto at = std::ssize(digits) - 3; at > 0; at -= 3) digits.insert(at, 1, ',');
  return digits;
}

std::string spare(const Figures& group) {
  if (!group.contains("spare_unknown")) return count(group, "spare");
  return figure(group, "spare_at_least") == 0 ? "unknown" : "at least " + count(group, "spare_at_least");
}

std::string ready(const Figures& group) {
  return count(group, "ready") + " of " + count(group, "nodes");
}

std::string percent(double share) {
  return fmt::format("{:.0f}%", share * 100);
}

std::vector<Named> highest_first(const std::map<std::string, Figures>& groups, const auto& rank) {
  std::vector<Named> sorted(groups.begin(), groups.end());
  std::ranges::stable_sort(sorted, std::greater(), [&](const Named& group) { return rank(group.second); });
  return sorted;
}

std::string problems_text(const std::vector<FleetProblem>& problems) {
  if (problems.empty()) return "Nothing is wrong.\n";
  std::vector<Row> rows{{"SEVERITY", "PROBLEM"}};
  for (const FleetProblem& problem : problems) {
    const std::string who = problem.nodes.empty() ? "" : list_briefly(problem.nodes) + ": ";
    rows.push_back({to_string(problem.severity), who + problem.text});
  }
  return table(rows).substr(1);
}

std::string tuning_text(const FleetStatus& status) {
  std::map<std::string_view, std::vector<std::string>> lacking;
  for (const NodeState& node : status.nodes) {
    for (const auto& named : node.figures) {
      if (std::string_view what = named.first; take_prefix(what, kLacks)) lacking[what].push_back(node.name);
    }
  }
  std::string text;
  for (const auto& [what, nodes] : lacking)
    text += fmt::format("{} would carry more viewers with {}\n", list_briefly(nodes), what);
  return text;
}

std::string tiers_text(const FleetStatus& status) {
  const Figures& origins = status.tiers.at("origin");
  const Figures& shields = status.tiers.at("shield");
  const Figures& edges = status.tiers.at("edge");
  std::vector<Row> rows{
      {"TIER", "READY", ""},
      {"origins", ready(origins),
       fmt::format("copies missing {}, most fetches of one segment {}", count(origins, "copies_missing"),
                   count(origins, "fetches_per_segment_max"))},
      {"shields", ready(shields), fmt::format("origin fetches {}", count(shields, "origin_fetches"))},
      {"edges", ready(edges),
       fmt::format("viewers {}, spare {}, redirected {}, moved {}, refused {}", count(edges, "viewers"),
                   spare(edges), count(edges, "redirected"), count(edges, "moved"),
                   count(edges, "refused"))}};
  if (const auto routers = status.tiers.find("router"); routers != status.tiers.end()) {
    rows.push_back({"routers", ready(routers->second),
                    fmt::format("redirected {}, refused {}", count(routers->second, "redirected"),
                                count(routers->second, "refused"))});
  }
  return table(rows);
}

std::string queue_text(const FleetStatus& status) {
  std::map<std::string, double, std::greater<>> by_tier;
  double queued = 0;
  for (const auto& [role, tier] : status.tiers) {
    queued += figure(tier, "queued");
    for (const auto& [name, value] : tier) {
      if (std::string_view number = name; take_prefix(number, "queued_tier:"))
        by_tier[std::string(number)] += value;
    }
  }
  if (queued == 0) return "";
  std::string text = fmt::format("Newcomers in the queue: {:.0f}", queued);
  for (const auto& [tier, waiting] : by_tier)
    text += fmt::format(", {:.0f} of tier {}", waiting, printable(tier));
  return text + ".\n";
}

std::string reserves_text(const FleetStatus& status) {
  std::string text;
  for (const auto& [name, channel] : status.channels) {
    if (!channel.contains("reserve_percent")) continue;
    text += fmt::format("{}% of the places are reserved for {}", count(channel, "reserve_percent"),
                        printable(name));
    const bool is_known = status.tiers.at("edge").contains("spare");
    text += is_known ? fmt::format(", and {} of them are vacant.\n", count(channel, "reserve_left")) : ".\n";
  }
  return text;
}

std::string programs_text(const FleetStatus& status) {
  std::vector<std::string> programs;
  programs.reserve(status.programs.size());
  for (const auto& [version, nodes] : status.programs)
    programs.push_back(fmt::format("{} on {} {}", version, nodes, nodes == 1 ? "node" : "nodes"));
  return programs.empty() ? ""
                          : fmt::format("Level {}. Programs: {}.\n", status.level, list_briefly(programs));
}

std::string sites_text(const FleetStatus& status) {
  const auto trouble = [](const Figures& site) {
    return 1 - site.at("ready") / site.at("nodes") + figure(site, "pressure");
  };
  std::vector<Row> rows{{"SITE", "READY", "VIEWERS", "SPARE", "HIGHEST PRESSURE"}};
  const bool some_joined = status.tiers.at("edge").contains("joined");
  if (some_joined) rows.back().emplace_back("JOINED");
  for (const auto& [name, site] : highest_first(status.sites, trouble)) {
    rows.push_back(
        {name, ready(site), count(site, "viewers"), spare(site), percent(figure(site, "pressure"))});
    if (some_joined) rows.back().push_back(count(site, "joined"));
  }
  return table(rows);
}

std::string channel_state(const Figures& channel) {
  if (figure(channel, "taken_down") != 0) return "taken down";
  if (!channel.contains("ended")) return "unknown";
  if (figure(channel, "ended") != 0) return "ended";
  if (figure(channel, "stalled") != 0) return "stalled";
  std::vector<std::string> lowered;
  for (const auto& [name, value] : channel) {
    if (std::string_view site = name; take_prefix(site, "ceiling:")) lowered.emplace_back(site);
  }
  return lowered.empty() ? "live" : "live, lowered at " + list_briefly(lowered);
}

// The source on air, and then the others.
std::string sources_text(const Figures& channel) {
  std::string on_air = "-";
  std::string others;
  for (const auto& [name, state] : channel) {
    std::string_view source = name;
    if (!take_prefix(source, "source:")) continue;
    if (state == 2) on_air = source;
    if (state != 2) others += fmt::format(", {} {}", source, state == 1 ? "stands by" : "is silent");
  }
  return on_air + others;
}

std::string channels_text(const FleetStatus& status) {
  if (status.channels.empty()) return "\nNo channel is known.\n";
  std::vector<Row> rows{{"CHANNEL", "VIEWERS", "RENDITIONS", "LAST SEGMENT", "AGE IN S", "ON AIR", "STATE"}};
  const auto interest = [](const Figures& channel) {
    const bool is_live = channel.contains("ended") && figure(channel, "ended") == 0;
    return std::tuple(is_live, figure(channel, "viewers"), figure(channel, "stalled") == 0);
  };
  for (const auto& [name, channel] : highest_first(status.channels, interest)) {
    rows.push_back({name, count(channel, "viewers"), count(channel, "renditions"),
                    count(channel, "last_segment"), count(channel, "segment_age_seconds"),
                    sources_text(channel), channel_state(channel)});
  }
  return table(rows);
}

// They outlast events, and may lower no channel just now. The ISPs' come first, as only an operator lifts
// those.
std::string ceilings_text(const FleetStatus& status) {
  std::vector<Row> rows{{"CEILING FOR", "MBIT/S"}};
  for (const auto& [key, bandwidth] : status.ceilings)
    rows.push_back({key, fmt::format("{:.2f}", bandwidth / 1e6)});
  std::stable_partition(rows.begin() + 1, rows.end(),
                        [](const Row& row) { return row[0].starts_with("AS "); });
  return status.ceilings.empty() ? "" : table(rows);
}

std::string experience_text(const FleetStatus& status) {
  constexpr int kOfEachKind = 3;
  std::vector<Row> rows{
      {"AUDIENCE", "GBIT/S", "MBIT/S EACH", "START-UP IN S", "REBUFFERING %", "REPORTED STALLS/MIN"}};
  std::map<std::string, int> listed;
  for (const ViewerGroup& group : status.experience) {
    if (++listed[group.kind] > kOfEachKind) continue;
    const auto in = [&](const std::string& name, double unit) {
      return group.figures.contains(name) ? fmt::format("{:.2f}", group.figures.at(name) / unit) : "-";
    };
    rows.push_back({group.kind + ' ' + group.name, in("traffic", 1e9), in("bitrate", 1e6),
                    in("startup_seconds", 1), in("rebuffering", 0.01),
                    count(group.figures, "reported_stalls")});
  }
  return status.experience.empty() ? "" : table(rows);
}

std::string shared_sessions_text(const FleetStatus& status) {
  if (status.shared_sessions.empty()) return "";
  std::vector<Row> rows{{"SHARED SESSION", "ADDRESSES", "CHANNEL", "SUBJECT"}};
  for (const SharedSession& shared : status.shared_sessions)
    rows.push_back({shared.session, fmt::format("{:.0f}", shared.addresses), shared.channel, shared.subject});
  return table(rows);
}

}  // namespace

std::string list_briefly(const std::vector<std::string>& names) {
  constexpr std::size_t kShown = 3;
  if (names.size() <= kShown + 1) return fmt::format("{}", fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(names.begin(), names.begin() + kShown, ", "),
                     names.size() - kShown);
}

std::string status_text(const FleetStatus& status) {
  return problems_text(status.problems) + tuning_text(status) + experience_text(status) + tiers_text(status) +
         programs_text(status) + sites_text(status) + losses_text(status.losses) + reserves_text(status) +
         queue_text(status) + channels_text(status) + ceilings_text(status) + shared_sessions_text(status);
}

std::string status_json(const FleetStatus& status) {
  auto problems = nlohmann::json::array();
  for (const FleetProblem& problem : status.problems) {
    problems.push_back(
        {{"severity", to_string(problem.severity)}, {"text", problem.text}, {"nodes", problem.nodes}});
  }
  auto losses = nlohmann::json::array();
  for (const auto& [lost, viewers, room, is_known] : status.losses)
    losses.push_back({{"lost", lost}, {"viewers", viewers}, {"room", room}, {"room_is_known", is_known}});
  const nlohmann::json json{{"cluster_id", status.cluster_id},
                            {"level", status.level},
                            {"programs", status.programs},
                            {"losses", losses},
                            {"problems", problems},
                            {"tiers", status.tiers},
                            {"sites", status.sites},
                            {"channels", status.channels},
                            {"ceilings", status.ceilings},
                            {"nodes", status.nodes},
                            {"experience", status.experience},
                            {"shared_sessions", status.shared_sessions}};
  return json.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
}

}  // namespace tidewave::ops
