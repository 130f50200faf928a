// The numbers of a source's runs. They come from the clock, but lie above any that the origins know.
//
// An encoder may start while no origin is in reach. So a run has an id at once, and its number later.
#pragma once

#include <map>

#include "base/ports.h"

namespace tidewave::push {

struct Destination {
  Address address;
  Transport* transport = nullptr;  // Presents the ingest token.
};

class RunNumbers {
 public:
  // Whether an origin's reply is a failure that may pass.
  using Judge = std::function<bool(std::size_t origin, const Result<http::Response>& reply)>;

  RunNumbers(Scheduler& scheduler, const std::vector<Destination>& origins)
      : scheduler_(scheduler), origins_(origins) {}

  // Gives the new run's id: the time in milliseconds, and above the last one.
  std::uint64_t begin();
  // For an earlier push's run, before begin().
  void resume(std::uint64_t run, bool is_numbered);
  std::uint64_t current() const { return current_; }

  // Asks until most origins have answered, or one has and the others are slow. Call it once, after begin().
  void ask(std::string_view stream, Judge must_retry, std::function<void()> then);
  bool is_asking() const { return !asking_.empty(); }
  bool awaits_number(std::uint64_t id) const { return is_asking() && id >= first_; }
  std::uint64_t number_of(std::uint64_t id) const { return id < first_ ? id : id + shift_; }

 private:
  void ask(std::size_t origin);
  void conclude();

  Scheduler& scheduler_;
  const std::vector<Destination>& origins_;
  std::uint64_t current_ = 0;
  std::uint64_t first_ = UINT64_MAX;  // The first id that the answers apply to.
  std::uint64_t shift_ = 0;

  std::string target_;
  Judge must_retry_;
  std::function<void()> then_;
  std::map<std::size_t, Handle> asking_;  // A call or a timer, by origin.
  std::size_t answers_ = 0;
  Handle timeout_;
};

}  // namespace tidewave::push
