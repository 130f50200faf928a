// What an edge serves on its peer port: refreshes and fills for the other edges of its site, as a shield
// does. Belongs to one loop.
#pragma once

#include "base/site_directory.h"
#include "cache/fetch/fill_server.h"
#include "cache/segment_cache.h"

namespace tidewave::cache {

class CellServer final : public http::Handler {
 public:
  // `follower` and `segments` must outlive it.
  CellServer(Scheduler& scheduler, metrics::Registry& metrics, const Fleet& fleet, std::string site,
             Follower& follower, SegmentCache& segments);

  void reconfigure(const Fleet& fleet);
  // Call after each refresh.
  void on_refresh() { fills_.on_advanced(); }

  std::optional<http::Response> screen(const http::Request& head) override;
  void handle(const http::Request& request, http::Responder responder) override;

 private:
  void answer_refresh(const http::Request& request, const http::Responder& responder);

  Scheduler& scheduler_;
  std::string cluster_id_;
  std::string site_;
  SiteDirectory own_site_;
  Follower& follower_;
  SegmentCache& segments_;
  FillServer fills_;
  PathProbe probe_;
};

}  // namespace tidewave::cache
