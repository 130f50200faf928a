// Shows what ingest refuses and repairs: in the reply, the log, a counter and the node's status. ffmpeg never
// reads a reply, so the other three are all that its operator gets.
#pragma once

#include <map>
#include <string>

#include "base/http.h"
#include "base/metrics.h"
#include "base/node.h"
#include "base/ports.h"
#include "ingest/ledger/decide.h"
#include "ingest/paths.h"

namespace tidewave::ingest {

struct Refusal {
  enum class Reason : std::uint8_t {
    kUnauthorized,
    kBadRequest,
    kBadPlaylist,
    kBadDigest,
    kTooLarge,
    kOverLimit,
    kTakenDown,
    kDiverged,
    kLate,
    kIncomplete,
    kUnavailable,
    kEnded,
    kUnidentified,
    kClosed,
  };

  Reason reason = Reason::kBadRequest;
  std::string message;
};

http::Response response_for(const Refusal& refusal);

class Monitor {
 public:
  Monitor(Scheduler& scheduler, metrics::Registry& metrics);

  // Records the refusal, and gives its reply. `where` is empty if the request's target made no sense.
  http::Response refuse(const Location& where, const Refusal& refusal);
  // For what the port itself refuses, before any channel is known.
  void note_unreadable(std::string_view reason);
  void note_stored(std::size_t bytes);
  void note_answered(Duration took);
  void note_abandoned(const Location& where);
  void note_buffered(std::size_t bytes);
  void report(const Notice& notice);
  // Forgets the refusals for a take-down or an end that has been undone, through whichever origin.
  void follow(const Ledger& ledger);

  void add_problems(NodeStatus& status) const;

 private:
  struct Trouble {
    Instant last;
    Instant logged;
    std::string text;
    bool is_shown = true;
  };

  // True if the log should have it too: each kind of trouble is logged once a second at most.
  bool remember(const std::string& channel, std::string_view kind, std::string text);

  Scheduler& scheduler_;
  metrics::Registry& metrics_;
  metrics::Counter& stored_;
  metrics::Counter& stored_bytes_;
  metrics::Counter& abandoned_;
  metrics::Gauge& buffered_;
  metrics::Histogram& reply_time_;
  std::map<std::pair<std::string, std::string_view>, Trouble> troubles_;  // By channel and kind.
};

}  // namespace tidewave::ingest
