#include "net/client/peer_pool.h"

#include <algorithm>
#include <utility>

#include "net/io/loop.h"

namespace tidewave::net {
namespace {

constexpr std::size_t kMaxHandshakes = 2;
constexpr std::size_t kMaxPlainDials = 64;
// A busy connection is usually free again sooner than a handshake would be done.
constexpr Duration kWaitBeforeHandshake = 5ms;
constexpr Duration kAnswerCountsFor = 100ms;
constexpr Duration kHandshakeStuckAfter = 2s;
constexpr Duration kLongestHandshake = 30s;
constexpr Duration kPauseAfterBadHandshake = 500ms;
constexpr Duration kPauseAfterShortage = 100ms;
// A dial that has reached nobody is begun afresh, as TCP's own retries grow too far apart to notice a repair.
constexpr Duration kRedialAfter = 1500ms;
// Two of TCP's timeouts take longer, so no socket need be asked before.
constexpr Duration kShortestSilence = 500ms;

// Beyond these, finishing a call that nobody wants costs more than a new connection.
constexpr std::size_t kBytesWorthFinishing = 64 << 10;
constexpr Duration kTimeWorthFinishing = 15s;
constexpr std::ptrdiff_t kCallsWorthFinishing = 16;

constexpr const char* kReplaced = "the node at this address has been replaced";

}  // namespace

// In waiting_, then in running_ once it has a connection, and in streams_ if it becomes a stream.
struct PeerPool::Job {
  Call call;
  Transport::Done done;  // Null once the caller has given up.
  Instant queued;
  Jobs::iterator place;
  Connection connection;
  Instant started;  // On that connection.
  Handle timer;
  std::size_t received = 0;
  bool resent = false;
  bool retired = false;  // Its connection.
  bool is_stream = false;

  bool worth_finishing() const {
    return !call.on_message && !call.growing_body && call.body.size() + received <= kBytesWorthFinishing;
  }
};

class PeerPool::Canceller final : public Pending {
 public:
  Canceller(PeerPool& pool, std::weak_ptr<Job> job) : pool_(pool), job_(std::move(job)) {}
  ~Canceller() override {
    if (const auto job = job_.lock(); job && job->done) pool_.give_up(*job);
  }

 private:
  PeerPool& pool_;
  std::weak_ptr<Job> job_;
};

PeerPool::PeerPool(Loop& loop, Address peer, const ClientOptions& options)
    : loop_(loop), peer_(std::move(peer)), options_(options) {}

Handle PeerPool::send(Call call, Transport::Done done) {
  const auto job = std::make_shared<Job>(Job{std::move(call), std::move(done), loop_.now()});
  job->place = waiting_.insert(waiting_.end(), job);
  job->timer = loop_.after(job->call.timeout, [this, &job = *job] {
    const auto error =
        fail("no reply from {}:{} in {} s", peer_.host, peer_.port, to_seconds(job.call.timeout));
    give_up(job)(error);
  });
  dispatch();
  return std::make_unique<Canceller>(*this, job);
}

void PeerPool::close_idle() {
  if (idle_.empty()) return;
  const Instant now = loop_.now();
  const ClientConnection* kept = idle_.back().connection.get();
  std::erase_if(idle_, [&](const Idle& one) {
    return !one.connection->usable() ||
           now - one.since > (one.connection.get() == kept ? kKeptIdleFor : kSpareIdleFor);
  });
}

void PeerPool::retire_connections() {
  idle_.clear();
  for (const auto& job : running_) job->retired = true;
  for (const auto& job : streams_) fail_soon(*job, {kReplaced});
  // A handshake under way may already have passed the check of its certificate.
  dials_.clear();
  dispatch();
}

void PeerPool::dispatch() {
  while (!waiting_.empty() && !idle_.empty()) {
    Connection connection = std::move(idle_.back().connection);
    idle_.pop_back();
    if (connection->usable()) start(*waiting_.front(), std::move(connection));
  }
  dial_timer_.reset();
  if (!idle_.empty() && dials_.empty() && loop_.now() >= no_dial_before_ && has_fallen_silent()) dial();
  while (dials_.size() < std::min(waiting_.size(), options_.tls ? kMaxHandshakes : kMaxPlainDials)) {
    const Instant now = loop_.now();
    if (const Instant due = next_dial_at(); due > now) {
      dial_timer_ = loop_.after(due - now, [this] { dispatch(); });
      return;
    }
    dial();
  }
}

void PeerPool::start(Job& job, Connection connection) {
  running_.splice(running_.end(), waiting_, job.place);
  job.connection = std::move(connection);
  job.started = loop_.now();
  Call call = job.call;
  call.on_progress = std::bind_front(&PeerPool::on_progress, this, std::ref(job));
  if (call.on_open) call.on_open = std::bind_front(&PeerPool::on_open, this, std::ref(job));
  job.connection->send(std::move(call), std::bind_front(&PeerPool::on_reply, this, std::ref(job)));
}

void PeerPool::on_progress(Job& job, std::size_t received) {
  job.received = received;
  heard_at_ = loop_.now();
  if (!job.done) {
    if (!job.worth_finishing()) remove(job);
  } else if (const auto report = job.call.on_progress) {  // A copy, because it may cancel the call.
    report(received);
  }
}

void PeerPool::on_open(Job& job, Call::Writer writer) {
  streams_.splice(streams_.end(), running_, job.place);
  job.is_stream = true;
  job.timer.reset();
  heard_at_ = loop_.now();
  if (job.retired) fail_soon(job, {kReplaced});
  if (idle_.empty() && running_.empty() && dials_.empty() && heard_at_ >= no_dial_before_) dial();
  std::exchange(job.call.on_open, {})(std::move(writer));
}

// Each is failed by a timer of its own, because one caller may cancel another's call.
void PeerPool::fail_soon(Job& job, Error error) {
  job.timer = loop_.after(0us, [this, &job, error = fail(std::move(error))] { give_up(job)(error); });
}

void PeerPool::on_reply(Job& job, tl::expected<http::Response, ClientFailure> reply) {
  if (job.is_stream) return give_up(job)(fail(Error{reply.error().message}));
  const bool stale = !reply && reply.error().kind == ClientFailure::Kind::kStale;
  if (stale && job.done && !std::exchange(job.resent, true)) {
    // The peer has probably restarted, so the other idle connections are no better.
    idle_.clear();
    job.connection.reset();
    waiting_.splice(waiting_.begin(), running_, job.place);
    return dispatch();
  }
  const Transport::Done done = std::exchange(job.done, {});
  if (reply) {
    heard_at_ = loop_.now();
    answering_until_ = heard_at_ + kAnswerCountsFor;
    if (!job.retired) idle_.push_back({std::move(job.connection), loop_.now()});
  }
  running_.erase(job.place);
  dispatch();
  if (done)
    done(std::move(reply).map_error([](const ClientFailure& failure) { return Error{failure.message}; }));
}

Transport::Done PeerPool::give_up(Job& job) {
  Transport::Done done = std::exchange(job.done, {});
  const auto given_up = [](const auto& other) { return !other->done; };
  if (job.connection && !options_.reset_on_close && job.worth_finishing() &&
      std::ranges::count_if(running_, given_up) <= kCallsWorthFinishing) {
    job.timer = loop_.after(kTimeWorthFinishing, [this, &job] { remove(job); });
  } else {
    remove(job);
  }
  return done;
}

void PeerPool::remove(Job& job) {
  (job.is_stream ? streams_ : job.connection ? running_ : waiting_).erase(job.place);
}

// A peer that is only slow or hung still acknowledges what it is sent.
bool PeerPool::has_fallen_silent() const {
  const Instant long_ago = loop_.now() - kShortestSilence;
  return heard_at_ < long_ago && std::ranges::any_of(running_, [&](const auto& job) {
           return job->started >= heard_at_ && job->started < long_ago && job->connection->is_unheard();
         });
}

Instant PeerPool::next_dial_at() const {
  if (options_.tls == nullptr) return no_dial_before_;
  Instant due = no_dial_before_;
  if (!running_.empty()) due = std::max(due, waiting_.front()->queued + kWaitBeforeHandshake);
  if (!dials_.empty() && loop_.now() > answering_until_) {
    due = std::max(due, dials_.back().began + kHandshakeStuckAfter);
  }
  return due;
}

void PeerPool::dial() {
  const auto dial =
      dials_.insert(dials_.end(), {std::make_unique<ClientConnection>(loop_, peer_, options_), loop_.now()});
  dial->connection->when_connected(std::bind_front(&PeerPool::on_dialled, this, dial));
  watch(dial);
}

void PeerPool::watch(Dials::iterator dial) {
  dial->timer = loop_.after(kRedialAfter, [this, dial] {
    const Duration age = loop_.now() - dial->began;
    if (dial->connection->shaking_hands() && age < kLongestHandshake) {
      // A machine that has been reset says that it has forgotten the connection only if it is sent something.
      dial->connection->keep_probing(kLongestHandshake);
      return watch(dial);
    }
    dials_.erase(dial);
    dispatch();
  });
}

void PeerPool::on_dialled(Dials::iterator dial, const tl::expected<void, ClientFailure>& result) {
  Connection connection = std::move(dial->connection);
  dials_.erase(dial);
  if (result) {
    if (has_fallen_silent()) idle_.clear();
    heard_at_ = loop_.now();
    idle_.push_back({std::move(connection), loop_.now()});
    return dispatch();
  }
  // A lack of descriptors says nothing about the peer, and a shield that took its keepers for gone would go
  // to the origins.
  if (result.error().kind == ClientFailure::Kind::kLocal && !running_.empty()) {
    no_dial_before_ = loop_.now() + kPauseAfterShortage;
    return dispatch();
  }
  if (result.error().kind == ClientFailure::Kind::kBroken)
    no_dial_before_ = loop_.now() + kPauseAfterBadHandshake;
  for (const auto& job : waiting_) fail_soon(*job, {result.error().message});
}

}  // namespace tidewave::net
