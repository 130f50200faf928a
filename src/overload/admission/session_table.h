// Counts an edge's viewers and gives newcomers their places.
//
// A place is held by playing: from a session's first segment here, until it is seen to leave or has fetched
// none for a few seconds. A newcomer has a place booked while it starts, but a booking counts only as much as
// recent newcomers have gone on to play. So asking for masters takes no places away from anybody.
//
// Safe on any thread. Joins and leaves take its lock, and each loop takes it once a tick.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <mutex>
#include <optional>
#include <span>

#include "overload/admission/vacancy.h"
#include "overload/signals.h"

namespace tidewave::overload {

using SessionId = std::uint64_t;

struct Allowance {
  double places = kUnlimited;
  Limit limit = Limit::kViewers;
  // For the viewers together with the extra load of those who are filling their buffers.
  double places_while_joining = kUnlimited;
  Limit joining_limit = Limit::kProcessor;
  double first_offer = kUnlimited;  // What free_places() offers before any newcomer has been admitted.
  bool is_rush_unsafe = false;      // So that limit refuses newcomers, and does not only delay them.
  bool has_queue = false;           // So newcomers are slow to start through no fault of theirs.
  double possible_places = 0;       // What `places` may grow to, while that is only a guess.
};

struct Verdict {
  enum Answer : std::uint8_t { kAdmit, kWait, kFull };  // With kWait, there may be room in a moment.

  Answer answer = kAdmit;
  Limit limit = Limit::kViewers;
};

struct SessionActivity {
  SessionId session = 0;
  ChannelMark channel = 0;
  std::uint32_t live_end = 0;  // The channel's newest segment number.
  Duration linger{};
  bool is_segment = false;
};

class SessionTable {
 public:
  // `waited` is the time since the newcomer's request reached this machine, or the most if it cannot be held.
  Verdict admit(SessionId newcomer, Duration waited, bool was_redirected, Instant now,
                ChannelMark channel = 0);
  bool is_booked(SessionId newcomer) const;
  // The connection that got this booking has closed, or has asked for another. It then lapses sooner.
  void doubt(SessionId newcomer);
  // Call once for each newcomer, with the time for which its request lay unread.
  void note_arrival(Duration queued, Instant now);
  // Whether all of the latest newcomers had to queue for long.
  bool newcomers_queue(Instant now) const;
  // Counts a refusal, and gives the longest that the newcomer should stay away. Each retry costs a
  // connection, so this grows while they come faster than a few for each hundred viewers and second.
  Duration refuse(Instant now);
  // Whether a newcomer who was refused may still be staying away.
  bool refuses(Instant now) const;
  // Gives how many of them are guests: they play here from now on, and began elsewhere.
  std::size_t note(std::span<const SessionActivity> activities, Instant now);
  // Both free the session's place at once. After the first, its next segment here takes one again. The second
  // is for one that was sent to another edge, whose player may still fetch a last segment here.
  void leave(SessionId session);
  void release(SessionId session, Instant now);
  // Its player has closed its connection. Some open another for their next segment, so it keeps its place
  // `until` then, but for reclaim().
  void note_closed(SessionId session, Subscriber subscriber, Instant until);
  // A newcomer is taken for the last player of its subscriber that has closed, whose place is freed at once.
  // One subscriber can be a crowd, so no other follows before that place would have been freed anyway.
  void reclaim(Subscriber subscriber);

  struct Handover {
    SessionId place = 0;      // The id of the first session to have held it, by which all are counted.
    std::uint64_t token = 0;  // Stands for the one that gives it up, which can do so only once.
    ChannelMark channel = 0;  // Of the next session.
    bool may_keep = true;
    bool is_renewal = false;  // It plays on, and so yields to no reserve.
  };
  enum class Outcome : std::uint8_t { kNoPlace, kFreed, kKept };
  // A viewer goes on here in a new session. It keeps its place however full the edge is, unless a reserve
  // has a claim on that.
  Outcome hand_on(const Handover& handover, Instant now);
  bool counts(SessionId session) const;
  // Whether a redirect could take this viewer to another edge. A sample of the viewers is enough.
  void note_mobility(SessionId session, bool can_move);
  // Holds until the first tick.
  void begin_with(const Allowance& allowance);
  // Also frees the places of those who have left. Call it every tick.
  void allow(const Allowance& allowance, Instant now);
  // Other channels' newcomers may not take these shares of the places. Their viewers stay, whatever they
  // hold.
  void set_reserves(std::vector<Reserve> reserves);

  std::size_t viewers() const;
  // Whether nobody holds a place or has one booked.
  bool is_empty() const;
  // How many newcomers others may send in the next second. The places are an estimate, and each one who is
  // sent in vain costs a connection. So the offer starts small, and grows with the rate at which they are
  // admitted.
  double free_places() const;
  // The places that are left, however long it would take to fill them.
  double vacant_places() const;
  // The same, unless the processor's places have just collapsed, as when its machine is busy for a moment.
  // Newcomers had then better wait a few seconds for the earlier ones than be refused. Likewise while they
  // are a guess.
  double places_worth_waiting_for() const;
  // Of those, what the reserves hold.
  std::vector<HeldPlaces> held_places() const;
  // The places that are left, with what the reserves hold.
  Vacancy vacancy() const;
  // Lately, of those who were given a place. Anybody can show a grant, any number of times.
  double share_of_redirected_that_play() const;
  // Of the viewers in that sample.
  double share_that_cannot_move() const;
  std::map<ChannelMark, std::size_t> viewers_by_channel() const;

 private:
  struct Viewer {
    Instant leaves;
    ChannelMark channel = 0;
    std::uint32_t live_end = 0;  // At its last segment.
    std::optional<bool> can_move;
  };
  struct Booking {
    Instant made;
    ChannelMark channel = 0;
    bool was_redirected = false;
    bool has_playlist = false;
    bool is_doubted = false;
  };

  struct Closed {
    SessionId session = 0;  // Zero once it has been reclaimed.
    Instant until;
  };
  struct Count {
    std::size_t viewers = 0;
    std::size_t bookings = 0;
  };

  double places_taken() const;
  double hoped_for_places() const;
  std::vector<HeldPlaces> held_of(double places) const;
  // The places that this channel's newcomers must leave vacant.
  double held_against(ChannelMark channel) const;
  // Both keep `counts_`, and call them as an entry goes.
  void forget(const Viewer& viewer);
  void forget(const Booking& booking);
  static void learn(double& share, bool played);

  mutable std::mutex mutex_;
  boost::unordered_flat_map<SessionId, Viewer> viewers_;
  boost::unordered_flat_map<SessionId, Booking> bookings_;
  boost::unordered_flat_map<SessionId, Instant> moved_at_;
  boost::unordered_flat_map<std::uint64_t, Instant> given_up_at_;  // By token.
  boost::unordered_flat_map<Subscriber, Closed> closed_;
  boost::unordered_flat_map<ChannelMark, Count> counts_;
  std::vector<Reserve> reserves_;
  Allowance allowance_;
  std::array<double, 2> most_places_{};  // In this period of kTrendWindow, and in the last.
  Instant period_ends_;
  double queued_in_a_row_ = 0;
  Instant arrived_at_;
  double likely_to_play_ = 1;
  double redirected_that_play_ = 1;
  double cannot_move_ = 0;
  double joins_ = 0;  // Fades with kFirstRequest.
  Instant held_up_at_ = Instant::min();
  Instant allowed_at_;
  Instant swept_at_;
  Instant retries_booked_until_;
  Instant refused_at_ = Instant::min();
};

}  // namespace tidewave::overload
