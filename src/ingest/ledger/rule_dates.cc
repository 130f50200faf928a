#include "ingest/ledger/rule_dates.h"

namespace tidewave::ingest {

std::string blackout_rule(const std::string& channel) {
  return "blackout " + channel;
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

void date_rule(NoteEdits& edits, const IngestRequest& fact, WallTime now) {
  const auto date = [&](const std::string& rule, bool is_removed = false) {
    edits.rule_dates[rule] = is_removed ? std::nullopt : std::optional(RuleDate{now});
  };
  if (const auto* order = std::get_if<Order>(&fact.what); order != nullptr && *order == Order::kTakeDown)
    date(kTakeDownRule + fact.channel);
  for (const std::string& setting : fact.settings_given) date(setting_rule(fact.channel, setting));
  const auto* restriction = std::get_if<timeline::Restrict>(&fact.what);
  if (restriction == nullptr) return;
  if (const auto* blackout = std::get_if<timeline::SetBlackout>(&restriction->what))
    date(blackout_rule(fact.channel), blackout->countries.empty());
  const auto* revoke = std::get_if<timeline::Revoke>(&restriction->what);
  if (revoke != nullptr && (!revoke->durations.empty() || !revoke->outlasting.empty()))
    date(kRevocationsRule);
}

}  // namespace tidewave::ingest
