// One try at getting an object: asks the sources of a route in order, each when the last is slow or has
// failed, and takes the first body that matches the published checksum.
//
// Invariant: no source is asked twice. Destroying a race cancels its requests. Belongs to one loop.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "base/metrics.h"
#include "base/ports.h"
#include "cache/hedging.h"
#include "cache/object_ref.h"

namespace tidewave::cache {

struct Source {
  enum class Tier : std::uint8_t { kShield, kOrigin };
  // What must be true of all the sources before it.
  enum class When : std::uint8_t { kSlow, kFailed, kUnreachable };

  Address address;
  Tier tier = Tier::kShield;
  When when = When::kSlow;
  bool peek = false;  // As in ShieldFill.
  // For a route's first source: the least patience while the cache does not know how long such fetches take.
  Duration first_patience{};
};
using Route = std::vector<Source>;

// What all the hedged fetches of one cache share.
struct FetchContext {
  FetchContext(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics);
  metrics::Counter& requests_to(Source::Tier tier) const { return *requests[static_cast<std::size_t>(tier)]; }
  // Of objects about as large. The live end is kept apart, because the whole fleet fetches it at once.
  UsualTime& usual_time(const ObjectRef& wanted);

  Scheduler& scheduler;
  Transport& transport;
  HedgeBudget budget;
  std::map<std::pair<bool, int>, UsualTime> usual_times;
  std::array<metrics::Counter*, 2> requests;
  metrics::Counter& hedges;
  metrics::Counter& retries;
  metrics::Counter& rescues;
  metrics::Counter& over_budget;
  metrics::Counter& corrupt;
};

class HedgedFetch {
 public:
  // Called once, never from the constructor. It may destroy the race.
  using Done = std::function<void(Result<VerifiedBody>)>;

  // `patience` is how long a source may keep us waiting on a quick network. `wanted` must outlive the race.
  HedgedFetch(FetchContext& track, const ObjectRef& wanted, Route route, Duration patience, Done done);
  HedgedFetch(const HedgedFetch&) = delete;
  HedgedFetch& operator=(const HedgedFetch&) = delete;

  void set_patience(Duration patience);

 private:
  struct Attempt {
    const Source& source;
    Progress progress;
    Handle call;  // Null once it has failed.
    bool unreachable = false;

    // The time from which its silence means that the source is gone.
    Instant gone_at() const;
  };

  void ask_next();
  void send(Attempt& attempt);
  void on_progress(Attempt& attempt, std::size_t received);
  void on_response(Attempt& attempt, const Result<http::Response>& response);
  void win(const Attempt& attempt, const VerifiedBody& body);
  void advance();
  void consider_next(Instant now);
  void set_timer(Instant now);
  bool running() const;
  Duration patience_with(const Attempt& attempt) const;
  std::optional<Instant> next_source_due() const;

  FetchContext& track_;
  const ObjectRef& wanted_;
  Route route_;
  Duration patience_;
  Done done_;
  std::deque<Attempt> attempts_;  // One for each source asked so far.
  int spent_ = 0;
  Instant budget_retry_at_ = Instant::min();
  bool excused_ = false;
  Error last_error_{"there is nobody to ask"};
  Handle timer_;
};

}  // namespace tidewave::cache
