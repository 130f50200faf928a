#include "net/client/client.h"

#include <cassert>
#include <utility>

#include "base/growing_body.h"
#include "net/client/client_reply.h"
#include "net/client/client_socket.h"
#include "net/io/loop.h"
#include "net/io/workers.h"

namespace tidewave::net {
namespace {

using Kind = ClientFailure::Kind;

// A connection does this many reads or writes, and then lets the others have a turn.
constexpr int kTransfersPerTurn = 32;
constexpr std::size_t kPacedReadsPerSecond = 4;
constexpr std::size_t kSmallBody = 8 << 10;
// The read rate limit does not apply to a head, whose progress is not reported. It is read in small steps, to
// take little of the body.
constexpr std::size_t kPacedHeadRead = 256;

// Shared by the connections of a thread, as each hands on or keeps what it has read before the next reads.
std::span<char> read_buffer() {
  thread_local std::vector<char> buffer(128 << 10);
  return buffer;
}

std::string host_line(const Address& to) {
  const bool is_ipv6 = to.host.find(':') != std::string::npos;
  return fmt::format("Host: {}:{}\r\n", is_ipv6 ? "[" + to.host + "]" : to.host, to.port);
}

std::string write_head(const ClientRequest& request, std::string_view host_line, bool is_chunked) {
  std::string head;
  head.reserve(request.target.size() + host_line.size() + request.headers.size() + 64);
  head.append(to_string(request.method)).append(" ").append(request.target).append(" HTTP/1.1\r\n");
  head.append(host_line).append(request.headers);
  if (is_chunked) {
    head += "Transfer-Encoding: chunked\r\n";
  } else if (!request.body.empty() || request.method == http::Method::kPut ||
             request.method == http::Method::kPost) {
    head += fmt::format("Content-Length: {}\r\n", request.body.size());
  }
  return std::move(head.append("\r\n"));
}

}  // namespace

// The connection itself. Pending handlers share it, so that a callback may destroy the ClientConnection.
// Once connected it always waits to read, which is how it learns that the server has closed an idle
// connection.
class ClientConnection::Exchanger : public std::enable_shared_from_this<Exchanger> {
 public:
  Exchanger(Loop& loop, const Address& to) : loop_(loop), socket_(loop), host_line_(host_line(to)) {}

  void connect(const Address& to, const ClientOptions& options) {
    socket_.connect(to, options, [self = shared_from_this()](tl::expected<void, ClientFailure> result) {
      if (result) {
        self->connected_ = true;
        self->write();
        self->await_input();
      } else {
        self->fail(result.error());
      }
      if (self->on_connected_) std::exchange(self->on_connected_, {})(result);
    });
  }

  void send(const ClientRequest& request, ReplyReader& reader) {
    assert(!reader_);
    reader_ = &reader;
    if (closed_) {
      return loop_.post([self = shared_from_this()] { self->fail(self->failure_); });
    }
    method_ = request.method;
    parser_.emplace(method_);
    reply_begun_ = false;
    pace_ = request.read_bytes_per_second;
    unsent_head_ = write_head(request, host_line_, growing_ != nullptr);
    unsent_body_ = request.body;
    // Under TLS each would be a record and a packet of its own, and wake the server twice.
    if (unsent_body_.size() <= kSmallBody) unsent_head_ += std::exchange(unsent_body_, {}).view();
    if (connected_) write();
  }

  void send(Call call, Done done) {
    if (call.on_message) call.headers += kStreamHeaders;
    const Call request = {call.method, std::move(call.target), std::move(call.headers), std::move(call.body)};
    growing_ = std::move(call.growing_body);
    keeper_ = std::make_shared<ReplyKeeper>(std::move(call), std::move(done), [this](std::string why) {
      fail({Kind::kBroken, std::move(why)});
    });
    send({request.method, request.target, request.headers, request.body}, *keeper_);
    if (!growing_) return;
    pieces_sent_ = 0;
    growing_->on_change = [weak = weak_from_this()] {
      if (const auto self = weak.lock()) self->write_chunks();
    };
    write_chunks();
  }

  void abandon() {
    close();
    on_connected_ = nullptr;
    reader_ = nullptr;
    keeper_.reset();
  }

  void when_connected(Connected connected) { on_connected_ = std::move(connected); }
  bool shaking_hands() const { return !connected_ && socket_.has_tls(); }
  void keep_probing(Duration limit) { socket_.keep_probing(limit); }
  bool is_unheard() { return socket_.is_unheard(); }
  bool usable() const { return !closed_; }

 private:
  bool sent_all() const { return unsent_head_.empty() && unsent_body_.empty(); }

  void write_chunks() {
    if (closed_ || !growing_) return;
    const bool was_idle = sent_all();
    for (; pieces_sent_ < growing_->pieces().size(); ++pieces_sent_) {
      const Bytes& piece = growing_->pieces()[pieces_sent_];
      unsent_head_ += fmt::format("{:x}\r\n{}\r\n", piece.size(), piece.view());
    }
    if (growing_->is_finished()) {
      unsent_head_ += "0\r\n\r\n";
      growing_.reset();
    }
    if (was_idle) write();
  }

  void write() {
    if (job_) {
      write_is_due_ = true;
    } else if (!is_worth_a_worker(unsent_body_.size())) {
      after_writing(write_some());
    } else {
      offload([this] { write_failed_ = !write_some(); }, [this] { after_writing(!write_failed_); });
    }
  }

  // False after an error.
  bool write_some() {
    for (int turn = 0; turn < kTransfersPerTurn && !sent_all(); ++turn) {
      const ClientSocket::Transfer sent = socket_.write(unsent_head_, unsent_body_.view());
      if (!sent.error.empty()) return false;
      if (sent.bytes == 0) break;
      const std::size_t of_head = std::min(sent.bytes, unsent_head_.size());
      unsent_head_.erase(0, of_head);
      unsent_body_ = unsent_body_.slice(sent.bytes - of_head);
    }
    return true;
  }

  // An error is left for the reading side to find, as the server may have answered before it closed.
  void after_writing(bool has_worked) {
    if (!has_worked) return;
    if (sent_all()) {
      unsent_head_.shrink_to_fit();
      unsent_body_ = {};
      return;
    }
    socket_.wait(ClientSocket::Socket::wait_write, [self = shared_from_this()](boost::system::error_code) {
      if (!self->closed_) self->write();
    });
  }

  void await_input() {
    if (job_) {
      read_is_due_ = true;
    } else if (socket_.holds_input()) {
      loop_.post([self = shared_from_this()] { self->read(); });
    } else {
      await_socket();
    }
  }

  void await_socket() {
    socket_.wait(ClientSocket::Socket::wait_read,
                 [self = shared_from_this()](boost::system::error_code) { self->read(); });
  }

  void read() {
    for (int turn = 0; turn < kTransfersPerTurn && !closed_; ++turn) {
      // A reply's reader may have sent the next request.
      read_is_due_ = job_ != nullptr;
      if (read_is_due_) return;
      if (is_worth_a_worker(body_left())) return read_body_on_worker();
      const std::span<char> buffer = read_buffer().first(std::min(read_buffer().size(), read_limit()));
      const ClientSocket::Transfer got = socket_.read(buffer);
      if (!got.error.empty()) return on_read_error(got);
      if (got.bytes == 0) return await_socket();
      const bool paced = pacing_body();
      take({buffer.data(), got.bytes});
      if (paced && pacing_body() && !closed_) return rest_after(got.bytes);
      if (!job_ && got.bytes < buffer.size() && !socket_.holds_input()) break;
    }
    if (!closed_) await_input();
  }

  bool is_worth_a_worker(std::uint64_t size) const {
    return size >= Workers::kSmallestTransfer && loop_.workers().has(Workers::Lane::kTransfers);
  }

  // Until `done`, the socket, the parser and the unsent bytes are `work`'s. Reads and writes wait.
  void offload(std::function<void()> work, std::function<void()> done) {
    const Workers::Place place{Workers::Lane::kTransfers, &loop_, keeper_ && keeper_->is_urgent()};
    job_ = loop_.workers().run(place, std::move(work), [self = shared_from_this(), done = std::move(done)] {
      self->job_.reset();
      done();
      if (!self->closed_ && std::exchange(self->write_is_due_, false)) self->write();
      if (!self->closed_ && std::exchange(self->read_is_due_, false)) self->await_input();
    });
  }

  // Of a reply that is being kept, and has a length.
  std::uint64_t body_left() const {
    if (!keeper_ || pace_ > 0 || !parser_ || !parser_->is_header_done()) return 0;
    return parser_->content_length_remaining().value_or(0);
  }

  void read_body_on_worker() {
    keeper_->lend_body();
    const auto got = std::make_shared<ClientSocket::Transfer>();
    const auto work = [this, got, &parser = *parser_, &keeper = *keeper_] {
      for (std::size_t total = 0; total < Workers::kLargestTransfer && !parser.is_done();
           total += got->bytes) {
        const std::size_t left = parser.content_length_remaining().value_or(0);
        const std::span<char> buffer = read_buffer().first(std::min(read_buffer().size(), left));
        *got = socket_.read(buffer);
        if (got->bytes == 0) return;
        std::string_view input(buffer.data(), got->bytes);
        parser.advance(input, keeper);  // Any bytes will do for such a body.
      }
    };
    offload(work, [this, got, keeper = keeper_, &parser = *parser_] {
      keeper->take_body_back();
      if (closed_) return;
      if (!got->error.empty()) return on_read_error(*got);
      if (parser.is_done()) complete(parser.keep_alive() && sent_all() && !growing_);
      if (closed_) return;
      got->bytes == 0 ? await_socket() : await_input();
    });
  }

  bool pacing_body() const { return pace_ > 0 && reader_ && parser_ && parser_->is_header_done(); }

  std::size_t read_limit() const {
    if (pace_ == 0) return SIZE_MAX;
    return pacing_body() ? std::max<std::size_t>(1, pace_ / kPacedReadsPerSecond) : kPacedHeadRead;
  }

  void rest_after(std::size_t bytes) {
    const Duration rest = from_seconds(static_cast<double>(bytes) / static_cast<double>(pace_));
    rest_ = loop_.after(rest, [this] { shared_from_this()->read(); });
  }

  void take(std::string_view input) {
    if (!reader_ || !parser_) return fail({Kind::kStale, "the server sent bytes that were not asked for"});
    reply_begun_ = true;
    const std::shared_ptr<ReplyKeeper> alive = keeper_;
    std::string joined;
    if (!unparsed_.empty()) {
      joined = std::move(unparsed_.append(input));
      input = joined;
    }
    while (!input.empty() && !closed_) {
      if (alive && alive->is_streaming()) {
        alive->on_stream(input);
        continue;
      }
      const Result<bool> advanced = parser_->advance(input, *reader_);
      if (closed_) return;
      if (!advanced) return fail({Kind::kBroken, advanced.error().message});
      if (!*advanced) break;
      if (!parser_->is_done()) continue;
      if (!parser_->is_interim())
        return complete(input.empty() && parser_->keep_alive() && sent_all() && !growing_);
      if (parser_->switches_protocol() && alive && alive->offers_stream()) alive->open_stream(writer());
      parser_.emplace(method_);
    }
    unparsed_ = input;
  }

  // The server has accepted, so it has read all of the request.
  Call::Writer writer() {
    return [weak = weak_from_this()](const Bytes& message) {
      const auto self = weak.lock();
      if (!self || self->closed_) return;
      const bool was_idle = self->sent_all();
      self->unsent_head_.append(length_prefix(message)).append(message.view());
      if (was_idle) self->write();
    };
  }

  void on_read_error(const ClientSocket::Transfer& got) {
    const bool ends_reply = reader_ && parser_ && parser_->is_header_done() && parser_->need_eof();
    if (got.closed && ends_reply) return complete(false);
    const bool stale = !reader_ || (reused_ && !reply_begun_);
    fail({stale ? Kind::kStale : Kind::kBroken, got.error});
  }

  void complete(bool reusable) {
    reused_ = true;
    unparsed_.clear();
    if (!reusable) close();
    const std::shared_ptr<ReplyKeeper> alive = std::move(keeper_);
    std::exchange(reader_, nullptr)->on_complete();
  }

  void fail(ClientFailure failure) {
    close();
    failure_ = failure;
    const std::shared_ptr<ReplyKeeper> alive = std::move(keeper_);
    if (reader_) std::exchange(reader_, nullptr)->on_failure(failure);
  }

  void close() {
    closed_ = true;
    job_.reset();
    rest_.reset();
    socket_.close();
  }

  Loop& loop_;
  ClientSocket socket_;
  std::string host_line_;
  Connected on_connected_;
  bool connected_ = false;
  bool closed_ = false;
  bool reused_ = false;
  ClientFailure failure_{Kind::kStale, "closed"};  // What a request gets once `closed_`.

  ReplyReader* reader_ = nullptr;  // Set while an exchange is in progress.
  std::shared_ptr<ReplyKeeper> keeper_;
  http::Method method_ = http::Method::kGet;
  bool reply_begun_ = false;
  std::string unsent_head_;
  Bytes unsent_body_;
  std::shared_ptr<GrowingBody> growing_;  // Until it has finished.
  std::size_t pieces_sent_ = 0;
  std::optional<ReplyParser> parser_;
  std::string unparsed_;
  std::size_t pace_ = 0;
  Handle rest_;
  bool write_failed_ = false;
  bool write_is_due_ = false;  // Once the job is done.
  bool read_is_due_ = false;
  Handle job_;
};

ClientConnection::ClientConnection(Loop& loop, const Address& to, const ClientOptions& options)
    : exchanger_(std::make_shared<Exchanger>(loop, to)) {
  exchanger_->connect(to, options);
}

ClientConnection::~ClientConnection() {
  exchanger_->abandon();
}

void ClientConnection::send(const ClientRequest& request, ReplyReader& reader) {
  exchanger_->send(request, reader);
}

void ClientConnection::send(Call call, Done done) {
  exchanger_->send(std::move(call), std::move(done));
}

void ClientConnection::when_connected(Connected connected) {
  exchanger_->when_connected(std::move(connected));
}

bool ClientConnection::shaking_hands() const {
  return exchanger_->shaking_hands();
}

void ClientConnection::keep_probing(Duration limit) {
  exchanger_->keep_probing(limit);
}

bool ClientConnection::is_unheard() const {
  return exchanger_->is_unheard();
}

bool ClientConnection::usable() const {
  return exchanger_->usable();
}

}  // namespace tidewave::net
