// Health checks: which shields have gone silent, so that no fetch has to find that out again.
//
// A shield is checked when it is slow to answer a fetch, and otherwise in its turn, which also keeps a
// connection open for the next burst. Shields often fail together, so a late check starts one of all the
// others that need no handshake, and of the rest once one of those is silent. A shield is silent from when it
// misses a check while another answers, until anything is heard from it. One that refuses connections is not
// silent, since asking it costs no time. Starts at once. Belongs to one loop.
#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "base/metrics.h"
#include "base/ports.h"
#include "cache/fetch/own_stalls.h"
#include "cache/fetch/parent_links.h"

namespace tidewave::cache {

// A shield answers a GET with 204.
inline constexpr std::string_view kGreetingPath = "/hello";

class ShieldHealth {
 public:
  // `congested` says whether full links may explain a delay.
  ShieldHealth(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics,
               const ParentLinks& links, const OwnStalls& stalls, std::function<bool()> congested);

  void reconfigure(const Fleet& fleet, std::string_view own_name, std::string_view region);
  // Shields are checked in turn only while this holds.
  void keep_warm_while(std::function<bool()> needed) { needed_ = std::move(needed); }

  void check(const Address& shield);
  void heard(const Address& shield);
  bool is_silent(const Address& shield) const;
  // Whether a check on an open connection has waited for longer than this, on links that are not full.
  bool is_late(const Address& shield, Duration allowed) const;

 private:
  struct Shield {
    std::optional<Instant> unanswered_since;
    bool is_silent = false;
    bool is_connected = false;  // It has been heard, and has refused no check since.
    Handle call;
  };

  void check_next();
  void send_check(const Address& address, Shield& shield);
  void judge();
  bool is_overdue(const Address& address, Instant since, Duration allowed) const;
  void set_silent(Shield& shield, bool is_silent);

  Scheduler& scheduler_;
  Transport& transport_;
  const ParentLinks& links_;
  const OwnStalls& stalls_;
  std::function<bool()> congested_;
  std::function<bool()> needed_ = [] { return true; };
  metrics::Gauge& silent_;

  std::map<Address, Shield> shields_;
  std::vector<Address> turns_;  // In an order of this node's own, its region first. An edge has few others.
  std::size_t turns_taken_ = 0;
  Duration first_round_rest_{};
  Instant any_heard_at_ = Instant::min();
  Instant next_check_of_all_ = Instant::min();
  Handle turn_timer_;
  Handle judge_timer_;
};

}  // namespace tidewave::cache
