#include "origin/ceiling_keeper.h"

#include <algorithm>

#include "base/log.h"

namespace tidewave::origin {

void CeilingKeeper::hear(std::span<const overload::Report> reports) {
  for (const overload::Report& report : reports) governor_.hear(report, scheduler_.now());
  // Several edges that are only short or delayed can lower a site too.
  const auto is_urgent = [](const overload::Report& one) {
    return one.strained || one.is_short || one.is_delayed;
  };
  if (std::ranges::any_of(reports, is_urgent)) submit_changes();
}

void CeilingKeeper::tick() {
  tick_ = scheduler_.after(500ms, [this] { tick(); });
  submit_changes();
}

void CeilingKeeper::submit_changes() {
  overload::Ceilings in_force;
  for (const auto& [site, ceiling] : log_.state().ceilings()) in_force[site] = ceiling.automatic;
  if (!replica_.leads() || unanswered_ > 0) return governor_.follow(in_force, scheduler_.now());
  for (const auto& [site, bandwidth] : governor_.changes(in_force, scheduler_.now())) {
    log::info("changing a site's ceiling", {{"site", site}, {"bandwidth", bandwidth}});
    ++unanswered_;
    replica_.submit(ingest::Fact{.what = timeline::SetCeiling{.site = site, .bandwidth = bandwidth}},
                    [this](const Result<ingest::Verdict>&) { --unanswered_; });
  }
}

}  // namespace tidewave::origin
