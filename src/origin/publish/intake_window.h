// Keeps the queues of one step of publishing short, so that a channel with priority finds nobody much ahead
// of it. The other channels' uploads wait here instead, and only a window of them is under way.
//
// The window holds what an origin can process during the quickest recent step, so distant origins and slow
// disks get a wider one. Belongs to one loop.
#pragma once

#include <array>
#include <deque>
#include <functional>

#include "base/ports.h"

namespace tidewave::origin {

class IntakeWindow {
 public:
  explicit IntakeWindow(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Calls `step` when there is room, with a callback that leads to `done`. Fails if there is none in time.
  template <class Value>
  void run(std::function<void(std::function<void(Result<Value>)>)> step,
           std::function<void(Result<Value>)> done) {
    auto begin = [this, step = std::move(step), done] {
      step([this, done, began = scheduler_.now()](Result<Value> result) {
        finished(began);
        done(std::move(result));
      });
    };
    add({std::move(begin), [done](const Error& error) { done(fail(error)); }, scheduler_.now()});
  }

 private:
  struct Waiting {
    std::function<void()> begin;
    std::function<void(const Error&)> give_up;
    Instant since;
  };

  void add(Waiting waiting);
  void finished(Instant began);
  void admit();
  void expire();
  std::size_t size() const;

  Scheduler& scheduler_;
  std::deque<Waiting> waiting_;
  std::size_t under_way_ = 0;
  std::array<Duration, 2> quickest_{Duration::max(), Duration::max()};  // In this period, and the last.
  Instant period_began_;
  Handle expiry_;
};

}  // namespace tidewave::origin
