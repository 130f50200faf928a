// The middle tier: passes the timeline on to edges, and stands between all of them and the origins.
//
// An object's top two shields fetch it as soon as it is published, the second from the first. So an edge that
// gives up on one finds the other warm, and however many edges do so, no origin notices.
// Starts at once. Does no I/O of its own. Belongs to one loop.
#pragma once

#include <string>

#include "base/node.h"
#include "base/site_directory.h"
#include "cache/fetch/fill_server.h"
#include "shield/fill_watch.h"
#include "shield/refresher.h"
#include "shield/routes.h"
#include "shield/settings.h"

namespace tidewave::shield {

class Shield final : public http::Handler, public Node {
 public:
  Shield(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics, const Fleet& fleet,
         std::string name, const Settings& settings);

  // As Filler::use_disk().
  void use_disk(Disk& disk, std::uint64_t limit) { filler_.use_disk(disk, limit); }
  void reconfigure(const Fleet& fleet, const Settings& settings);

  std::optional<http::Response> screen(const http::Request& head) override;
  void handle(const http::Request& request, http::Responder responder) override;

  Result<> ready() const override;
  NodeStatus status() const override;
  const timeline::State& state() const { return refresher_.state(); }
  // Brings the gauges up to date.
  void collect_metrics();

 private:
  void answer_refresh(const http::Request& request, const http::Responder& responder);
  bool has_spare_fetch(const Digest& digest) const;
  std::optional<cache::ObjectRef> find_announced(const cache::ShieldFill& fill) const;
  void on_advanced(const std::deque<Bytes>& entries);
  bool is_mostly_lowered(const timeline::Event& event, timeline::TrackId track) const;
  // If this shield is among the object's first `copies` keepers.
  void prefetch(const std::string& channel_name, timeline::TrackId track, timeline::Number number,
                const timeline::Object& object, std::size_t copies);
  void prefetch_new_segments(const timeline::TimelineEntry& entry);

  Scheduler& scheduler_;
  std::string name_;
  std::string cluster_id_;
  SiteDirectory sites_;
  metrics::Counter& refreshes_;
  metrics::Counter& unauthorized_;
  metrics::Gauge& refresh_age_;

  Refresher refresher_;
  Routes routes_;
  cache::Filler filler_;
  cache::FillServer fills_;
  // Of its region.
  std::size_t cells_ = 0;
  std::size_t shields_ = 0;
  std::map<Digest, Handle> second_copies_;  // Timers.
  FillWatch fill_watch_;
  Instant no_second_copies_until_ = Instant::min();
};

}  // namespace tidewave::shield
