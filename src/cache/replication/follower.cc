#include "cache/replication/follower.h"

#include <algorithm>

#include "cache/replication/entry_signatures.h"
#include "cache/topology/ranking.h"
#include "cache/topology/warm_shields.h"

namespace tidewave::cache {
namespace {

// A parent is replaced when it has been silent for this long, or its own refresh is this old.
constexpr Duration kUsefulFor = 400ms;
// How much longer a full link may keep a shield's replies. A relay that is stale for that reason is kept, as
// its neighbours share the link, and would swamp it.
constexpr Duration kQueueAllowance = 1s;
// Each parent sends much the same marks. One that adds less than this is not worth waking every loop for.
constexpr Duration kLeastNewsInMark = 5ms;
// One that is not followed is probed only about once a second.
constexpr Duration kNeighbourIsGone = 2s;

const metrics::CounterDef kRefreshFailures{
    "tidewave_edge_refresh_failures_total",
    "Probes of a shield or a neighbour that failed or were refused, and streams that ended."};
const metrics::GaugeDef kRelay{
    "tidewave_edge_relay",
    "1 while this edge follows the shields, and 0 while it follows its cell's relays."};

std::vector<Address> answered_since(const KnownParents& parents, Instant time) {
  std::vector<Address> addresses;
  for (const auto& parent : parents) {
    if (parent->link.answered_at() > time) addresses.push_back(parent->link.parent().address);
  }
  return addresses;
}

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
                 server_.on_entries();
               }),
      snapshots_(
          scheduler, transport, [this] { return answered_since(shields_, scheduler_.now() - kUsefulFor); },
          [this] {
            return (is_starting() && replica_.state().position() == 0) || replica_.is_catching_up();
          }),
      failures_(metrics.counter(kRefreshFailures)),
      relay_gauge_(metrics.gauge(kRelay)) {
  reconfigure(fleet);
  replica_.share_snapshots(
      {.relays = [this] { return answered_since(ahead_, scheduler_.now() - kNeighbourIsGone); },
       .pass_on = std::bind_front(&SnapshotRelay::share, &snapshots_)});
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
  ahead_ = with_links(ahead, false, std::move(ahead_));
  is_relay_ = ahead_.size() < Cell::kRelays;
  const std::string region = self == fleet.edges.end() ? "" : self->region;
  shields_ = with_links(Ranking(fleet.shields).order(hash_name(name_), region), true, std::move(shields_));
  shield_choice_ = ShieldChoice(count_warm_shields(fleet, region),
                                std::ranges::count(fleet.shields, region, &Member::region), is_starting());
  chosen_shields_.clear();
}

// Keeps what is known of those that stay.
KnownParents Follower::with_links(const std::vector<const Member*>& members, bool are_shields,
                                  KnownParents before) {
  KnownParents parents;
  for (const Member* member : members) {
    const auto same = std::ranges::find_if(
        before, [&](const auto& parent) { return parent && parent->link.parent() == *member; });
    parents.push_back(same != before.end() ? std::move(*same)
                                           : std::make_unique<KnownParent>(
                                                 scheduler_, transport_, *member,
                                                 std::bind_front(&Follower::on_frame, this, are_shields)));
  }
  return parents;
}

void Follower::report(overload::Report report) {
  const std::string edge = report.edge;
  reports_[edge] = std::move(report);
  hurry();
}

std::optional<Duration> Follower::age() const {
  if (newest_began_ <= freezes_.last_thaw() || replica_.is_catching_up()) return std::nullopt;
  return scheduler_.now() - newest_began_;
}

std::optional<FreshnessMark> Follower::mark() const {
  return age()
             ? std::optional(FreshnessMark{.at = newest_began_, .uplink = uplink(), .proven = newest_proven_})
             : std::nullopt;
}

void Follower::lean_on(const std::optional<Member>& helper) {
  helper_ = helper ? with_links({&*helper}, false, std::move(helper_)) : KnownParents();
}

std::vector<const KnownParent*> Follower::working_relays() const {
  const Instant now = scheduler_.now();
  std::vector<const KnownParent*> relays;
  for (const auto& helper : helper_) relays.push_back(helper.get());
  for (const auto& neighbour : ahead_) {
    if (neighbour->useful(now) && relays.size() < Cell::kRelays) relays.push_back(neighbour.get());
  }
  return relays;
}

std::vector<const Member*> Follower::relays() const {
  std::vector<const Member*> relays;
  for (const KnownParent* relay : working_relays()) relays.push_back(&relay->link.parent());
  return relays;
}

std::vector<const Member*> Follower::handed_over() const {
  std::vector<const Member*> edges;
  for (const auto& neighbour : ahead_) {
    if (neighbour->uplink == Uplink::kStarved) edges.push_back(&neighbour->link.parent());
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
  for (const KnownParent* relay : working_relays()) reported.push_back(relay->uplink);
  if (reported.empty()) return {};
  return {std::ranges::min(reported), std::ranges::max(reported)};
}

void Follower::tick() {
  timer_ = scheduler_.after(kRefreshInterval, [this] { tick(); });
  freezes_.last_thaw();  // So that a thaw is dated to within a tick.
  const Instant now = scheduler_.now();
  const NeighbourChoice neighbours = NeighbourChoice::of(ahead_, now);
  is_relay_ = neighbours.is_relay();
  relay_gauge_.Set(is_relay_ ? 1 : 0);
  choose_shields(now);
  send_probes(neighbours);
}

void Follower::choose_shields(Instant now) {
  chosen_shields_.clear();
  if (!is_relay_ && is_starting()) return;  // It may yet need a shield, for its snapshot.
  if (!is_relay_) return shield_choice_.rest(shields_.size());
  const bool served = std::ranges::any_of(ahead_, [&](const auto& one) { return one->useful(now); });
  // When the origins are down every edge is stale, and the shields could not bear a search by all of them.
  const std::size_t answering =
      std::ranges::count_if(ahead_, [&](const auto& one) { return one->link.answering(now); });
  chosen_shields_ = shield_choice_.choose(shields_, served, answering >= Cell::kRelays,
                                          uplink_by_fills_() == Uplink::kClear ? now : now - kQueueAllowance);
}

// A stale edge holds all its viewers, and more probes would only add to what ails its parents.
void Follower::probe_for_proof() {
  if (age().value_or(kUsefulFor) < kUsefulFor)
    send_probes(NeighbourChoice::of(ahead_, scheduler_.now()), /*awaits_proof=*/true);
}

void Follower::send_probes(const NeighbourChoice& neighbours, bool awaits_proof) {
  const Instant now = scheduler_.now();
  Query query = replica_.query(cluster_id_, name_);
  query.awaits_proof = awaits_proof;
  if (auto news = places_.ask(now); news.wants_table) places_query_ = std::move(news);
  // A helper gets no news, which it would pass back to this edge.
  query.places = places_query_;
  query.places.heard.clear();
  for (const auto& helper : helper_) probe(*helper, query);

  query.places = places_query_;
  for (const auto& [edge, report] : reports_) query.reports.push_back(report);
  bool sent = false;
  for (KnownParent* neighbour : neighbours.retried) probe(*neighbour, query);
  for (KnownParent* neighbour : neighbours.followed) sent |= probe(*neighbour, query);

  query.ready = ready_();
  query.wants_announced = wants_announced_();
  // The table of places is most of what probes cost the shields, so a cell takes one copy, from each in turn.
  // A helper is no such copy, as it may still look to this edge for one.
  std::vector<KnownParent*> shields = chosen_shields_;
  // The shield that sends a backlog seems slow for that very reason, and must also be told when to stop.
  for (const auto& shield : shields_) {
    const Subscription& link = shield->link;
    const bool has_backlog =
        link.was_asked_for_backlog() || replica_.takes_backlog_from(link.parent().address);
    if (has_backlog && std::ranges::count(shields, shield.get()) == 0) shields.push_back(shield.get());
  }
  bool wants_table = query.places.wants_table && !shields.empty() && relays().size() == helper_.size() &&
                     places_.take_turn_at_shield(now);
  if (wants_table)
    std::rotate(shields.begin(), shields.begin() + ++tables_asked_ % shields.size(), shields.end());
  for (KnownParent* shield : shields) {
    query.places.wants_table = wants_table;
    if (!probe(*shield, query)) continue;
    sent = true;
    wants_table &= !shield->useful(now);
  }
  // The reports matter most when probes cannot be sent.
  if (sent) {
    reports_.clear();
    places_query_ = {};
  }
}

bool Follower::probe(KnownParent& parent, Query query) {
  query.wants_backlog = replica_.takes_backlog_from(parent.link.parent().address);
  const bool follow = query.wants_backlog || parent.useful(scheduler_.now());
  return parent.link.probe(std::move(query), follow);
}

void Follower::on_frame(bool is_shield, KnownParent& parent, const Result<Frame>& frame) {
  const Member& member = parent.link.parent();
  const bool was_source = replica_.takes_backlog_from(member.address);
  const Result<> absorbed = frame ? absorb(is_shield, parent, frame->reply.update) : fail(frame.error());
  if (!absorbed) {
    if (frame) parent.link.hang_up();
    parent.useful_until = Instant::min();
    last_error_ = fmt::format("{}: {}", member.name, absorbed.error().message);
    failures_.Increment();
    if (!std::exchange(parent.has_failed, true) && shield_choice_.awaits(shields_, parent))
      timer_ = scheduler_.after(0us, [this] { tick(); });
    return;
  }
  parent.has_failed = false;
  if (!was_source && replica_.takes_backlog_from(member.address)) hurry();
  judge(is_shield, parent, *frame);
  places_.hear(frame->reply.places, frame->received);
  take_mark(is_shield, member, *frame);
  if (is_shield) std::ranges::for_each(frame->reply.announced, std::ref(announced_));
}

Result<> Follower::absorb(bool is_shield, KnownParent& parent, const Update& update) {
  const bool has_news = !update.entries.empty() && update.last() > replica_.state().position();
  if (!is_shield && replica_.needs_snapshot_for(update)) {
    parent.trial_until = Instant::min();
    return fail("this edge needs a snapshot, for which it must follow a shield");
  }
  if (!is_shield && has_news) {
    if (Result<> genuine = check_signature(transport_, update); !genuine) return genuine;
  }
  return replica_.absorb(update, parent.link.parent().address).map([&] {
    if (has_news) feed_.add_signature(update.last(), update.signature);
  });
}

void Follower::judge(bool is_shield, KnownParent& parent, const Frame& frame) {
  const Reply& reply = frame.reply;
  parent.uplink = reply.uplink;
  if (is_shield) shield_answered_(parent.link.parent().address, frame.received - frame.round_trip);
  parent.slow = frame.round_trip > kUsefulFor;
  const bool is_fresh = reply.age < kUsefulFor || (!is_shield && reply.uplink != Uplink::kSilent);
  // Only a new echo shows that the way up works too.
  if (is_fresh && frame.is_first_echo) parent.useful_until = frame.received + kUsefulFor;
  if (reply.uplink == Uplink::kStarved) parent.useful_until = Instant::min();
}

void Follower::take_mark(bool is_shield, const Member& parent, const Frame& frame) {
  const timeline::State* state = replica_.at(frame.reply.update.position);
  if (state == nullptr) return;
  const Instant began = frame.marked_at;
  const bool proves_more = frame.proven > newest_proven_;
  if (proves_more) newest_proven_ = frame.proven;
  if (began > newest_began_) server_.on_mark(newest_began_ = began);
  if (is_shield && began > newest_shield_began_) {
    newest_shield_began_ = began;
    last_heard_ = parent.name;
  }
  const bool is_news = proves_more || state->position() > last_refresh_.state.position() ||
                       began >= last_refresh_.began + kLeastNewsInMark || !frame.reply.places.empty() ||
                       frame.received >= last_refresh_.received + kMarkInterval;
  if (!is_news) return;
  const Instant began_by_parent = frame.received - frame.round_trip - frame.reply.age;
  refreshed_(last_refresh_ = {*state, began, frame.received, frame.proven, frame.asked, began_by_parent});
}

}  // namespace tidewave::cache
