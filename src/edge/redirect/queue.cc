#include "edge/redirect/queue.h"

#include <fmt/compile.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "base/digest.h"
#include "edge/auth/networks.h"

namespace tidewave::edge {
namespace {

const metrics::GaugeDef kQueued{
    "tidewave_queued_newcomers",
    "Newcomers in this edge's or router's queue, for whom it keeps the next places."};

// Zero if it has none, or if this router has left its token to the edges.
std::uint64_t account_in_queue(const Join& join) {
  return join.claims && !join.claims->subject.empty() ? Digest::of(join.claims->subject).prefix() : 0;
}

double all_tiers(const auto& counts) {
  return std::accumulate(counts.begin(), counts.end(), 0.0);
}

// For the area and reserve of `probe`. It is set against the whole fleet's places, and not this router's
// share, so that an edge refuses nobody while the queue would leave a place over.
std::optional<overload::Cutoff> cutoff_for(overload::Waiter probe, const overload::AreaVacancy& vacancy,
                                           overload::WaitingList& list, Instant now) {
  constexpr std::int64_t kLatestMs = std::int64_t{1} << 42;  // In the year 2109.
  const std::size_t waiting = list.size();
  if (vacancy.sharers * vacancy.total().room_for(probe.reserve) > static_cast<double>(waiting))
    return std::nullopt;
  const auto has_place = [&](std::int64_t arrived_ms) {
    probe.arrived = WallTime(std::chrono::milliseconds(arrived_ms));
    return !list.is_behind(probe, vacancy, now, vacancy.sharers);
  };
  for (probe.tier = overload::kHighestTier; probe.tier >= 0; --probe.tier) {
    if (has_place(kLatestMs)) continue;
    std::int64_t first = 0;
    for (std::int64_t step = kLatestMs / 2; step > 0; step /= 2)
      first += has_place(first + step - 1) ? step : 0;
    return overload::Cutoff{.reserve = probe.reserve,
                            .tier = static_cast<std::uint32_t>(probe.tier),
                            .arrived_ms = static_cast<std::uint64_t>(first),
                            .waiting = static_cast<std::uint32_t>(waiting)};
  }
  return std::nullopt;
}

}  // namespace

Queue::Queue(Scheduler& loop, Balancer& balancer, std::shared_ptr<const Configuration> configuration)
    : loop_(loop),
      balancer_(balancer),
      configuration_(std::move(configuration)),
      tickets_(configuration_->keys.session) {}

void Queue::reconfigure(std::shared_ptr<const Configuration> configuration) {
  configuration_ = std::move(configuration);
  tickets_ = QueueTickets(configuration_->keys.session);
}

// It gets its id only if it needs one.
QueueTicket Queue::new_ticket() const {
  return {.arrived = loop_.wall_time()};
}

QueuePlace Queue::read_place(const http::Request& request, std::string_view channel) const {
  const auto text = request.query("queue");
  if (!text) return {new_ticket()};
  const std::optional<QueueTicket> brought = tickets_.read(channel, *text, loop_.wall_time());
  return {.ticket = brought.value_or(new_ticket()),
          .was_brought = brought.has_value(),
          .comes_back = true,
          .asks_again = brought && request.query("again").has_value()};
}

overload::Waiter Queue::waiter_of(const Join& join) const {
  const std::uint64_t account = account_in_queue(join);
  return {.id = join.place.ticket.id,
          .tier = join.claims ? join.claims->tier : 0,
          .arrived = join.place.ticket.arrived,
          .client = account != 0 ? account : subscriber_of(join.client),
          .reserve = configuration_->channel(join.channel).reserve.empty()
                         ? 0
                         : overload::channel_mark(join.channel),
          .area = balancer_.dispatcher().area_of(join.client),
          .address = join.client};
}

void Queue::check_owner(Join& join) const {
  const std::uint64_t owner = join.place.ticket.account;
  if (join.claims && owner != 0 && owner != account_in_queue(join))
    join.place = {.ticket = new_ticket(), .comes_back = true};
}

// One who has been redirected has had its turn.
bool Queue::is_behind_at_routers(const Join& join, const overload::SessionTable& own) const {
  const auto cutoffs = join.has_passed_a_queue() ? nullptr : balancer_.cutoffs();
  if (!cutoffs) return false;
  const auto site = configuration_->directory->find(configuration_->site);
  if (site == configuration_->directory->end()) return false;
  const overload::SiteSettings& settings = site->second.settings;
  const auto self = std::ranges::find(site->second.edges, configuration_->name, &overload::EdgeListing::name);
  // Routers can send nobody here.
  if (settings.url.empty() && (self == site->second.edges.end() || !self->has_own_name())) return false;

  const overload::Waiter waiter = waiter_of(join);
  const overload::Vacancy here = own.vacancy();
  const overload::AreaVacancy area = balancer_.dispatcher().vacancy_for(join.client);
  // Whoever is behind is not redirected either, so its reserve counts wherever that is vacant.
  const bool has_reserve = here.held_for(waiter.reserve) + area.total().held_for(waiter.reserve) > 0;
  const auto is_kept_from = [&](const std::string& places) {
    return cutoffs->keeps_out(places, has_reserve ? waiter.reserve : 0, waiter.tier, waiter.arrived,
                              here.room_for(waiter.reserve), loop_.now());
  };
  // A site's own cutoff is not for one who could go to shared sites that have room.
  const bool is_kept_from_site = is_kept_from(site->first);
  if (is_kept_from_site && (area.is_confined || balancer_.dispatcher().has_confined_home(join.client)))
    return true;
  if (settings.exclusive)
    return is_kept_from_site && (area.common.room_for(waiter.reserve) == 0 || is_kept_from(""));
  // The queue for the shared sites is not for one whose own have room.
  return is_kept_from("") && (area.is_confined || area.own.room_for(waiter.reserve) == 0);
}

Queue::Standing Queue::standing_of(Join& join, const overload::SessionTable* own) {
  overload::WaitingList& list = balancer_.waiting_list();
  const Instant now = loop_.now();
  check_owner(join);
  if (QueuePlace& place = join.place;
      place.was_brought && list.is_spent(place.ticket.id, place.ticket.issue, now))
    place = {.ticket = new_ticket(), .comes_back = true};
  if (own != nullptr && is_behind_at_routers(join, *own)) return Standing::kBehind;
  if (list.is_empty()) return Standing::kMayGo;
  overload::AreaVacancy vacancy = balancer_.dispatcher().vacancy_for(join.client);
  if (own != nullptr) vacancy.common.add(own->vacancy());
  overload::Waiter waiter = waiter_of(join);
  // Of those who came at the same instant, it is the last.
  if (waiter.id == 0) waiter.id = ~std::uint64_t{0};
  if (!list.is_behind(waiter, vacancy, now)) return Standing::kMayGo;
  const bool may_wait = vacancy.sharers > 1 && vacancy.total().room_for(waiter.reserve) > 0 &&
                        !list.is_behind(waiter, vacancy, now, vacancy.sharers);
  return may_wait ? Standing::kMayWait : Standing::kBehind;
}

void Queue::hold(Join& join) {
  if (!join.has_rank()) return;
  if (join.place.ticket.id == 0) join.place.ticket.id = loop_.random();
  join.place.is_left_out = !balancer_.waiting_list().hold(waiter_of(join), loop_.now());
}

void Queue::serve(const Join& join, bool is_elsewhere) {
  const QueueTicket& ticket = join.place.ticket;
  if (ticket.id == 0) return;
  overload::WaitingList& list = balancer_.waiting_list();
  list.serve(waiter_of(join), is_elsewhere, loop_.now());
  if (join.place.was_brought) list.spend(ticket.id, ticket.issue, loop_.now());
}

std::string Queue::refuse(const Join& join, Duration retry_after) {
  QueueTicket ticket = join.place.ticket;
  if (ticket.id == 0) ticket.id = loop_.random();
  if (const std::uint64_t account = account_in_queue(join); account != 0) ticket.account = account;
  overload::WaitingList& list = balancer_.waiting_list();
  if (join.place.comes_back && !join.grant.is_valid) {
    overload::Waiter waiter = waiter_of(join);
    waiter.id = ticket.id;
    retry_after = list.defer(waiter, loop_.now());
  }
  // It will go back to the node that sent it here, where it was at the front and has spent its ticket.
  if (join.place.comes_back && join.grant.is_valid) {
    ++ticket.issue;
    retry_after = 2s;
  }
  return fmt::format(FMT_COMPILE("Retry-After: {}\r\nTidewave-Queue: {}\r\nConnection: close\r\n"),
                     retry_after / 1s, tickets_.write(join.channel, ticket, loop_.wall_time()));
}

std::vector<overload::Cutoff> find_cutoffs(Balancer& balancer, Instant now) {
  overload::WaitingList& list = balancer.waiting_list();
  if (list.is_empty()) return {};
  const overload::Dispatcher& dispatcher = balancer.dispatcher();
  // Each line also competes for the open places, and for those of the shared sites.
  std::map<std::pair<std::uint64_t, overload::ChannelMark>, IpAddress> kinds;
  std::map<overload::ChannelMark, std::optional<overload::Cutoff>> shared;
  for (const overload::Waiter& waiter : list.one_of_each_line(now)) {
    for (const overload::ChannelMark reserve : {waiter.reserve, overload::ChannelMark{0}}) {
      shared.try_emplace(reserve);
      if (waiter.area != 0) kinds.try_emplace({waiter.area, reserve}, waiter.address);
    }
  }
  std::vector<overload::Cutoff> cutoffs;
  for (auto& [reserve, cutoff] : shared) {
    cutoff = cutoff_for({.reserve = reserve}, dispatcher.shared_vacancy(), list, now);
    if (cutoff) cutoffs.push_back(*cutoff);
  }
  for (const auto& [kind, address] : kinds) {
    const auto& [area, reserve] = kind;
    overload::AreaVacancy vacancy = dispatcher.vacancy_for(address);
    const std::optional<overload::Cutoff>& elsewhere = shared.at(reserve);
    // Shared sites that are full have no cutoff until somebody waits for them alone.
    if (!vacancy.is_confined && !elsewhere && vacancy.common.room_for(reserve) > 0) continue;
    // With the shared places, each area's search would visit all the others.
    vacancy.common = {};
    auto cutoff = cutoff_for({.reserve = reserve, .area = area}, vacancy, list, now);
    if (!cutoff) continue;
    if (!vacancy.is_confined && elsewhere && cutoff->rank() < elsewhere->rank()) cutoff = elsewhere;
    for (std::string& site : dispatcher.sites_of_area(address))
      cutoffs.emplace_back(*cutoff).site = std::move(site);
  }
  return cutoffs;
}

void add_queue_figures(overload::WaitingList& list, Instant now, NodeStatus::Figures& figures) {
  const auto counts = list.count(now);
  figures["queued"] = all_tiers(counts);
  for (std::size_t tier = 1; tier < counts.size(); ++tier) {
    if (counts[tier] > 0) figures[fmt::format("queued_tier:{}", tier)] = static_cast<double>(counts[tier]);
  }
}

void set_queue_gauge(overload::WaitingList& list, Instant now, metrics::Registry& registry) {
  registry.gauge(kQueued).Set(all_tiers(list.count(now)));
}

}  // namespace tidewave::edge
