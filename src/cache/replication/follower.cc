#include "cache/replication/follower.h"

#include <algorithm>

#include "cache/topology/ranking.h"

namespace tidewave::cache {
namespace {

// A parent is replaced when it has been silent for this long, or its own refresh is this old.
constexpr Duration kUsefulFor = 400ms;
// How much longer a full link may keep a shield's replies. A relay that is stale for that reason is kept, as
// its neighbours share the link, and would swamp it.
constexpr Duration kQueueAllowance = 1s;

const metrics::CounterDef kRefreshFailures{"tidewave_edge_refresh_failures_total",
                                           "Polls of a shield or a neighbour that failed or were refused."};
const metrics::GaugeDef kRelay{
    "tidewave_edge_relay", "1 while this edge polls the shields, and 0 while it follows its cell's relays."};

}  // namespace

Follower::Follower(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics, const Fleet& fleet,
                   std::string edge_name, Refreshed refreshed)
    : scheduler_(scheduler),
      transport_(transport),
      name_(std::move(edge_name)),
      refreshed_(std::move(refreshed)),
      replica_(scheduler, transport, metrics,
               [this](const std::optional<Bytes>& entry, const timeline::State& state) {
                 entry ? feed_.append(*entry, state) : feed_.reset(state);
               }),
      failures_(metrics.counter(kRefreshFailures)),
      relay_gauge_(metrics.gauge(kRelay)) {
  reconfigure(fleet);
  timer_ = scheduler_.after(0us, [this] { tick(); });
}

void Follower::reconfigure(const Fleet& fleet) {
  cluster_id_ = fleet.cluster_id;
  const auto self = std::ranges::find(fleet.edges, name_, &Member::name);
  places_.reconfigure(fleet, self == fleet.edges.end() ? "" : self->site);
  cell_ = Cell::of(fleet, name_);
  std::vector<const Member*> ahead;
  for (std::size_t i = 0; i < std::min(cell_.rank, cell_.candidates.size()); ++i)
    ahead.push_back(&cell_.candidates[i]);
  ahead_ = with_pollers(ahead, std::move(ahead_));
  is_relay_ = ahead_.size() < Cell::kRelays;
  shields_ = with_pollers(
      Ranking(fleet.shields).order(hash_name(name_), self == fleet.edges.end() ? "" : self->region),
      std::move(shields_));
  shield_choice_ = {};
}

// Keeps what is known of those that stay.
PolledParents Follower::with_pollers(const std::vector<const Member*>& members, PolledParents before) {
  PolledParents parents;
  for (const Member* member : members) {
    const auto same = std::ranges::find_if(
        before, [&](const auto& parent) { return parent && parent->poller.parent() == *member; });
    parents.push_back(same != before.end() ? std::move(*same)
                                           : std::make_unique<PolledParent>(scheduler_, transport_, *member));
  }
  return parents;
}

void Follower::report(overload::Report report) {
  const std::string edge = report.edge;
  reports_[edge] = std::move(report);
}

std::optional<Duration> Follower::age() const {
  if (newest_began_ <= freezes_.last_thaw() || replica_.is_catching_up()) return std::nullopt;
  return scheduler_.now() - newest_began_;
}

void Follower::lean_on(const std::optional<Member>& helper) {
  helper_ = helper ? with_pollers({&*helper}, std::move(helper_)) : PolledParents();
}

std::vector<const PolledParent*> Follower::working_relays() const {
  const Instant now = scheduler_.now();
  std::vector<const PolledParent*> relays;
  for (const auto& helper : helper_) relays.push_back(helper.get());
  for (const auto& neighbour : ahead_) {
    if (neighbour->useful(now) && relays.size() < Cell::kRelays) relays.push_back(neighbour.get());
  }
  return relays;
}

std::vector<const Member*> Follower::relays() const {
  std::vector<const Member*> relays;
  for (const PolledParent* relay : working_relays()) relays.push_back(&relay->poller.parent());
  return relays;
}

std::vector<const Member*> Follower::handed_over() const {
  std::vector<const Member*> edges;
  for (const auto& neighbour : ahead_) {
    if (neighbour->uplink == Uplink::kStarved) edges.push_back(&neighbour->poller.parent());
  }
  return edges;
}

Uplink Follower::uplink() const {
  if (const Uplink by_fills = uplink_by_fills_(); by_fills != Uplink::kClear) return by_fills;
  const Instant lately = scheduler_.now() - kQueueAllowance;
  const bool heard =
      std::ranges::any_of(shields_, [&](const auto& shield) { return shield->useful(lately); });
  return heard ? Uplink::kClear : Uplink::kSilent;
}

std::pair<Uplink, Uplink> Follower::relays_uplinks() const {
  std::vector<Uplink> reported;
  for (const PolledParent* relay : working_relays()) reported.push_back(relay->uplink);
  if (reported.empty()) return {};
  return {std::ranges::min(reported), std::ranges::max(reported)};
}

// It carries no news, which the helper would pass back to this edge.
Call Follower::poll_for_helper() const {
  Query query = replica_.query(cluster_id_, name_);
  query.places = places_query_;
  query.places.heard.clear();
  return to_call(query);
}

void Follower::tick() {
  timer_ = scheduler_.after(kRefreshInterval, [this] { tick(); });
  freezes_.last_thaw();  // So that a thaw is dated to within a tick.
  const Instant now = scheduler_.now();
  const NeighbourChoice neighbours = NeighbourChoice::of(ahead_, now);
  is_relay_ = neighbours.is_relay();
  relay_gauge_.Set(is_relay_ ? 1 : 0);
  std::vector<PolledParent*> shields = choose_shields(now);

  Query query = replica_.query(cluster_id_, name_);
  for (const auto& [edge, report] : reports_) query.reports.push_back(report);
  if (auto news = places_.ask(now); news.wants_table) places_query_ = std::move(news);
  query.places = places_query_;
  const auto ask = [this](PolledParent* parent, const Call& call, bool is_shield) {
    return parent->poller.ask(call, std::bind_front(&Follower::on_reply, this, std::ref(*parent), is_shield));
  };
  bool sent = false;
  const Call to_neighbours = to_call(query);
  for (const auto& helper : helper_) ask(helper.get(), poll_for_helper(), false);
  for (PolledParent* neighbour : neighbours.retried) ask(neighbour, to_neighbours, false);
  for (PolledParent* neighbour : neighbours.followed) sent |= ask(neighbour, to_neighbours, false);

  query.ready = ready_();
  // The table of places is most of what polls cost the shields, so a cell takes one copy, from each in turn.
  // A helper is no such copy, as it may still look to this edge for one.
  bool wants_table = query.places.wants_table && !shields.empty() && relays().size() == helper_.size() &&
                     places_.take_turn_at_shield(now);
  if (wants_table)
    std::rotate(shields.begin(), shields.begin() + ++tables_asked_ % shields.size(), shields.end());
  for (PolledParent* shield : shields) {
    query.places.wants_table = wants_table;
    if (!ask(shield, to_call(query), true)) continue;
    sent = true;
    wants_table &= !shield->useful(now);
  }
  // On a full link most ticks send nothing, and the reports matter most.
  if (sent) {
    reports_.clear();
    places_query_ = {};
  }
}

std::vector<PolledParent*> Follower::choose_shields(Instant now) {
  if (!is_relay_) {
    shield_choice_.rest(shields_.size());
    return {};
  }
  const bool served = std::ranges::any_of(ahead_, [&](const auto& one) { return one->useful(now); });
  // When the origins are down every edge is stale, and the shields could not bear a search by all of them.
  const std::size_t answering =
      std::ranges::count_if(ahead_, [&](const auto& one) { return one->poller.answering(now); });
  return shield_choice_.choose(shields_, served, answering >= Cell::kRelays,
                               uplink_by_fills_() == Uplink::kClear ? now : now - kQueueAllowance);
}

void Follower::on_reply(PolledParent& parent, bool is_shield, const Result<Reply>& reply, Instant sent) {
  const Instant received = scheduler_.now();
  const Member& member = parent.poller.parent();
  const Result<> absorbed = reply ? replica_.absorb(reply->update, member.address) : fail(reply.error());
  if (!absorbed) {
    parent.useful_until = Instant::min();
    last_error_ = fmt::format("{}: {}", member.name, absorbed.error().message);
    failures_.Increment();
    return;
  }
  if (is_shield) shield_answered_(member.address, sent);
  parent.uplink = reply->uplink;
  parent.slow = received - sent > kUsefulFor;
  if (reply->age < kUsefulFor || (!is_shield && reply->uplink != Uplink::kSilent))
    parent.useful_until = received + kUsefulFor;
  if (reply->uplink == Uplink::kStarved) parent.useful_until = Instant::min();

  places_.hear(reply->places, received);
  const timeline::State* state = replica_.at(reply->update.position);
  if (state == nullptr) return;
  // The age was taken at some time after the query left, so counting back from then errs on the safe side.
  // It was also taken on another clock, whose error grows with it.
  const Instant began = sent - allowing_for_slew(reply->age);
  newest_began_ = std::max(newest_began_, began);
  if (is_shield && began > newest_shield_began_) {
    newest_shield_began_ = began;
    last_heard_ = member.name;
  }
  refreshed_({*state, began, received});
}

}  // namespace tidewave::cache
