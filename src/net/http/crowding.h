// A set of connections by subscriber, so that a full port can close one of whoever has the most.
#pragma once

#include <list>
#include <map>
#include <set>
#include <unordered_map>

#include "base/subscriber.h"
#include "net/http/connection.h"

namespace tidewave::net {

class Crowding {
 public:
  void add(Connection& connection) {
    const auto subscriber = subscribers_.try_emplace(subscriber_prefix(connection.peer())).first;
    Connections& own = subscriber->second;
    if (!own.empty()) ranking_.erase(&own);
    places_[&connection] = {subscriber, own.insert(own.end(), connection)};
    ranking_.insert(&own);
  }

  // Before its `awaited_since` changes.
  void remove(const Connection& connection) {
    const auto [subscriber, place] = places_.extract(&connection).mapped();
    Connections& own = subscriber->second;
    ranking_.erase(&own);
    own.erase(place);
    if (own.empty()) {
      subscribers_.erase(subscriber);
    } else {
      ranking_.insert(&own);
    }
  }

  // The oldest first. Of subscribers with equally many, that with the oldest counts as the largest.
  using Connections = std::list<std::reference_wrapper<Connection>>;
  const Connections& of_largest() const { return ranking_.empty() ? none_ : **ranking_.begin(); }

 private:
  using Subscribers = std::map<IpAddress, Connections>;
  struct Larger {
    bool operator()(const Connections* a, const Connections* b) const {
      return std::tuple(b->size(), a->front().get().awaited_since, a) <
             std::tuple(a->size(), b->front().get().awaited_since, b);
    }
  };

  Subscribers subscribers_;
  std::unordered_map<const Connection*, std::pair<Subscribers::iterator, Connections::iterator>> places_;
  std::set<const Connections*, Larger> ranking_;
  Connections none_;
};

}  // namespace tidewave::net
