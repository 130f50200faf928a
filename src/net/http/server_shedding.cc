// Counts the memory that connections hold, and closes some when the process has too little.
#include <algorithm>
#include <functional>

#include "net/http/epoll_server.h"

namespace tidewave::net {

// Gives false if the connection must go.
bool EpollServer::charge(Connection& connection) {
  const Footprint footprint = connection.footprint();
  memory_.change(std::exchange(connection.charged, footprint.total()), footprint.total());
  if (!connection.is_over_its_limit(footprint)) return true;
  condemn(connection);
  return false;
}

void EpollServer::condemn(Connection& connection) {
  connection.discard_on_close();
  MemoryAccount::note_shed();
}

// Closes those that have held the most for the longest. Those that make progress are spared if the others
// hold enough. Shares of replies shift as connections come and go, so all are counted afresh.
void EpollServer::shed() {
  std::vector<Connection*> candidates;
  std::vector<Connection*> players;
  std::size_t held_without_progress = 0;
  for (const auto& connection : connections_) {
    const Footprint footprint = connection->footprint();
    memory_.change(std::exchange(connection->charged, footprint.total()), footprint.total());
    if (connection->is_playing(footprint)) {
      players.push_back(connection.get());
      continue;
    }
    candidates.push_back(connection.get());
    if (!connection->makes_progress()) held_without_progress += footprint.total();
  }
  memory_.publish();
  if (held_without_progress >= memory_.excess())
    std::erase_if(candidates, std::mem_fn(&Connection::makes_progress));
  std::ranges::sort(candidates, {}, [](const Connection* connection) {
    return static_cast<double>(connection->charged) * to_seconds(connection->stuck_for() + 1s);
  });
  shed_from_the_back(candidates, memory_.excess());
  shed_largest_players(std::move(players));
  memory_.done_shedding();
}

// Anybody can get a session, so the requests of those who seem to play can fill the limit by themselves.
// Then the largest must go, or all would go with the process. Replies that are being taken do not count.
void EpollServer::shed_largest_players(std::vector<Connection*> players) {
  std::size_t excess = memory_.excess();
  if (excess == 0 || players.empty()) return;
  std::vector<std::pair<std::size_t, Connection*>> by_requests;
  for (Connection* player : players) {
    const Footprint footprint = player->footprint();
    excess -= std::min(excess, footprint.replies);
    by_requests.emplace_back(footprint.requests, player);
  }
  std::ranges::sort(by_requests);
  players.clear();
  // The connection with the fewest requests is always spared.
  for (std::size_t i = 1; i < by_requests.size(); ++i) players.push_back(by_requests[i].second);
  shed_from_the_back(players, excess);
}

void EpollServer::shed_from_the_back(std::vector<Connection*>& candidates, std::size_t excess) {
  for (; excess > 0 && !candidates.empty(); candidates.pop_back()) {
    excess -= std::min(excess, candidates.back()->charged);
    condemn(*candidates.back());
    remove(*candidates.back());
  }
  memory_.publish();
}

}  // namespace tidewave::net
