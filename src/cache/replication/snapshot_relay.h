// Passes a shield's signed snapshot on to all neighbours that ask while it is under way, so that they do not
// each pull one over the site's uplink. If this edge needs one too, they share that. Belongs to one loop.
#pragma once

#include <optional>
#include <vector>

#include "cache/replication/snapshot_download.h"

namespace tidewave::cache {

class SnapshotRelay {
 public:
  // `shields` gives those that work now, the best first. None is asked while `awaits_own`.
  SnapshotRelay(Scheduler& scheduler, Transport& transport, std::function<std::vector<Address>()> shields,
                std::function<bool()> awaits_own)
      : scheduler_(scheduler),
        transport_(transport),
        shields_(std::move(shields)),
        awaits_own_(std::move(awaits_own)) {}

  void serve(http::Responder responder);
  // Takes a shield's reply with this edge's own snapshot. A large one is kept for a moment.
  void share(const http::Response& response);

 private:
  void tick();
  void finish(const Result<http::Response>& response);

  Scheduler& scheduler_;
  Transport& transport_;
  std::function<std::vector<Address>()> shields_;
  std::function<bool()> awaits_own_;
  std::optional<http::Response> kept_;
  Handle expiry_;
  std::vector<http::Responder> waiting_;
  std::optional<SnapshotDownload> download_;
  std::size_t received_ = 0;  // At the last tick.
  Instant gives_up_at_;
  Handle timer_;
};

}  // namespace tidewave::cache
