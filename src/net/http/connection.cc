#include "net/http/connection.h"

#include <sys/epoll.h>

#include "net/direct/transport.h"
#include "net/http/first_bytes.h"
#include "net/http/forwarding.h"

namespace tidewave::net {
namespace {

// Reads or pipelined requests before other connections get their turn.
constexpr int kStepsPerTurn = 8;
// A stranger's turn ends after this, and beyond twice as much in all it is costly. A request takes a tenth.
constexpr Duration kUnauthenticatedTurn = 1ms;
// It may go on using this part of the time.
constexpr int kUnauthenticatedPart = 1000;
// A viewer's requests have the same turn and part. Beyond this in all, which few pauses reach, it is
// demanding.
constexpr Duration kViewersRequests = 20ms;
// So it is while its requests have used up this many turns in a row.
constexpr int kLongTurns = 2;
// Closing over unread input sends a reset, which can destroy the last reply. So the client gets to close
// first.
constexpr Duration kLingerTime = 2s;
constexpr Duration kLongestRoundTrip = 500ms;
constexpr std::size_t kSmallReply = 1200;
// TLS's closing alert and TCP's FIN. A client that has had all of its replies need not wait for them.
constexpr std::uint8_t kLargestGoodbye = 32;
// A reply of this size is taken for a segment, which more will follow.
constexpr std::size_t kWorthGoingDirect = 8 << 10;
// Players come back every segment, so this spares them.
constexpr Duration kCrowdedTimeout = 4s;
// A connection's own objects.
constexpr std::size_t kBaseMemory = 1 << 10;
// A dozen open requests, with the state of TLS and HTTP/2.
constexpr std::size_t kPlayerRequestMemory = 40 << 10;
// Longer than a player's reload, and than a few retransmissions.
constexpr Duration kLagOfStall = 3s;

}  // namespace

Connection::Connection(Owner& owner, Service& service, Socket socket, const IpAddress& peer)
    : owner_(owner),
      service_(service),
      socket_(std::move(socket)),
      peer_(peer),
      awaits_proxy_header_(service.options.proxy_protocol_from.contains(peer)),
      unsent_is_limited_(service.options.limits.unsent_in_kernel != 0),
      may_go_direct_(service.options.direct != nullptr) {
  if (service.offloads(Workers::Lane::kHandshakes) || service.offloads(Workers::Lane::kTransfers))
    offload_ = std::make_unique<Offload>(service, socket_, [this] { wake(); });
  if (service.options.tls) {
    stream_ =
        make_tls_stream(*service.options.tls,
                        service.offloads(Workers::Lane::kHandshakes) ? offload_->stats() : service.stats);
  } else {
    stream_ = make_plain_stream();
    protocol_ = make_http1(service, *this);
  }
}

Connection::~Connection() {
  offload_.reset();
  if (protocol_) protocol_->detach(lost());
  if (!output_ended_) stream_->say_goodbye(socket_);
  if (is_direct_) --service_.stats.direct_connections;
}

void Connection::note_events(std::uint32_t epoll_events) {
  hung_up_ |= (epoll_events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  readable_ |= hung_up_ || (epoll_events & EPOLLIN) != 0;
  writable_ |= (epoll_events & (EPOLLOUT | EPOLLHUP | EPOLLERR)) != 0;
}

// The header stays in the socket until it is whole, and nothing beyond it is read.
bool Connection::take_proxy_header() {
  std::array<char, ProxyHeader::kLargest> buffer;
  const Result<ProxyHeader> header = read_proxy_header(peek(socket_, buffer));
  if (!header) {
    ++service_.stats.refused;
    if (service_.options.on_refusal) service_.options.on_refusal(400, header.error().message);
    return false;
  }
  if (header->size == 0) return !hung_up_;
  socket_.receive(std::span(buffer).first(header->size));
  peer_ = header->client.value_or(peer_);
  balancer_ended_tls_ = header->ended_tls;
  awaits_proxy_header_ = false;
  return true;
}

void Connection::wake() {
  if (!advancing_) owner_.schedule(*this);
}

void Connection::limit_output(std::optional<std::size_t> bytes) {
  output_limit_ = bytes;
  limit_is_new_ = true;
  if (bytes != 0) wake();
}

http::SocketCounters Connection::socket_counters() const {
  http::SocketCounters counters = stream_->counters(socket_);
  counters.backlog = is_offloaded() ? offload_->backlog(counters, unsent()) : counters.backlog + unsent();
  return counters;
}

bool Connection::has_stopped_reading() const {
  if (phase_ != Phase::kSend && !output_ended_) return false;
  const http::SocketCounters counters = socket_counters();
  return counters.backlog > kLargestGoodbye && counters.output_age >= kLongestRoundTrip;
}

void Connection::wind_down(Unanswered unanswered) {
  drop_unanswered_ = unanswered == Unanswered::kDrop;
  // A client tries again if a connection that it has used closes, but not if a new one does.
  if (!drop_unanswered_ && !close_announced_for_ && !has_asked_ && service_.options.is_public) {
    close_announced_for_ = 0s;
    closes_after_first_request_ = true;
    return;
  }
  owner_.schedule(*this);
  if (!drop_unanswered_ && !close_announced_for_ && protocol_ && protocol_->announce_close()) {
    close_announced_for_ = 0s;
    return;
  }
  // Anything that a client sends to a closed socket makes the kernel drop what it has yet to deliver.
  if (handshaking() || (!advancing_ && current_phase() == Phase::kIdle && stream_->undelivered(socket_) == 0))
    input_ended_ = true;
  if (protocol_) protocol_->wind_down();
}

bool Connection::advance() {
  if (awaits_proxy_header_) return false;  // It has been told to wind down.
  // A client that gave up in the queue can never finish, and work for it would only lengthen the queue.
  if (hung_up_ && is_ungreeted()) return false;
  advancing_ = true;
  kernel_is_clear_ = false;
  const std::uint64_t requests_before = service_.stats.requests;
  const bool was_handshaking = handshaking();
  const Instant began = is_unauthenticated() ? service_.clock.now() : Instant();
  const Duration spent_before = spent_;
  Duration used{};
  bool moved = true;
  for (int step = 0; moved && step < kStepsPerTurn && used + spent_ - spent_before < kUnauthenticatedTurn;
       ++step) {
    moved = take_offloaded();
    moved |= offer_held_input();
    moved |= read();
    moved |= write();
    used = is_unauthenticated() ? service_.clock.now() - began : Duration();
  }
  if (spent_ > spent_before)
    long_turns_ = spent_ - spent_before < kUnauthenticatedTurn ? 0 : std::min(long_turns_ + 1, kLongTurns);
  if (!was_handshaking) spent_ += used;
  has_asked_ |= service_.stats.requests != requests_before || (protocol_ && protocol_->uploads());
  if (has_asked_ && std::exchange(closes_after_first_request_, false) && !drop_unanswered_)
    wind_down(Unanswered::kFinish);
  advancing_ = false;
  if (!moved) return settle();
  owner_.schedule(*this);
  return true;
}

bool Connection::is_unauthenticated() const {
  const ServerOptions& options = service_.options;
  if (!options.is_public) return false;
  if (protocol_ && (protocol_->favoured || (options.screens_uploads && protocol_->uploads()))) return false;
  return !options.trusted_proxies.contains(peer_);
}

bool Connection::is_viewer() const {
  const ServerOptions& options = service_.options;
  return options.is_public && !options.screens_uploads && protocol_ && protocol_->favoured &&
         !options.trusted_proxies.contains(peer_);
}

bool Connection::is_unproven() const {
  if (!has_asked_ || (phase_ != Phase::kAnswer && is_unauthenticated())) return true;
  return service_.crowded && protocol_->surplus && !service_.options.trusted_proxies.contains(peer_);
}

bool Connection::is_costly() const {
  return spent_ > 2 * kUnauthenticatedTurn && is_unauthenticated();
}

bool Connection::is_demanding() const {
  return (long_turns_ >= kLongTurns || spent_ > kViewersRequests) && is_viewer();
}

// Reads ahead of the protocol by up to a whole request. A packager that pipelines and never reads its replies
// resets the connection when it closes, and with that goes whatever it had not been able to send. A body can
// be hundreds of megabytes, so a stranger gets room for a head only.
std::size_t Connection::read_ahead() const {
  const ServerLimits& limits = service_.options.limits;
  return limits.head_size + (protocol_ && protocol_->uploads() ? limits.body_size : 0);
}

bool Connection::read() {
  if (!readable_ || input_ended_ || held_.size() > read_ahead() || is_offloaded()) return false;
  readable_ = false;
  if (offload_ && offload_read()) return false;
  Stream::Received received = stream_->receive(socket_);
  note_input(received.more, received.ended);
  if (handshaking()) return true;
  if (held_.empty()) received.data.remove_prefix(offer(received.data));
  held_.append(received.data);
  return true;
}

void Connection::note_input(bool more, bool ended) {
  readable_ |= more || hung_up_;
  input_ended_ = ended;
  if (!handshaking()) return;
  handshake_begun_ = true;
  if (!stream_->handshaking())
    protocol_ = stream_->chose_http2() ? make_http2(service_, *this) : make_http1(service_, *this);
}

bool Connection::offer_held_input() {
  if (held_.empty()) return false;
  const std::size_t taken = offer(held_.view());
  held_.consume(taken);
  return taken > 0;
}

// A client that does not take its replies gets no further ones.
std::size_t Connection::offer(std::string_view input) {
  if (protocol_->phase() == Phase::kClose) return input.size();
  if (input.empty() || unsent() > 0) return 0;
  if (!is_viewer()) return protocol_->receive(input);
  // Its replies are not timed, as its session's share limits those.
  const Instant began = service_.clock.now();
  const std::size_t taken = protocol_->receive(input);
  spent_ += service_.clock.now() - began;
  return taken;
}

bool Connection::write() {
  if (is_offloaded()) return false;
  SendQueue nothing;
  SendQueue& queue = protocol_ ? protocol_->output() : nothing;
  if (protocol_ && queue.empty()) protocol_->produce();
  const std::size_t queued = queue.size();
  const std::size_t before = unsent();
  if (before == 0 || !(writable_ || output_ended_)) return false;

  if (!output_ended_) {
    if (may_go_direct_ && queued >= kWorthGoingDirect) offer_to_direct_transport();
    if (unsent_is_limited_ && blocked_) trust_quick_reader();
    if (offload_ && offload_write(queue)) return false;
    // A connection's last reply then shares a packet with its end.
    if (before <= kSmallReply && !output_limit_ && protocol_ && protocol_->phase() == Phase::kClose)
      socket_.cork(true);
    const Stream::Sent sent = output_limit_ ? send_within_limit(queue) : stream_->send(socket_, queue);
    writable_ = false;
    note_output(sent, queued - queue.size(), unsent() < before);
  }
  // Requests that came whole are still delivered when their replies have nowhere to go.
  if (output_ended_) {
    if (protocol_) protocol_->report_cut_replies(lost());
    queue.consume(queue.size());
  }
  return unsent() < before;
}

void Connection::note_output(Stream::Sent sent, std::size_t taken, bool has_moved) {
  service_.stats.bytes_sent += taken;
  if (protocol_) protocol_->note_taken(taken);
  sent_since_ += static_cast<std::int64_t>(taken);
  if (std::exchange(blocked_, sent == Stream::Sent::kBlocked) && has_moved) restart_wait();
  writable_ |= sent == Stream::Sent::kAll;
  output_ended_ = sent == Stream::Sent::kBroken;
}

void Connection::offer_to_direct_transport() {
  if (is_unauthenticated() || protocol_->phase() == Phase::kClose || hung_up_ || input_ended_) return;
  using Outcome = direct::Transport::Outcome;
  const Outcome outcome = service_.options.direct->take_over(socket_, stream_, [this](std::uint32_t events) {
    note_events(events);
    owner_.schedule(*this);
  });
  may_go_direct_ = outcome == Outcome::kNotNow;
  if (outcome != Outcome::kTaken) return;
  is_direct_ = true;
  unsent_is_limited_ = false;
  ++service_.stats.direct_connections;
}

// Small writes cost more, so the limit is lifted once the client has taken it several times over in a second.
void Connection::trust_quick_reader() {
  const http::SocketCounters counters = stream_->counters(socket_);
  const double seconds = std::max(1.0, to_seconds(counters.sending));
  const auto enough = static_cast<double>(4 * service_.options.limits.unsent_in_kernel);
  if (static_cast<double>(counters.acknowledged) < enough * seconds) return;
  socket_.limit_unsent(0);
  unsent_is_limited_ = false;
}

Stream::Sent Connection::send_within_limit(SendQueue& queue) {
  SendQueue part = queue.first(Socket::kMostPieces, *output_limit_);
  const std::size_t offered = part.size();
  const Stream::Sent sent = stream_->send(socket_, part);
  queue.consume(offered - part.size());
  *output_limit_ -= offered - part.size();
  return sent;
}

std::size_t Connection::unsent() const {
  const std::size_t in_stream = is_offloaded() ? offload_->unsent() : stream_->unsent();
  return (protocol_ ? protocol_->output().size() : 0) + (output_ended_ ? 0 : in_stream);
}

// Of the bytes that have left the protocol's output. Call it only when nothing more will be sent.
std::size_t Connection::lost() const {
  if (!protocol_->has_receipts()) return 0;
  const std::size_t in_stream =
      stream_->lost(socket_).value_or(discards_ ? stream_->undelivered(socket_) : 0) + stream_->unsent();
  const std::size_t of_replies = in_stream - std::min<std::size_t>(in_stream, goodbye_size_);
  if (service_.options.tls == nullptr) return of_replies;
  // What TLS added is no part of them, and must not be taken from an earlier reply.
  constexpr std::size_t kLargestRecord = 16 << 10;
  constexpr std::size_t kMostOverhead = 29;
  const std::size_t records = of_replies / kLargestRecord + 1;
  return of_replies - std::min(of_replies, records * kMostOverhead);
}

// A client that has closed may have gone, or may still be reading. Only a reset or an acknowledgement tells.
bool Connection::awaits_acknowledgement() const {
  return protocol_ && protocol_->has_receipts() && stream_->undelivered(socket_) > goodbye_size_ &&
         !stream_->lost(socket_);
}

Phase Connection::current_phase() const {
  if (handshaking()) return Phase::kHead;
  if (unsent() > 0) return Phase::kSend;
  const Phase phase = protocol_->phase();
  if (phase == Phase::kAnswer && drop_unanswered_) return Phase::kClose;
  return phase == Phase::kIdle && !held_.empty() ? Phase::kHead : phase;
}

// Nothing more can be done for now.
bool Connection::settle() {
  const Phase previous = std::exchange(phase_, current_phase());
  if ((protocol_ && protocol_->take_progress()) || phase_ != previous) restart_wait();
  if (phase_ == Phase::kClose && !output_ended_) {
    output_ended_ = true;
    goodbye_size_ = kLargestGoodbye;
    stream_->say_goodbye(socket_);
    stream_->close_output(socket_);
  }
  return has_work() || stream_->must_stay_open() || awaits_acknowledgement();
}

bool Connection::has_work() const {
  if (!input_ended_) return true;
  if (phase_ == Phase::kAnswer) return !held_.empty() || protocol_->answer_outlasts_input();
  return phase_ == Phase::kSend && unsent() > 0;
}

void Connection::restart_wait() {
  waited_ = {};
  last_undelivered_ = SIZE_MAX;
}

Duration Connection::timeout() const {
  const ServerLimits& limits = service_.options.limits;
  const Duration cap = service_.crowded ? kCrowdedTimeout : Duration::max();
  switch (phase_) {
    case Phase::kIdle:
      // A proxy will use its connection again, and may lose a request that crosses the close.
      if (service_.options.trusted_proxies.contains(peer_))
        return std::min(limits.proxy_idle_time != Duration() ? limits.proxy_idle_time : limits.idle_time,
                        cap);
      return std::min(limits.idle_time, service_.has_many ? kCrowdedTimeout : cap);
    case Phase::kHead:
      return std::min(limits.head_time, cap);
    case Phase::kBody:
      return std::min(limits.body_silence, cap);
    case Phase::kAnswer:
      return limits.answer_time;
    case Phase::kSend:
      return limits.send_silence;
    case Phase::kClose:
      break;
  }
  return kLingerTime;
}

Footprint Connection::footprint() const {
  const Footprint own = Footprint{kBaseMemory + held_.memory(), kernel_memory_} +
                        (is_offloaded() ? offload_->footprint() : stream_->footprint());
  if (!protocol_) return own;
  const std::optional<Footprint> earlier = offload_ ? offload_->protocols_footprint() : std::nullopt;
  return own + (earlier ? *earlier : protocol_->footprint()) + Footprint{0, protocol_->output().memory()};
}

// A body and the input read ahead of it may each have doubled their buffer. A proxy's connection carries many
// viewers, so it may use all the streams that it was offered. Each may hold its head, and its target for the
// log.
bool Connection::is_over_its_limit(const Footprint& footprint) const {
  const ServerLimits& limits = service_.options.limits;
  const std::size_t own = limits.request_memory + 4 * limits.body_size;
  if (footprint.requests <= own) return false;
  return !service_.options.trusted_proxies.contains(peer_) ||
         footprint.requests > own + 2 * limits.streams * limits.head_size;
}

bool Connection::is_playing(const Footprint& footprint) const {
  return protocol_ && protocol_->favoured &&
         (footprint.requests <= kPlayerRequestMemory || service_.options.trusted_proxies.contains(peer_)) &&
         lagging_for_ < kLagOfStall;
}

bool Connection::makes_progress() const {
  if (handshaking() || stuck_for() >= kLagOfStall) return false;
  const Phase phase = current_phase();
  return phase == Phase::kBody ? protocol_->uploads() : phase != Phase::kHead;
}

// A useful pace would deliver what it holds within `send_silence`. The kernel is asked only about a
// connection that has replies in hand, or has been quiet for longer than a player is.
void Connection::measure_pace(Duration elapsed) {
  kernel_memory_ = 0;
  const std::size_t replies = phase_ == Phase::kIdle ? 0 : footprint().replies;
  const bool is_suspect = replies > 0 || lagging_for_ > 0s || (waited_ >= kLagOfStall && !kernel_is_clear_);
  if (!is_suspect || output_limit_ || (protocol_ && protocol_->is_pacing())) {
    lagging_for_ = {};
    sent_since_ = 0;
    return;
  }
  const auto undelivered = static_cast<std::int64_t>(stream_->undelivered(socket_));
  const auto owed = static_cast<double>(replies) + static_cast<double>(undelivered);
  lagging_for_ += elapsed;
  const double due = owed * to_seconds(lagging_for_) / to_seconds(service_.options.limits.send_silence);
  if (static_cast<double>(sent_since_ - undelivered) >= due) {
    lagging_for_ = {};
    sent_since_ = undelivered;
  }
  kernel_is_clear_ = undelivered == 0;
  if (lagging_for_ >= kLagOfStall) kernel_memory_ = socket_.kernel_memory();
}

bool Connection::age(Duration elapsed) {
  if (protocol_ && protocol_->take_progress()) restart_wait();
  if (close_announced_for_ &&
      std::exchange(*close_announced_for_, *close_announced_for_ + elapsed) >= kLongestRoundTrip)
    wind_down(drop_unanswered_ ? Unanswered::kDrop : Unanswered::kFinish);
  spent_ -= std::min(spent_, elapsed / kUnauthenticatedPart);
  measure_pace(elapsed);
  const bool within_limit = waited_ < timeout();
  waited_ += elapsed;
  if (within_limit) return true;

  // A slow reader can take minutes to make room in the socket, so only the kernel sees its progress.
  const std::size_t undelivered = stream_->undelivered(socket_);
  // A reply that only the kernel still has is being sent all the same.
  const bool is_sending = undelivered > 0 && (phase_ == Phase::kClose || phase_ == Phase::kIdle);
  if (is_sending && waited_ - elapsed < service_.options.limits.send_silence) return true;
  if (undelivered > 0 && phase_ != Phase::kHead &&
      undelivered < std::exchange(last_undelivered_, undelivered)) {
    waited_ = {};
    return true;
  }
  if (undelivered > 0) discard_on_close();
  if (phase_ != Phase::kClose) ++service_.stats.timeouts;
  return false;
}

}  // namespace tidewave::net
