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
  timeline::Revoke change;
  const auto compare = [&](const std::string& channel) {
    const Duration span = span_under(rules_.of(channel));
    if (span != state.restrictions().session_span(channel).of_new) change.session_spans[channel] = span;
  };
  compare("");
  // Also before it goes on air, or it would then seem to have had sessions of the default's length.
  for (const auto& [name, rule] : rules_.channels) compare(name);
  for (const auto& [name, channel] : state.channels()) compare(name);
  for (const auto& [name, span] : state.restrictions().session_spans) compare(name);
  if (change.session_spans.empty()) return;
  replica_.submit(ingest::IngestRequest{.what = timeline::Restrict{std::move(change)}},
                  [](const Result<ingest::IngestResult>&) {});
}

}  // namespace tidewave::origin
