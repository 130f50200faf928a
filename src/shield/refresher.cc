#include "shield/refresher.h"

#include <algorithm>

#include "base/log.h"

namespace tidewave::shield {
namespace {

constexpr std::size_t kMostUncommitted = 256;
// More than can be under way when this shield is paused.
constexpr std::size_t kRoundTripsKept = 11;  // For each origin.
constexpr std::size_t kMaxReports = 4096;
// An origin whose answers are this far behind another's is passed over for kSuspectFor.
constexpr Duration kLaggingBy = 140ms;
constexpr Duration kSuspectFor = 2s;

}  // namespace

Refresher::Refresher(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics,
                     const Fleet& fleet, std::string shield_name, Advanced advanced,
                     std::function<void()> announced)
    : scheduler_(scheduler),
      transport_(transport),
      name_(std::move(shield_name)),
      advanced_(std::move(advanced)),
      announced_(std::move(announced)),
      replica_(scheduler, transport, metrics, std::bind_front(&Refresher::on_step, this)) {
  feed_.sign_with(transport_);
  reconfigure(fleet);
  timer_ = scheduler_.after(0us, [this] { probe_origins(); });
}

void Refresher::reconfigure(const Fleet& fleet) {
  cluster_id_ = fleet.cluster_id;
  places_.reconfigure(fleet);
  origins_.resize(fleet.origins.size());
  for (std::size_t i = 0; i < origins_.size(); ++i) {
    if (origins_[i].link && origins_[i].link->parent() == fleet.origins[i]) continue;
    origins_[i] = {std::make_unique<cache::Subscription>(scheduler_, transport_, fleet.origins[i],
                                                         std::bind_front(&Refresher::on_frame, this, i))};
  }
}

std::optional<Duration> Refresher::age() const {
  if (marked_at_ <= freezes_.last_thaw()) return std::nullopt;
  return scheduler_.now() - marked_at_;
}

std::optional<cache::FreshnessMark> Refresher::mark() const {
  return age() ? std::optional(cache::FreshnessMark{.at = marked_at_, .proven = proven_}) : std::nullopt;
}

bool Refresher::cut_off() const {
  return age().value_or(Duration::max()) > cache::kCutOffAge;
}

void Refresher::pass_on(overload::Report report) {
  if (reports_.size() >= kMaxReports) return;
  const std::string edge = report.edge;
  reports_[edge] = std::move(report);
  hurry();
}

void Refresher::pass_on_ready(const std::string& site, const cache::Ready& ready) {
  cache::ReadyNews::Positions positions{state().position(), state().position()};
  for (const Origin& origin : origins_) {
    if (origin.error.empty()) positions.of_last_origin = std::min(positions.of_last_origin, origin.position);
  }
  // Every moment counts for a site that the origins are waiting for.
  if (ready_.hear(site, ready, state(), positions, scheduler_.now())) hurry();
}

bool Refresher::suspect(std::size_t origin) const {
  return scheduler_.now() < origins_[origin].suspect_until;
}

std::ranges::min_max_result<Duration> Refresher::round_trips() const {
  std::vector<Duration> quickest;
  for (const Origin& origin : origins_) {
    if (!origin.round_trips.empty()) quickest.push_back(std::ranges::min(origin.round_trips));
  }
  if (quickest.empty()) return {};
  return std::ranges::minmax(quickest);
}

std::vector<std::string> Refresher::errors() const {
  std::vector<std::string> errors;
  for (const Origin& origin : origins_) {
    if (!origin.error.empty())
      errors.push_back(fmt::format("{}: {}", origin.link->parent().name, origin.error));
  }
  if (lost_history_) errors.push_back("a majority of origins: " + lost_history_->message);
  return errors;
}

void Refresher::probe_origins() {
  timer_ = scheduler_.after(cache::kMarkInterval, [this] { probe_origins(); });
  freezes_.last_thaw();  // So that a thaw is dated before this probe.
  const Instant now = scheduler_.now();
  note_laggards(now);

  cache::Query query = replica_.query(cluster_id_, name_);
  for (auto& [edge, report] : std::exchange(reports_, {})) query.reports.push_back(std::move(report));
  query.ready = ready_.take();
  query.wants_announced = cache::kAllChannels;
  query.places = places_.ask(now);
  for (Origin& origin : origins_) {
    query.wants_backlog = replica_.takes_backlog_from(origin.link->parent().address);
    origin.link->probe(query, origin.error.empty());
  }
}

void Refresher::on_frame(std::size_t index, const Result<cache::Frame>& frame) {
  Origin& origin = origins_[index];
  const Member& member = origin.link->parent();
  const Result<> absorbed =
      frame ? replica_.absorb(frame->reply.update, member.address) : fail(frame.error());
  if (absorbed) {
    origin.position = frame->reply.update.position;
    places_.hear(frame->reply.places, frame->received);
    if (!std::exchange(origin.error, {}).empty())
      log::info("an origin answers again", {{"origin", member.name}});
    if (frame->is_first_echo) origin.round_trips.push_back(frame->round_trip);
    if (origin.round_trips.size() > kRoundTripsKept) origin.round_trips.pop_front();
    if (frame->marked_at > origin.heard_up_to) {
      origin.heard_up_to = frame->marked_at;
      origin.uncommitted.push_back({frame->reply.accepted, frame->marked_at, frame->known, frame->proven});
      if (origin.uncommitted.size() > kMostUncommitted) origin.uncommitted.pop_front();
    }
  } else {
    if (frame) origin.link->hang_up();
    origin.uncommitted.clear();
    origin.round_trips.clear();
    origin.suspect_until = scheduler_.now() + kSuspectFor;
    if (std::exchange(origin.error, absorbed.error().message).empty()) {
      log::warn("an origin gives no refresh", {{"origin", member.name}, {"reason", origin.error}});
    }
  }
  make_mark();
  if (absorbed) hear_announcements(index, *frame);
  if (new_entries_.empty() || !frame) return;
  const bool has_caught_up = frame->reply.update.position == state().position();
  advanced_(has_caught_up ? std::exchange(new_entries_, {}) : std::deque<Bytes>());
}

void Refresher::hear_announcements(std::size_t origin, const cache::Frame& frame) {
  for (const cache::Announced& heard : frame.reply.announced) {
    if (heard.origin != origin || !announcements_.add(heard, frame.received)) continue;
    server_.on_entries();
    announced_();
  }
}

void Refresher::on_step(const std::optional<Bytes>& entry, const timeline::State& state) {
  server_.on_entries();
  if (entry) {
    feed_.append(*entry, state);
    new_entries_.push_back(*entry);
    if (new_entries_.size() > cache::LogPublisher::kFewEntries) new_entries_.pop_front();
    return;
  }
  feed_.reset(state);
  make_mark();
  advanced_({});
}

void Refresher::make_mark() {
  std::vector<Accepted> newest;
  for (Origin& origin : origins_) {
    const auto is_reached = [this](const Accepted& one) { return one.position <= state().position(); };
    const auto reached = std::find_if(origin.uncommitted.rbegin(), origin.uncommitted.rend(), is_reached);
    if (reached != origin.uncommitted.rend()) origin.committed = *reached;
    origin.uncommitted.erase(origin.uncommitted.begin(), reached.base());
    newest.push_back(origin.committed);
  }
  if (newest.size() < 2) return;
  std::ranges::stable_sort(newest, std::greater(), &Accepted::at);
  const Accepted& second = newest[1];
  if (second.at <= judged_up_to_) return;
  judged_up_to_ = second.at;
  // This detects lost history even when the origins are too far behind for their chain to be compared.
  const timeline::Position floor = std::max(newest[0].position, second.position);
  if (const timeline::Position known = std::min(newest[0].known, second.known); floor < known) {
    lost_history_ = replica_.refuse_fork(fmt::format("it ends at entry {}, before {}", floor, known));
    return;
  }
  lost_history_.reset();
  proven_ = std::max(proven_, std::min(newest[0].proven, second.proven));
  server_.on_mark(marked_at_ = second.at);
}

void Refresher::note_laggards(Instant now) {
  Instant newest = Instant::min();
  for (const Origin& origin : origins_) newest = std::max(newest, origin.heard_up_to);
  for (Origin& origin : origins_) {
    if (origin.heard_up_to + kLaggingBy < newest) origin.suspect_until = now + kSuspectFor;
  }
}

}  // namespace tidewave::shield
