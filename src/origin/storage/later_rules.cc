#include "origin/storage/later_rules.h"

#include <nlohmann/json.hpp>

#include "ingest/ledger/rule_dates.h"

namespace tidewave::origin {
namespace {

std::optional<ingest::RuleDate> date_of_rule(const ingest::Ledger& ledger, const std::string& rule) {
  const ingest::RuleDate* date = ingest::find_note(ledger.notes().tables().rule_dates, rule);
  return date == nullptr ? std::nullopt : std::optional(*date);
}

WallTime when_given(const ingest::Ledger& ledger, const std::string& rule) {
  return date_of_rule(ledger, rule).value_or(ingest::RuleDate()).given;
}

timeline::Revoke revocations_in(const ingest::Ledger& ledger) {
  return ledger.state().restrictions().revocations_left(ledger.state().clock());
}

bool has_member(const timeline::Membership& membership, const std::string& site, timeline::JoinedEdge edge) {
  const timeline::JoinedEdge* known = membership.edge(site, edge.name);
  if (known != nullptr) edge.cell = known->cell;
  return known != nullptr && *known == edge;
}

// Changes nothing if it fails.
bool apply_to(timeline::Membership& membership, const timeline::ChangeMembership& change) {
  timeline::Membership changed = membership;
  if (!changed.apply(change)) return false;
  membership = std::move(changed);
  return true;
}

nlohmann::json settings_in(const timeline::StoredSettings& stored, const std::string& channel) {
  const auto found = stored.channels.find(channel);
  auto parsed =
      nlohmann::json::parse(found == stored.channels.end() ? "" : found->second.json.view(), nullptr, false);
  return parsed.is_object() ? parsed : nlohmann::json::object();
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
  bool counts_lifts;
  std::uint64_t boot;
  LaterRules kept;

  // Whether `given_up` has the last word on a rule. If so, its date is kept.
  bool adopt(const std::string& rule) {
    const auto date = date_of_rule(given_up, rule);
    if (only_after && when_given(given_up, rule) <= std::max(*only_after, when_given(restored, rule)))
      return false;
    kept.dates.rule_dates[rule] = date;
    return true;
  }

  // Adds the names of which only such a rule's date is left.
  std::set<std::string> with_dated(std::set<std::string> names, std::string_view prefix) const {
    for (const auto& [rule, date] : given_up.notes().tables().rule_dates) {
      if (rule.starts_with(prefix)) names.insert(rule.substr(prefix.size()));
    }
    return names;
  }

  void give(const std::string& channel, auto what) {
    kept.facts.push_back({.channel = channel,
                          .what = std::move(what),
                          .stamp = {.boot = boot, .serial = kept.facts.size() + 1}});
  }

  void keep_revocations() {
    timeline::Revoke revoked = revocations_in(given_up);
    timeline::LiftRevocation lifted;
    auto dates = ingest::RevocationDates::in(given_up.notes().tables().rule_dates);
    if (only_after) {
      dates = choose_by_key(dates, revoked, lifted);
    } else {
      for (const auto& [key, duration] : revocations_in(restored).durations) {
        if (!revoked.durations.contains(key)) lifted.keys.push_back(key);
      }
    }
    if (!lifted.keys.empty()) give("", timeline::Restrict{std::move(lifted)});
    give("", timeline::Restrict{std::move(revoked)});
    dates.store(kept.dates);
  }

  // Leaves in `revoked`, and puts in `lifted`, what is later than the last word of `restored` on its key.
  // Gives the dates of both histories.
  ingest::RevocationDates choose_by_key(const ingest::RevocationDates& theirs, timeline::Revoke& revoked,
                                        timeline::LiftRevocation& lifted) const {
    auto ours = ingest::RevocationDates::in(restored.notes().tables().rule_dates);
    std::erase_if(revoked.durations, [&](const auto& one) {
      return theirs.last_revoked(one.first) <= std::max(*only_after, ours.last_lifted(one.first));
    });
    for (const auto& [key, date] : theirs.lifted) {
      if (!counts_lifts || date <= std::max(*only_after, ours.last_lifted(key))) continue;
      const bool is_revoked_again = given_up.state().restrictions().is_revoked(key, given_up.state().clock());
      if (date > ours.last_revoked(key) && (!is_revoked_again || revoked.durations.contains(key)))
        lifted.keys.push_back(key);
      ours.lifted[key] = date;
    }
    for (const auto& [key, duration] : revoked.durations) {
      if (theirs.revoked.contains(key))
        ours.revoked[key] = std::max(ours.revoked[key], theirs.last_revoked(key));
      else
        ours.undated = std::max(ours.undated, theirs.undated);
    }
    return ours;
  }

  void keep_blackouts() {
    const auto& later = given_up.state().restrictions().blackouts;
    const auto channels = keys_of_either(restored.state().restrictions().blackouts, later);
    for (const std::string& channel : with_dated(channels, ingest::kBlackoutRules)) {
      if ((!counts_lifts && !later.contains(channel)) || !adopt(ingest::blackout_rule(channel))) continue;
      timeline::SetBlackout blackout;
      if (later.contains(channel)) blackout.countries = later.at(channel);
      give(channel, timeline::Restrict{std::move(blackout)});
    }
  }

  // Setting by setting, as another history may never have known those of the backup.
  void keep_settings() {
    const timeline::StoredSettings& earlier = restored.state().stored_settings();
    const timeline::StoredSettings& later = given_up.state().stored_settings();
    std::set<std::string> channels = keys_of_either(earlier.channels, later.channels);
    for (const std::string& name : with_dated({}, ingest::kSettingRules))
      channels.insert(name.substr(0, name.find('/')));
    std::map<std::string, Bytes> changed;
    for (const std::string& channel : channels) {
      const nlohmann::json was = settings_in(earlier, channel);
      const nlohmann::json is = settings_in(later, channel);
      nlohmann::json merged = only_after ? was : is;
      const auto take = [&](const std::string& name) {
        merged.erase(name);
        if (is.contains(name)) merged[name] = is[name];
      };
      const std::string all = ingest::setting_rule(channel, "");
      const auto cleared = date_of_rule(restored, all);
      for (const std::string& name : with_dated({}, all)) {
        const ingest::RuleDate date = date_of_rule(given_up, all + name).value_or(ingest::RuleDate());
        if (only_after && cleared && date.given <= cleared->given) continue;
        if (adopt(all + name)) take(name);
      }
      // A request that replaced them all has also removed those that it never knew.
      if (const auto replaced = date_of_rule(given_up, all); replaced && adopt(all)) {
        for (const auto& [name, value] : was.items()) {
          if (date_of_rule(restored, all + name).value_or(ingest::RuleDate()).given < replaced->given)
            take(name);
        }
      }
      if (merged == was) continue;
      // Removals go first, and make room.
      if (merged.empty())
        give(channel, timeline::StoreSettings{{}, earlier.version_of(channel)});
      else
        changed[channel] = Bytes(merged.dump());
    }
    for (const auto& [channel, json] : changed)
      give(channel, timeline::StoreSettings{json, earlier.version_of(channel)});
  }

  // These need no dates: a revoked one is never forgotten, and keys count their rotations.
  void keep_invitations() {
    const timeline::Membership& earlier = *restored.state().membership();
    const timeline::Membership& later = *given_up.state().membership();
    const auto change = [&](auto what) { give("", timeline::ChangeMembership{std::move(what)}); };
    // These make room for the others.
    for (const auto& [id, invitation] : earlier.invitations) {
      if (later.revoked->contains(id)) change(timeline::RevokeInvitation{.id = id});
    }
    for (const auto& [id, serial] : *later.revoked) {
      if (earlier.revoked->contains(id) || earlier.invitations.contains(id)) continue;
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

  // One that is gone leaves again when its lease ends. One that was forgotten could never return, if its
  // token has expired. Another history's edges replace nobody, and come as far as there is room.
  void keep_members() {
    const timeline::Membership& later = *given_up.state().membership();
    timeline::Membership result = *restored.state().membership();
    for (const ingest::IngestRequest& fact : kept.facts) {
      if (const auto* change = std::get_if<timeline::ChangeMembership>(&fact.what)) apply_to(result, *change);
    }
    const auto change = [&](const timeline::ChangeMembership& what) {
      if (apply_to(result, what)) give("", what);
    };
    timeline::ExpireLeases left;
    for (const auto& [site, edges] : result.sites) {
      for (const timeline::JoinedEdge& edge : *edges) {
        if (!only_after && !has_member(later, site, edge)) left.keys[edge.name] = edge.key;
      }
    }
    if (!left.keys.empty()) change({std::move(left)});
    for (const auto& [site, edges] : later.sites) {
      for (const timeline::JoinedEdge& edge : *edges) {
        if (result.edge(site, edge.name) == nullptr) change({edge});
      }
    }
  }

  // The later rules may need it.
  void keep_level() {
    if (const Level level = given_up.state().level(); level > restored.state().level())
      give("", ingest::RaiseLevel{level});
  }

  // Nodes never go back to an earlier one, so the log must not either.
  void keep_edition() {
    const timeline::Editions& earlier = restored.state().membership()->editions;
    const timeline::Editions& later = given_up.state().membership()->editions;
    if (later.last_number() <= earlier.last_number()) return;
    give("", timeline::ChangeMembership{
                 timeline::PutEdition{*later.last, {}, later.previous_text, later.withdrawn}});
  }

  void keep_take_downs() {
    const auto& later = given_up.notes().tables();
    const auto channels = keys_of_either(restored.notes().tables().channels, later.channels);
    for (const std::string& channel :
         with_dated(with_dated(channels, ingest::kTakeDownRule), ingest::kAllowRule))
      keep_take_down(channel);
  }

  void keep_take_down(const std::string& channel) {
    const std::string rule = ingest::kTakeDownRule + channel;
    const std::string allow = ingest::kAllowRule + channel;
    const ingest::ChannelNote was = note_or_blank(restored, channel);
    const ingest::ChannelNote is = note_or_blank(given_up, channel);
    const bool has_later_allow = counts_lifts && adopt(allow);
    if (!has_later_allow) kept.dates.rule_dates[allow] = date_of_rule(restored, allow);
    if (!adopt(rule)) {
      if (has_later_allow && was.taken_down && !is.taken_down &&
          when_given(given_up, allow) > when_given(restored, rule))
        give(channel, ingest::Order::kAllow);
      return;
    }
    std::optional<ingest::RuleDate>& date = kept.dates.rule_dates[rule];
    // 0.3.0 gave no dates.
    if (!date && is.cleared > was.cleared) date = ingest::RuleDate{.cleared = is.cleared};
    const bool is_new = date && date != date_of_rule(restored, rule) &&
                        (!date->cleared || *date->cleared > std::max(was.cleared, restored.upload_time()));
    const bool is_overruled =
        only_after && !was.taken_down && when_given(restored, allow) > when_given(given_up, rule);
    const bool takes_down = is_new || (is.taken_down && !was.taken_down);
    if (takes_down) give(channel, ingest::Order::kTakeDown);
    if ((takes_down || was.taken_down) && (!is.taken_down || is_overruled))
      give(channel, ingest::Order::kAllow);
  }
};

}  // namespace

bool changed_no_rule(const ingest::Ledger& before, const ingest::Ledger& after) {
  // A state shares with the last one whatever the entry has not touched.
  const auto parts_of = [](const timeline::State& state) {
    return std::tuple(&state.restrictions(), &state.stored_settings(), state.membership(), state.level());
  };
  const auto& earlier = before.notes().tables();
  const auto& later = after.notes().tables();
  return parts_of(before.state()) == parts_of(after.state()) && earlier.rule_dates == later.rule_dates &&
         std::ranges::all_of(keys_of_either(earlier.channels, later.channels),
                             [&](const std::string& channel) {
                               const ingest::ChannelNote was = note_or_blank(before, channel);
                               const ingest::ChannelNote is = note_or_blank(after, channel);
                               return was.taken_down == is.taken_down && was.cleared == is.cleared;
                             });
}

LaterRules later_rules(const ingest::Ledger& restored, const ingest::Ledger& given_up,
                       std::optional<OtherHistory> other, std::uint64_t boot) {
  RuleKeeper keeper{restored, given_up, other ? std::optional(other->backup_date) : std::nullopt,
                    !other || other->counts_lifts, boot};
  keeper.keep_level();
  keeper.keep_revocations();
  keeper.keep_blackouts();
  keeper.keep_settings();
  keeper.keep_invitations();
  keeper.keep_members();
  keeper.keep_edition();
  keeper.keep_take_downs();
  return std::move(keeper.kept);
}

}  // namespace tidewave::origin
