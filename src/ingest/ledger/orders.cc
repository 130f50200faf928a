#include "ingest/ledger/orders.h"

#include <algorithm>

namespace tidewave::ingest {
namespace {

// Far longer than any order stays in time.
constexpr Duration kOrderMemory = 24h;
// Thrice as long as an order stays in time, as thousands may come each second.
constexpr Duration kRevocationMemory = 30s;
// The position of the entry follows.
constexpr std::string_view kRevokedIn = "revoked ";
constexpr std::string_view kLiftedIn = "lifted ";

std::string subject_of(const IngestRequest& fact) {
  const auto* ceiling = std::get_if<timeline::SetCeiling>(&fact.what);
  return ceiling == nullptr ? "channel " + fact.channel : "site " + ceiling->site;
}

const OrderNote* last_order(const Draft& draft, const std::string& subject) {
  if (const auto* edit = find_note(draft.edits.orders, subject)) return *edit ? &**edit : nullptr;
  return find_note(draft.committed.tables().orders, subject);
}

IngestResult overtaken_order(std::string_view subject) {
  return {
      IngestResult::Kind::kFailed,
      fmt::format("another order for {} came in between; give this one again if it still holds", subject)};
}

std::optional<IngestResult> refusal_if_lapsed(const Draft& draft, const OrderMark& order) {
  if (draft.clock + draft.clocks.lost <= order.lapses) return std::nullopt;
  return IngestResult{IngestResult::Kind::kFailed,
                      "the order came too late to the origin that leads; give it again"};
}

void note_order(Draft& draft, const std::string& subject, OrderNote note) {
  for (const auto& [other, old] : draft.committed.tables().orders) {
    if (old.decided + (old.keys.empty() ? kOrderMemory : kRevocationMemory) < draft.clock)
      draft.edits.orders.try_emplace(other);
  }
  note.position = draft.state.position() + 1;
  note.decided = draft.clock;
  draft.edits.orders[subject] = std::move(note);
}

struct ChangedRevocations {
  std::vector<timeline::RevocationKey> keys;
  bool are_lifted = false;
};

ChangedRevocations revocations_changed_by(const IngestRequest& fact) {
  const auto* change = std::get_if<timeline::Restrict>(&fact.what);
  if (change == nullptr) return {};
  if (const auto* lift = std::get_if<timeline::LiftRevocation>(&change->what)) return {lift->keys, true};
  ChangedRevocations changed;
  if (const auto* revoke = std::get_if<timeline::Revoke>(&change->what)) {
    for (const auto& [key, duration] : revoke->durations) changed.keys.push_back(key);
  }
  return changed;
}

bool opposite_came_after(const Draft& draft, const ChangedRevocations& changed, timeline::Position seen) {
  const auto opposes = [&](const auto& each) {
    const OrderNote* note = last_order(draft, each.first);
    return note != nullptr && note->position > seen &&
           each.first.starts_with(changed.are_lifted ? kRevokedIn : kLiftedIn) &&
           std::ranges::find_first_of(note->keys, changed.keys) != note->keys.end();
  };
  return std::ranges::any_of(draft.edits.orders, opposes) ||
         std::ranges::any_of(draft.committed.tables().orders, opposes);
}

// A repeat is harmless, so only a revocation and a lift of the same name can overtake each other.
IngestResult obey_unless_opposed(Draft& draft, const std::optional<OrderMark>& order,
                                 ChangedRevocations changed, const std::function<IngestResult()>& obey) {
  if (order) {
    if (opposite_came_after(draft, changed, order->seen)) return overtaken_order("this account or session");
    if (auto refusal = refusal_if_lapsed(draft, *order)) return *std::move(refusal);
  }
  IngestResult verdict = obey();
  if (verdict.kind != IngestResult::Kind::kDone) return verdict;
  const std::string subject =
      fmt::format("{}{}", changed.are_lifted ? kLiftedIn : kRevokedIn, draft.state.position() + 1);
  if (const OrderNote* others = last_order(draft, subject))
    changed.keys.insert(changed.keys.end(), others->keys.begin(), others->keys.end());
  note_order(draft, subject, {.keys = std::move(changed.keys)});
  return verdict;
}

}  // namespace

IngestResult obey_once(Draft& draft, const IngestRequest& fact, const std::function<IngestResult()>& obey) {
  if (ChangedRevocations changed = revocations_changed_by(fact); !changed.keys.empty())
    return obey_unless_opposed(draft, fact.order, std::move(changed), obey);
  if (!fact.order) return obey();
  const OrderMark& order = *fact.order;
  const std::string subject = subject_of(fact);
  if (const OrderNote* last = last_order(draft, subject)) {
    if (last->id == order.id) return {last->verdict, last->message};
    if (last->position > order.seen) return overtaken_order(subject);
  }
  if (auto refusal = refusal_if_lapsed(draft, order)) return *std::move(refusal);

  IngestResult verdict = obey();
  note_order(draft, subject, {.id = order.id, .verdict = verdict.kind, .message = verdict.message});
  return verdict;
}

}  // namespace tidewave::ingest
