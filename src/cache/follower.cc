#include "cache/follower.h"

#include <algorithm>
#include <cmath>

#include "cache/ranking.h"

namespace tidewave::cache {
namespace {

constexpr std::size_t kPolledShields = 2;
// A shield is replaced when it has been silent for this long, or its own refresh is this old.
constexpr Duration kUsefulFor = 400ms;
// An edge is live as soon as it can reach one shield, and then has 4 s to list and fetch a segment. So
// however long a search has failed, it passes every shield in this time.
constexpr Duration kSlowestLap = 2500ms;
// In shields a tick. One shield is enough to be served, so the search for a second takes its time.
constexpr double kLeisurelyPace = 0.1;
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
  search_at_ = 0;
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
  const double pace = search_pace(!chosen.empty());
  if (chosen.size() < places) {
    const std::size_t width = std::clamp(static_cast<std::size_t>(std::ceil(pace)), places, shields_.size());
    for (auto i = static_cast<std::size_t>(search_at_); chosen.size() < width; ++i) add(i);
    search_at_ += pace;
  }
  if (++ticks_ % kTicksBetweenVisits == 0) {
    for (std::size_t home = 0; home < places; ++home) add(home);
  }
  return chosen;
}

// The first lap after losing the last shield is run at the full rate of polls. Later ones are slower, since
// the shields may be silent because they are too busy.
double Follower::search_pace(bool served) {
  const auto lap = static_cast<double>(shields_.size());
  if (served) {
    sprint_left_ = lap + kPolledShields;
    return kLeisurelyPace;
  }
  const double steady = std::max(kLeisurelyPace, lap / (kSlowestLap / kRefreshInterval));
  if (sprint_left_ <= 0) return steady;
  sprint_left_ -= kPolledShields;
  return std::max<double>(steady, kPolledShields);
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
