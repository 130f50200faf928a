#include "edge/auth/client_table.h"

#include <algorithm>
#include <utility>

namespace tidewave::edge {
namespace {

constexpr Duration kClientSweep = 1s;
constexpr double kScreensInAHome = 4;
// Longer than any newcomer is told to stay away.
constexpr Duration kContendedFor = 2min;
constexpr std::size_t kMostAddressesCounted = 1000;
constexpr std::size_t kMostSharedListed = 10;
constexpr std::size_t kMostAddressesListed = 8;

}  // namespace

ClientTable::Playing& ClientTable::find_or_add(const Sighting& sighting, Instant now) {
  const auto [found, is_new] = sessions_.try_emplace(sighting.session);
  Playing& playing = found->second;
  if (is_new) playing = {sighting, now, now + sighting.linger};
  if (sighting.takes_place && !std::exchange(playing.has_place, true)) {
    playing.first = sighting;
    playing.began = now;
    ++clients_[sighting.client].starting;
    ++all_starting_;
  }
  return playing;
}

void ClientTable::note_admitted(const Sighting& newcomer, Instant now) {
  const std::lock_guard lock(mutex_);
  find_or_add(newcomer, now);
}

void ClientTable::note(std::span<const Sighting> sightings, Instant now) {
  const std::lock_guard lock(mutex_);
  for (const Sighting& sighting : sightings) {
    Playing& playing = find_or_add(sighting, now);
    playing.leaves = now + sighting.linger + kClientSweep;  // Never before its place is free.
    if (playing.subscribers.size() < kMostAddressesCounted) playing.subscribers.insert(sighting.subscriber);
    if (playing.has_place && now - playing.began >= sighting.linger / 2 &&
        !std::exchange(playing.has_played_on, true)) {
      Sessions& own = clients_[playing.first.client];
      own = {own.starting - 1, own.played_on + 1};
      --all_starting_;
    }
  }
  if (now - swept_at_ >= kClientSweep) forget_those_gone(now);
}

void ClientTable::forget_those_gone(Instant now) {
  swept_at_ = now;
  boost::unordered::erase_if(sessions_, [&](const auto& entry) {
    const Playing& playing = entry.second;
    if (playing.leaves > now) return false;
    if (!playing.has_place) return true;
    Sessions& own = clients_[playing.first.client];
    --(playing.has_played_on ? own.played_on : own.starting);
    all_starting_ -= playing.has_played_on ? 0 : 1;
    if (own.starting + own.played_on == 0) clients_.erase(playing.first.client);
    return true;
  });
}

bool ClientTable::may_start(ClientId client, double vacant_places, Instant now) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(last_newcomer_, client) != client) other_newcomer_at_ = last_newcomer_at_;
  last_newcomer_at_ = now;
  const auto own = clients_.find(client);
  // An edge's only client, such as a proxy or a load test, takes nobody's place.
  if (own == clients_.end() || (clients_.size() == 1 && other_newcomer_at_ < now - kContendedFor))
    return true;
  const double starting = own->second.starting;
  return starting < kScreensInAHome ||
         starting < vacant_places * static_cast<double>(all_starting_) / starting + own->second.played_on;
}

void ClientTable::add_most_shared(NodeStatus& status) const {
  const std::lock_guard lock(mutex_);
  std::vector<const Playing*> shared;
  for (const auto& [id, playing] : sessions_) {
    if (playing.subscribers.size() > 1) shared.push_back(&playing);
  }
  std::ranges::sort(shared, std::greater(),
                    [](const Playing* playing) { return playing->subscribers.size(); });
  shared.resize(std::min(shared.size(), kMostSharedListed));
  for (const Playing* playing : shared) {
    const Sighting& first = playing->first;
    status.channels[first.channel][fmt::format("shared:{:016x} {}", first.session, first.subject)] =
        static_cast<double>(playing->subscribers.size());
    // With more, it is shared beyond doubt.
    if (playing->subscribers.size() > kMostAddressesListed) continue;
    for (const std::uint64_t subscriber : playing->subscribers)
      status.channels[first.channel][fmt::format("address:{:016x} {:06x}", first.session, subscriber >> 40)] =
          1;
  }
}

}  // namespace tidewave::edge
