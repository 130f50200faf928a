// Decides when an edge closes its port, the one signal that moves every player to another edge.
//
// It closes when it cannot refresh or fetch although most of the edges that answer it can, when it hears no
// node at all, or when it is being drained and some edge of its site can take over. Otherwise it stays open
// and holds requests: closing would only kill players that could have waited. It asks the other edges on
// their viewers' port, so questions and answers are signed, and carry no secret.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/ports.h"
#include "overload/routing/dispatcher.h"

namespace tidewave::edge {

// An edge whose newest refresh began longer ago than this is stale.
inline constexpr Duration kFreshWithin = 1500ms;
// It stops calling itself steady sooner, so that edges which are cut off together do not count on each other.
inline constexpr Duration kSteadyWithin = 1s;
// Sooner still it may miss sites that are alive, as their figures expire.
inline constexpr Duration kCurrentWithin = 500ms;

// Reaches the names that viewers are given. Neither transport may present a token.
struct PublicNetwork {
  Transport& http;
  Transport& https;
};

// Whether refreshes are arriving. Reads no clock.
class Freshness {
 public:
  void add(Instant began, Instant received);
  // Call every tick. Time counts from when a lapse is noticed, so an edge that was paused gets its chance.
  void update(Instant now);

  bool fresh_for(Duration span, Instant now) const { return fresh_ && now - *since_ >= span; }
  bool stale_for(Duration span, Instant now) const { return !fresh_ && since_ && now - *since_ >= span; }
  bool is_within(Duration age, Instant now) const { return newest_began_ >= now - age; }
  // Whether a parent answers, if only with an old refresh.
  bool hears_parent(Instant now) const { return now < received_at_ + kFreshWithin; }
  std::optional<Instant> newest_began() const { return newest_began_; }

 private:
  std::optional<Instant> newest_began_;
  std::optional<Instant> since_;
  Instant received_at_ = Instant::min();
  bool fresh_ = false;
};

enum class CloseReason : std::uint8_t { kNone, kDrained, kCutOff };

// Belongs to one loop.
class SiteWatch {
 public:
  SiteWatch(Scheduler& loop, Transport& transport) : loop_(loop), transport_(transport) {}

  void reconfigure(const Fleet& fleet, std::string_view name, std::string_view site,
                   std::vector<std::string> keys);

  // This one included.
  std::uint32_t edges_in_site() const { return edges_in_site_; }

  // Call every tick with the edge's reason to close, if any. Gives it back if the port should be closed.
  CloseReason update(CloseReason reason, bool hears_parent);

 private:
  struct Peer {
    Address address;
    Instant answered_at = Instant::min();
    bool is_steady = false;
    Handle call;
  };

  void ask(Peer& peer);

  Scheduler& loop_;
  Transport& transport_;
  std::vector<std::string> keys_;
  std::vector<Peer> peers_;  // A sample, spread over the site.
  std::uint32_t edges_in_site_ = 1;
  std::optional<Instant> asked_at_;
  std::optional<Instant> asking_since_;
};

// Asks an edge whether it is fresh and staying. `done` gets no value if it does not answer.
[[nodiscard]] Handle ask_if_steady(Scheduler& loop, Transport& transport, const Address& edge,
                                   std::span<const std::string> keys, Duration timeout,
                                   std::function<void(std::optional<bool>)> done);
// The same on a new connection to a base URL, as a viewer would come.
[[nodiscard]] Handle ask_if_steady(Scheduler& loop, PublicNetwork network, std::string_view url,
                                   std::span<const std::string> keys,
                                   std::function<void(std::optional<bool>)> done);
// For that. An edge with no URL of its own is asked on its plain port.
std::string url_of(const overload::Destination& to);
std::string url_of(const Address& edge);
// The answer to that question.
http::Response site_health_reply(const http::Request& request, std::span<const std::string> keys,
                                 bool steady);

}  // namespace tidewave::edge
