#include "ingest/ledger/rule_dates.h"

#include <algorithm>

namespace tidewave::ingest {
namespace {

constexpr const char* kUndatedRevocations = "revocations";
// The note of this name counts those that the ring has begun, and the others add their place to it.
constexpr std::string_view kRevokedRing = "revoked ";
constexpr std::string_view kLiftedRing = "lifted ";

class RingOfDates {
 public:
  RingOfDates(std::string_view name, const Table<RuleDate>& committed, Edits<RuleDate>& edits)
      : name_(name), committed_(committed), edits_(edits) {}

  void clear() {
    edits_[name_].reset();
    for (std::size_t place = 0; place < kNotesInARing; ++place) edits_[name_of(place)].reset();
  }

  // A committed note is never added to, as each entry would then repeat it.
  void add(timeline::RevocationKey key, WallTime date) {
    if (newest_ == nullptr) {
      auto* edit = find_note(edits_, name_of(read(name_).last));
      if (edit != nullptr && *edit) newest_ = &**edit;
    }
    if (newest_ == nullptr || newest_->given != date || newest_->keys.size() >= kKeysInANote)
      begin_note(date);
    newest_->keys.push_back(key);
  }

 private:
  std::string name_of(std::uint64_t serial) const { return name_ + std::to_string(serial % kNotesInARing); }

  RuleDate read(const std::string& rule) const {
    if (const auto* edit = find_note(edits_, rule)) return edit->value_or(RuleDate());
    const RuleDate* note = find_note(committed_, rule);
    return note == nullptr ? RuleDate() : *note;
  }

  void begin_note(WallTime date) {
    const std::uint64_t serial = read(name_).last + 1;
    edits_[name_] = RuleDate{.last = serial};
    const WallTime forgotten = read(name_of(serial)).given;
    if (name_ == kRevokedRing && forgotten > read(kUndatedRevocations).given)
      edits_[kUndatedRevocations] = RuleDate{forgotten};
    newest_ = &edits_[name_of(serial)].emplace(RuleDate{date});
  }

  const std::string name_;
  const Table<RuleDate>& committed_;
  Edits<RuleDate>& edits_;
  RuleDate* newest_ = nullptr;
};

}  // namespace

std::string blackout_rule(const std::string& channel) {
  return kBlackoutRules + channel;
}

std::string setting_rule(const std::string& channel, const std::string& setting) {
  return fmt::format("{}{}/{}", kSettingRules, channel, setting);
}

std::string term_rule(std::uint64_t leader) {
  return fmt::format("{}{}", kTermRules, leader);
}

std::string chosen_after_rule(std::uint64_t leader) {
  return term_rule(leader) + " followed";
}

std::string restore_rule(std::uint64_t author) {
  return term_rule(author) + " restored";
}

RevocationDates RevocationDates::in(const Table<RuleDate>& dates) {
  RevocationDates all;
  for (const auto& [rule, date] : dates) {
    if (rule == kUndatedRevocations) all.undated = date.given;
    for (const timeline::RevocationKey key : date.keys) {
      WallTime& latest = (rule.starts_with(kRevokedRing) ? all.revoked : all.lifted)[key];
      latest = std::max(latest, date.given);
    }
  }
  return all;
}

WallTime RevocationDates::last_revoked(timeline::RevocationKey key) const {
  const WallTime* own = find_note(revoked, key);
  return own == nullptr ? undated : std::max(*own, undated);
}

WallTime RevocationDates::last_lifted(timeline::RevocationKey key) const {
  const WallTime* own = find_note(lifted, key);
  return own == nullptr ? WallTime() : *own;
}

void RevocationDates::store(NoteEdits& edits) const {
  edits.rule_dates[kUndatedRevocations] =
      undated == WallTime() ? std::nullopt : std::optional(RuleDate{undated});
  const Table<RuleDate> none;
  for (const auto& [name, dates] : {std::pair(kRevokedRing, &revoked), std::pair(kLiftedRing, &lifted)}) {
    RingOfDates ring{name, none, edits.rule_dates};
    ring.clear();
    std::vector<std::pair<WallTime, timeline::RevocationKey>> in_order;
    for (const auto& [key, date] : *dates) in_order.emplace_back(date, key);
    std::ranges::sort(in_order);
    for (const auto& [date, key] : in_order) ring.add(key, date);
  }
}

void date_rule(const Table<RuleDate>& committed, NoteEdits& edits, const IngestRequest& fact, WallTime now,
               Level level) {
  const bool dates_lifts = level >= kLevelThree;
  const auto date = [&](const std::string& rule, bool is_removed = false) {
    edits.rule_dates[rule] = is_removed ? std::nullopt : std::optional(RuleDate{now});
  };
  if (const auto* order = std::get_if<Order>(&fact.what)) {
    if (*order == Order::kTakeDown) date(kTakeDownRule + fact.channel);
    if (*order == Order::kAllow && dates_lifts) date(kAllowRule + fact.channel);
  }
  for (const std::string& setting : fact.settings_given) date(setting_rule(fact.channel, setting));
  const auto* restriction = std::get_if<timeline::Restrict>(&fact.what);
  if (restriction == nullptr) return;
  if (const auto* blackout = std::get_if<timeline::SetBlackout>(&restriction->what))
    date(blackout_rule(fact.channel), blackout->countries.empty() && !dates_lifts);
  if (const auto* lift = std::get_if<timeline::LiftRevocation>(&restriction->what); lift && dates_lifts) {
    RingOfDates ring{kLiftedRing, committed, edits.rule_dates};
    for (const timeline::RevocationKey key : lift->keys) ring.add(key, now);
  }
  const auto* revoke = std::get_if<timeline::Revoke>(&restriction->what);
  if (revoke == nullptr || (revoke->durations.empty() && revoke->outlasting.empty())) return;
  if (!dates_lifts) return date(kUndatedRevocations);
  RingOfDates ring{kRevokedRing, committed, edits.rule_dates};
  for (const auto& [key, duration] : revoke->durations) ring.add(key, now);
  for (const auto& [channel, keys] : revoke->outlasting) {
    for (const timeline::RevocationKey key : keys) {
      if (!revoke->durations.contains(key)) ring.add(key, now);
    }
  }
}

}  // namespace tidewave::ingest
