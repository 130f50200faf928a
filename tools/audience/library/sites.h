// What a viewer with the client library knows of the sites, and the order in which it asks them. It follows
// health-check.js and failover.js in player/src. A site is one of `Plan::edges`, as each has a URL of its
// own.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "base/time.h"

namespace tidewave::audience::library {

// As in player/src/settings.js.
inline constexpr Duration kLeastTimeout = 400ms;
inline constexpr Duration kPingTimeout = 5s;
inline constexpr Duration kLeastEjection = 20s;
inline constexpr Duration kLongAgo = -24h;

struct Site {
  // What it has lately said of itself, if anything.
  std::optional<bool> says(std::optional<bool> Site::*what, Duration now) const {
    return now - reported_at < kPingTimeout ? this->*what : std::nullopt;
  }
  void hear(Duration now) {
    heard_at = now;
    unanswered_since.reset();
  }

  std::size_t edge = 0;
  Duration heard_at = kLongAgo;
  std::optional<Duration> ejected_at;
  std::optional<Duration> unanswered_since;  // The first ping since it was last heard.
  Duration pinged_at = kLongAgo;
  bool is_pinging = false;
  std::optional<bool> fresh;
  std::optional<bool> room;
  Duration reported_at = kLongAgo;

  // While it is ejected.
  Duration next_check{};
  int good_pings = 0;
  bool is_checked = false;  // The ping under way counts towards failback.
};

class Sites {
 public:
  struct Ports {
    std::function<void(std::size_t edge)> ping;
    std::function<double()> random;  // From 0 to 1.
  };

  // `home` is in the player's URLs.
  Sites(std::size_t home, const std::vector<std::size_t>& backups, Ports ports);

  std::size_t home() const { return home_; }
  bool is_backup(const Site& site) const;
  // The best first. The pointers stay valid.
  std::vector<Site*> order(Duration now);
  Site& at(std::size_t edge);

  Duration timeout() const;
  void note_first_byte(Duration took);
  bool is_silent(const Site& site, Duration now) const;

  // False if it is too soon for another.
  bool ping(Site& site, Duration now);
  // A `status` of 0: no answer came.
  void end_ping(Site& site, Duration now, int status, std::string_view body);
  std::vector<Site*> being_pinged();

  void note_redirect(std::size_t to, Duration now);
  void eject(Site& site, Duration now);
  static void note_success(Site& site, Duration asked_at);
  // Call with each request.
  void check_ejected(Duration now);

 private:
  void note_ping(std::size_t edge, Duration took);
  Duration ejection_time() const;
  void end_check(Site& site, Duration now, bool is_good) const;

  std::size_t home_;
  std::vector<std::size_t> backups_;
  Ports ports_;
  std::deque<Site> sites_;
  std::vector<Duration> first_bytes_;
  std::optional<std::pair<std::size_t, Duration>>
      slow_ping_;  // Its edge and time, unless one was quick since.
  std::size_t redirected_to_ = 0;
  Duration redirected_until_ = kLongAgo;
};

}  // namespace tidewave::audience::library
