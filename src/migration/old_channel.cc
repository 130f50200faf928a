#include "migration/old_channel.h"

namespace tidewave::migration {

OldChannel::OldChannel(const old::Tables<v2::Table>& tables, const std::string& channel) {
  if (const auto found = tables.channels.find(channel); found != tables.channels.end()) note = found->second;
  for (const auto& [key, stored] : old::with_prefix(tables.runs, channel)) {
    if (stored.parent != 0 && stored.turn == 0) continue;
    old::Run run = stored;
    for (const auto& [feed_key, feed] : old::with_prefix(tables.feeds, key)) {
      if (feed.high != old::kNoPosition) run.feeds.emplace(feed_key.substr(key.size() + 1), feed);
    }
    // Today a run begins with its first playlist.
    if (!run.feeds.empty() || run.turn > 0) runs.emplace(stored.id, std::move(run));
  }
  for (const auto& [key, track] : old::with_prefix(tables.tracks, channel))
    tracks.emplace(key.substr(channel.size() + 1), track);
  for (const auto& [key, family] : old::with_prefix(tables.families, channel))
    families.emplace(family.id, family);
  for (const auto& [key, master] : old::with_prefix(tables.masters, channel)) masters.push_back(master);
  for (const auto& [key, name] : old::with_prefix(tables.names, channel))
    uses.insert(uses.end(), name.uses.begin(), name.uses.end());
}

const old::Row* OldChannel::row(v2::TrackId track, v2::Number number) const {
  for (const auto& [path, each] : tracks) {
    const auto found = each.id == track ? families.find(each.family) : families.end();
    if (found == families.end()) continue;
    const old::Family& family = found->second;
    if (number >= family.first && number - family.first < family.rows.size())
      return &family.rows[number - family.first];
  }
  return nullptr;
}

std::string source_name(const std::string& stored) {
  return stored.empty() || stored.starts_with('+') ? "unnamed" + stored : stored;
}

}  // namespace tidewave::migration
