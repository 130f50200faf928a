#include "origin/storage/later_rules.h"

#include "ingest/ledger/rule_dates.h"

namespace tidewave::origin {
namespace {

WallTime date_of_rule(const ingest::Ledger& ledger, const std::string& rule) {
  const ingest::RuleDate* date = ingest::find_note(ledger.notes().tables().rule_dates, rule);
  return date == nullptr ? WallTime::min() : date->given;
}

ingest::ChannelNote note_or_blank(const ingest::Ledger& ledger, const std::string& channel) {
  const ingest::ChannelNote* note = ingest::find_note(ledger.notes().tables().channels, channel);
  return note == nullptr ? ingest::ChannelNote() : *note;
}

std::set<std::string> keys_of_either(const auto& one, const auto& other) {
  std::set<std::string> keys;
  for (const auto* table : {&one, &other}) {
    for (const auto& [key, value] : *table) keys.insert(key);
  }
  return keys;
}

struct RuleKeeper {
  const ingest::Ledger& restored;
  const ingest::Ledger& given_up;
  std::optional<WallTime> only_after;
  std::uint64_t boot;
  LaterRules kept;

  // Whether `given_up` has the last word on a rule. If so, its date is kept.
  bool adopt(const std::string& rule) {
    const WallTime date = date_of_rule(given_up, rule);
    if (only_after && date <= std::max(*only_after, date_of_rule(restored, rule))) return false;
    kept.dates.rule_dates[rule] =
        date == WallTime::min() ? std::nullopt : std::optional(ingest::RuleDate{date});
    return true;
  }

  // Adds the channels of which only such a rule's date is left.
  std::set<std::string> with_dated(std::set<std::string> channels, std::string_view prefix) const {
    for (const auto& [rule, date] : given_up.notes().tables().rule_dates) {
      if (rule.starts_with(prefix)) channels.insert(rule.substr(prefix.size()));
    }
    return channels;
  }

  void give(const std::string& channel, auto what) {
    kept.facts.push_back({.channel = channel,
                          .what = std::move(what),
                          .stamp = {.boot = boot, .serial = kept.facts.size() + 1}});
  }

  void keep_revocations() {
    if (!adopt(ingest::kRevocationsRule)) return;
    const auto left_in = [](const timeline::State& state) {
      return state.restrictions().revocations_left(state.clock());
    };
    timeline::Revoke later = left_in(given_up.state());
    if (!only_after) {
      const timeline::Revoke earlier = left_in(restored.state());
      timeline::LiftRevocation lifted;
      for (const auto& [key, duration] : earlier.durations) {
        if (!later.durations.contains(key)) lifted.keys.push_back(key);
      }
      give("", timeline::Restrict{std::move(lifted)});
    }
    give("", timeline::Restrict{std::move(later)});
  }

  void keep_blackouts() {
    const auto& later = given_up.state().restrictions().blackouts;
    for (const std::string& channel : keys_of_either(restored.state().restrictions().blackouts, later)) {
      if (!adopt(ingest::blackout_rule(channel))) continue;
      timeline::SetBlackout blackout;
      if (later.contains(channel)) blackout.countries = later.at(channel);
      give(channel, timeline::Restrict{std::move(blackout)});
    }
  }

  void keep_settings() {
    const timeline::StoredSettings& earlier = restored.state().stored_settings();
    const auto& later = given_up.state().stored_settings().channels;
    for (const std::string& channel :
         with_dated(keys_of_either(earlier.channels, later), ingest::kSettingsRule)) {
      if (!adopt(ingest::kSettingsRule + channel) ||
          (!later.contains(channel) && !earlier.channels.contains(channel)))
        continue;
      give(channel, timeline::StoreSettings{later.contains(channel) ? later.at(channel).json : Bytes(),
                                            earlier.version_of(channel)});
    }
  }

  // These need no dates: a revoked one is never forgotten, and keys count their rotations.
  void keep_invitations() {
    const timeline::Membership& earlier = *restored.state().membership();
    const timeline::Membership& later = *given_up.state().membership();
    const auto change = [&](auto what) { give("", timeline::ChangeMembership{std::move(what)}); };
    for (const auto& [id, serial] : *later.revoked) {
      if (earlier.revoked->contains(id)) continue;
      // Its certificate must stay revoked even if the backup never knew it.
      change(timeline::Invitation{
          .id = id, .site = id, .serial = serial, .lease = timeline::Membership::kShortestLease});
      change(timeline::RevokeInvitation{.id = id});
    }
    for (const auto& [id, invitation] : later.invitations) {
      if (earlier.revoked->contains(id)) continue;
      const timeline::Invitation* known = earlier.invitation(id);
      if (known == nullptr) {
        change(*invitation);
      } else if (!only_after || invitation->rotations > known->rotations) {
        change(timeline::ReplaceFiles{id, invitation->files, invitation->rotations});
      }
    }
  }

  void keep_take_downs() {
    const auto& later = given_up.notes().tables();
    const auto channels = keys_of_either(restored.notes().tables().channels, later.channels);
    for (const std::string& channel : with_dated(channels, ingest::kTakeDownRule)) {
      const std::string rule = ingest::kTakeDownRule + channel;
      if (!adopt(rule)) continue;
      const ingest::ChannelNote was = note_or_blank(restored, channel);
      const ingest::ChannelNote is = note_or_blank(given_up, channel);
      // 0.3.0 gave no dates.
      const bool is_new =
          date_of_rule(given_up, rule) != date_of_rule(restored, rule) || is.cleared > was.cleared;
      if (is_new) give(channel, ingest::Order::kTakeDown);
      if ((is_new || was.taken_down) && !is.taken_down) give(channel, ingest::Order::kAllow);
    }
  }
};

}  // namespace

LaterRules later_rules(const ingest::Ledger& restored, const ingest::Ledger& given_up,
                       std::optional<WallTime> only_after, std::uint64_t boot) {
  RuleKeeper keeper{restored, given_up, only_after, boot};
  keeper.keep_revocations();
  keeper.keep_blackouts();
  keeper.keep_settings();
  keeper.keep_invitations();
  keeper.keep_take_downs();
  return std::move(keeper.kept);
}

}  // namespace tidewave::origin
