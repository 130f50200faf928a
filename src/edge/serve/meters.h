// The edge's request counters. Each loop counts by itself, and adds to the shared registry once a tick.
#pragma once

#include <array>
#include <deque>

#include "base/metrics.h"
#include "edge/serve/request_options.h"
#include "edge/serve/route.h"
#include "overload/admission/session_table.h"

namespace tidewave::edge {

// Why a request waits.
enum class Wait : std::uint8_t { kBarrier, kNextSegment, kFill, kRationing, kAdmission, kLink };

class Meters {
 public:
  explicit Meters(metrics::Registry& registry);

  void request(Resource resource) { ++requests_[static_cast<std::size_t>(resource)].count; }
  void error(int status);
  void client_data(const ClientData& client);
  void hit() { ++lookups_[0].count; }
  void miss() { ++lookups_[1].count; }
  void wait_began(Wait wait) { ++waits_[static_cast<std::size_t>(wait)].count; }
  void barrier_wait_ended(Duration waited) { barrier_wait_.Observe(to_seconds(waited)); }
  void admitted() { ++admitted_[0].count; }
  void pulled() { ++cdn_[0].count; }
  void sent_to_cdn() { ++cdn_[1].count; }
  void refused(overload::Limit limit) { ++refused_[static_cast<std::size_t>(limit)].count; }

  void flush();

  // Sums over all loops, for an operator's view of the cluster.
  static void add_figures(metrics::Registry& registry, std::map<std::string, double>& figures);

 private:
  struct Tally {
    metrics::Counter* shared = nullptr;
    std::uint64_t count = 0;
  };
  using Tallies = std::vector<Tally>;

  static Tallies tallies(metrics::Registry& registry, const metrics::CounterDef& def,
                         const std::string& label, std::span<const std::string_view> values);

  Tallies requests_;
  Tallies errors_;
  Tallies lookups_;
  Tallies waits_;
  Tallies admitted_;
  Tallies refused_;
  Tallies cdn_;
  Tallies client_buffers_;
  metrics::Histogram& barrier_wait_;
};

}  // namespace tidewave::edge
