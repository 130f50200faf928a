#include "ingest/ledger/orders.h"

namespace tidewave::ingest {
namespace {

// Far longer than any order stays in time.
constexpr Duration kOrderMemory = 24h;

std::string subject_of(const Fact& fact) {
  const auto* ceiling = std::get_if<timeline::SetCeiling>(&fact.what);
  return ceiling == nullptr ? "channel " + fact.channel : "site " + ceiling->site;
}

const OrderNote* last_order(const Draft& draft, const std::string& subject) {
  if (const auto* edit = find_note(draft.edits.orders, subject)) return *edit ? &**edit : nullptr;
  return find_note(draft.committed.tables().orders, subject);
}

}  // namespace

Verdict obey_once(Draft& draft, const Fact& fact, const std::function<Verdict()>& obey) {
  const OrderMark& order = fact.order.value();
  const std::string subject = subject_of(fact);
  if (const OrderNote* last = last_order(draft, subject)) {
    if (last->id == order.id) return {last->verdict, last->message};
    if (last->position > order.seen) {
      return {Verdict::Kind::kFailed,
              fmt::format("another order for {} came in between; give this one again if it still holds",
                          subject)};
    }
  }
  if (draft.clock + draft.clocks.lost > order.lapses)
    return {Verdict::Kind::kFailed, "the order came too late to the origin that leads; give it again"};

  Verdict verdict = obey();
  for (const auto& [other, note] : draft.committed.tables().orders) {
    if (note.decided + kOrderMemory < draft.clock) draft.edits.orders.try_emplace(other);
  }
  draft.edits.orders[subject] =
      OrderNote{order.id, draft.state.position() + 1, draft.clock, verdict.kind, verdict.message};
  return verdict;
}

}  // namespace tidewave::ingest
