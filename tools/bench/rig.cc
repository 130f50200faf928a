#include "bench/rig.h"

#include <algorithm>

#include "bench/path_measures.h"
#include "net/io/host_tuning.h"

namespace tidewave::bench {
namespace {

using Clock = std::chrono::steady_clock;

constexpr double kLeastBitrate = 0.95;
constexpr Duration kPoll = 100ms;
constexpr Duration kLongestStart = 30s;
// Any longer, and the first connections would be closed as idle.
constexpr Duration kLongestWarmUp = 70s;
constexpr double kFastestWarmUp = 4000;
constexpr double kWarmUpBusy = 0.45;

}  // namespace

// A server that is asked to stop also stops its children, which may have left its process group.
Rig::~Rig() {
  for (ops::Process& process : edge_.processes) process.stop(2s);
}

Result<> Rig::start() {
  if (setup_.cell.on_path) {
    if (Result<> made = make_path(); !made) return made;
    entered_.emplace(path_->servers());
  }
  Result<RunningEdge> edge =
      setup_.contender.kind == Contender::Kind::kTidewave ? start_tidewave(setup_) : start_peer(setup_);
  if (!edge) return fail(edge.error());
  edge_ = std::move(*edge);
  edge_.plan.channels = {{.name = kChannel}};
  edge_.plan.ladder = setup_.ladder;
  if (path_ && setup_.contender.xdp && setup_.contender.kind != Contender::Kind::kTidewave) {
    if (Result<> lent = lend_xdp(); !lent) return lent;
  }
  if (path_) entered_.emplace(path_->viewers());
  return await_edge().map([&] {
    family_ = edge_.family();
    family_.pin(setup_.edge_cores);
  });
}

Result<> Rig::make_path() {
  auto meter = Meter::start(setup_.edge_cores);
  if (!meter) return fail(meter.error());
  meter_ = std::move(*meter);
  auto made = path::Path::make({.mix = method_.links,
                                .homes = players_homes(),
                                .cores = method_.path_cores,
                                .interrupt_cores = setup_.edge_cores,
                                .between_interrupts = Duration(method_.interrupt_us)});
  if (!made) return fail(made.error());
  path_ = std::move(*made);
  const std::string& congestion = setup_.contender.congestion_control;
  return path_->set_sysctls(std::string(net::wanted_sysctls()) + method_.sysctls +
                            (congestion.empty() ? "" : "net.ipv4.tcp_congestion_control = " + congestion));
}

Result<> Rig::lend_xdp() {
  return net::find_cards(path::Path::cards(setup_.edge_cores.size()))
      .and_then([&](std::vector<net::Card> cards) {
        return net::Xdp::attach(std::move(cards), {edge_.plan.edges.front().address.port});
      })
      .map([&](net::Xdp xdp) { xdp_ = std::move(xdp); });
}

// The first viewers show that the edge is ready, and bring every rendition into its cache.
Result<> Rig::await_edge() {
  constexpr std::size_t kFirstViewers = 40;
  const auto first = start_load({.connections = kFirstViewers});
  if (!first) return fail(first.error());
  return warm_up(**first, kFirstViewers, &Sample::ticks);
}

Result<std::unique_ptr<Load>> Rig::start_load(Load::Options options) const {
  options.plan = edge_.plan;
  options.http2 = method_.http2;
  if (options.cores.empty()) options.cores = method_.load_cores;
  return Load::start(std::move(options));
}

// An edge that falls behind with its handshakes never recovers from the clients' retries.
Result<> Rig::warm_up(Load& load, std::size_t connections, std::uint64_t Sample::*count) {
  Sample seen;
  double rate = kFirstRate;
  const auto deadline = Clock::now() + kLongestWarmUp;
  for (Duration idle{}; seen.*count < connections;) {
    if (Clock::now() > deadline) {
      return fail("only {} of {} connections were ready after {} s: use fewer", seen.*count, connections,
                  kLongestWarmUp / 1s);
    }
    if (idle > kLongestStart) return fail("it served nothing for {} s: {}", idle / 1s, seen.last_failure);
    load.pace(std::min(rate, 5.0 * static_cast<double>(connections)), connections);
    const Result<Window> window = watch(load, kPoll);
    if (!window) return fail(window.error());
    seen.merge(window->sample);
    idle = window->sample.*count > 0 ? 0s : idle + kPoll;
    rate = std::clamp(rate * (window->busy < kWarmUpBusy ? 1.6 : 0.7), kFirstRate, kFastestWarmUp);
  }
  load.pace(0, connections);
  return {};
}

Result<Window> Rig::watch(Load& load, Duration length) {
  return watch_during(load, [&] { return rest(length); });
}

Result<Window> Rig::watch_during(Load& load, const std::function<Result<>()>& event) {
  const auto charged = [&](const CpuTime& processes) {
    return meter_ ? meter_->busy_time() : processes.total();
  };
  const CpuTime before = family_.cpu_time();
  const Duration charged_before = charged(before);
  const auto began = Clock::now();
  if (const Result<> over = event(); !over) return fail(over.error());
  const CpuTime after = family_.cpu_time();
  Window window{.length = std::chrono::duration_cast<Duration>(Clock::now() - began),
                .processes = {after.user - before.user, after.kernel - before.kernel},
                .core_seconds = to_seconds(charged(after) - charged_before),
                .packets = path_ ? path_->take_counts() : path::Counts()};
  window.sample = load.take_sample();
  window.busy = window.core_seconds / to_seconds(window.length * setup_.edge_cores.size());
  window.load_busy = to_seconds(window.sample.busiest_thread) / to_seconds(window.length);

  if (const Result<> running = edge_.check_running(setup_); !running) return fail(running.error());
  for (const audience::Violation& violation : window.sample.tally.violations) {
    // The peers do not promise that playlists never go backwards.
    if (violation.kind == "bad_playlists" && setup_.contender.kind != Contender::Kind::kTidewave) continue;
    return fail("a wrong reply: {}", violation.detail);
  }
  return window;
}

Controls Rig::controls(Load& load) {
  return {std::bind_front(&Load::pace, &load), std::bind_front(&Rig::watch, this, std::ref(load))};
}

Result<> Rig::check_guards(const Sample& sample) const {
  if (sample.failures > 0 || sample.ticks == 0) {
    return fail("{} ticks failed and {} were served: {}", sample.failures, sample.ticks, sample.last_failure);
  }
  if (const Duration wait = std::max(sample.waits.max(), sample.longest_open); wait > kStall) {
    return fail("a viewer stalled: it waited {} ms", wait / 1ms);
  }
  // This also catches a window in which the large segments were held up, and so the cheap ticks counted.
  double mix = 0;
  for (const audience::Rung& rung : setup_.ladder)
    mix += static_cast<double>(rung.bits_per_second) * rung.share;
  const double bitrate =
      1000 * static_cast<double>(sample.received_kbit) / static_cast<double>(sample.ticks) / mix;
  if (bitrate < kLeastBitrate) return fail("it delivered only {:.0f}% of the mix's bitrate", 100 * bitrate);
  return {};
}

}  // namespace tidewave::bench
