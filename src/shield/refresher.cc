#include "shield/refresher.h"

#include <algorithm>

#include "base/log.h"

namespace tidewave::shield {
namespace {

constexpr Duration kShortestInterval = 10ms;
constexpr std::size_t kMaxOpenRounds = 256;
// More than can be under way when this shield is paused.
constexpr std::size_t kRoundTripsKept = 32;
constexpr std::size_t kMaxReports = 4096;
// An origin whose answers are this far behind another's is passed over for kSuspectFor.
constexpr Duration kLaggingBy = 140ms;
constexpr Duration kSuspectFor = 2s;

}  // namespace

std::optional<timeline::Position> Refresher::Round::floor() const {
  if (accepted.size() < 2) return std::nullopt;
  std::vector<timeline::Position> sorted = accepted;
  std::ranges::sort(sorted);
  return sorted[1];
}

Refresher::Refresher(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics,
                     const Fleet& fleet, std::string shield_name, Advanced advanced)
    : scheduler_(scheduler),
      transport_(transport),
      name_(std::move(shield_name)),
      advanced_(std::move(advanced)),
      replica_(scheduler, transport, metrics, std::bind_front(&Refresher::on_step, this)),
      last_start_(scheduler.now()) {
  reconfigure(fleet);
  timer_ = scheduler_.after(0us, [this] { start_round(); });
}

void Refresher::reconfigure(const Fleet& fleet) {
  cluster_id_ = fleet.cluster_id;
  places_.reconfigure(fleet);
  origins_.resize(fleet.origins.size());
  for (std::size_t i = 0; i < origins_.size(); ++i) {
    if (origins_[i].poller && origins_[i].poller->parent() == fleet.origins[i]) continue;
    origins_[i] = {std::make_unique<cache::Poller>(scheduler_, transport_, fleet.origins[i])};
  }
}

std::optional<Duration> Refresher::age() const {
  if (!began_ || *began_ <= freezes_.last_thaw()) return std::nullopt;
  return scheduler_.now() - *began_;
}

bool Refresher::cut_off() const {
  return age().value_or(Duration::max()) > cache::kCutOffAge;
}

void Refresher::hurry() {
  const Duration wait = last_start_ + kShortestInterval - scheduler_.now();
  if (wait <= 0us) return start_round();
  timer_ = scheduler_.after(wait, [this] { start_round(); });
}

void Refresher::pass_on(overload::Report report) {
  if (reports_.size() >= kMaxReports) return;
  const std::string edge = report.edge;
  reports_[edge] = std::move(report);
}

void Refresher::pass_on_ready(const std::string& site, const cache::Ready& ready) {
  ready_[site].add(ready, state());
  // Every moment counts for a site that the origins are waiting for.
  cache::Ready& told = told_ready_[site];
  const cache::Ready before = told;
  told.add(ready, state());
  told.limit_to(state().position());
  if (told != before) hurry();
}

bool Refresher::suspect(std::size_t origin) const {
  return scheduler_.now() < origins_[origin].suspect_until;
}

Duration Refresher::round_trip() const {
  return round_trips_.empty() ? 0s : std::ranges::min(round_trips_);
}

std::vector<std::string> Refresher::errors() const {
  std::vector<std::string> errors;
  for (const Origin& origin : origins_) {
    if (!origin.error.empty())
      errors.push_back(fmt::format("{}: {}", origin.poller->parent().name, origin.error));
  }
  if (lost_history_) errors.push_back("a majority of origins: " + lost_history_->message);
  return errors;
}

void Refresher::start_round() {
  timer_ = scheduler_.after(cache::kRefreshInterval, [this] { start_round(); });
  freezes_.last_thaw();  // So that a thaw is dated to within a round.
  last_start_ = scheduler_.now();
  note_laggards(last_start_);
  const std::uint64_t round = ++rounds_started_;
  open_rounds_[round] = {last_start_, state().position()};
  if (open_rounds_.size() > kMaxOpenRounds) open_rounds_.erase(open_rounds_.begin());

  cache::Query query = replica_.query(cluster_id_, name_);
  for (auto& [edge, report] : std::exchange(reports_, {})) query.reports.push_back(std::move(report));
  query.ready = std::exchange(ready_, {});
  query.places = places_.ask(last_start_);
  const Call call = cache::to_call(query);
  for (std::size_t i = 0; i < origins_.size(); ++i) {
    origins_[i].poller->ask(call, std::bind_front(&Refresher::on_reply, this, i, round));
  }
}

void Refresher::on_reply(std::size_t index, std::uint64_t round, const Result<cache::Reply>& reply,
                         Instant sent) {
  Origin& origin = origins_[index];
  const Member& member = origin.poller->parent();
  const Result<> absorbed = reply ? replica_.absorb(reply->update, member.address) : fail(reply.error());
  if (absorbed) {
    places_.hear(reply->places, scheduler_.now());
    if (!std::exchange(origin.error, {}).empty())
      log::info("an origin answers again", {{"origin", member.name}});
    round_trips_.push_back(scheduler_.now() - sent);
    if (round_trips_.size() > kRoundTripsKept) round_trips_.pop_front();
    origin.answered_round = std::max(origin.answered_round, sent);
    if (const auto open = open_rounds_.find(round); open != open_rounds_.end()) {
      open->second.accepted.push_back(reply->accepted);
    }
  } else if (sent > origin.answered_round) {
    origin.suspect_until = scheduler_.now() + kSuspectFor;
    if (std::exchange(origin.error, absorbed.error().message).empty()) {
      log::warn("an origin gives no refresh", {{"origin", member.name}, {"reason", origin.error}});
    }
  }
  complete_rounds();
  if (!new_entries_.empty()) advanced_(std::exchange(new_entries_, {}));
}

void Refresher::on_step(const std::optional<Bytes>& entry, const timeline::State& state) {
  if (entry) {
    feed_.append(*entry, state);
    new_entries_.push_back(*entry);
    return;
  }
  feed_.reset(state);
  complete_rounds();
  advanced_({});
}

void Refresher::complete_rounds() {
  for (auto round = open_rounds_.rbegin(); round != open_rounds_.rend(); ++round) {
    const auto floor = round->second.floor();
    if (!floor || *floor > state().position()) continue;
    // This detects lost history even when the origins are too far behind for their chain to be compared.
    if (const timeline::Position known = round->second.known; *floor < known) {
      lost_history_ = replica_.refuse_fork(fmt::format("it ends at entry {}, before {}", *floor, known));
    } else {
      lost_history_.reset();
      began_ = round->second.began;
    }
    open_rounds_.erase(open_rounds_.begin(), round.base());
    return;
  }
}

void Refresher::note_laggards(Instant now) {
  Instant newest = Instant::min();
  for (const Origin& origin : origins_) newest = std::max(newest, origin.answered_round);
  for (Origin& origin : origins_) {
    if (origin.answered_round + kLaggingBy < newest) origin.suspect_until = now + kSuspectFor;
  }
}

}  // namespace tidewave::shield
