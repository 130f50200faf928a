// Holds uploads, and delivers them to each origin at that origin's own pace.
//
// Each playlist of a run has a queue, with its segments before it. An origin gets each queue in order, a run
// after the one before, and a backlog with its renditions in step. No origin waits for another.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/ports.h"
#include "push/backlog.h"
#include "push/early_call.h"
#include "push/ending.h"
#include "push/losses.h"
#include "push/run_numbers.h"

namespace tidewave::push {

// Beyond either, the oldest uploads are dropped.
inline constexpr std::size_t kSpoolBytes = std::size_t{1} << 30;
inline constexpr Duration kSpoolTime = 5min;

// Takes a line for the operator.
using Report = std::function<void(std::string_view)>;

class Spool {
 public:
  // `stream` is CHANNEL@SOURCE.
  Spool(Scheduler& scheduler, std::vector<Destination> origins, std::string stream, Report report);

  // Takes over what an earlier push has left there, and keeps later uploads there. Call it before any run.
  void resume(Backlog& backlog);
  // Later calls to that origin go there.
  void move_origin(std::size_t origin, Destination to) { origins_.at(origin) = std::move(to); }
  // Later uploads belong to a new run. Gives its id.
  std::uint64_t begin_run();
  // Delivers nothing until the origins have said which numbers the source has used. Call it once, as soon as
  // the first run has begun.
  void follow_earlier_runs();
  void add(const std::string& playlist, Upload upload);
  // Whether the encoder's newest version of that playlist, which has been added, had an end marker.
  void note_end(const Upload& playlist, bool has_marker, EndsAt ends_at) {
    ending_.note_playlist(runs_.current(), playlist, has_marker, ends_at);
  }
  // The encoder has exited, and all its uploads have been added.
  void note_exit(Exit exit);
  // Whether a playlist of the last run that listed anything has none.
  bool lacks_end_marker() const { return ending_.lacks_marker(); }
  // Begins to send a segment that the playlist is expected to list next, to the origins that cut this channel
  // into parts and have no backlog. Null if there is none.
  std::shared_ptr<StreamedUpload> stream(const std::string& playlist, const std::string& path);

  // Whether nothing is left that is worth waiting for.
  bool is_drained() const;
  // For what cannot be spooled.
  void note_loss(Loss loss, std::string_view path) { losses_.add(loss, path); }
  // Fails unless every listed segment is known to be published or to stand by, and an origin has accepted the
  // last run's last version of each playlist.
  Result<> outcome() const;
  // Whether any segment is known to be published or to stand by.
  bool has_published() const { return has_published_; }
  std::size_t bytes() const { return bytes_; }
  // At most one line on a topic in 10 s.
  void report_rarely(const std::string& topic, std::string_view line);

 private:
  struct Item {
    Upload upload;
    Instant added;
    std::uint64_t serial = 0;        // In the backlog.
    std::optional<Instant> decided;  // When one origin had accepted it, or most had refused it.
    bool is_accepted = false;
    std::set<std::size_t> refused_by;
    // Most origins gave 403. A copy that is held up on its way must not arrive once a take-down has ended.
    bool is_forbidden = false;
  };
  // One origin's progress through a queue.
  struct Cursor {
    std::size_t first_unanswered() const { return calls.empty() ? next : calls.begin()->first; }

    std::size_t next = 0;
    std::map<std::size_t, Handle> calls;  // By item.
    Handle timer;                         // Nothing more is sent while it runs.
    std::set<std::string> has;            // Of Upload::needs.
    // Whether the origin has asked for early playlists, in a prompt reply to this queue's last segment.
    bool takes_early = false;
    std::unique_ptr<EarlyCall> early;  // For the item `early_index`.
    std::size_t early_index = 0;
  };
  // A segment is settled once an origin has accepted its file, and then a playlist that lists it.
  struct Unsettled {
    std::string path;
    Loss loss = Loss::kNotAccepted;  // If it gets no further.
  };
  struct Queue {
    std::size_t end() const { return first + items.size(); }
    Item& at(std::size_t index) { return items[index - first]; }

    std::uint64_t run = 0;
    std::deque<Item> items;
    std::size_t first = 0;  // The index of the front item.
    std::vector<Cursor> cursors;
    std::map<std::uint64_t, Unsettled> unsettled;  // By number.
    bool lost_last = false;
  };

  // Playlists tell the origins to wait for the other renditions while the encoder works. This takes that
  // back, by sending the last again.
  void expect_no_more();
  void append(std::uint64_t run, const std::string& playlist, Upload upload);
  void add_last_word(std::uint64_t run, const Upload& playlist);
  Item& enqueue(std::uint64_t run, const std::string& playlist, Item item);
  void keep(std::uint64_t run, const std::string& playlist, const Item& item);
  void stop_keeping(const Item& item);
  void advance();
  void trim();
  void drop_front(Queue& queue);
  void give_up_before(Queue& queue, std::uint64_t number);
  void settle(Queue& queue, const Upload& accepted);
  Call call_for(std::uint64_t run, const File& file) const;
  void send_due(std::size_t origin);
  Call call_in_turn(Queue& queue, std::size_t index, const File& file) const;
  void send(Queue& queue, std::size_t origin);
  void send_early(Queue& queue, std::size_t origin);
  void on_reply(Queue& queue, std::size_t origin, std::size_t index, const std::string& path,
                const Result<http::Response>& reply);
  bool must_retry(std::size_t origin, const Result<http::Response>& reply);
  void note_failure(std::size_t origin, std::string_view reason);
  std::string name_of(std::size_t origin) const;
  void pause(Cursor& cursor, Duration span, std::size_t then_next);

  Scheduler& scheduler_;
  std::vector<Destination> origins_;
  std::string stream_;
  Report report_;
  RunNumbers runs_{scheduler_, origins_};
  std::map<std::pair<std::uint64_t, std::string>, Queue> queues_;  // By run and playlist.
  std::size_t bytes_ = 0;
  Backlog* backlog_ = nullptr;
  std::uint64_t last_serial_ = 0;
  Losses losses_;
  bool has_published_ = false;
  std::set<std::size_t> failing_;        // Origins.
  std::set<std::size_t> cutting_parts_;  // Likewise, by their last replies.
  std::map<std::string, Instant> reported_;
  Handle expiry_;
  Upload last_playlist_;
  bool has_renditions_ = false;  // More than one.
  Handle expects_more_;
  Ending ending_{scheduler_, std::bind_front(&Spool::add_last_word, this)};
};

}  // namespace tidewave::push
