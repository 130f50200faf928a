#include "push/run_numbers.h"

#include "base/text.h"
#include "ingest/paths.h"

namespace tidewave::push {
namespace {

constexpr Duration kAskingPause = 250ms;
// The first origin to answer may be behind the others.
constexpr Duration kSecondAnswerWait = 250ms;

}  // namespace

std::uint64_t RunNumbers::begin() {
  current_ = std::max<std::uint64_t>(current_ + 1, scheduler_.wall_time().time_since_epoch() / 1ms);
  first_ = std::min(first_, current_);
  return current_;
}

void RunNumbers::resume(std::uint64_t run, bool is_numbered) {
  current_ = std::max(current_, run);
  if (!is_numbered) first_ = std::min(first_, run);
}

void RunNumbers::ask(std::string_view stream, Judge must_retry, std::function<void()> then) {
  target_ = fmt::format("{}{}/last-run", ingest::kPathPrefix, stream);
  must_retry_ = std::move(must_retry);
  then_ = std::move(then);
  for (std::size_t origin = 0; origin < origins_.size(); ++origin) ask(origin);
}

void RunNumbers::ask(std::size_t origin) {
  const auto done = [this, origin](const Result<http::Response>& reply) {
    const Handle running = std::move(asking_[origin]);
    if (must_retry_(origin, reply)) {
      asking_[origin] = scheduler_.after(kAskingPause, [this, origin] { ask(origin); });
      return;
    }
    const auto highest = parse_number<std::uint64_t>(reply->header(ingest::kLastRunHeader));
    if (highest >= first_) shift_ = std::max(shift_, *highest - first_ + 1);
    if (2 * ++answers_ > origins_.size()) return conclude();
    timeout_ = scheduler_.after(kSecondAnswerWait, [this] { conclude(); });
  };
  asking_[origin] = origins_[origin].transport->send(origins_[origin].address,
                                                     {.target = target_, .max_reply_size = 64 << 10}, done);
}

void RunNumbers::conclude() {
  const Handle running = std::move(timeout_);
  asking_.clear();
  then_();
}

}  // namespace tidewave::push
