#include "config/judge.h"

#include <algorithm>

#include "base/level.h"
#include "config/editions.h"
#include "config/folder.h"
#include "config/paid_channels.h"
#include "config/setting_levels.h"
#include "config/settings.h"
#include "config/stored_settings.h"
#include "edge/settings.h"
#include "ingest/ledger/case_variants.h"

namespace tidewave::config {
namespace {

using Faults = std::set<std::string>;

bool lacks_database(const Cluster& cluster, const timeline::State& state, Role role,
                    std::string edge::Settings::*database) {
  // Edges that join have only the role's table.
  if (role == Role::kEdge && !state.membership()->invitations.empty() &&
      (overridden(edge::Settings(), cluster.settings.at(role)).*database).empty())
    return true;
  return std::ranges::any_of(cluster.nodes, [&](const NodeConfig& node) {
    return node.role == role && (settings_of<edge::Settings>(cluster, node).*database).empty();
  });
}

void find_missing_databases(const Cluster& cluster, const timeline::State& state, Faults& faults) {
  std::vector<std::string> needs;
  if (!channel_defaults<edge::ChannelSettings>(cluster).countries.empty())
    needs.emplace_back("[channels] has `countries`");
  for (const auto& [name, channel] : channel_settings<edge::ChannelSettings>(cluster)) {
    if (!channel.countries.empty()) needs.push_back(fmt::format("{} has `countries`", name));
  }
  for (const auto& [name, countries] : state.restrictions().blackouts)
    needs.push_back(fmt::format("{} has a blackout", name));
  if (!needs.empty() && lacks_database(cluster, state, Role::kEdge, &edge::Settings::country_database)) {
    for (const std::string& need : needs)
      faults.insert(need + ", so every edge needs a `country_database`; set it under [edge]");
  }
  const auto lacks_asns = [&](Role role) {
    return lacks_database(cluster, state, role, &edge::Settings::asn_database);
  };
  if (std::ranges::any_of(cluster.sites, [](const auto& site) { return !site.second.asns.empty(); }) &&
      (lacks_asns(Role::kEdge) || lacks_asns(Role::kRouter)))
    faults.insert(
        "a site has `asns`, so every edge and router needs an `asn_database`; set it under [edge] and "
        "[router]");
}

Faults faults_of(const Cluster& cluster, const timeline::State& state) {
  Faults faults;
  find_missing_databases(cluster, state, faults);
  const timeline::StoredSettings& stored = state.stored_settings();
  for (const auto& [name, channel] : stored.channels) {
    if (const auto usable = check_stored_values(cluster, name, stored_values(stored, name)); !usable)
      faults.insert(
          fmt::format("the stored settings of {} would not fit it: {}", name, usable.error().message));
  }
  for (const auto& [name, channel] : state.channels()) {
    if (const auto named = check_is_named(cluster, name); !named) faults.insert(named.error().message);
    if (ingest::check_case(name, cluster.channels, stored.channels)) continue;
    faults.insert(fmt::format(
        "edges would close the channel {}, as its name has settings only in another case; correct the "
        "table's name, or add [channels.{}]",
        name, name));
  }
  return faults;
}

// None if there is none, or if this program cannot read it.
std::optional<Cluster> file_in_the_log(const Cluster& next, const timeline::State& state) {
  const timeline::SharedEdition& last = state.membership()->editions.last;
  auto parsed = last ? parse(next.file, last->text.view()) : fail("there is none");
  return parsed ? std::optional(*std::move(parsed)) : std::nullopt;
}

bool has_same_parcels(const timeline::Edition& one, const timeline::Edition& other) {
  const auto names_in = [](const timeline::Edition& edition) {
    std::vector<std::string_view> names;
    for (const auto& [name, parcel] : edition.parcels) {
      if (parcel.view() != shared_keys_in(edition)) names.push_back(name);
    }
    return names;
  };
  return names_in(one) == names_in(other);
}

}  // namespace

Result<> judge_file(const Cluster& next, const timeline::State& state, const Cluster* running) {
  if (auto known = check_file_at_level(next, state.level()); !known) return known;
  Faults faults = faults_of(next, state);
  if (faults.empty()) return {};
  const auto excuse = [&](const Cluster& earlier) {
    for (const std::string& fault : faults_of(earlier, state)) faults.erase(fault);
  };
  if (running != nullptr) excuse(*running);
  if (const auto last = file_in_the_log(next, state)) excuse(*last);
  return faults.empty() ? Result<>() : fail("{}: {}", next.file.filename().string(), *faults.begin());
}

Result<std::string> judge_change(const KeysOfEdition& next, const timeline::State& state,
                                 const Cluster& running, bool reinstates) {
  const timeline::Editions& editions = state.membership()->editions;
  const auto last = file_in_the_log(next.file, state);
  const KeysOfEdition before{last ? *last : running, editions.last ? shared_keys_in(*editions.last) : ""};
  return judge_file(next.file, state, &running)
      .and_then([&] { return revives_no_key(next, before, editions.withdrawn.view(), reinstates); })
      .map([&] { return withdrawn_by(next, before); });
}

Result<timeline::PutEdition> judge_edition(timeline::PutEdition change, const timeline::State& state,
                                           const Cluster& running, bool reinstates) {
  const timeline::Editions& editions = state.membership()->editions;
  const timeline::Edition& edition = change.edition;
  if (editions.last && editions.last->signature == edition.signature) return change;
  if (change.replaces.value_or(editions.last_number()) != editions.last_number())
    return fail("other settings have been applied meanwhile");
  change.replaces = editions.last_number();
  if (!editions.last && edition.rotations < key_rotations(running)) {
    return fail(
        "the nodes have keys from a later rotation; copy secrets/ and `{}` from the folder that rotated them",
        kKeyRotationsFile);
  }
  const auto next = parse(running.file, edition.text.view());
  if (!next) return fail(next.error());
  const auto withdraws = judge_change({*next, shared_keys_in(edition)}, state, running, reinstates);
  if (!withdraws) return fail(withdraws.error());
  change.withdraws = state.level() >= kLevelThree ? Bytes(std::string(*withdraws)) : Bytes();
  if (editions.last && editions.last->text.view() == edition.text.view() &&
      !has_same_parcels(*editions.last, edition))
    change.previous_text = Bytes(std::string(timeline::Editions::kNoPreviousText));
  return change;
}

}  // namespace tidewave::config
