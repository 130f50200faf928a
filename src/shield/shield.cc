#include "shield/shield.h"

#include <fmt/ranges.h>

#include "cache/segment_cache.h"
#include "cache/topology/cell.h"
#include "overload/lowering/check_reports.h"

namespace tidewave::shield {
namespace {

// A shield's hedge costs an origin fetch, so it waits for as long as it can: a segment is to be listed and
// fetched within a second.
constexpr cache::FillPolicy kPolicy{.timeout = 300ms,
                                    .prefetch_timeout = 300ms,
                                    .pause = 500ms,
                                    .rewind_places = 8,
                                    .small_rewind_places = 128};
// A shield that catches up does not prefetch what the edges have long had.
constexpr Duration kPrefetchHorizon = 2s;
// The edges go first. If a link has just become narrow, the second copy then meets their queue, and stays
// small.
constexpr Duration kSecondCopyDelay = cache::kRefreshInterval;
constexpr Duration kSecondCopyPause = 10s;

const metrics::CounterDef kRefreshes{"tidewave_shield_refreshes_served_total", "Probes by edges answered."};
const metrics::CounterDef kUnauthorized{"tidewave_shield_unauthorized_total",
                                        "Requests refused for lack of an edge's or a shield's token."};
const metrics::GaugeDef kRefreshAge{"tidewave_shield_refresh_age_seconds",
                                    "The age of the newest freshness mark. Normally under 0.1."};

}  // namespace

Shield::Shield(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics, const Fleet& fleet,
               std::string name, const Settings& settings)
    : scheduler_(scheduler),
      name_(std::move(name)),
      refreshes_(metrics.counter(kRefreshes)),
      unauthorized_(metrics.counter(kUnauthorized)),
      refresh_age_(metrics.gauge(kRefreshAge)),
      refresher_(scheduler, transport, metrics, fleet, name_, std::bind_front(&Shield::on_advanced, this),
                 [this] { fills_.on_advanced(); }),
      routes_(fleet, name_, refresher_),
      filler_(
          scheduler, transport, metrics, kPolicy,
          [this](const cache::ObjectRef& ref) { return routes_.plan(ref, filler_.origin_tally()); },
          settings.cache_memory.bytes),
      fills_(scheduler, metrics, filler_,
             {.state = [this]() -> const timeline::State& { return refresher_.state(); },
              .cut_off = [this] { return refresher_.cut_off(); },
              .hurry = [this] { refresher_.hurry(); },
              .has_spare_fetch = std::bind_front(&Shield::has_spare_fetch, this),
              .find_announced = std::bind_front(&Shield::find_announced, this)}) {
  reconfigure(fleet, settings);
}

void Shield::reconfigure(const Fleet& fleet, const Settings& settings) {
  cluster_id_ = fleet.cluster_id;
  sites_ = SiteDirectory(fleet);
  refresher_.reconfigure(fleet);
  routes_ = Routes(fleet, name_, refresher_);
  cells_ = cache::Cell::count_in(fleet, routes_.region());
  shields_ = std::ranges::count(fleet.shields, routes_.region(), &Member::region);
  filler_.reconfigure(fleet, name_, routes_.region());
  filler_.set_memory_limit(settings.cache_memory.bytes, settings.spare_memory);
}

std::optional<http::Response> Shield::screen(const http::Request& head) {
  if (head.caller != nullptr && !head.is_from(Role::kOrigin)) return std::nullopt;
  unauthorized_.Increment();
  return http::text_response(401, "only this cluster's edges, routers and shields may call a shield",
                             "WWW-Authenticate: Bearer\r\n");
}

void Shield::handle(const http::Request& request, http::Responder responder) {
  if (auto refusal = screen(request)) return responder.send(*std::move(refusal));
  if (request.path() == cache::kRefreshPath) return answer_refresh(request, responder);
  if (request.path() == cache::kSnapshotPath) {
    // Its timeline may be empty only because it has just started.
    if (refresher_.state().position() == 0 && !refresher_.age())
      return responder.send(cache::cut_off_response());
    return refresher_.feed().send_snapshot(scheduler_, std::move(responder),
                                           request.target == cache::kSnapshotIfSmall);
  }
  if (request.path() == cache::kGreetingPath) return responder.send({.status = 204});
  if (auto fill = cache::ShieldFill::parse(request)) {
    filler_.set_regions_distance(refresher_.round_trips().max);
    return fills_.serve(*request.caller, *std::move(fill), std::move(responder));
  }
  responder.send(http::text_response(404, "a shield serves refreshes, snapshots and fills"));
}

void Shield::answer_refresh(const http::Request& request, const http::Responder& responder) {
  auto query = cache::read_query(request, cluster_id_);
  if (!query) return responder.send(http::text_response(400, query.error().message));
  overload::check_reports(query->reports, *request.caller, sites_);
  for (overload::Report& report : query->reports) refresher_.pass_on(std::move(report));
  for (const auto& [site, ready] : query->ready) {
    if (request.caller->speaks_for(site) && sites_.edges_in(site) != 0) refresher_.pass_on_ready(site, ready);
  }
  if (!refresher_.age()) return responder.send(cache::cut_off_response());
  refreshes_.Increment();
  overload::check_places(query->places, *request.caller, sites_);
  refresher_.server().serve(*query, refresher_.places().answer(query->places, scheduler_.now()), responder);
}

bool Shield::has_spare_fetch(const Digest& digest) const {
  return filler_.origin_tally().requests_ever(digest) < cache::OriginTally::kRequests;
}

std::optional<cache::ObjectRef> Shield::find_announced(const cache::ShieldFill& fill) const {
  const auto announcement = refresher_.announcements().find(fill.channel, fill.name);
  const auto ref = announcement ? cache::ref_of(*announcement, state()) : std::nullopt;
  return ref && (!ref->is_announced || routes_.is_within_reach(ref->located.object)) ? ref : std::nullopt;
}

void Shield::on_advanced(const std::deque<Bytes>& entries) {
  const timeline::State& state = refresher_.state();
  filler_.follow(state);
  fill_watch_.note(filler_.requests_to(cache::Source::Tier::kOrigin), filler_.verified_bytes(),
                   scheduler_.now());
  filler_.set_origins_distance(refresher_.round_trips().min);
  for (auto encoded = entries.rbegin(); encoded != entries.rend(); ++encoded) {
    const auto entry = timeline::decode_entry(encoded->view());
    if (!entry || state.clock() - entry->clock > kPrefetchHorizon) break;
    prefetch_new_segments(*entry);
  }
  fills_.on_advanced();
}

// If it is the shields' links that are full, a shield that has yet to meet a queue would fill another's.
bool Shield::is_mostly_lowered(const timeline::Event& event, timeline::TrackId track) const {
  const std::size_t lowered = std::ranges::count_if(refresher_.state().ceilings(), [&](const auto& site) {
    return cache::exceeds_ceiling(event, track, site.second.automatic);
  });
  return 2 * lowered > sites_.size();
}

void Shield::prefetch_new_segments(const timeline::TimelineEntry& entry) {
  // The second copies can be half of what the shields send, and no viewer needs them.
  if (filler_.congested()) no_second_copies_until_ = scheduler_.now() + kSecondCopyPause;
  const std::size_t copies = scheduler_.now() < no_second_copies_until_ ? 1 : cache::kKeepers;
  for (const timeline::Change& change : entry.changes) {
    // Without its page, a keeper could not serve an old segment that it has.
    if (const auto* seal = std::get_if<timeline::Seal>(&change.what);
        seal != nullptr && routes_.rank(seal->page.object.digest).value_or(copies) < copies) {
      timeline::PageRef page = seal->page;
      page.sealed = entry.position;
      filler_.prefetch({change.channel, seal->event, name_of(page), location_of(page)});
    }
    if (const auto* added = std::get_if<timeline::AddSegment>(&change.what))
      prefetch(change.channel, added->track, added->number, added->object, copies);
    if (const auto* added = std::get_if<timeline::AddPart>(&change.what))
      prefetch(change.channel, added->track, added->number, added->part.object, copies);
  }
}

void Shield::prefetch(const std::string& channel_name, timeline::TrackId track, timeline::Number number,
                      const timeline::Object& object, std::size_t copies) {
  const timeline::State& state = refresher_.state();
  const timeline::Channel* channel = state.channel(channel_name);
  const std::size_t rank = routes_.rank(object.digest).value_or(copies);
  if (channel == nullptr || rank >= copies) return;
  const auto name = timeline::ObjectName::of(track, number, object);
  const auto ref = cache::ObjectRef::find(state, channel_name, channel->newest().id, name);
  if (!ref || (rank > 0 && is_mostly_lowered(channel->newest(), track))) return;
  // In a spread, others wait for the second copy.
  if (rank == 0 || cache::Spread::of(cells_, shields_, object.size).width > 1) return filler_.prefetch(*ref);
  second_copies_[ref->digest()] = scheduler_.after(kSecondCopyDelay, [this, ref = *ref] {
    filler_.prefetch(ref);
    second_copies_.erase(ref.digest());
  });
}

Result<> Shield::ready() const {
  if (!refresher_.cut_off()) return {};
  return fail("waiting for a refresh from two origins ({})", fmt::join(refresher_.errors(), "; "));
}

NodeStatus Shield::status() const {
  using cache::Lookup;
  const double hits = filler_.lookups(Lookup::kHit) + filler_.lookups(Lookup::kCollapsed);
  const double misses = filler_.lookups(Lookup::kMiss);
  NodeStatus status{.figures = {{"requests", hits + misses},
                                {"hits", hits},
                                {"misses", misses},
                                {"origin_fetches", filler_.requests_to(cache::Source::Tier::kOrigin)},
                                {"cache_bytes", static_cast<double>(filler_.store().bytes())},
                                {"position", static_cast<double>(refresher_.state().position())}}};
  if (const auto age = refresher_.age()) status.figures["refresh_age_seconds"] = to_seconds(*age);
  filler_.add_problems(status);
  if (const Result<> fit = ready(); !fit) {
    status.problems.push_back({Problem::Severity::kCritical, fit.error().message});
    return status;
  }
  if (fill_watch_.is_stuck(filler_.verified_bytes(), scheduler_.now()))
    status.problems.push_back(
        {.text = "gets the timeline but no segments, as when a wrong MTU loses large packets"});
  for (const std::string& error : refresher_.errors()) {
    status.problems.push_back({Problem::Severity::kNotice, "no refresh from " + error});
  }
  return status;
}

void Shield::collect_metrics() {
  const auto age = refresher_.age();
  refresh_age_.Set(age ? to_seconds(*age) : std::numeric_limits<double>::infinity());
}

}  // namespace tidewave::shield
