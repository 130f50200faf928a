#include "sim/world/host.h"

#include <cmath>

#include "sim/world/exchange.h"
#include "sim/world/world.h"

namespace tidewave::sim {
namespace {

void stutter_on(Host& host, Duration paused, Duration period, const std::shared_ptr<bool>& active) {
  if (!*active) return;
  host.pause();
  host.world().schedule(paused, [&host, active] {
    if (*active) host.resume();
  });
  host.world().schedule(period, [=, &host] { stutter_on(host, paused, period, active); });
}

}  // namespace
namespace {

constexpr WallTime kCalendarStart = std::chrono::sys_days(std::chrono::year(2027) / 1 / 1);

class Timer : public Pending {
 public:
  explicit Timer(std::function<void()> task)
      : task(std::make_shared<std::function<void()>>(std::move(task))) {}

  std::shared_ptr<std::function<void()>> task;
};

}  // namespace

Host::Host(World& world, std::string name) : world_(world), name_(std::move(name)), disk_(*this) {
  start();
}

Instant Host::now() const {
  return Instant(clock_base_ +
                 Duration(std::llround(static_cast<double>(world_.elapsed().count()) * clock_rate)));
}

WallTime Host::wall_time() const {
  return kCalendarStart + world_.elapsed() + wall_offset;
}

std::uint64_t Host::random() {
  return world_.random();
}

Handle Host::after(Duration delay, std::function<void()> task) {
  auto timer = std::make_unique<Timer>(std::move(task));
  // Never early by this host's clock, and never in no time, so that a loop of timers lets time pass.
  const Duration true_delay(
      std::llround(static_cast<double>(std::clamp<Duration>(delay, 0s, 24h * 365).count()) / clock_rate) + 2);
  world_.schedule(true_delay, [this, process = process_, weak = std::weak_ptr(timer->task)] {
    if (weak.expired()) return;
    run(process, [weak] {
      if (const auto alive = weak.lock()) (*alive)();
    });
  });
  return timer;
}

void Host::post(std::function<void()> task) {
  world_.schedule(Duration::zero(), in_process(std::move(task)));
}

void Host::offload(Lane lane, Work work) {
  world_.schedule(lane == Lane::kShort ? 1ms : 5ms, in_process(work()));
}

// As long as a real one. Tests forge none but by calling this on the wrong host.
std::string Host::sign(std::string_view message) const {
  return fmt::format("{} {:0128x}", name_, Digest::of(message).prefix());
}

std::optional<Caller> Host::signer_of(std::string_view message, std::string_view signature) const {
  const Host* signer = world_.find_host(std::string(signature.substr(0, signature.find(' '))));
  return signer != nullptr && signer->sign(message) == signature ? signer->identity : std::nullopt;
}

Handle Host::send(const Address& to, Call call, Done done) {
  if (!token.empty()) call.headers += bearer_header(token);
  return Exchange::begin(*this, to, std::move(call), std::move(done));
}

std::function<void()> Host::in_process(std::function<void()> task) {
  return [this, process = process_, task = std::move(task)]() mutable { run(process, std::move(task)); };
}

void Host::run(std::uint64_t process, std::function<void()> task) {
  if (process != process_ || !running_) return;
  if (is_held_up() || !waiting_.empty()) return waiting_.push_back(std::move(task));
  task();
}

bool Host::is_held_up() const {
  return paused_ || world_.elapsed() < processor_free_at_;
}

void Host::run_waiting() {
  while (!is_held_up() && !waiting_.empty()) {
    const auto task = std::move(waiting_.front());
    waiting_.pop_front();
    task();
  }
}

void Host::pause() {
  if (!std::exchange(paused_, true)) paused_at_ = {now(), wall_time()};
}

void Host::resume() {
  if (paused_ && pauses_stop_clocks) {
    lose_time(now() - paused_at_.first);
    wall_offset -= wall_time() - paused_at_.second;
  }
  paused_ = false;
  world_.schedule(Duration::zero(), [this] { run_waiting(); });
}

std::function<void()> Host::stutter(Duration paused, Duration period) {
  const auto active = std::make_shared<bool>(true);
  stutter_on(*this, paused, period, active);
  return [this, active] {
    *active = false;
    resume();
  };
}

void Host::compute(Duration span) {
  computed_ += span;
  processor_free_at_ = std::max(processor_free_at_, world_.elapsed()) + span;
  world_.schedule(processor_free_at_ - world_.elapsed(), [this] { run_waiting(); });
}

void Host::kill() {
  running_ = false;
  paused_ = false;
  ++process_;
  handlers_.clear();
  for (const auto& [arrival, weak] : std::exchange(serving_, {})) {
    if (const auto exchange = weak.lock()) exchange->reset();
  }
  waiting_.clear();
}

void Host::cut_power() {
  powered_ = false;
  kill();
  disk_.lose_power();
}

void Host::start() {
  running_ = true;
  powered_ = true;
  ++process_;
  clock_base_ = world_.between(1min, 24h);
}

}  // namespace tidewave::sim
