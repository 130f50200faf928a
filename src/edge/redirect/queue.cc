#include "edge/redirect/queue.h"

#include <fmt/compile.h>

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
          .area = balancer_.dispatcher().area_of(join.client)};
}

void Queue::check_owner(Join& join) const {
  const std::uint64_t owner = join.place.ticket.account;
  if (join.claims && owner != 0 && owner != account_in_queue(join))
    join.place = {.ticket = new_ticket(), .comes_back = true};
}

Queue::Standing Queue::standing_of(Join& join, const overload::SessionTable* own) {
  overload::WaitingList& list = balancer_.waiting_list();
  const Instant now = loop_.now();
  check_owner(join);
  if (QueuePlace& place = join.place;
      place.was_brought && list.is_spent(place.ticket.id, place.ticket.issue, now))
    place = {.ticket = new_ticket(), .comes_back = true};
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
