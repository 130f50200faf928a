#include <nghttp2/nghttp2.h>

#include "audience/connection.h"
#include "base/text.h"
#include "net/client/client_socket.h"
#include "net/io/loop.h"

namespace tidewave::audience {
namespace {

using Failure = net::ClientFailure;

constexpr std::int32_t kStreamWindow = 6 << 20;
constexpr std::int32_t kConnectionWindow = 15 << 20;
constexpr int kReadsPerTurn = 32;

std::string_view as_text(const std::uint8_t* bytes, std::size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

nghttp2_nv pseudo_header(std::string_view name, std::string_view value) {
  const auto bytes = [](std::string_view text) {
    return reinterpret_cast<std::uint8_t*>(const_cast<char*>(text.data()));
  };
  return {bytes(name), bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

// Pending handlers share it, so that a callback may destroy the connection.
class Http2Client : public std::enable_shared_from_this<Http2Client> {
 public:
  Http2Client(net::Loop& loop, const Address& to)
      : loop_(loop), socket_(loop), authority_(fmt::format("{}:{}", to.host, to.port)) {
    if (nghttp2_session_client_new(&session_, callbacks(), this) != 0) throw std::bad_alloc();
    const nghttp2_settings_entry window{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kStreamWindow};
    nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, &window, 1);
    nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE, 0, kConnectionWindow);
  }
  Http2Client(const Http2Client&) = delete;
  ~Http2Client() { nghttp2_session_del(session_); }

  void connect(const Address& to, const net::ClientOptions& options) {
    socket_.connect(to, options, [self = shared_from_this()](tl::expected<void, Failure> result) {
      if (!result) return self->fail(result.error());
      self->is_connected_ = true;
      self->write();
      self->read();
    });
  }

  void send(std::string_view target, net::ReplyReader& reader) {
    reader_ = &reader;
    if (failure_) return loop_.post([self = shared_from_this()] { self->fail(*self->failure_); });
    status_ = 0;
    headers_.clear();
    const std::array head{pseudo_header(":method", "GET"), pseudo_header(":scheme", "https"),
                          pseudo_header(":authority", authority_), pseudo_header(":path", target)};
    nghttp2_submit_request(session_, nullptr, head.data(), head.size(), nullptr, nullptr);
    write();
  }

  void abandon() {
    reader_ = nullptr;
    fail({});
  }

  bool usable() const { return !failure_ && nghttp2_session_check_request_allowed(session_) != 0; }

 private:
  // An error is left for the reading side to find.
  void write() {
    if (!is_connected_ || failure_) return;
    const std::uint8_t* frame = nullptr;
    for (ssize_t size = 0; (size = nghttp2_session_mem_send(session_, &frame)) > 0;)
      unsent_ += as_text(frame, size);
    if (unsent_.empty()) return;
    const net::ClientSocket::Transfer sent = socket_.write(unsent_, {});
    unsent_.erase(0, sent.bytes);
    if (unsent_.empty() || !sent.error.empty()) return;
    socket_.wait(net::ClientSocket::Socket::wait_write, [self = shared_from_this()](auto) { self->write(); });
  }

  void read() {
    thread_local std::vector<char> buffer(128 << 10);
    for (int turn = 0; turn < kReadsPerTurn && !failure_; ++turn) {
      const net::ClientSocket::Transfer got = socket_.read(buffer);
      if (!got.error.empty()) return fail({Failure::Kind::kBroken, got.error});
      if (got.bytes == 0)
        return socket_.wait(net::ClientSocket::Socket::wait_read,
                            [self = shared_from_this()](auto) { self->read(); });
      take({buffer.data(), got.bytes});
    }
    if (!failure_) loop_.post([self = shared_from_this()] { self->read(); });
  }

  // The reader hears of the end only here, as it may then send, which nghttp2 allows in no callback.
  void take(std::string_view input) {
    const ssize_t taken =
        nghttp2_session_mem_recv(session_, reinterpret_cast<const std::uint8_t*>(input.data()), input.size());
    if (taken < 0) return fail({Failure::Kind::kBroken, nghttp2_strerror(static_cast<int>(taken))});
    write();
    const std::optional<std::uint32_t> end = std::exchange(stream_end_, std::nullopt);
    if (!end || !reader_) return;
    if (*end != NGHTTP2_NO_ERROR) return fail({Failure::Kind::kBroken, nghttp2_http2_strerror(*end)});
    std::exchange(reader_, nullptr)->on_complete();
  }

  void on_header(std::string_view name, std::string_view value) {
    if (name == ":status") {
      status_ = parse_number<int>(value).value_or(0);
    } else {
      headers_.append(name).append(": ").append(value).append("\r\n");
    }
  }

  void fail(Failure failure) {
    failure_ = failure;
    socket_.close();
    if (reader_) std::exchange(reader_, nullptr)->on_failure(failure);
  }

  static Http2Client& of(void* user) { return *static_cast<Http2Client*>(user); }

  static const nghttp2_session_callbacks* callbacks() {
    static const nghttp2_session_callbacks* const shared = make_callbacks();
    return shared;
  }

  static nghttp2_session_callbacks* make_callbacks() {
    using Session = nghttp2_session*;
    using Frame = const nghttp2_frame*;
    using Data = const std::uint8_t*;
    nghttp2_session_callbacks* made = nullptr;
    nghttp2_session_callbacks_new(&made);
    nghttp2_session_callbacks_set_on_header_callback(
        made, [](Session, Frame, Data name, std::size_t name_size, Data value, std::size_t value_size,
                 std::uint8_t, void* user) {
          of(user).on_header(as_text(name, name_size), as_text(value, value_size));
          return 0;
        });
    nghttp2_session_callbacks_set_on_frame_recv_callback(made, [](Session, Frame frame, void* user) {
      Http2Client& self = of(user);
      if (frame->hd.type == NGHTTP2_HEADERS && self.reader_)
        self.reader_->on_head({.status = self.status_, .headers = self.headers_});
      return 0;
    });
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(
        made, [](Session, std::uint8_t, std::int32_t, Data bytes, std::size_t size, void* user) {
          if (of(user).reader_) of(user).reader_->on_body(as_text(bytes, size));
          return 0;
        });
    nghttp2_session_callbacks_set_on_stream_close_callback(
        made, [](Session, std::int32_t, std::uint32_t error, void* user) {
          of(user).stream_end_ = error;
          return 0;
        });
    return made;
  }

  net::Loop& loop_;
  net::ClientSocket socket_;
  std::string authority_;
  nghttp2_session* session_ = nullptr;
  bool is_connected_ = false;
  std::optional<Failure> failure_;
  std::string unsent_;

  net::ReplyReader* reader_ = nullptr;  // While a request is open.
  int status_ = 0;
  std::string headers_;
  std::optional<std::uint32_t> stream_end_;  // Its error code.
};

class Http2Connection final : public ViewerConnection {
 public:
  explicit Http2Connection(std::shared_ptr<Http2Client> client) : client_(std::move(client)) {}
  ~Http2Connection() override { client_->abandon(); }

  void send(const net::ClientRequest& request, net::ReplyReader& reader) override {
    client_->send(request.target, reader);
  }
  bool usable() const override { return client_->usable(); }

 private:
  std::shared_ptr<Http2Client> client_;
};

}  // namespace

std::unique_ptr<ViewerConnection> connect_http2(net::Loop& loop, const Address& to,
                                                const net::ClientOptions& options) {
  const auto client = std::make_shared<Http2Client>(loop, to);
  client->connect(to, options);
  return std::make_unique<Http2Connection>(client);
}

}  // namespace tidewave::audience
