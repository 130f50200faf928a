#include "sim/world/flow.h"

#include <algorithm>

#include "sim/world/world.h"

namespace tidewave::sim {
namespace {

constexpr std::size_t kBurst = 64 * 1024;
constexpr std::size_t kBurstInPipe = 4 * 1024;

}  // namespace

Bottleneck Bottleneck::of_requests(Host& from, Host& to) {
  World& world = from.world();
  const double rate = world.conditions(from, to).request_bytes_per_second;
  return {world, kBurst, rate, rate > 0 ? &world.link(from, to).free_at : nullptr};
}

Bottleneck Bottleneck::of_replies(Host& from, Host& to) {
  World& world = from.world();
  if (Pipe* pipe = world.conditions(from, to).pipe.get())
    return {world, kBurstInPipe, pipe->bytes_per_second, &pipe->free_at};
  return {world, kBurst, from.egress_bytes_per_second, &from.egress_free_at_};
}

void Bottleneck::pass(std::size_t bytes, std::function<void()> passed) const {
  if (!is_narrow()) return world.schedule(0s, std::move(passed));
  *free_at =
      std::max(*free_at, world.elapsed()) + from_seconds(static_cast<double>(bytes) / bytes_per_second);
  world.schedule(*free_at - world.elapsed(), std::move(passed));
}

void Flow::send(std::size_t size, Progress progress) {
  unsent_.push_back({size, std::move(progress)});
  fill_bottleneck();
}

void Flow::fill_bottleneck() {
  const Bottleneck link = bottleneck_(from_, to_);
  // What has queued stays ahead, also when the link has become wide.
  while (!unsent_.empty() && (link.is_narrow() ? queued_ < link.burst : queued_ == 0)) {
    Message& message = unsent_.front();
    const std::size_t size = std::min(message.size - message.sent, link.is_narrow() ? link.burst : SIZE_MAX);
    message.sent += size;
    const std::size_t number = delivered_ + undelivered_.size();
    undelivered_.push_back({std::bind_front(message.progress, message.sent)});
    if (message.sent == message.size) unsent_.pop_front();
    if (!link.is_narrow()) {
      transmit(number - delivered_);
      continue;
    }
    queued_ += size;
    link.pass(size, while_open([this, size, number] {
                queued_ -= size;
                transmit(number - delivered_);
                fill_bottleneck();
              }));
  }
}

void Flow::transmit(std::size_t index) {
  World& world = from_.world();
  // After a timeout, nothing new is sent until the oldest packet has got through.
  const bool must_wait = timeout_ > kFirstTimeout && index > 0;
  const auto delay = must_wait ? std::nullopt : world.send_packet(from_, to_);
  undelivered_[index].fate = delay ? Packet::Fate::kUnderWay : Packet::Fate::kLost;
  if (delay) {
    world.schedule(*delay, while_open([this, number = delivered_ + index] { arrive(number - delivered_); }));
  } else if (!std::exchange(is_timing_, true)) {
    world.schedule(timeout_, while_open([this] { time_out(); }));
  }
}

void Flow::arrive(std::size_t index) {
  undelivered_[index].fate = Packet::Fate::kArrived;
  timeout_ = kFirstTimeout;
  while (!undelivered_.empty() && undelivered_.front().fate == Packet::Fate::kArrived) {
    const auto deliver = std::move(undelivered_.front().deliver);
    undelivered_.pop_front();
    ++delivered_;
    deliver();
  }
  if (std::ranges::count(undelivered_, Packet::Fate::kLost, &Packet::fate) == 0) return;
  if (const auto acknowledged = from_.world().send_packet(to_, from_))
    from_.world().schedule(*acknowledged, while_open([this] { resend_lost(); }));
}

void Flow::resend_lost() {
  for (std::size_t index = 0; index < undelivered_.size(); ++index) {
    if (undelivered_[index].fate == Packet::Fate::kLost) transmit(index);
  }
}

void Flow::time_out() {
  is_timing_ = false;
  if (!undelivered_.empty() && undelivered_.front().fate == Packet::Fate::kLost) timeout_ *= 2;
  resend_lost();
}

std::function<void()> Flow::while_open(std::function<void()> task) {
  return [weak = weak_from_this(), task = std::move(task)] {
    if (const auto alive = weak.lock()) task();
  };
}

}  // namespace tidewave::sim
