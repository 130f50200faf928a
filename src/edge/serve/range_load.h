// How much of one loop's writer the playlists for ranges of time take. Each range has a text of its own,
// which is written again for every segment. Belongs to one loop, and reads no clock.
#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <tuple>

#include "edge/auth/client_table.h"
#include "edge/auth/session.h"
#include "overload/tuning.h"

namespace tidewave::edge {

class RangeLoad {
 public:
  // The session has asked for a text that must be written.
  void note_asked(SessionId session, ClientTable::ClientId client, Instant now) {
    if (now >= counted_since_ + kWindow) {
      asked_by_.clear();
      counted_since_ = now;
      boost::unordered::erase_if(of_clients_,
                                 [&](const auto& each) { return each.second.at(now) < kForgotten; });
    }
    if (++asked_by_[session] > kMostOfAPlayer) return;
    of_all_.add(now);
    Asked& own = of_clients_[client];
    own.add(now);
    if (own.at(now) >= of_busiest_.at(now)) std::tie(busiest_, of_busiest_) = std::tie(client, own);
  }

  void note_written(Duration time) {
    written_ = std::min(written_ + 1, overload::kFewestVotes);
    seconds_each_ = std::lerp(seconds_each_, to_seconds(time), 1 / written_);
  }

  // Whether a client's further viewers must stay out. It goes by what is asked for, so a rush shows before
  // its queue. Clients take turns at the writer, so one that asks for too much delays only itself. Against
  // the others it counts for at most half of the share.
  bool is_full(ClientTable::ClientId client, Instant now) const {
    const double most = kShare * to_seconds(kWindow);
    const double asked = of_all_.at(now);
    const double ignored =
        client == busiest_ ? 0 : std::max(0.0, of_busiest_.at(now) * seconds_each_ - most / 2);
    return asked >= overload::kFewestVotes && asked * seconds_each_ - ignored >= most;
  }

 private:
  static constexpr Duration kWindow = 2s;
  // The rest is for the viewers of a failed edge, and for the texts' growth with the event.
  static constexpr double kShare = 0.5;
  // In a window. More only wait behind each other, and keep nobody out.
  static constexpr int kMostOfAPlayer = 4;
  static constexpr double kForgotten = 0.1;

  // A count of texts that fades with kWindow.
  struct Asked {
    double at(Instant now) const { return count * overload::fading(now - counted_at, kWindow); }
    void add(Instant now) { *this = {at(now) + 1, now}; }

    double count = 0;
    Instant counted_at;
  };

  boost::unordered_flat_map<SessionId, int> asked_by_;
  Instant counted_since_;
  Asked of_all_;
  boost::unordered_flat_map<ClientTable::ClientId, Asked> of_clients_;
  ClientTable::ClientId busiest_ = 0;  // All counts fade alike, so only asking can change which it is.
  Asked of_busiest_;
  double written_ = 0;
  double seconds_each_ = 0;
};

}  // namespace tidewave::edge
