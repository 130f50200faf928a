#include "ops/control/spare.h"

#include <algorithm>
#include <optional>

#include "base/set_aside.h"

namespace tidewave::ops {
namespace {

using config::NodeConfig;

using enum Hindrance::Kind;

bool is_hindered(const Result<NodeReport>& report, const Hindrance& hindrance) {
  return report && std::ranges::count(report->status.hindrances, hindrance) > 0;
}

double position_of(const Result<NodeReport>& report) {
  return report ? figure(report->status.figures, "position") : 0;
}

bool is_up_and_ready(const Result<NodeReport>& report) {
  return report && report->waiting_for.empty();
}

bool lacks_copies(const NodeReport& report) {
  return figure(report.status.figures, "copies_missing") > figure(report.status.figures, "copies_lost");
}

Result<> is_sound(const Result<NodeReport>& report, const std::string& partner) {
  if (lacks_copies(*report)) return fail("{}", kLacksCopies);
  if (is_hindered(report, {kOtherHistory, partner})) return fail("has another history than {}", partner);
  if (is_hindered(report, {kCannotVote})) return fail("cannot vote");
  if (is_hindered(report, {kCannotStore})) return fail("cannot store segments");
  if (std::ranges::count(report->status.hindrances, kUnknown, &Hindrance::kind) > 0)
    return fail("has a problem that this release does not know");
  return {};
}

Result<> can_publish_with(const Result<NodeReport>& report, const std::string& partner) {
  if (auto healthy = is_healthy(report); !healthy) return healthy;
  if (is_hindered(report, {kNoContact, partner})) return fail("has no contact with {}", partner);
  return is_sound(report, partner);
}

// The other two origins, if the first says that the second is set aside.
struct Seating {
  std::size_t partner = 0;
  std::size_t aside = 0;
  bool is_returning = false;  // The partner is then not enough to start from.
};

std::optional<Seating> seating_beside(const config::NodeList& origins, Reports reports,
                                      const NodeConfig& spared) {
  const std::size_t own = std::ranges::find(origins, &spared) - origins.begin();
  for (const std::size_t at : {(own + 1) % 3, (own + 2) % 3}) {
    if (!reports[at]) continue;
    const std::size_t third = 3 - own - at;
    const NodeStatus::Figures& figures = reports[at]->status.figures;
    const bool is_returning = figures.contains(returning_figure(origins[third]->name));
    if (is_returning || figures.contains(set_aside_figure(origins[third]->name)))
      return Seating{at, third, is_returning};
  }
  return std::nullopt;
}

Result<> can_spare_beside(const Seating& seating, const config::NodeList& origins, Reports reports,
                          const NodeConfig& spared) {
  if (std::ranges::any_of(reports, is_up_and_ready))
    return fail("{} is set aside, so publishing needs both other origins", origins[seating.aside]->name);
  const auto check = [&](std::size_t at) {
    return reports[at]
        .and_then([&](const NodeReport&) { return is_sound(reports[at], spared.name); })
        .map_error([&](const Error& error) {
          return Error{fmt::format("{}: {}", origins[at]->name, error.message)};
        });
  };
  return check(seating.partner).and_then([&] {
    return seating.is_returning ? check(seating.aside) : Result<>();
  });
}

}  // namespace

Result<> is_healthy(const Result<NodeReport>& report) {
  if (!report) return fail(report.error());
  if (!report->waiting_for.empty()) return fail("not ready: {}", report->waiting_for);
  if (lacks_copies(*report)) return fail("{}", kLacksCopies);
  return {};
}

Result<> can_spare_origin(const config::NodeList& origins, Reports reports, const NodeConfig& spared) {
  if (const auto seating = seating_beside(origins, reports, spared))
    return can_spare_beside(*seating, origins, reports, spared);
  const std::size_t own = std::ranges::find(origins, &spared) - origins.begin();
  const std::size_t one = (own + 1) % 3;
  const std::size_t other = (own + 2) % 3;
  const auto waits = [&](std::size_t at) { return is_hindered(reports[at], {kAwaitsPeer, spared.name}); };
  const auto is_ready = [&](std::size_t at) { return is_up_and_ready(reports[at]); };
  const bool publishes = is_ready(own) && (is_ready(one) || is_ready(other));
  const bool is_awaited = !publishes && (waits(one) || waits(other));
  for (const auto& [at, partner] : {std::pair{one, other}, {other, one}}) {
    Result<> fit;
    if (is_hindered(reports[at], {kEmptyFolder})) {
      fit = fail("its data folder is empty, so {} may hold the only copy of some segments", spared.name);
    } else if (!is_awaited || !reports[at]) {
      fit = can_publish_with(reports[at], origins[partner]->name);
    }
    if (!fit) return fail("{}: {}", origins[at]->name, fit.error().message);
  }
  if (is_awaited &&
      position_of(reports[own]) > std::max(position_of(reports[one]), position_of(reports[other])))
    return fail("it is ahead of both others, which cannot reach it");
  return {};
}

bool restart_pauses_publishing(const config::NodeList& origins, Reports reports, const NodeConfig& spared) {
  const auto seating = seating_beside(origins, reports, spared);
  if (!seating || seating->is_returning) return false;
  const Result<NodeReport>& partner = reports[seating->partner];
  return is_hindered(partner, {kNoContact, origins[seating->aside]->name}) &&
         can_publish_with(partner, spared.name);
}

Result<> can_restart_origin(const config::NodeList& origins, Reports reports, const NodeConfig& spared) {
  if (restart_pauses_publishing(origins, reports, spared)) return {};
  const Result<NodeReport>& own = reports[std::ranges::find(origins, &spared) - origins.begin()];
  return can_spare_origin(origins, reports, spared).and_then([&]() -> Result<> {
    if (!own || !own->waiting_for.empty()) return {};
    for (const Hindrance& hindrance : own->status.hindrances) {
      if (hindrance.kind == kNoContact)
        return fail("it has no contact with {}, so it could not join again", hindrance.peer);
    }
    return {};
  });
}

Result<> can_spare(const config::NodeList& tier, Reports reports, const config::NodeList& leaving) {
  bool takes_one = false;
  for (std::size_t i = 0; i < tier.size(); ++i) {
    if (tier[i]->drained || !is_healthy(reports[i])) continue;
    if (std::ranges::count(leaving, tier[i]) == 0) return {};
    takes_one = true;
  }
  if (!takes_one) return {};
  return fail("nothing was changed, as no other {} is ready; `tidewave status` shows why",
              to_string(tier.front()->role));
}

}  // namespace tidewave::ops
