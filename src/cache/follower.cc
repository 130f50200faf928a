#include "cache/follower.h"

#include <algorithm>

#include "cache/ranking.h"

namespace tidewave::cache {
namespace {

constexpr std::size_t kPolledShields = 2;
// A shield is replaced when it has been silent for this long, or its own refresh is this old.
constexpr Duration kUsefulFor = 400ms;
// Looking for a shield may cost both sides a TLS handshake, and a fleet that searched flat out would keep the
// shields too busy to answer. So a search moves on only this often, apart from one sprint through the list,
// which has to be earned again by a spell of good service.
constexpr std::uint64_t kTicksPerSearchStep = 10;
constexpr double kSprintEarnedPerTick = 0.25;
// This often an edge that had to move tries its own two shields again, so that the load evens out.
constexpr std::uint64_t kTicksBetweenVisits = 20;

const metrics::CounterDef kFailures{"tidewave_edge_refresh_failures_total",
                                    "Polls of a shield that failed or were refused."};

}  // namespace

Follower::Follower(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics, const Fleet& fleet,
                   std::string edge_name, Refreshed refreshed)
    : scheduler_(scheduler),
      transport_(transport),
      name_(std::move(edge_name)),
      refreshed_(std::move(refreshed)),
      replica_(scheduler, transport, metrics),
      failures_(metrics.counter(kFailures)) {
  reconfigure(fleet);
  timer_ = scheduler_.after(0us, [this] { tick(); });
}

void Follower::reconfigure(const Fleet& fleet) {
  cluster_id_ = fleet.cluster_id;
  auto before = std::exchange(shields_, {});
  const Ranking ranking(fleet.shields);
  for (const Member* member : ranking.order(hash_name(name_))) {
    const auto same = std::ranges::find_if(
        before, [&](const auto& shield) { return shield && shield->line.parent() == *member; });
    shields_.push_back(same != before.end() ? std::move(*same)
                                            : std::make_unique<Shield>(scheduler_, transport_, *member));
  }
}

void Follower::tick() {
  timer_ = scheduler_.after(kRefreshInterval, [this] { tick(); });
  Query query{cluster_id_, name_, replica_.state().position(), replica_.state().chain()};
  if (report_) query.reports.push_back(*std::exchange(report_, std::nullopt));
  const Call call = to_call(query);
  for (Shield* shield : choose(scheduler_.now())) {
    shield->line.ask(
        call, [this, shield](const Result<Reply>& reply, Instant sent) { on_reply(*shield, reply, sent); });
  }
}

// The two most preferred shields that are useful. The search fills any place left open.
std::vector<Follower::Shield*> Follower::choose(Instant now) {
  const std::size_t places = std::min(kPolledShields, shields_.size());
  std::vector<Shield*> chosen;
  const auto add = [&](std::size_t index) {
    Shield* shield = shields_[index % shields_.size()].get();
    if (std::ranges::find(chosen, shield) == chosen.end()) chosen.push_back(shield);
  };
  for (std::size_t i = 0; i < shields_.size() && chosen.size() < places; ++i) {
    if (now < shields_[i]->useful_until) add(i);
  }
  ++ticks_;
  if (search_moves_on(!chosen.empty())) search_at_ += places - chosen.size();
  for (std::size_t i = search_at_; chosen.size() < places; ++i) add(i);
  if (ticks_ % kTicksBetweenVisits == 0) {
    for (std::size_t home = 0; home < places; ++home) add(home);
  }
  return chosen;
}

bool Follower::search_moves_on(bool served) {
  const double whole_list = static_cast<double>(shields_.size()) / kPolledShields + 1;
  if (served) {
    sprint_ticks_ = std::min(sprint_ticks_ + kSprintEarnedPerTick, whole_list);
  } else if (sprint_ticks_ >= 1) {
    --sprint_ticks_;
    return true;
  }
  return ticks_ % kTicksPerSearchStep == 0;
}

void Follower::on_reply(Shield& shield, const Result<Reply>& reply, Instant sent) {
  const Instant received = scheduler_.now();
  const Member& parent = shield.line.parent();
  const Result<> absorbed = reply ? replica_.absorb(reply->update, parent.address) : fail(reply.error());
  if (!absorbed) {
    shield.useful_until = Instant::min();
    last_error_ = fmt::format("{}: {}", parent.name, absorbed.error().message);
    failures_.Increment();
    return;
  }
  if (reply->age < kUsefulFor) shield.useful_until = received + kUsefulFor;

  const timeline::State* state = replica_.at(reply->update.position);
  if (state == nullptr) return;
  // The age was taken at some time after the query left, so counting back from then errs on the safe side.
  // It was also taken on another clock, whose error grows with it.
  const Instant began = sent - allowing_for_slew(reply->age);
  if (began > newest_began_) {
    newest_began_ = began;
    last_heard_ = parent.name;
  }
  refreshed_({*state, began, received});
}

}  // namespace tidewave::cache
