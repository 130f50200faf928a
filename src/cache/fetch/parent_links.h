// What a cache has learned from its fills about the links to the shields. Reads no clock.
//
// A transfer's time runs from the request to the last byte, less the time for which the parent held it.
#pragma once

#include <array>
#include <cstddef>
#include <map>
#include <optional>
#include <string_view>

#include "base/fleet.h"
#include "base/time.h"

namespace tidewave::cache {

class ParentLinks {
 public:
  // A transfer that takes this much longer than a round trip has met a queue.
  static constexpr Duration kQueueTarget = 100ms;
  // More than a shield holds a request. Even a full link passes something in this time.
  static constexpr Duration kLongestGap = 600ms;
  // Longer than a usual segment, so that a verdict carries over to the next one's burst.
  static constexpr Duration kQueueCountsFor = 3s;

  // For a cache in this region.
  void reconfigure(const Fleet& fleet, std::string_view region);
  std::size_t most_outliers() const { return most_outliers_; }
  bool has_one_shield() const { return shield_count_ == 1; }

  void heard(const Address& parent, Instant now) { links_[parent].heard_at = now; }
  // A request that left at `sent` was overtaken before any answer came.
  void overtaken(const Address& parent, Instant sent, Instant now);
  // Whether nothing has been heard from it since then.
  bool is_mute(const Address& parent) const;
  Instant last_heard(const Address& parent) const;
  // It has begun to answer a request that left at `sent`.
  void answered(const Address& parent, Instant sent);
  // When the newest such request left.
  Instant last_answered(const Address& parent) const;
  // Some shield has answered a poll, or sent bytes.
  void note_contact(Instant now);
  bool is_out_of_contact(Instant now) const { return last_contact_ < now - kLongestGap; }
  // The end of the last time in which none did, which is a cut and not a queue. `now` while that lasts.
  Instant in_contact_since(Instant now) const;
  // Part of a fill that was asked for at `sent` has come.
  void note_arrival(const Address& shield, Instant sent, Instant now);
  // When one last ended a silence of all fills. A narrow link stays busy, and one that loses packets does
  // not.
  Instant last_stood_still() const { return stood_still_; }
  void transferred(const Address& parent, Duration time, Instant now);
  // The quickest recent transfer. None before the first.
  std::optional<Duration> round_trip(const Address& parent) const;
  // The median of those. A shield that was first met behind a queue seems farther than it is.
  std::optional<Duration> usual_round_trip() const;

  // This shield has sent `bytes` in `time`, and may still be sending.
  void note_delay(const Address& shield, std::size_t bytes, Duration time, Instant now);
  // The same, of a transfer that is complete.
  void note_transfer(const Address& shield, std::size_t bytes, Duration time, Instant now);
  // Whether it has lately been slow while another shield was quick, which no shared link explains.
  bool is_outlier(const Address& shield, Instant now) const;
  // This shield has not answered in time. That counts as a queue only beside one at another shield.
  void note_silence(const Address& shield, Instant now);
  // Whether transfers from more than one shield are queueing, so that asking another will not help.
  bool congested(Instant now) const;
  // Whether one that met a queue, even the short one that the window allows, has moved within kLongestGap.
  bool has_just_queued(Instant now) const { return now < last_queued_ + kLongestGap; }

 private:
  struct Link {
    Instant heard_at = Instant::min();
    Instant answered_sent = Instant::min();
    Instant overtaken_at = Instant::min();
    std::array<Duration, 2> quickest{Duration::max(), Duration::max()};  // In this window and the last.
    Instant window_ends = Instant::min();
    Instant outlier_until = Instant::min();
    Instant quick_began = Instant::min();  // Of the last transfer that met no queue.
    double quick_rate = 0;
  };
  struct Queued {
    Address shield;
    Instant until = Instant::min();
  };

  bool is_outrun(std::size_t bytes, Duration time, Instant now) const;
  bool mark_outlier(const Address& shield, Instant now);

  std::size_t shield_count_ = 0;
  std::size_t most_outliers_ = 0;
  std::map<Address, Link> links_;
  Instant contact_began_ = Instant::min();
  Instant last_contact_ = Instant::min();
  Instant last_arrival_ = Instant::min();
  Instant last_queued_ = Instant::min();
  Instant stood_still_ = Instant::min();
  std::array<Queued, 2> queued_;  // At the last two shields that had a queue, the latest first.
};

}  // namespace tidewave::cache
