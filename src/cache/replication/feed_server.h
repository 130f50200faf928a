// A parent's side of the refresh protocol, the same in every tier: answers probes, and pushes new entries and
// fresher marks down the streams of those who follow it. Belongs to one loop.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "cache/replication/announcement_board.h"
#include "cache/replication/log_publisher.h"
#include "cache/replication/throttle.h"

namespace tidewave::cache {

// What a parent can vouch for.
struct FreshnessMark {
  // From a cache: its feed holds everything that was committed before this time. From an origin: it had
  // synced nothing beyond `accepted` at this time.
  Instant at;
  timeline::Position accepted = 0;
  Uplink uplink = Uplink::kSilent;
  // Like `at`, but known by the order of messages alone, and so a little earlier. Zero if none is known.
  Instant proven = at;
};

class FeedServer {
 public:
  // `feed` and `board` must outlive it. Nothing is sent while `mark` gives none.
  FeedServer(Scheduler& scheduler, const LogPublisher& feed,
             std::function<std::optional<FreshnessMark>()> mark, const AnnouncementBoard* board = nullptr)
      : scheduler_(scheduler), feed_(feed), mark_(std::move(mark)), board_(board) {}

  // Takes a probe that has passed the owner's checks. `places` goes out in the frame that echoes it.
  void serve(const Query& query, Bytes places, const http::Responder& responder);
  // Call when the feed or the board has moved.
  void on_entries();
  // Call when a cache has a new mark. An origin's is always new, so it answers each probe at once.
  void on_mark(Instant at);

 private:
  struct Subscriber {
    http::Responder responder;
    LogPublisher::Cursor cursor;
    std::uint64_t probe = 0;  // The newest.
    Instant probed_at;
    bool is_echoed = false;
    Bytes places;
    std::optional<timeline::Position> level_at;  // The last frame's position, if it held nothing back.
    ChannelMask wants_announced = 0;
    AnnouncementBoard::Cursor announced{};
  };

  std::shared_ptr<Subscriber> subscriber_of(const http::Responder& responder);
  void push_to_all();
  void push(Subscriber& subscriber, const FreshnessMark& mark, bool even_without_entries);
  void send(Subscriber& subscriber, const FreshnessMark& mark, Reply frame);

  Scheduler& scheduler_;
  const LogPublisher& feed_;
  std::function<std::optional<FreshnessMark>()> mark_;
  const AnnouncementBoard* board_;
  std::vector<std::shared_ptr<Subscriber>> streams_;
  Instant pushed_mark_ = Instant::min();
  Instant marks_flow_until_ = Instant::min();
  bool has_fresher_mark_ = false;
  Throttle pushes_{scheduler_, 0s, [this] { push_to_all(); }};
};

}  // namespace tidewave::cache
