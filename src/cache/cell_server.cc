#include "cache/cell_server.h"

#include <algorithm>

#include "overload/lowering/check_reports.h"

namespace tidewave::cache {

CellServer::CellServer(Scheduler& scheduler, metrics::Registry& metrics, const Fleet& fleet, std::string site,
                       Follower& follower, SegmentCache& segments)
    : scheduler_(scheduler),
      site_(std::move(site)),
      follower_(follower),
      segments_(segments),
      fills_(scheduler, metrics, segments.filler(),
             {.state = [this]() -> const timeline::State& { return follower_.feed().state(); },
              // Behind a full link it is stale but still fetching, and the others would only swamp that link.
              .cut_off =
                  [this] {
                    if (segments_.is_stuck()) return true;
                    return follower_.age().value_or(Duration::max()) > kCutOffAge &&
                           follower_.uplink() != Uplink::kCongested && follower_.uplink() != Uplink::kLate;
                  }}),
      probe_(scheduler, follower.transport(), [this] { return follower_.plain_probe(); }) {
  reconfigure(fleet);
}

void CellServer::reconfigure(const Fleet& fleet) {
  cluster_id_ = fleet.cluster_id;
  probe_.reconfigure(fleet);
  Fleet site;
  std::ranges::copy_if(fleet.edges, std::back_inserter(site.edges),
                       [this](const Member& edge) { return edge.site == site_; });
  own_site_ = SiteDirectory(site);
}

std::optional<http::Response> CellServer::screen(const http::Request& head) {
  if (head.is_from(Role::kEdge) && head.caller->speaks_for(site_)) return std::nullopt;
  return http::text_response(401, "only the edges of this edge's site may call it here",
                             "WWW-Authenticate: Bearer\r\n");
}

void CellServer::handle(const http::Request& request, http::Responder responder) {
  if (auto refusal = screen(request)) return responder.send(*std::move(refusal));
  if (request.path() == kRefreshPath) return answer_refresh(request, responder);
  if (request.path() == kSnapshotPath) return follower_.snapshots().serve(std::move(responder));
  if (request.path() == kProbePath) return probe_.serve(request, std::move(responder));
  if (auto fill = ShieldFill::parse(request))
    return fills_.serve(*request.caller, *std::move(fill), std::move(responder));
  responder.send(http::text_response(404, "an edge serves refreshes, snapshots, probes and fills here"));
}

void CellServer::answer_refresh(const http::Request& request, const http::Responder& responder) {
  auto query = read_query(request, cluster_id_);
  if (!query) return responder.send(http::text_response(400, query.error().message));
  segments_.hear_from(request.caller->name);
  overload::check_reports(query->reports, *request.caller, own_site_);
  for (overload::Report& report : query->reports) follower_.report(std::move(report));
  if (!follower_.age()) return responder.send(cut_off_response());
  overload::check_places(query->places, *request.caller, own_site_);
  follower_.server().serve(*query, follower_.answer_places(query->places), responder);
  if (query->awaits_proof) follower_.hurry_proof();
}

}  // namespace tidewave::cache
