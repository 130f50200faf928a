#include "edge/edge.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "base/log.h"
#include "cache/cell_server.h"
#include "cache/replication/follower.h"
#include "cache/segment_cache.h"
#include "edge/cdn/cdn_watch.h"
#include "edge/redirect/evacuation.h"
#include "edge/serve/excess_fills.h"
#include "edge/serve/worker.h"
#include "edge/status.h"
#include "edge/watch_list.h"
#include "overload/admission/known_places.h"
#include "timeline/release.h"

namespace tidewave::edge {
namespace {

const metrics::HistogramDef kPublishDelay{"tidewave_edge_publish_delay_seconds",
                                          "From the commit of a channel's newest segment until this edge "
                                          "lists it. Compares two machines' wall clocks."};

constexpr Duration kSteadyAfter = 2s;
constexpr Duration kLateRewindsCountFor = 4s;  // Two rounds of segments.
constexpr Duration kCutOffAfter = 500ms;
// A disk that hangs must not stop the stream.
constexpr Duration kLongestWaitForSettings = 1s;
constexpr Duration kSettingsPoll = 5ms;
constexpr Duration kLongestReload = 60s;
constexpr Duration kTimeToFollowRedirect = 1s;
constexpr Duration kReportPeriod = 250ms;
constexpr Duration kUnvisitedAfter = 1s;
constexpr Duration kLadderPeriod = 1s;
// Of a link's bits, after the headers of Ethernet, IP, TCP and TLS in packets of 1,500 bytes.
constexpr double kPayloadShare = 0.94;
// A fuller edge gives newcomers ordinary playlists, as low-latency players all want each part at once.
constexpr double kLowLatencyShare = 0.6;

class RunningEdge final : public Edge {
 public:
  RunningEdge(Ports ports, const Fleet& fleet, Configuration configuration, metrics::Registry& registry)
      : ports_(std::move(ports)),
        loop_(*ports_.loops.front()),
        registry_(registry),
        publish_delay_(registry.histogram(kPublishDelay)),
        configuration_(std::make_shared<const Configuration>(std::move(configuration))),
        follower_(loop_, ports_.shields, registry, fleet, configuration_->name,
                  [this](const cache::Refresh& refresh) { on_refresh(refresh); }),
        segments_(loop_, ports_.shields, registry, fleet, configuration_->name, follower_,
                  configuration_->settings.cache_memory.bytes),
        cell_(loop_, registry, fleet, configuration_->site, follower_, segments_),
        controller_(ports_.loops.size()),
        site_(loop_, ports_.neighbours.http),
        waiting_(ports_.loops.size()) {
    configure_redirects(fleet);
    sessions_.set_reserves(configuration_->reserves());
    segments_.filler().set_memory_limit(configuration_->settings.cache_memory.bytes,
                                        configuration_->settings.spare_memory);
    if (ports_.cache_disk != nullptr)
      segments_.filler().use_disk(*ports_.cache_disk, configuration_->settings.disk.cache_disk.bytes);
    for (std::size_t index = 0; index < ports_.loops.size(); ++index) add_worker(index);
    // Newcomers who have waited at a kept port come before the first tick. Nothing has been measured yet.
    sessions_.begin_with(overload::Controller(workers_.size()).decide(situation(), loop_.now()).allowance);
  }

  http::Handler& worker(std::size_t loop) override { return *workers_.at(loop); }
  http::Handler& peer_handler() override { return cell_; }
  const timeline::State& state() const override { return state_; }

  void reconfigure(const Fleet& fleet, Configuration configuration) override {
    configuration.reloads = configuration_->reloads + 1;
    configuration_ = std::make_shared<const Configuration>(configuration.with(state_.stored_settings()));
    follower_.reconfigure(fleet);
    segments_.reconfigure(fleet, configuration_->settings.cache_memory.bytes,
                          configuration_->settings.spare_memory);
    cell_.reconfigure(fleet);
    configure_redirects(fleet);
    balancer_.follow(follower_.places(), reachability_, loop_.random(), loop_.now());
    reconfigure_workers();
  }

  Result<> ready() const override { return readiness(edge_status()); }
  void collect_metrics() override {
    set_gauges(edge_status(), registry_);
    set_queue_gauge(balancer_.waiting_list(), loop_.now(), registry_);
  }

  NodeStatus status() const override {
    NodeStatus status = describe(edge_status());
    Meters::add_figures(registry_, status.figures);
    status.figures["redirected"] = redirected_newcomers(registry_);
    status.figures["moved"] = moved_viewers(registry_);
    add_queue_figures(balancer_.waiting_list(), loop_.now(), status.figures);
    add_reserves(status);
    clients_.add_most_shared(status);
    experience_.add_figures(status);
    segments_.filler().add_problems(status);
    if (!state_.restrictions().blackouts.empty() && configuration_->settings.country_database.empty())
      status.problems.push_back(
          {Problem::Severity::kCritical, "cannot keep a blackout: it has no `country_database`"});
    for (const auto& [name, channel] : configuration_->channels) {
      if (channel.why_closed.empty()) continue;
      status.problems.push_back(
          {Problem::Severity::kCritical,
           fmt::format("keeps {} closed until its settings are mended: {}", name, channel.why_closed)});
    }
    const auto viewers = sessions_.viewers_by_channel();
    for (const auto& [name, channel] : state_.channels()) {
      const std::string& why_closed = configuration_->channel(name).why_closed;
      if (!why_closed.empty() && !configuration_->channels.contains(name)) {
        status.problems.push_back(
            {Problem::Severity::kCritical,
             fmt::format("keeps {} closed until it has settings of its own: {}", name, why_closed)});
      }
      const auto count = viewers.find(overload::channel_mark(name));
      if (count != viewers.end()) status.channels[name]["viewers"] = static_cast<double>(count->second);
    }
    return status;
  }

  void withdraw_places() override { has_withdrawn_ = true; }

  void command(const Command& command, CommandDone done) override {
    if (command.name != "drain" && command.name != "undrain") return Node::command(command, std::move(done));
    const bool drain = command.name == "drain";
    draining_since_ = drain ? std::optional(draining_since_.value_or(loop_.now())) : std::nullopt;
    log::info(drain ? "draining" : "no longer draining");
    update_overload();
    done(drain ? "draining" : "taking viewers");
  }

 private:
  void add_reserves(NodeStatus& status) const {
    const overload::Vacancy vacancy = sessions_.vacancy();
    int reserved = 0;
    for (const auto& [name, channel] : configuration_->channels) {
      if (channel.reserve.empty()) continue;
      reserved += channel.reserve_percent();
      status.channels[name]["reserve_percent"] = channel.reserve_percent();
      status.channels[name]["reserve_left"] = std::floor(vacancy.held_for(overload::channel_mark(name)));
    }
    if (reserved > 100) {
      status.problems.push_back(
          {Problem::Severity::kWarning,
           fmt::format("cuts each channel's `reserve` in proportion, as they come to {}%", reserved)});
    }
  }

  void configure_redirects(const Fleet& fleet) {
    site_.reconfigure(fleet, configuration_->name, configuration_->site, configuration_->keys.session);
    balancer_.reconfigure(*configuration_);
    reachability_.reconfigure(configuration_->keys.session);
    evacuation_.reconfigure(fleet, *configuration_);
  }

  void add_worker(std::size_t index) {
    Scheduler& home = *ports_.loops[index];
    const auto fetch = [this, &home](const cache::ObjectRef& ref, overload::SessionId excess_of,
                                     const cache::SegmentCache::Done& done) {
      run_on_first_loop(home, [this, &home, ref, excess_of, done] {
        auto hand_back = [&home, done](const Result<VerifiedBody>& body, cache::Lookup lookup) {
          home.post([done, body, lookup] { done(body, lookup); });
        };
        if (excess_of == 0) return segments_.get(ref, std::move(hand_back));
        excess_fills_.get(excess_of, ref, std::move(hand_back));
      });
    };
    const auto observe = [this, &home, index](Observation observation) {
      run_on_first_loop(
          home, [this, index, observation = std::move(observation)] { on_observation(index, observation); });
    };
    const auto hurry_proof = [this, &home] { run_on_first_loop(home, [this] { follower_.hurry_proof(); }); };
    workers_.push_back(std::make_unique<Worker>(
        home, registry_, configuration_,
        Worker::Links{sessions_, shares_, clients_, experience_, balancer_, fetch, segments_.filler().pages(),
                      observe, [this, index] { return ports_.read_totals(index); }, hurry_proof,
                      ports_.session_log}));
  }

  template <class Task>
  void run_on_first_loop(const Scheduler& from, Task task) {
    &from == &loop_ ? task() : loop_.post(std::move(task));
  }

  template <class Message>
  void tell_workers(const Message& message) {
    for (std::size_t index = 1; index < workers_.size(); ++index) {
      workers_[index]->loop().post([message, &worker = *workers_[index]] { message(worker); });
    }
    message(*workers_.front());
  }

  void reconfigure_workers() {
    sessions_.set_reserves(configuration_->reserves());
    tell_workers([configuration = configuration_](Worker& worker) { worker.reconfigure(configuration); });
  }

  void on_refresh(const cache::Refresh& refresh) {
    freshness_.add(refresh.began, refresh.received);
    const bool is_new = refresh.state.position() > state_.position();
    if (is_new) {
      time_publishing(refresh.state);
      state_ = refresh.state;
    }
    // Before the workers get the timeline, so that none serves a paid channel by older rules.
    if (state_.stored_settings().version != configuration_->stored_version) {
      configuration_ = std::make_shared<const Configuration>(configuration_->with(state_.stored_settings()));
      reconfigure_workers();
    }
    segments_.follow(state_);
    cell_.on_refresh();
    withheld_.push_back(refresh);
    pass_on_refreshes();
    if (is_new) prefetch();
  }

  // Likewise for applied settings, which have yet to be written and read.
  void pass_on_refreshes() {
    const Instant now = loop_.now();
    if (!ports_.awaits_settings()) {
      withholds_until_.reset();
    } else if (now < withholds_until_.emplace(withholds_until_.value_or(now + kLongestWaitForSettings))) {
      withheld_timer_ = loop_.after(kSettingsPoll, [this] { pass_on_refreshes(); });
      return;
    }
    for (const cache::Refresh& refresh : std::exchange(withheld_, {}))
      tell_workers([refresh](Worker& worker) { worker.refresh(refresh); });
  }

  void prefetch() {
    for (const cache::ObjectRef& object : watched_.news(state_, loop_.now())) segments_.prefetch(object);
  }

  void time_publishing(const timeline::State& next) {
    const timeline::Site site = next.site(configuration_->site);
    const timeline::Site site_before = state_.site(configuration_->site);
    std::set<std::string> awaiting;
    const timeline::State::Channels& earlier = state_.channels();
    for (std::size_t nth = 0; nth < next.channels().size(); ++nth) {
      const auto& [name, channel] = *next.channels().nth(nth);
      if (nth < earlier.size() && earlier.nth(nth)->second == channel && !awaiting_release_.contains(name))
        continue;
      const timeline::Event& event = channel->newest();
      const timeline::Event* before = state_.event(name, event.id);
      const timeline::Slot* newest = timeline::newest_released(event, site);
      if (newest != timeline::newest_released(event, {})) awaiting.insert(name);
      if (before == nullptr) continue;
      const timeline::Slot* last = timeline::newest_released(*before, site_before);
      if (newest == nullptr || (last != nullptr && last->position == newest->position)) continue;
      last_publish_delay_ =
          std::max<Duration>(0s, loop_.wall_time() - timeline::published_at(event, *newest));
      publish_delay_.Observe(to_seconds(*last_publish_delay_));
    }
    awaiting_release_ = std::move(awaiting);
  }

  void on_observation(std::size_t index, const Observation& observation) {
    const Instant now = loop_.now();
    waiting_[index] = observation.waiting;
    controller_.add(index, observation.usage, now);
    bool newly_watched = false;
    for (const Observation::Demand& demand : observation.demand) newly_watched |= watched_.note(demand, now);
    if (!observation.demand.empty()) asked_at_ = now;
    if (newly_watched) prefetch();
    if (index == 0) update_overload();
  }

  // Once a tick, driven by the first loop's worker.
  void update_overload() {
    const Instant now = loop_.now();
    freshness_.update(now);
    // Fetches that were lost with the timeline need a moment to begin again.
    const bool were_stuck = std::exchange(
        stuck_fills_, segments_.is_stuck() &&
                          (stuck_fills_ || freshness_.fresh_for(cache::SegmentCache::kStuckAfter, now)));
    if (stuck_fills_ && !were_stuck) log::warn("segments do not reach this edge, though its timeline does");
    const bool was_short = decision_.is_short;
    const bool was_strained = decision_.strained;
    decision_ = controller_.decide(situation(), now);
    sessions_.allow(decision_.allowance, now);
    read_ladders(now);
    known_places_.add(decision_, static_cast<double>(sessions_.viewers()), most_bytes_);
    for (std::size_t index = 0; index < workers_.size(); ++index) {
      Worker& worker = *workers_[index];
      const auto apply = [&worker, rates = decision_.rates[index]] { worker.apply_rates(rates); };
      index == 0 ? apply() : worker.loop().post(apply);
    }

    const bool draining = draining_since_ || stuck_fills_;
    std::vector<overload::Destination> backup_sites = evacuation_.update(freshness_);
    if (segments_.filler().rewinds_are_late()) rewinds_late_until_ = now + kLateRewindsCountFor;
    const OverloadActions actions{.overloaded = decision_.excess > 0 || decision_.to_shed > 0,
                                  .draining = draining,
                                  .steady = !draining && freshness_.fresh_for(kSteadyAfter, now) &&
                                            freshness_.is_within(kSteadyWithin, now),
                                  .evacuating = !backup_sites.empty(),
                                  .rewinds_are_late = now < rewinds_late_until_,
                                  .takes_cdn_viewers = !draining && has_room_for_playlists(),
                                  .has_fresh_backup_site = !backup_sites.empty() && evacuation_.has_answers(),
                                  .is_too_full_for_low_latency = decision_.level() > kLowLatencyShare};
    balancer_.set_backup_sites(std::move(backup_sites));
    if (actions.evacuating && !actions_.evacuating)
      log::warn("sending viewers to other sites, as this one is cut off");
    if (std::exchange(actions_, actions) != actions)
      tell_workers([actions](Worker& worker) { worker.apply_actions(actions); });

    if (decision_.to_shed > 0 && now >= std::exchange(shed_at_, now) + overload::kCooldown)
      log::warn("this edge has more viewers than it can serve, and moves some to any site with room");
    const bool were_late = std::exchange(late_fills_, segments_.late());
    if (late_fills_ && !were_late) {
      log::warn("fills are late: a link above this edge is full");
      report(now);
    } else if (decision_.strained && !was_strained) {
      log::warn("viewers are about to stall", {{"limit", to_string(decision_.tightest())}});
      report(now);
    } else if (decision_.is_short && !was_short) {
      log::warn("this edge has more viewers than it can serve", {{"limit", to_string(decision_.tightest())}});
      report(now);
    } else if (now - reported_at_ >= kReportPeriod &&
               (decision_.concerns_the_origins() || late_fills_ || is_lowered())) {
      report(now);
    }
    balancer_.follow(follower_.places(), reachability_, loop_.random(), now);
    // Routers that are cut off with it must not take it for the last edge alive.
    if (!actions_.evacuating) balancer_.report(room(), follower_.places(), now);
    if (balancer_.was_asked_about_cdns()) cdns_needed_at_ = now;
    balancer_.set_cdn_health(
        cdns_.update(*configuration_, now < std::max(asked_at_, cdns_needed_at_) + kLongestReload));
    consider_closing(now);
  }

  void read_ladders(Instant now) {
    if (now < ladders_read_at_ + kLadderPeriod) return;
    ladders_read_at_ = now;
    most_bytes_ = 0;
    for (const auto& [name, channel] : state_.channels()) {
      if (!channel->newest().master) continue;
      for (const timeline::Variant& variant : channel->newest().master->variants)
        most_bytes_ = std::max(most_bytes_, static_cast<double>(variant.bandwidth) / 8);
    }
  }

  bool has_room_for_playlists() const {
    using enum overload::Limit;
    return std::ranges::all_of(std::array{kProcessor, kMemory, kDescriptors}, [&](overload::Limit limit) {
      return decision_.use[static_cast<std::size_t>(limit)] < overload::kAdmissionShare;
    });
  }

  const overload::EdgeListing* own_listing() const {
    if (!configuration_->directory) return nullptr;
    const auto site = configuration_->directory->find(configuration_->site);
    if (site == configuration_->directory->end()) return nullptr;
    const auto self =
        std::ranges::find(site->second.edges, configuration_->name, &overload::EdgeListing::name);
    return self == site->second.edges.end() ? nullptr : &*self;
  }

  // On one machine each edge has a port of its own, so a player that is refused knows of no other.
  bool is_players_only_way() const {
    const overload::EdgeListing* self = own_listing();
    return self != nullptr && self->on_this_machine && configuration_->settings.backup_url.empty();
  }

  // Most players that have been moved go on asking here first. Requests are known only a tick later, but a
  // place is booked before its master is sent.
  bool is_depended_on(Instant now) const {
    return (balancer_.is_moving() || now < asked_at_ + kLongestReload || !sessions_.is_empty()) &&
           is_players_only_way();
  }

  // Routers and other edges may send newcomers here for as long as they believe its last free places.
  bool expects_newcomers(Instant now) const {
    if (draining_since_ && now >= *draining_since_ + follower_.places().lifetime() + kTimeToFollowRedirect)
      return false;
    const overload::EdgeListing* self = own_listing();
    return self != nullptr && self->has_own_name();
  }

  Room room() const {
    if (has_withdrawn_) return {.is_leaving = true};
    // An edge that has met no limit yet is not trusted with more than this.
    const auto count = [](double places) {
      return static_cast<std::size_t>(std::min<double>(places, overload::kMostFree));
    };
    const auto most = static_cast<std::size_t>(configuration_->settings.max_viewers);
    const bool hands_over = draining_since_ && is_players_only_way();
    return {count(sessions_.free_places()),
            count(decision_.spare),
            hands_over ? sessions_.viewers() : count(decision_.excess),
            late_fills_,
            hands_over || (most != 0 && sessions_.viewers() > most),
            count(sessions_.places_worth_waiting_for()),
            sessions_.share_of_redirected_that_play(),
            loop_.now() >= asked_at_ + kUnvisitedAfter,
            {static_cast<std::uint32_t>(sessions_.viewers()), decision_.few_late.viewers > 0},
            sessions_.held_places(),
            draining_since_.has_value(),
            count(decision_.to_shed)};
  }

  overload::Situation situation() const {
    const auto most = static_cast<double>(configuration_->settings.max_viewers);
    return {.vitals = ports_.read_vitals(),
            .viewers = static_cast<double>(sessions_.viewers()),
            .max_viewers = most == 0 ? overload::kUnlimited : most,
            .link_rate = kPayloadShare / 8 *
                         parse_link_rate(configuration_->settings.link_rate).value_or(overload::kUnlimited),
            .most_bytes = most_bytes_,
            .edges_in_site = static_cast<double>(site_.edges_in_site()),
            .room_in_site = static_cast<double>(balancer_.room_in_site()),
            .cannot_move = sessions_.share_that_cannot_move(),
            .newcomers_queue = sessions_.newcomers_queue(loop_.now()),
            .lowered = ceiling().automatic != 0,
            .draining = draining_since_.has_value(),
            .fills_are_stuck = stuck_fills_};
  }

  timeline::Ceiling ceiling() const {
    const auto found = state_.ceilings().find(configuration_->site);
    return found == state_.ceilings().end() ? timeline::Ceiling{} : found->second;
  }

  bool has_lowered_guests_from(const std::string& site) const {
    const auto found = state_.ceilings().find(site);
    return found != state_.ceilings().end() && found->second.automatic != 0;
  }

  // Its own viewers, or any guests.
  bool is_lowered() const {
    return ceiling().automatic != 0 ||
           (!state_.ceilings().empty() &&
            std::ranges::any_of(watched_.guest_sites(configuration_->site),
                                std::bind_front(&RunningEdge::has_lowered_guests_from, this)));
  }

  // Successive reports go round them.
  std::vector<std::string> next_guest_sites() {
    std::vector<std::string> sites = watched_.guest_sites(configuration_->site);
    std::ranges::rotate(sites, std::ranges::upper_bound(sites, last_guest_site_));
    sites.resize(std::min(sites.size(), overload::kMostGuestSites));
    if (!sites.empty()) last_guest_site_ = sites.back();
    return sites;
  }

  std::uint64_t fitting_ceiling(Instant now) const {
    if (!decision_.bits_that_fit) return 0;
    return watched_.ceiling_for(*decision_.bits_that_fit, ceiling().by_operator, state_, now);
  }

  void report(Instant now) {
    reported_at_ = now;
    overload::Report report{
        configuration_->name,         configuration_->site,  decision_.strained || late_fills_,
        watched_.ladder(state_, now), site_.edges_in_site(), late_fills_,
        decision_.is_short,           decision_.is_delayed};
    report.guests_from = next_guest_sites();
    report.ceiling = fitting_ceiling(now);
    if (const auto others = follower_.places().viewers_beside(overload::edge_id(report.edge), now)) {
      report.few_late = decision_.few_late;
      report.site_viewers = *others + sessions_.viewers();
    }
    follower_.report(std::move(report));
  }

  void consider_closing(Instant now) {
    // Players that follow content steering are given the time to move by themselves.
    const Duration notice = configuration_->settings.backup_url.empty() ? 0s : kSteeringNotice;
    CloseReason reason = CloseReason::kNone;
    if (draining_since_ && now - *draining_since_ >= notice && !is_depended_on(now) &&
        !expects_newcomers(now))
      reason = CloseReason::kDrained;
    if (reason == CloseReason::kNone && (stuck_fills_ || freshness_.stale_for(kCutOffAfter, now)))
      reason = CloseReason::kCutOff;
    const CloseReason close_reason = site_.update(reason, freshness_.hears_parent(now));
    if (std::exchange(close_reason_, close_reason) == close_reason) return;
    if (close_reason == CloseReason::kNone) {
      log::info("opening the viewers' port");
    } else {
      log::warn("closing the viewers' port",
                {{"reason", close_reason == CloseReason::kDrained ? "drained" : "cut off"}});
    }
    ports_.set_ports_closed(close_reason);
  }

  EdgeStatus edge_status() const {
    EdgeStatus status{
        .decision = decision_,
        .places = known_places_.places(),
        .limit = known_places_.limit(),
        .viewers = sessions_.viewers(),
        .max_viewers = configuration_->settings.max_viewers,
        .position = state_.position(),
        .refresh_error = follower_.last_error(),
        .fills_are_stuck = stuck_fills_,
        .publish_delay = last_publish_delay_,
        .ceiling = ceiling().in_force(),
        .viewers_above_ceiling = watched_.viewers_above(ceiling().in_force(), state_, loop_.now()),
        .refusing = sessions_.refuses(loop_.now()),
        .draining = draining_since_.has_value(),
        .is_depended_on = is_depended_on(loop_.now()),
        .expects_newcomers = expects_newcomers(loop_.now()),
        .close_reason = close_reason_,
        .evacuating = actions_.evacuating,
        .failed_cdns = cdns_.failed()};
    if (const auto began = freshness_.newest_began()) status.refresh_age = loop_.now() - *began;
    for (const std::size_t waiting : waiting_) status.waiting += waiting;
    return status;
  }

  Ports ports_;
  Scheduler& loop_;
  metrics::Registry& registry_;
  metrics::Histogram& publish_delay_;
  std::shared_ptr<const Configuration> configuration_;

  cache::Follower follower_;
  cache::SegmentCache segments_;
  ExcessFills excess_fills_{*ports_.loops.front(), segments_.filler()};
  cache::CellServer cell_;
  bool late_fills_ = false;
  bool stuck_fills_ = false;
  Instant rewinds_late_until_ = Instant::min();
  timeline::State state_;                 // The newest.
  std::vector<cache::Refresh> withheld_;  // From the workers.
  std::optional<Instant> withholds_until_;
  Handle withheld_timer_;
  Freshness freshness_;
  WatchList watched_;
  std::set<std::string> awaiting_release_;  // The channels with slots that this site has yet to be given.
  std::optional<Duration> last_publish_delay_;

  overload::SessionTable sessions_;
  overload::FairShare shares_;
  ClientTable clients_;
  Experience experience_{registry_};
  Balancer balancer_;
  overload::Controller controller_;
  overload::Decision decision_;
  overload::KnownPlaces known_places_{ports_.loops.size()};
  double most_bytes_ = 0;  // A second, of any rendition.
  Instant ladders_read_at_ = Instant::min();
  OverloadActions actions_;
  Instant reported_at_;
  Instant shed_at_ = Instant::min();
  std::string last_guest_site_;

  SiteWatch site_;
  Reachability reachability_{loop_, ports_.neighbours, balancer_.dispatcher(),
                             Reachability::Asks::kWhereViewersWereSent};
  Evacuation evacuation_{loop_, ports_.neighbours, balancer_.dispatcher()};
  CdnWatch cdns_{loop_, ports_.neighbours};
  Instant cdns_needed_at_ = Instant::min();
  bool has_withdrawn_ = false;
  std::optional<Instant> draining_since_;
  Instant asked_at_ = Instant::min();  // For a media playlist.
  CloseReason close_reason_ = CloseReason::kNone;

  std::vector<std::size_t> waiting_;  // Requests, by loop.
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace

std::unique_ptr<Edge> Edge::start(Ports ports, const Fleet& fleet, Configuration configuration,
                                  metrics::Registry& registry) {
  return std::make_unique<RunningEdge>(std::move(ports), fleet, std::move(configuration), registry);
}

}  // namespace tidewave::edge
