// What viewers experience, as far as an edge can tell: traffic, bitrate, start-up time and rebuffering, by
// channel and by ISP.
//
// Rebuffering is estimated for the sessions that began here and have fetched every segment here. Such a
// player can have no more than it was sent, so it has run dry if more time has passed than that lasts. Safe
// on any thread.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>
#include <set>
#include <span>

#include "base/metrics.h"
#include "base/node.h"
#include "edge/auth/session.h"

namespace tidewave::edge {

class Experience {
 public:
  // A master playlist or a segment has been sent.
  struct Delivery {
    SessionId session = 0;
    std::string channel;
    IpAddress client;
    Instant at;                              // For a master, when it was asked for.
    std::optional<timeline::Number> number;  // None for a master.
    Duration duration{};  // Zero unless it takes the session further, as separate audio does not.
    std::size_t bytes = 0;
    bool reports_stall = false;  // By CMCD.
  };
  using IspOf = std::function<std::string_view(const IpAddress&)>;
  using AsnOf = std::function<std::uint32_t(const IpAddress&)>;

  explicit Experience(metrics::Registry& registry) : registry_(registry) {}

  // Call every tick.
  void note(std::span<const Delivery> deliveries, const IspOf& isp_of, Instant now,
            const AsnOf& asn_of = nullptr);
  // The figures of base/experience.h, for the edge, its channels and its largest ISPs.
  void add_figures(NodeStatus& status) const;

 private:
  struct Sums {
    double viewers = 0;  // Only of an ISP, once its window closes.
    double bytes = 0;
    double played = 0;    // In seconds, as are the next two.
    double followed = 0;  // The part of it in sessions whose buffer is known.
    double stalled = 0;
    double reported_stalls = 0;
    std::vector<double> startups;
    Instant all_dry = Instant::min();  // When the last of the followed sessions runs dry.
  };
  using Groups = std::map<std::string, Sums, std::less<>>;
  struct Viewing {
    std::string isp;
    Instant last_seen;
    std::optional<Instant> began;  // Until its start-up has been timed.
    std::optional<Instant> runs_dry;
    std::optional<timeline::Number> number;
  };

  void note_segment(const Delivery& delivery, const IspOf& isp_of, const AsnOf& asn_of);
  void close_window(Instant now);
  // Adds them to the metrics, and gives those that have a label of their own.
  Groups publish(Groups groups, const std::string& label, double fewest_viewers, std::size_t most_labels);

  metrics::Registry& registry_;
  mutable std::mutex mutex_;
  boost::unordered_flat_map<SessionId, Instant> starting_;
  boost::unordered_flat_map<SessionId, Viewing> sessions_;
  std::map<std::string, std::set<std::string>> labels_;  // The values that each has had.
  Instant now_;
  std::optional<Instant> window_began_;
  Groups channels_;
  Groups isps_;
  double last_seconds_ = 1;  // These three are of the last whole window.
  Groups last_channels_;
  Groups last_isps_;
};

}  // namespace tidewave::edge
