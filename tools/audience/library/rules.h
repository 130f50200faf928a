// Rules 1, 2, 3, 5 and 6 of docs/reference/client-rules.md, for a player that makes one request at a time.
// It follows transfer.js and hedging.js in player/src, and rules_test.cc holds it to what they do.
//
// It lacks rules 4 and 8, so that the rehearsal sees every wrong answer and every ended session. Does no I/O
// and reads no clock.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "audience/library/sites.h"

namespace tidewave::audience::library {

struct FetchId {
  bool is_ping = false;
  std::size_t number = 0;  // A ping's edge, or else its place among the request's attempts.

  bool operator==(const FetchId&) const = default;
};

// A browser's `fetch`, which follows redirects. It must not call the rules from inside a call.
class Fetcher {
 public:
  virtual ~Fetcher() = default;
  // A `from` above 0 asks for the rest from that byte on.
  virtual void fetch(FetchId id, std::size_t edge, std::string_view target, std::size_t from) = 0;
  // It may have ended already.
  virtual void abort(FetchId id) = 0;
};

struct Head {
  int status = 0;        // Of an answer, 0: no site gave one.
  std::size_t edge = 0;  // After any redirects.
  std::size_t length = 0;
  bool has_digest = false;
  bool names_a_ceiling = false;
};

struct Answer {
  Head head;
  std::string body;
};

class Rules {
 public:
  // As in hls.js. The player then asks again.
  static constexpr Duration kRequestTimeout = 10s;

  Rules(Fetcher& fetcher, std::size_t home, const std::vector<std::size_t>& backups,
        std::function<double()> random, Duration now);

  // Requires that the last request's answer has been taken.
  void load(Duration now, std::string_view target);
  std::optional<Answer> take_answer();
  // The player was shown a playlist with these durations.
  void note_playlist(Duration now, Duration segment, Duration part);

  // Does what is due. Calling early is harmless.
  void step(Duration now);
  Duration next_step();

  void on_head(Duration now, FetchId id, const Head& head);
  void on_body(Duration now, FetchId id, std::string_view piece);
  void on_complete(Duration now, FetchId id);
  void on_failure(Duration now, FetchId id);

 private:
  struct Attempt {
    std::size_t received() const { return reply.head.status == 200 ? reply.body.size() : 0; }

    Site* site = nullptr;
    Duration began_at{};
    Duration heard_at{};
    std::optional<Duration> head_at;
    Answer reply;  // Until its head comes, the bytes that it would take over. `length` is of the whole.
    bool is_running = true;
    bool has_failed = false;
  };

  struct Request {
    std::string target;
    bool is_segment = false;
    bool is_blocking = false;
    Duration due_at{};
    Duration tick_at{};
    std::deque<Attempt> attempts;
    const Attempt* leader = nullptr;  // The one that has got furthest with a segment.
    std::optional<Answer> refusal;
    std::vector<Site*> doubted;  // The backups that gave a 4xx.
    bool has_asked_again = false;
    bool was_late = false;
    bool has_skipped_tick = false;
  };

  std::vector<Attempt*> running();
  Site* next_site(Duration now);
  bool is_overdue(const Attempt& attempt, Duration now) const;
  bool is_connecting(const Attempt& attempt, Duration now) const;
  bool is_slow_to_connect(const Attempt& attempt, Duration now) const;
  bool is_late(const Attempt& attempt, Duration now) const;
  void tick(Duration now);
  void drop_outrun(Duration now);
  void hedge_if_late(Duration now, const Attempt& attempt, Site& next);
  bool hedge(Duration now, Site* site, bool is_urgent);
  void begin(Duration now, Site& site);
  void stop(Attempt& attempt);
  void overtake(Duration now, const Attempt& winner);
  void note_refusal(Duration now, Attempt& attempt);
  void note_failure(Duration now, Attempt& attempt, bool is_site_at_fault);
  bool ask_again(Duration now);
  void finish(Answer answer);

  Fetcher& fetcher_;
  Sites sites_;
  double tokens_;
  Duration filled_at_;
  Duration segment_ = 2s;
  Duration part_{};
  std::optional<Duration> shown_at_;
  Request request_;  // It has no attempts between requests.
  std::optional<Answer> answer_;
  std::vector<std::pair<std::size_t, Answer>> pings_;  // Those whose head has come, by edge.
};

}  // namespace tidewave::audience::library
