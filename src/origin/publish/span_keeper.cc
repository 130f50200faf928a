#include "origin/publish/span_keeper.h"

#include "ingest/access/restriction_orders.h"

namespace tidewave::origin {
namespace {

// An edge that is cut off begins sessions for as long as its lease.
Duration span_under(const ingest::RevocationRules::Rule& rule) {
  if (rule.session_lifetime == 0s) return 0s;
  return std::min(rule.session_lifetime + rule.lease + ingest::kRevocationMargin,
                  timeline::Restrictions::kLongestRevocation);
}

}  // namespace

void SpanKeeper::tick_after(Duration pause) {
  tick_ = scheduler_.after(pause, [this] { tick(); });
}

void SpanKeeper::tick() {
  tick_after(1s);
  const timeline::State& state = log_.state();
  if (!replica_.leads() || state.channels().empty()) return;
  const timeline::Restrictions& logged = state.restrictions();
  timeline::Revoke spans;
  timeline::SetLeases leases;
  const auto compare = [&](const std::string& channel) {
    const ingest::RevocationRules::Rule& rule = rules_.of(channel);
    const Duration span = span_under(rule);
    if (span != logged.session_span(channel).of_new) spans.session_spans[channel] = span;
    if (rule.lease != logged.lease(channel).current) leases.leases[channel] = rule.lease;
  };
  compare("");
  // Also before it goes on air, or it would then seem to have had sessions of the default's length.
  for (const auto& [name, rule] : rules_.channels) compare(name);
  for (const auto& [name, channel] : state.channels()) compare(name);
  for (const auto& [name, span] : logged.session_spans) compare(name);
  for (const auto& [name, lease] : logged.leases) compare(name);
  const auto submit = [this](timeline::Restrict change) {
    replica_.submit(ingest::IngestRequest{.what = std::move(change)},
                    [](const Result<ingest::IngestResult>&) {});
  };
  if (!spans.session_spans.empty()) submit({std::move(spans)});
  if (!leases.leases.empty()) submit({std::move(leases)});
}

}  // namespace tidewave::origin
