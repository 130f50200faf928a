#include "bench/load.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <cmath>
#include <future>
#include <numbers>
#include <ranges>
#include <thread>

#include "audience/client_driver.h"
#include "net/io/loop.h"

namespace tidewave::bench {
namespace {

using audience::Outcome;

// Ticks leave in small bursts. Longer gaps would let a server batch more than real viewers do.
constexpr Duration kPacingStep = 200us;
constexpr std::size_t kHotSegments = 3;

// Steps of the golden ratio, so that any run of connections has the ladder's mix.
std::size_t rendition_of(std::size_t connection, const std::vector<audience::Rung>& ladder) {
  double place = std::fmod(static_cast<double>(connection) * std::numbers::phi, 1.0);
  std::size_t rendition = 0;
  while (rendition + 1 < ladder.size() && place >= ladder[rendition].share)
    place -= ladder[rendition++].share;
  return rendition;
}

// One connection's ticks, in order.
class Ticker final : public audience::Client {
 public:
  Ticker(audience::SharedState& shared, audience::Link& link, std::size_t rendition,
         const Load::Options& options, Sample& sample)
      : shared_(shared),
        session_(shared, link, 0, rendition, 0),
        joining_(options.joining),
        record_targets_(options.record_targets),
        sample_(sample) {}

  void add_tick(Duration now) { due_.push_back(now); }
  Duration open_for(Duration now) const { return due_.empty() ? 0s : now - due_.front(); }

  audience::Session& session() override { return session_; }
  void finish(Duration /*now*/) override {}

  Duration step(Duration now) override {
    if (session_.times_out(now)) settle(now, Outcome::kBroken);
    if (due_.empty()) return kNever;
    if (!session_.busy()) ask(now);
    return session_.deadline();
  }

  void settle(Duration now, Outcome outcome) override {
    listed_ = outcome == Outcome::kListed && !session_.playlist()->entries.empty();
    if (outcome == Outcome::kAdmitted) {
      is_new_ = joining_ != Load::Joining::kAhead;
      if (is_new_) return;
      ++sample_.joins;
      session_.hang_up();
      due_.clear();
      return;
    }
    const bool has_joined = listed_ && std::exchange(is_new_, false);
    sample_.joins += has_joined ? 1 : 0;
    if (has_joined && joining_ == Load::Joining::kFirstTickAlone) {
      listed_ = false;
    } else if (listed_) {
      return sample_.playlist_times.add(now - session_.asked_at());
    } else if (outcome == Outcome::kFetched) {
      ++sample_.ticks;
      sample_.waits.add(open_for(now));
      sample_.slow_ticks += open_for(now) > kStall ? 1 : 0;
      sample_.segment_times.add(now - session_.asked_at());
      sample_.segment_time += now - session_.asked_at();
      sample_.received_kbit += shared_.plan.ladder[session_.entry().label.rendition].bits_per_second / 1000;
    } else {
      ++sample_.failures;
      sample_.last_failure = session_.last_failure();
      session_.hang_up();
      // Retrying at once for each tick that has queued would bury an edge that is behind.
      due_.resize(1);
    }
    if (joining_ == Load::Joining::kEveryTick) session_.reset();
    due_.erase(due_.begin());
  }

 private:
  void ask(Duration now) {
    if (!session_.admitted()) return session_.ask_for_master(now);
    if (!listed_) {
      session_.ask_for_playlist(now);
      if (record_targets_) playlist_target_ = session_.target();
      return;
    }
    session_.ask_for_segment(now, next_segment());
    if (record_targets_) sample_.targets.insert(sample_.targets.end(), {playlist_target_, session_.target()});
  }

  // In order, as a player does. One that is new, or ticks faster than the stream, takes any of the newest.
  std::shared_ptr<audience::Entry> next_segment() {
    const auto hot = session_.playlist()->entries | std::views::reverse | std::views::take(kHotSegments);
    auto next = std::ranges::find_if(hot, [&](const auto& entry) { return entry->number == last_ + 1; });
    if (next == hot.end()) next = hot.begin() + static_cast<std::ptrdiff_t>(shared_.random() % hot.size());
    last_ = (*next)->number;
    return *next;
  }

  audience::SharedState& shared_;
  audience::Session session_;
  Load::Joining joining_;
  bool record_targets_;
  std::string playlist_target_;
  Sample& sample_;
  std::uint64_t last_ = 0;  // The number of the segment that it last asked for.
  bool listed_ = false;
  // It has yet to get a playlist. Until it asks for one, an edge with many connections may close this one.
  bool is_new_ = false;
  std::vector<Duration> due_;
};

}  // namespace

void Sample::merge(const Sample& other) {
  ticks += other.ticks;
  joins += other.joins;
  failures += other.failures;
  if (other.failures > 0) last_failure = other.last_failure;
  received_kbit += other.received_kbit;
  waits.merge(other.waits);
  playlist_times.merge(other.playlist_times);
  segment_times.merge(other.segment_times);
  segment_time += other.segment_time;
  slow_ticks += other.slow_ticks;
  longest_open = std::max(longest_open, other.longest_open);
  tally.merge(other.tally);
  targets.insert(targets.end(), other.targets.begin(), other.targets.end());
  busiest_thread = std::max(busiest_thread, other.busiest_thread);
}

// Its public calls are made from the thread that owns the Load.
class Load::Thread {
 public:
  Thread(std::unique_ptr<net::Loop> loop, audience::Dialer dialer, const Options& options, std::size_t index)
      : loop_(std::move(loop)),
        shared_(options.plan, index),
        dialer_(std::move(dialer)),
        copies_(*loop_, dialer_, {}),
        context_{*loop_, loop_->now(), shared_, dialer_, copies_},
        joins_ahead_(options.joining == Joining::kAhead) {
    for (std::size_t i = index; i < options.connections; i += options.cores.size()) {
      audience::ClientDriver& driver =
          *drivers_.emplace_back(std::make_unique<audience::ClientDriver>(context_, drivers_.size()));
      auto ticker =
          std::make_unique<Ticker>(shared_, driver, rendition_of(i, options.plan.ladder), options, sample_);
      tickers_.push_back(ticker.get());
      driver.start_client(std::move(ticker));
    }
    thread_ = std::jthread([this, core = options.cores[index]] {
      pin_this_thread({core});
      send_what_is_due();
      spin();
    });
  }

  ~Thread() { loop_->stop(); }

  void pace(double ticks_per_second, std::size_t connections) {
    loop_->post([this, ticks_per_second, connections] {
      rate_ = ticks_per_second;
      active_ = std::min(connections, drivers_.size());
    });
  }

  Sample take_sample() {
    std::promise<Sample> promise;
    std::future<Sample> future = promise.get_future();
    loop_->post([this, sample = std::make_shared<std::promise<Sample>>(std::move(promise))] {
      const Duration now = context_.now();
      for (const Ticker* ticker : tickers_)
        sample_.longest_open = std::max(sample_.longest_open, ticker->open_for(now));
      sample_.tally = std::exchange(shared_.tally, {});
      sample_.busiest_thread = std::exchange(busy_time_, {});
      sample->set_value(std::exchange(sample_, {}));
    });
    return future.get();
  }

 private:
  // On loopback a thread that slept would be woken by the edge's own core, which costs that more than a small
  // reply does. A viewer on another machine costs it no such thing.
  void spin() {
    while (!loop_->context().stopped()) {
      const Instant began = loop_->now();
      if (loop_->context().poll_one() > 0) busy_time_ += loop_->now() - began;
    }
  }

  void send_what_is_due() {
    const Duration now = context_.now();
    context_.wheel.turn(now, [&](std::size_t id, Duration /*due*/) { drivers_[id]->step(now); });
    const Duration since = std::exchange(paced_at_, now);
    for (owed_ += rate_ * to_seconds(now - since); owed_ >= 1 && active_ > 0; --owed_) {
      turn_ = (turn_ + 1) % active_;
      if (joins_ahead_ && active_ == drivers_.size() && tickers_[turn_]->session().admitted()) continue;
      tickers_[turn_]->add_tick(now);
      drivers_[turn_]->step(now);
    }
    timer_ = loop_->after(kPacingStep, [this] { send_what_is_due(); });
  }

  std::unique_ptr<net::Loop> loop_;
  audience::SharedState shared_;
  audience::Dialer dialer_;
  audience::Copies copies_;
  audience::DriverContext context_;
  bool joins_ahead_;
  Sample sample_;
  std::vector<std::unique_ptr<audience::ClientDriver>> drivers_;
  std::vector<Ticker*> tickers_;

  double rate_ = 0;
  double owed_ = 0;
  std::size_t active_ = 0;
  std::size_t turn_ = 0;
  Duration paced_at_{};
  Duration busy_time_{};
  Handle timer_;
  std::jthread thread_;  // Last, so that it ends before the rest goes.
};

Load::Load(Options options) : options_(std::move(options)) {
  options_.cores.resize(std::min(options_.cores.size(), options_.connections));
}

Load::~Load() = default;

Result<std::unique_ptr<Load>> Load::start(Options options) {
  std::unique_ptr<Load> load(new Load(std::move(options)));
  for (std::size_t index = 0; index < load->options_.cores.size(); ++index) {
    auto loop = std::make_unique<net::Loop>();
    auto dialer = audience::Dialer::make(*loop, load->options_.plan.tls_authority, index);
    if (!dialer) return fail(dialer.error());
    if (load->options_.http2) dialer->speak_http2();
    load->threads_.push_back(
        std::make_unique<Thread>(std::move(loop), std::move(*dialer), load->options_, index));
  }
  return load;
}

void Load::pace(double ticks_per_second, std::size_t connections) {
  const std::size_t count = threads_.size();
  for (const auto& thread : threads_) {
    thread->pace(ticks_per_second / static_cast<double>(count), (connections + count - 1) / count);
  }
}

Sample Load::take_sample() {
  Sample all;
  for (const auto& thread : threads_) all.merge(thread->take_sample());
  return all;
}

}  // namespace tidewave::bench
