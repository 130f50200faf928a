// Serves segments, init segments and keys. Replies for the live end are kept ready on each loop. All else
// comes from the process's one cache, so there is one fetch however many loops ask.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <vector>

#include "cache/segment_cache.h"
#include "edge/serve/replies.h"
#include "edge/serve/rewind_throttle.h"
#include "edge/serve/worker_context.h"

namespace tidewave::edge {

// Calls `done` on the loop that asked, and never before returning. `excess_of` is the session that asks
// beyond its share, or else 0.
using Fetch = std::function<void(const cache::ObjectRef&, overload::SessionId excess_of,
                                 cache::SegmentCache::Done done)>;

class ObjectHandler {
 public:
  ObjectHandler(WorkerContext& context, Fetch fetch, cache::PageReader& pages)
      : context_(context), fetch_(std::move(fetch)), pages_(pages) {}

  // Answers, holds or keeps the request.
  void serve(PendingRequest& pending, Instant now);
  void on_new_state() { context_.held.wake(this); }
  void tick(Instant now, Observation& observation);

 private:
  struct Ready {
    ObjectReplies replies;
    Instant used_at;
  };

  void look_in_pages(PendingRequest& pending);
  void retry_later(PendingRequest& pending, Instant now);
  void serve_unknown(PendingRequest& pending, const timeline::Event* event);
  overload::Grant charge(const PendingRequest& pending, const timeline::Event& event,
                         const timeline::Located& located, Instant now);
  void await(PendingRequest& pending, const timeline::Located& located);
  void on_fetched(const timeline::Located& located, overload::SessionId excess_of,
                  const Result<VerifiedBody>& body, cache::Lookup lookup);
  void send(PendingRequest& pending, http::Response response, const timeline::Located& located, Instant now);
  bool throttle(const PendingRequest& pending, const timeline::Event& event, const timeline::Located& located,
                http::Response& response, Instant now);

  WorkerContext& context_;
  Fetch fetch_;
  cache::PageReader& pages_;
  RewindThrottle throttle_{context_.loop, [this](double bytes) { context_.control.count_released(bytes); }};
  boost::unordered_flat_map<Digest, Ready, std::hash<Digest>> ready_;
  // An entry for each call of `fetch_` under way.
  std::map<std::pair<Digest, overload::SessionId>, std::vector<ParkedRequest>> awaited_;
};

}  // namespace tidewave::edge
