#include "fleet/stand_ins.h"

#include <algorithm>

#include "net/io/loop.h"

namespace tidewave::fleet {
namespace {

constexpr Duration kLongestLag = 10s;
// The rest follow overload::PlacesTable.
constexpr std::size_t kProbesPerCallers = 6;
constexpr std::size_t kFiguresPerWholeTable = 20;

Duration figures_period(const Fleet& fleet) {
  return std::max<Duration>(90ms, 50us * fleet.edges.size());
}

}  // namespace

Handle NodeTransport::send(const Address& to, Call call, Done done) {
  call.headers += credentials_.headers_for(to);
  return transport_.send(to, std::move(call), std::move(done));
}

void Commits::hear(timeline::Position position, Instant now) {
  if (heard_.empty() || position > heard_.back().second) heard_.emplace_back(now, position);
  while (heard_.size() > 1 && heard_[1].first < now - kLongestLag) heard_.pop_front();
}

timeline::Position Commits::at(Instant time) const {
  const auto later = std::ranges::upper_bound(heard_, time, {}, [](const auto& one) { return one.first; });
  return later == heard_.begin() ? 0 : std::prev(later)->second;
}

StandIn::StandIn(net::Loop& loop, const Fleet& fleet, node::Credentials credentials,
                 const net::TlsClient* tls, Commits& commits, Part part)
    : scheduler_(loop),
      fleet_(fleet),
      transport_(loop, std::move(credentials), tls),
      commits_(commits),
      part_(std::move(part)),
      figures_sent_(loop.random() % kFiguresPerWholeTable),
      began_(loop.now()),
      figures_due_(began_ + Duration(loop.random() % figures_period(fleet).count())) {
  for (const Member& parent : part_.parents)
    parents_.emplace_back(loop, transport_, parent, std::bind_front(&StandIn::hear, this, parents_.size()));
  positions_.resize(parents_.size());
  timer_ = loop.after(Duration(loop.random() % cache::kRefreshInterval.count()), [this] { probe(); });
}

void StandIn::probe() {
  const bool is_shield = part_.role == Role::kShield;
  const Instant now = scheduler_.now();
  const Duration of_shield =
      part_.sites.size() < cache::ReadyNews::kManySites ? cache::kNewsInterval : cache::kMarkInterval;
  timer_ = scheduler_.after(is_shield ? of_shield : cache::kRefreshInterval, [this] { probe(); });
  cache::Query query{.cluster_id = fleet_.cluster_id,
                     .from = part_.name,
                     .known = known_,
                     .chain = chain_,
                     .places = places(now),
                     .ready = ready(now),
                     .wants_backlog = true};
  ++probes_;
  for (cache::Subscription& parent : parents_) parent.probe(query, true);
}

cache::ReadySites StandIn::ready(Instant now) {
  static const timeline::State no_channels;
  for (const FarSite* site : part_.sites) {
    const cache::Ready ready{commits_.at(now - site->lag)};
    if (part_.role == Role::kEdge) return {{site->name, ready}};
    news_.hear(site->name, ready, no_channels, {known_, std::ranges::min(positions_)}, now);
  }
  return news_.take();
}

overload::PlacesQuery StandIn::places(Instant now) {
  const bool is_shield = part_.role == Role::kShield;
  overload::PlacesQuery query;
  if (is_shield && probes_ % kProbesPerCallers == 0) {
    for (const FarSite* site : part_.sites) query.callers.push_back(site->name);
  }
  if (now < figures_due_) return query;
  figures_due_ += figures_period(fleet_);
  const auto uptime = static_cast<std::uint32_t>((now - began_) / 1ms);
  for (const FarSite* site : part_.sites) {
    overload::SitePlaces& told = query.heard.emplace_back(overload::SitePlaces{site->name});
    for (const overload::EdgeId id : site->edges)
      told.edges.push_back(
          {.id = id, .free = 200, .spare = 900, .vacant = 600, .run = 1, .uptime_ms = uptime});
  }
  // One of a site's four streams takes the table.
  query.wants_table = is_shield || ++figures_sent_ % 4 == 0;
  query.own_site_only = !is_shield && figures_sent_ % kFiguresPerWholeTable != 0;
  if (!is_shield) query.site = part_.sites.front()->name;
  return query;
}

void StandIn::hear(std::size_t parent, const Result<cache::Frame>& frame) {
  failures_ += frame ? 0 : 1;
  if (!frame) return;
  const cache::Update& update = frame->reply.update;
  for (const Bytes& entry : update.entries) bytes_ += entry.size();
  positions_[parent] = update.position;
  if (update.position <= known_) return;
  known_ = update.position;
  chain_ = update.chain;
  commits_.hear(known_, frame->received);
}

}  // namespace tidewave::fleet
