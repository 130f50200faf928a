// One client of a server: moves bytes between its stream and its protocol, and knows how long it may wait.
#pragma once

#include <boost/intrusive/list.hpp>
#include <memory>

#include "net/http/offload.h"
#include "net/http/protocol.h"
#include "net/io/stream.h"

namespace tidewave::net {

// Readiness is edge-triggered: a direction counts as ready until a call finds that it is not.
class Connection final : private Protocol::Carrier {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // Has advance() called soon, but not from inside this call.
    virtual void schedule(Connection& connection) = 0;
  };

  Connection(Owner& owner, Service& service, Socket socket, const IpAddress& peer);
  Connection(const Connection&) = delete;
  ~Connection() override;

  void note_events(std::uint32_t epoll_events);
  // Does a fair share of what can be done now. Gives false when the connection is over.
  [[nodiscard]] bool advance();
  // Adds to the time waited. Gives false if that is now too long.
  [[nodiscard]] bool age(Duration elapsed);
  // Takes no further requests.
  void wind_down(Unanswered unanswered);

  // While this is so, call take_proxy_header() instead of advance(). That gives false if none can come.
  bool awaits_proxy_header() const { return awaits_proxy_header_; }
  [[nodiscard]] bool take_proxy_header();

  const Socket& socket() const { return socket_; }
  void discard_on_close() {
    discards_ = true;
    stream_->discard_on_close(socket_);
  }
  const IpAddress& peer() const override { return peer_; }
  bool balancer_ended_tls() const override { return balancer_ended_tls_; }
  bool handshaking() const { return !protocol_; }
  bool is_urgent() const { return protocol_ && protocol_->is_urgent(); }
  std::optional<Instant> upload_began() const { return protocol_ ? protocol_->upload_began() : std::nullopt; }
  bool handshake_begun() const { return handshake_begun_; }
  // Its handshake has cost nothing so far.
  bool is_ungreeted() const { return handshaking() && !handshake_begun_ && !is_offloaded(); }
  // A worker has its stream, or will soon.
  bool is_offloaded() const { return offload_ && offload_->is_busy(); }
  bool output_ended() const { return output_ended_; }
  // Bytes wait for its client, who has taken none for longer than a round trip. Costs a system call.
  bool has_stopped_reading() const;
  // It has asked nothing yet, or is a stranger that is owed no answer, or is surplus on a crowded server.
  bool is_unproven() const;
  bool is_idle() const { return phase_ == Phase::kIdle; }
  // A stranger that has taken far more time than it needs to show a session or a credential.
  bool is_costly() const;
  // Its reply comes after its turn has ended, and is not being paced.
  bool is_answered_late() const { return phase_ == Phase::kAnswer && !output_limit_; }
  bool has_asked() const { return has_asked_; }
  // The handler has favoured it on a viewers' port.
  bool is_viewer() const;
  // A viewer whose requests have taken far more time than a player's do. A pause of the process looks the
  // same.
  bool is_demanding() const;
  // What it has taken lately: as a stranger, its handshake aside, and as a viewer for its requests.
  Duration spent() const { return spent_; }

  Footprint footprint() const;
  bool is_over_its_limit(const Footprint& footprint) const;
  // A viewer that asks no more than a player does, and takes its replies at a useful pace.
  bool is_playing(const Footprint& footprint) const;
  // Past its handshake and head, and moving: an accepted upload, or replies.
  bool makes_progress() const;
  // Holds what it held when it was last advanced.
  bool is_at_rest() const { return phase_ == Phase::kIdle && lagging_for_ == 0s && !is_direct_; }
  // For how long it has made no progress.
  Duration stuck_for() const { return std::max(waited_, lagging_for_); }

  // For the server's use.
  std::size_t charged = 0;
  boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> queue_hook;
  boost::intrusive::list_member_hook<> unproven_hook;
  Instant awaited_since;  // When it was accepted, or its hello or a request that waited was answered.
  std::size_t index = 0;
  enum class Turn : std::uint8_t { kUnknown, kAfterOthers, kUsual, kFirst } turn = Turn::kUsual;
  bool watched = false;

 private:
  void wake() override;
  http::SocketCounters socket_counters() const override;
  void limit_output(std::optional<std::size_t> bytes) override;
  // Taking the cork out makes the kernel send what it may, also if there was none.
  void retry_output() override { socket_.cork(false); }

  bool is_unauthenticated() const;

  // Each says whether it made progress.
  bool read();
  bool offer_held_input();
  bool write();
  void offer_to_direct_transport();
  void trust_quick_reader();
  Stream::Sent send_within_limit(SendQueue& queue);

  void note_input(bool more, bool ended);
  void note_output(Stream::Sent sent, std::size_t taken, bool has_moved);

  // In connection_offload.cc. Each of the first two says whether it has begun a step on a worker.
  bool offload_read();
  bool offload_write(const SendQueue& queue);
  bool take_offloaded();
  void take_offloaded(Offload::Input& input);
  void take_offloaded(const Offload::Output& output);

  std::size_t offer(std::string_view input);
  std::size_t read_ahead() const;
  std::size_t unsent() const;
  std::size_t lost() const;
  bool awaits_acknowledgement() const;
  Phase current_phase() const;
  bool settle();
  bool has_work() const;
  void restart_wait();
  void measure_pace(Duration elapsed);
  Duration timeout() const;

  Owner& owner_;
  Service& service_;
  Socket socket_;
  IpAddress peer_;
  std::unique_ptr<Stream> stream_;
  std::unique_ptr<Offload> offload_;    // None on a loop without workers.
  std::shared_ptr<Protocol> protocol_;  // None before the end of a handshake.
  Buffer held_;                         // Input that the protocol has not taken.
  Duration waited_{};
  Duration spent_{};
  Duration lagging_for_{};         // Since it last took its replies at a useful pace.
  std::int64_t sent_since_ = 0;    // Plus what was then undelivered.
  std::size_t kernel_memory_ = 0;  // Known only while it lags.
  std::optional<std::size_t> output_limit_;
  std::optional<Duration> close_announced_for_;
  std::size_t last_undelivered_ = SIZE_MAX;
  int long_turns_ = 0;
  Phase phase_ = Phase::kHead;
  bool awaits_proxy_header_;
  bool balancer_ended_tls_ = false;
  bool unsent_is_limited_;
  bool may_go_direct_;
  bool is_direct_ = false;
  bool closes_after_first_request_ = false;
  bool readable_ = false;
  bool writable_ = true;
  bool blocked_ = false;  // The last write filled the socket.
  bool hung_up_ = false;  // The end of the input is in the socket, perhaps behind data.
  bool input_ended_ = false;
  bool output_ended_ = false;
  std::uint8_t goodbye_size_ = 0;  // At most so many bytes have followed its last reply.
  bool discards_ = false;          // What is unacknowledged when it closes.
  bool handshake_begun_ = false;
  bool has_asked_ = false;
  bool kernel_is_clear_ = true;  // Nothing was read or written since the kernel was seen to hold nothing.
  bool advancing_ = false;
  bool limit_is_new_ = false;  // Since a worker began to send.
  bool drop_unanswered_ = false;
};

}  // namespace tidewave::net
