#include "audience/run.h"

#include <algorithm>
#include <atomic>
#include <boost/asio/io_context.hpp>
#include <cmath>
#include <future>
#include <thread>

#include "audience/client_driver.h"
#include "audience/probe.h"
#include "audience/viewer_mix.h"
#include "net/io/descriptor_limit.h"
#include "net/io/loop.h"
#include "net/tls/key_shares.h"
#include "net/tls/openssl_memory.h"

namespace tidewave::audience {
namespace {

constexpr double kMostConnections = 15'000;
// When a third of them lose their edges, their handshakes take a thread a millisecond each within 2 s.
constexpr double kMostTlsConnections = 2500;
constexpr double kMostFullSizeViewers = 800;
// The rest of the descriptors are for hoppers' spare connections and the copies of a storm.
constexpr double kDescriptorsForViewers = 0.75;

// Whom one loop plays.
struct Population {
  std::vector<ViewerMix> crowds;
  bool probes = false;
};

// Brings the viewers and takes them away as the plan says, and fires their timers.
class AudienceDriver {
 public:
  AudienceDriver(DriverContext& context, Part part, Population population, const Progress& progress)
      : context_(context),
        plan_(context.shared.plan),
        tally_(context.shared.tally),
        part_(part),
        has_probes_(population.probes),
        progress_(progress) {
    for (ViewerMix& mix : population.crowds) crowds_.push_back({std::move(mix)});
  }

  Result<> play(net::Loop& loop) {
    if (plan_.handover_address && !has_probes_) {
      Result<> listens = context_.handover->listen(part_, [this](const Newcomer& newcomer) {
        ++tally_.at(context_.now()).handovers;
        add_driver().start_newcomer(newcomer);
      });
      if (!listens) return listens;
    }
    timer_ = loop.after(-context_.now(), [this, &loop] {
      if (has_probes_) start_probes();
      tick(loop);
    });
    run_loop(loop);
    const Duration end = std::min(context_.now(), plan_.length - 1us);
    for (const auto& driver : drivers_) {
      if (driver) driver->leave(end);
    }
    // Replies may have come between the end and the last tick.
    while (tally_.seconds.size() > std::max<std::size_t>(1, (plan_.length + 1s - 1us) / 1s)) {
      const Figures extra = tally_.seconds.back();
      tally_.seconds.pop_back();
      tally_.seconds.back().merge(extra);
    }
    return {};
  }

 private:
  struct Present {
    ViewerMix mix;
    std::vector<std::size_t> drivers;  // In order of arrival.
  };

  // Probes time the tree, so they see each reply at once, and only their timers are batched.
  void run_loop(net::Loop& loop) const {
    if (has_probes_ || plan_.batch == 0s) return loop.run();
    const net::OpenSslFreeLists free_lists;
    for (; !loop.context().stopped(); std::this_thread::sleep_for(plan_.batch)) loop.context().poll();
  }

  void tick(net::Loop& loop) {
    const Duration now = context_.now();
    if (!close_seconds(std::min(now, plan_.length)) || now >= plan_.length) return loop.stop();
    context_.wheel.turn(now, [this](std::size_t id, Duration due) {
      if (!drivers_[id]) return;
      const Duration rang = context_.now();
      // Punctual probes must not hide late viewers.
      if (!has_probes_) tally_.at(rang).lateness.add(rang - due);
      drivers_[id]->step(rang);
    });
    for (std::size_t i = 0; i < crowds_.size(); ++i) follow_curve(crowds_[i], plan_.crowds[i].curve, now);
    for (const Surge& surge : plan_.surges) {
      const bool begins = last_tick_ < surge.period.from && surge.period.from <= now;
      if (begins && surge.kind == Surge::Kind::kRestart) restart(surge.share);
    }
    if (!plan_.tls_authority.empty() && !has_probes_ && now / 1s != last_tick_ / 1s)
      net::restock_key_shares(loop.now(), true);
    last_tick_ = now;
    const Duration pause = context_.wheel.next_tick() - context_.now();
    timer_ = loop.after(has_probes_ ? std::max(pause, plan_.batch) : pause, [this, &loop] { tick(loop); });
  }

  ClientDriver& add_driver() {
    return *drivers_.emplace_back(std::make_unique<ClientDriver>(context_, drivers_.size()));
  }

  void start_probe(std::size_t edge, std::size_t channel, std::size_t rendition) {
    ClientDriver& driver = add_driver();
    driver.start_client(std::make_unique<Probe>(context_.shared, driver, edge, channel, rendition));
  }

  void start_probes() {
    const std::size_t side_channels = plan_.channels.size() - 1;
    std::size_t probed = 0;
    for (std::size_t edge = 0; edge < plan_.edges.size(); ++edge) {
      if (!plan_.edges[edge].probed || probed++ % part_.count != part_.index) continue;
      start_probe(edge, 0, edge % plan_.ladder.size());
      if (side_channels > 0) start_probe(edge, 1 + edge % side_channels, 0);
    }
  }

  void follow_curve(Present& crowd, const std::vector<CurvePoint>& curve, Duration now) {
    const std::size_t ours = (viewers_at(curve, now) + part_.count - 1 - part_.index) / part_.count;
    while (crowd.drivers.size() < ours) {
      Viewer viewer = crowd.mix.draw(context_.shared.random);
      viewer.leaves_at = time_to_leave(curve, now, crowd.drivers.size() * part_.count + part_.index);
      crowd.drivers.push_back(drivers_.size());
      add_driver().start_viewer(viewer);
    }
    for (; crowd.drivers.size() > ours; crowd.drivers.pop_back()) {
      drivers_[crowd.drivers.back()]->leave(now);
      drivers_[crowd.drivers.back()].reset();
    }
  }

  void restart(double share) {
    for (const auto& driver : drivers_) {
      if (!driver || !driver->player() || driver->player()->lot() >= share) continue;
      const Duration now = context_.now();
      driver->player()->restart(now);
      driver->step(now);
    }
  }

  // Says whether to go on.
  bool close_seconds(Duration now) {
    for (; closed_ + 1s <= now; closed_ += 1s) {
      Figures& figures = tally_.at(closed_);
      for (const auto& driver : drivers_) {
        if (!driver || !driver->player() || driver->player()->ended()) continue;
        ++figures.demand;
        if (!driver->player()->session().admitted()) continue;
        ++figures.viewers;
        figures.match_viewers += driver->player()->session().channel() == 0 ? 1 : 0;
        figures.playing += driver->player()->stalled() ? 0 : 1;
      }
      if (progress_ && !progress_(closed_ / 1s, tally_)) return false;
    }
    return true;
  }

  DriverContext& context_;
  const Plan& plan_;
  Tally& tally_;
  Part part_;
  bool has_probes_;
  const Progress& progress_;
  std::vector<Present> crowds_;
  std::vector<std::unique_ptr<ClientDriver>> drivers_;  // By id; empty where a viewer has left.
  Duration last_tick_ = Duration::min();
  Duration closed_{};
  Handle timer_;
};

// At most, on average, if the edges hold every reply.
double connections_per_viewer(const Plan& plan, const Crowd& crowd) {
  double storming = crowd.habits.stormers;
  for (const Surge& surge : plan.surges) {
    if (surge.kind == Surge::Kind::kStorm) storming = std::max(storming, surge.share);
  }
  return std::max(
      1.0, (1 + 2 * storming + kHopperSpares * crowd.habits.hoppers + plan.library) * kDescriptorsForViewers);
}

Result<Tally> play(const Plan& plan, Part part, Population population, const Progress& progress) {
  net::Loop loop;
  Result<Dialer> dialer = Dialer::make(loop, plan.tls_authority, part.index);
  if (!dialer) return fail(dialer.error());
  for (const Edge& edge : plan.edges) {
    if (const Result<> found = dialer->look_up(edge.address.host); !found) return fail(found.error());
  }

  SharedState shared(plan, plan.seed * part.count + part.index);
  const Instant start = loop.now() + (plan.start - plan.clock_offset - loop.wall_time());
  Copies copies(loop, *dialer, [&] { ++shared.tally.at(loop.now() - start).local_failures; });
  Handover handover(loop, plan);
  DriverContext context{loop, start, shared, *dialer, copies, &handover};
  const Result<> played = AudienceDriver(context, part, std::move(population), progress).play(loop);
  if (!played) return fail(played.error());
  return std::move(shared.tally);
}

}  // namespace

std::size_t processes_needed(const Plan& plan) {
  double connections = 0;
  for (const Crowd& crowd : plan.crowds) {
    if (crowd.curve.empty()) continue;
    const CurvePoint peak = std::ranges::max(crowd.curve, {}, &CurvePoint::viewers);
    connections += static_cast<double>(peak.viewers) * connections_per_viewer(plan, crowd);
  }
  const double each = std::min({plan.tls_authority.empty() ? kMostConnections : kMostTlsConnections,
                                kMostFullSizeViewers / plan.byte_scale,
                                static_cast<double>(net::raise_descriptor_limit()) * kDescriptorsForViewers});
  return static_cast<std::size_t>(std::max(1.0, std::ceil(connections / each)));
}

Result<Tally> run(const Plan& plan, Part part, const Progress& progress) {
  if (plan.channels.empty() || plan.ladder.empty()) return fail("an audience needs a channel and a ladder");
  if (part.index >= part.count)
    return fail("there is no part {} of {}: they count from 0", part.index, part.count);
  std::vector<ViewerMix> mixes;
  for (const Crowd& crowd : plan.crowds) {
    Result<ViewerMix> mix = ViewerMix::make(plan, crowd);
    if (!mix) return fail(mix.error());
    mixes.push_back(std::move(*mix));
  }
  net::raise_descriptor_limit();

  // A probe needs three turns of its loop for a segment. Among busy viewers it would time them, not the tree.
  std::atomic<bool> goes_on = true;
  std::future<Result<Tally>> probing = std::async(std::launch::async, [&] {
    return play(plan, part, {.probes = true}, [&](std::size_t, const Tally&) { return goes_on.load(); });
  });
  Result<Tally> tally = play(plan, part, {.crowds = std::move(mixes)}, progress);
  goes_on = false;
  const Result<Tally> probed = probing.get();
  if (!probed) return fail(probed.error());
  if (tally) tally->merge(*probed);
  return tally;
}

}  // namespace tidewave::audience
