// Sees each upload through to a verdict, and answers its packager.
//
// Packagers neither retry nor, mostly, read replies, so the outbox retries by itself, also after it has had
// to answer 503. Uploads to one path are submitted in order. A playlist waits for the files that it names and
// that arrived here before it, and for its channel's turn (upload_queue.h). An early one waits only until
// those files have been submitted, and so shares their entry. Belongs to one event loop.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <set>

#include "ingest/gateway/monitor.h"
#include "ingest/gateway/publisher.h"
#include "ingest/gateway/request_times.h"
#include "ingest/gateway/upload_queue.h"
#include "ingest/ledger/delays.h"
#include "ingest/settings.h"

namespace tidewave::ingest {

struct PendingUpload {
  Location where;
  IngestRequest fact;
  std::optional<VerifiedBody> body;  // To store before the fact is submitted.
  std::size_t size = 0;
  LocalTimes times;
  Digest digest;  // Of the request's body.
  bool has_priority = false;
  bool is_low_latency = false;  // Its reply says so, for `tidewave push`.
  bool is_early = false;        // A playlist with kAfterHeader.
  CopyHints hints;
  std::string credential;
};

class Outbox {
 public:
  using Id = std::uint64_t;

  Outbox(Scheduler& scheduler, Publisher& publisher, Monitor& monitor, const Settings& settings)
      : scheduler_(scheduler), publisher_(publisher), monitor_(monitor), settings_(settings) {}

  std::size_t bytes() const { return bytes_; }
  // Whether `size` more bytes fit under `limit`, of which one channel may have half.
  bool has_room(const std::string& channel, std::size_t size, std::size_t limit, std::size_t in_parts) const;
  // Whether an upload to there is being seen through.
  bool has(const Location& where) const;
  // Lets a master, or any upload while uploads are queuing, share the work and the reply of one that it
  // repeats.
  bool join(const PendingUpload& upload, const http::Responder& responder);
  // Gives an upload its place in line, in the order of the stamps. One of the next two calls must follow.
  Id reserve(PendingUpload upload, const http::Responder& responder);
  // `size` is the memory that the upload holds from now on.
  void send(Id id, decltype(IngestRequest::what) what, std::size_t size, std::vector<Digest> parts = {});
  // Ends it with no fact: refused, or with nothing to publish.
  void dismiss(Id id, const std::optional<Refusal>& refusal);

  // Call every heartbeat.
  const Delays& measure_delays();
  bool has_backlog() const { return std::ranges::any_of(queues_, &UploadQueue::has_backlog); }
  // Whether uploads have been queuing for longer than a burst of them takes.
  bool is_overloaded() const;
  // Whether the channel is among those that an overload leaves waiting. One with priority never is.
  bool is_passed_over(const std::string& channel) const;

 private:
  struct Job {
    PendingUpload upload;
    std::vector<http::Responder> responders;  // Until they are answered.
    Instant received;
    std::optional<Instant> stored;  // When the call that last stored its body was made.
    MediaPlaylist whole;            // Before it was condensed. The reply is about all of it.
    std::set<Id> blockers;
    std::vector<Id> blocked;
    bool is_released = false;  // It has had its effect, and holds up nothing.
    Duration longest_delay{};  // Of its channel, while its reply has waited.
    bool is_copy = false;      // As in Delays.
    bool is_queued = false;
    bool is_submitted = false;  // And awaits its verdict.
    bool has_had_turn = false;  // For this attempt.
    std::optional<Instant> in_window_since;
    std::string obstacle = "long playlists are waiting to be read";
    Handle body_on_hand;  // From Publisher::received().
    Handle retry;
    Handle reply_deadline;
  };

  struct Lanes {
    // By file name, as a playlist may name a file without its folder.
    std::map<std::string, std::set<Id>, std::less<>> jobs;
    std::size_t bytes = 0;
    // All channels' facts go to the proposer in one line, in which each channel may have only so much.
    std::size_t submitted = 0;
    std::deque<Id> held_back;
    Instant replies_read_until;  // Reading a reply copies the channel's notes, so they take turns.
  };

  std::optional<Id> newest_to(const Location& where) const;
  void set_size(PendingUpload& upload, std::size_t size);
  void wait_for_earlier(Id id, Job& job);
  void begin(Id id);
  void attempt(Id id);
  UploadQueue& queue_of(const PendingUpload& upload) { return queues_[upload.has_priority ? 1 : 0]; }
  void await_turn(Id id, Job& job);
  void admit_waiting();
  void leave_window(Job& job);
  Duration overloaded_for() const;
  void note_wait(const Job& job, Instant now);
  void submit(Id id);
  void let_early_playlists_follow(Id id, Job& file);
  void end_submission(const std::string& channel, std::size_t weight);
  void store(Id id, VerifiedBody body);
  bool follow_settings(Job& job) const;
  bool date(Job& job) const;
  void await_reply(Id id, const IngestResult& placed, Instant since);
  Duration pause_after_reading(const IngestRequest& fact);
  void conclude(Id id, const IngestResult& verdict);
  void release(Id id);
  void retry(Id id, std::string obstacle);
  void answer_by(Id id, Duration wait);
  void answer(Job& job, http::Response response);
  bool worth_keeping(Id id, const Job& job) const;
  void finish(Id id);

  Scheduler& scheduler_;
  Publisher& publisher_;
  Monitor& monitor_;
  const Settings& settings_;
  std::map<Id, Job> jobs_;
  std::map<std::string, Lanes> channels_;
  std::array<UploadQueue, 2> queues_;  // Without priority, and with.
  DelayMeter delay_meter_;
  DelayMeter copy_delay_meter_;
  Delays delays_;
  bool is_admitting_ = false;
  std::string last_failure_;  // Unless an upload has been committed since.
  std::size_t bytes_ = 0;
};

}  // namespace tidewave::ingest
