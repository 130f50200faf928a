#include "origin/storage/later_rules.h"

#include <set>

namespace tidewave::origin {
namespace {

using Rules = std::vector<ingest::Fact>;

// A blackout has no date. So that of a history which has parted from the backup's only adds countries.
void keep_restrictions(const timeline::State& backup, const timeline::State& later, bool descends,
                       Rules& rules) {
  rules.push_back({.what = timeline::Restrict{later.restrictions().revocations_left(later.clock())}});
  for (const auto& [channel, countries] : later.restrictions().blackouts) {
    std::set<std::string> all(countries.begin(), countries.end());
    if (const auto* own = ingest::find_note(backup.restrictions().blackouts, channel);
        own != nullptr && !descends)
      all.insert(own->begin(), own->end());
    rules.push_back(
        {.channel = channel, .what = timeline::Restrict{timeline::SetBlackout{{all.begin(), all.end()}}}});
  }
}

void keep_settings(const timeline::StoredSettings& backup, const timeline::StoredSettings& later,
                   timeline::Position shared, bool descends, Rules& rules) {
  for (const auto& [channel, stored] : backup.channels) {
    if (descends && !later.channels.contains(channel))
      rules.push_back({.channel = channel, .what = timeline::StoreSettings{.replaces = stored.version}});
  }
  for (const auto& [channel, stored] : later.channels) {
    if (stored.version <= shared) continue;
    rules.push_back(
        {.channel = channel, .what = timeline::StoreSettings{stored.json, backup.version_of(channel)}});
  }
}

void keep_invitations(const timeline::Membership& backup, const timeline::Membership& later, Rules& rules) {
  const auto change = [&](auto what) {
    rules.push_back({.what = timeline::ChangeMembership{std::move(what)}});
  };
  for (const auto& [id, serial] : *later.revoked) {
    if (backup.revoked->contains(id)) continue;
    // Its certificate must stay revoked even if the backup never knew it.
    change(timeline::Invitation{
        .id = id, .site = id, .serial = serial, .lease = timeline::Membership::kShortestLease});
    change(timeline::RevokeInvitation{.id = id});
  }
  for (const auto& [id, invitation] : later.invitations) {
    if (backup.revoked->contains(id)) continue;
    const timeline::Invitation* own = backup.invitation(id);
    if (own != nullptr && own->rotations > invitation->rotations) continue;
    change(*invitation);
    change(timeline::ReplaceFiles{id, invitation->files, invitation->rotations});
  }
}

void keep_take_downs(const ingest::Ledger& backup, const ingest::Ledger& later, bool descends,
                     std::uint64_t boot, Rules& rules) {
  const auto order = [&](const std::string& channel, ingest::Order what) {
    rules.push_back({.channel = channel, .what = what, .stamp = {.boot = boot, .serial = rules.size()}});
  };
  for (const auto& [channel, note] : later.notes().tables().channels) {
    const ingest::ChannelNote* own = ingest::find_note(backup.notes().tables().channels, channel);
    if (own != nullptr && own->taken_down && own->cleared == note.cleared) continue;
    if (!(descends && note.taken_down) && note.cleared <= backup.upload_time()) continue;
    order(channel, ingest::Order::kTakeDown);
    if (!note.taken_down) order(channel, ingest::Order::kAllow);
  }
}

}  // namespace

Rules later_rules(const ingest::Ledger& backup, const ingest::Ledger& later, timeline::Position shared,
                  std::uint64_t boot) {
  const bool descends = shared == backup.state().position();
  Rules rules;
  keep_restrictions(backup.state(), later.state(), descends, rules);
  keep_settings(backup.state().stored_settings(), later.state().stored_settings(), shared, descends, rules);
  keep_invitations(*backup.state().membership(), *later.state().membership(), rules);
  keep_take_downs(backup, later, descends, boot, rules);
  return rules;
}

}  // namespace tidewave::origin
