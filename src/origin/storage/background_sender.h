// Sends the replies to repair and rewinds, so that they leave the link to publishing and live fills.
//
// TCP shares a link by connection, so what counts is how many of these send at once. They go a slice at a
// time. A receiver may have more slices under way while they are acknowledged at a brisk pace, and half as
// many after a late one. Those that are down to none share one probing slice, which follows the last at once
// only if the link has nothing else to carry.
//
// A slow slice is not late if it would have been about as slow alone. To find that out, a probe is now and
// then joined by others.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/ports.h"
#include "origin/storage/slice_pace.h"

namespace tidewave::origin {

class BackgroundSender {
 public:
  BackgroundSender(Scheduler& scheduler, std::function<bool()> is_publishing)
      : scheduler_(scheduler), is_publishing_(std::move(is_publishing)) {}

  void send(const std::string& receiver, const http::Responder& responder, http::Response response);
  // Call when a live reply has been given to `responder`.
  void yield_to(const http::Responder& responder);

 private:
  static constexpr std::size_t kFirstWindow = 2;

  struct Reply {
    http::Responder responder;
    // At least this many bytes. At zero its connection has no limit, and may carry other replies.
    std::size_t held_back = 0;
  };
  struct Slice {
    Reply reply;
    std::uint64_t start = 0;  // In its connection's acknowledged bytes.
    std::uint64_t end = 0;
    Instant began;
    Instant due;
    bool is_slow = false;
    std::size_t looks = 0;
    std::size_t others_seen = 0;  // Slices under way, summed over the looks.
    bool met_live_traffic = false;

    bool shows_pace() const { return end > start; }  // The end of a reply may be too short for that.
  };
  struct LiveReply {
    http::Responder responder;
    std::uint64_t end = 0;
    Instant sent;
  };
  struct Receiver {
    std::deque<Reply> waiting;
    std::vector<Slice> slices;
    std::size_t window = kFirstWindow;  // In slices.
    Instant probed_at;
    SlicePace pace;

    bool is_idle() const { return waiting.empty() && slices.empty(); }
  };

  void advance();
  std::size_t note_company(Instant now);
  void probe(bool knows_paces, Instant now);
  void join_probe(Instant now);
  bool has_live_traffic(Instant now);
  void forget_old_live_replies(Instant now);
  static void end_slices(Receiver& receiver, bool knows_paces, Instant now);
  static Instant begin_slice(Receiver& receiver, Instant now);
  static bool let_go_if_abandoned(Reply& reply, const http::SocketCounters& socket);
  static void keep_alive(Receiver& receiver);
  static void release(Reply& reply, std::size_t bytes);

  Scheduler& scheduler_;
  std::function<bool()> is_publishing_;
  std::map<std::string, Receiver> receivers_;
  std::deque<LiveReply> live_replies_;
  Instant probe_at_;
  Instant joint_probe_at_;
  Instant keep_alive_at_;
  Handle timer_;
};

}  // namespace tidewave::origin
