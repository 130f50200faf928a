#include "sim/world/world.h"

#include <algorithm>

namespace tidewave::sim {

Host& World::add_host(const std::string& name) {
  return *(hosts_[name] = std::make_unique<Host>(*this, name));
}

Host* World::find_host(const std::string& name) {
  const auto found = hosts_.find(name);
  return found == hosts_.end() ? nullptr : found->second.get();
}

void World::schedule(Duration delay, std::function<void()> task) {
  events_.push_back({elapsed_ + std::max(delay, Duration::zero()), scheduled_++, std::move(task)});
  std::push_heap(events_.begin(), events_.end());
}

void World::run_for(Duration span) {
  run_until([] { return false; }, span);
}

bool World::run_until(const std::function<bool()>& done, Duration limit) {
  const Duration end = elapsed_ + limit;
  while (!done()) {
    if (events_.empty() || events_.front().time > end) {
      elapsed_ = end;
      return false;
    }
    std::pop_heap(events_.begin(), events_.end());
    const Event event = std::move(events_.back());
    events_.pop_back();
    elapsed_ = event.time;
    event.task();
  }
  return true;
}

Link& World::link(const Host& from, const Host& to) {
  return links_.try_emplace({&from, &to}, usual_link).first->second;
}

const Link& World::conditions(const Host& from, const Host& to) const {
  const auto found = links_.find({&from, &to});
  return found == links_.end() ? usual_link : found->second;
}

std::optional<Duration> World::send_packet(const Host& from, const Host& to) {
  const Link& link = conditions(from, to);
  if (link.cut != 0 || !from.powered() || !to.powered() || (link.loss > 0 && chance(link.loss)))
    return std::nullopt;
  return link.delay + between(0s, link.jitter);
}

void World::cut_both_ways(const Host& a, const Host& b) {
  link(a, b).cut++;
  link(b, a).cut++;
}

}  // namespace tidewave::sim
