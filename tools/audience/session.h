// One client's requests, one at a time, and the judgement of each reply. It follows playlists and knows no
// URL but the master's. When to ask, and where, is for its owner to decide. Does no I/O and reads no clock.
#pragma once

#include <memory>
#include <string>

#include "audience/shared_state.h"

namespace tidewave::audience {

// A client's connection. Replies go to Session::on_head, on_body and on_complete.
class Link {
 public:
  virtual ~Link() = default;
  // Connects first if need be. A `bytes_per_second` of 0 is no limit.
  virtual void get(std::size_t edge, std::string_view target, std::size_t bytes_per_second) = 0;
  // Sends a request on another connection, and ignores its reply.
  virtual void send_copy(std::size_t edge, std::string_view target) = 0;
  virtual void hang_up() = 0;
};

enum class Outcome : std::uint8_t {
  kAdmitted,
  kRefused,
  kRedirected,  // The request goes on at another URL.
  kListed,      // A playlist came.
  kFetched,     // The right segment came.
  kError,       // A whole reply came, but no good one.
  kBroken,      // The reply was cut, or made no progress.
  kEdgeGone,    // The edge refused the connection, or had closed it.
};

// What a client does about redirects.
enum class Following : std::uint8_t {
  kKeepsNewUrl,  // Like Shaka Player.
  kAsksOldUrl,   // Like hls.js: every reload begins where the first did.
  kStays,        // A probe: it asks the same edge again, and not to be redirected.
};

class Session {
 public:
  static constexpr Duration kTimeout = 2s;

  // Takes the best rendition on offer up to `wanted`, a place in the ladder.
  Session(SharedState& shared, Link& link, std::size_t channel, std::size_t wanted, std::size_t edge,
          Following following = Following::kKeepsNewUrl);

  // From now on. Its reloads of a low-latency playlist then block until the next part.
  void want_low_latency() { wants_low_latency_ = true; }

  // Each requires that no request is in progress.
  void ask_for_master(Duration now);
  void ask_for_playlist(Duration now);
  void ask_for_segment(Duration now, std::shared_ptr<Entry> entry, std::size_t bytes_per_second = 0);
  // Sends the request in progress once more.
  void send_copy(Duration now);

  void on_head(Duration now, int status, std::string_view headers);
  void on_body(Duration now, std::string_view piece);
  Outcome on_complete(Duration now);
  void on_failure(std::string why) { last_failure_ = std::move(why); }
  // Ends the request in progress, which its link has dropped.
  void give_up(std::string why) {
    asked_ = Asked::kNothing;
    on_failure(std::move(why));
  }
  // Says whether the request in progress has now made no progress for too long.
  bool times_out(Duration now);

  // Closes the connection, and with it any request in progress.
  void hang_up();
  void move_to(std::size_t edge) {
    edge_ = edge;
    reloads_at_.reset();
  }
  // Its next request for the master playlist goes where that many redirects have led another session.
  void take_up_redirect(std::size_t edge, std::string target, int redirects) {
    edge_ = edge;
    master_target_ = std::move(target);
    join_redirects_ = redirects;
  }
  // Goes on to the next site that its master listed, and from the last to the first. False if it listed one.
  bool move_to_backup();
  // Hangs up, and forgets the session and where the master's redirects led.
  void reset();

  bool busy() const { return asked_ != Asked::kNothing; }
  // When the request in progress will have made no progress for too long.
  Duration deadline() const { return progressed_ + kTimeout; }
  Duration asked_at() const { return asked_at_; }
  Duration retry_after() const { return retry_after_; }
  // Of the request in progress.
  std::string target() const;
  // What last went wrong, if anything has.
  const std::string& last_failure() const { return last_failure_; }

  bool admitted() const { return catalog_ != nullptr; }
  // The furthest playlist so far, if any: one that goes backwards is reported and not followed.
  const MediaPlaylist* playlist() const { return playlist_.get(); }
  bool has_low_latency() const { return playlist_ && playlist_->part_hold_back > 0s; }
  // Of the last segment fetched.
  const Entry& entry() const { return *entry_; }
  Catalog& catalog() const { return *catalog_; }
  std::size_t edge() const { return edge_; }
  // Whether it reloads at one edge and is redirected to another each time.
  bool uses_two_edges() const { return reloads_at_.has_value(); }
  // The redirects that the master playlist has taken.
  int join_redirects() const { return join_redirects_; }
  std::size_t channel() const { return channel_; }
  std::size_t wanted() const { return wanted_; }
  std::size_t rendition() const { return rendition_; }

  void report(std::uint64_t Figures::*kind, Duration time, std::string_view detail) const;

 private:
  enum class Asked : std::uint8_t { kNothing, kMaster, kPlaylist, kSegment };

  void ask(Duration now, Asked what, std::size_t bytes_per_second);
  std::string master_path() const;
  Outcome follow_redirect(Duration now, Asked what);
  Outcome judge_status(Duration now, Asked what);
  Result<> take_master(std::string_view text);
  Result<> take_playlist(Duration now, std::string_view text);
  Result<> take_segment(Duration now);

  SharedState& shared_;
  Link& link_;
  std::size_t channel_;
  std::size_t wanted_;
  std::size_t edge_;
  Following following_;
  bool wants_low_latency_ = false;

  std::string location_;         // Of the last reply.
  std::string master_target_;    // Where its last redirect pointed, if it has had one.
  std::string playlist_target_;  // Likewise, for the reload in progress.
  std::optional<std::size_t> reloads_at_;
  std::size_t served_by_ = 0;  // The edge that gave the last playlist.
  int join_redirects_ = 0;
  int redirects_in_a_row_ = 0;

  Catalog* catalog_ = nullptr;
  std::size_t rendition_ = 0;
  std::string playlist_path_;
  std::vector<std::size_t> pathways_;  // An edge of each site that lists its variant, if there are several.
  std::shared_ptr<const MediaPlaylist> playlist_;

  Asked asked_ = Asked::kNothing;
  int status_ = 0;
  Duration asked_at_{};
  Duration progressed_{};
  Duration retry_after_{};
  std::string text_;
  std::string last_failure_;
  std::shared_ptr<Entry> entry_;
  SegmentCheck check_;
};

// Decides what a session asks for and when.
class Client {
 public:
  static constexpr Duration kNever = Duration::max();

  virtual ~Client() = default;
  virtual Session& session() = 0;
  // Does what is due, and says when to call again. Calling early is harmless.
  virtual Duration step(Duration now) = 0;
  // Told how each request ended. A step follows.
  virtual void settle(Duration now, Outcome outcome) = 0;
  // Judges what is left open when the client leaves or the run ends.
  virtual void finish(Duration now) = 0;
};

}  // namespace tidewave::audience
