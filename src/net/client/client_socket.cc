#include "net/client/client_socket.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>

#include "net/client/resolver.h"
#include "net/io/workers.h"

namespace tidewave::net {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using Kind = ClientFailure::Kind;

// Several records a system call. OpenSSL frees the buffer whenever it is empty.
constexpr std::size_t kTlsReadAhead = 96 << 10;
// For one of a name's several addresses. It is less than a pool waits before it dials afresh.
constexpr Duration kTimeoutWithAddress = 1s;

Kind kind_of(const error_code& error) {
  constexpr std::array kShortages{EMFILE, ENFILE, ENOBUFS, ENOMEM, EADDRNOTAVAIL, EADDRINUSE};
  return std::ranges::count(kShortages, error.value()) > 0 ? Kind::kLocal : Kind::kUnreachable;
}

template <class Value>
void set_option(int socket, int level, int name, Value value) {
  setsockopt(socket, level, name, &value, sizeof value);
}

// OpenSSL makes a session unfit for resumption if its connection is closed without close_notify.
TlsTicket copy_of(const SSL_SESSION* session) {
  return {SSL_SESSION_dup(session), SSL_SESSION_free};
}

}  // namespace

struct ClientSocket::Attempt {
  Address to;
  ClientOptions options;
  Connected done;
  std::deque<Tcp::endpoint> addresses;
  error_code last_error;
  std::size_t hurried_tries = 0;  // After one round, each address gets as long as TCP gives it.
  std::optional<asio::steady_timer> timeout;
  Transfer handshake_step;

  void fail(Kind kind, std::string_view why) const {
    done(tl::unexpected(
        ClientFailure{kind, fmt::format("cannot connect to {}:{}: {}", to.host, to.port, why)}));
  }
};

void ClientSocket::connect(const Address& to, const ClientOptions& options, Connected done) {
  auto attempt = std::make_shared<Attempt>(Attempt{to, options, std::move(done)});
  error_code not_numeric;
  const asio::ip::address address =
      asio::ip::make_address(options.ip.empty() ? to.host : options.ip, not_numeric);
  if (!not_numeric) {
    attempt->addresses.emplace_back(address, to.port);
    return try_next_address(std::move(attempt));
  }
  asio::use_service<Resolver>(socket_.get_executor().context())
      .resolve(to.host, [this, attempt](const Resolver::Answer& answer) {
        if (closed_) return;
        attempt->last_error = answer.error;
        for (const asio::ip::address& found : answer.addresses)
          attempt->addresses.emplace_back(found, attempt->to.port);
        attempt->hurried_tries = attempt->addresses.size();
        try_next_address(attempt);
      });
}

void ClientSocket::try_next_address(std::shared_ptr<Attempt> attempt) {
  if (attempt->addresses.empty()) {
    return attempt->fail(kind_of(attempt->last_error), attempt->last_error.message());
  }
  const Tcp::endpoint address = attempt->addresses.front();
  attempt->addresses.pop_front();
  const auto on_connect = [this, attempt](error_code error) {
    attempt->timeout.reset();
    if (closed_) return;
    if (!error && !socket_.is_open()) error = asio::error::timed_out;  // It came just as the timeout ended.
    attempt->last_error = error;
    if (error) return try_next_address(attempt);
    if (attempt->options.tls) return begin_tls(attempt);
    attempt->done({});
  };
  if (const error_code error = open(address, attempt->options)) {
    asio::post(socket_.get_executor(), [on_connect, error] { on_connect(error); });
  } else {
    socket_.async_connect(address, on_connect);
    if (attempt->hurried_tries > 0 && !attempt->addresses.empty()) go_on_if_silent(attempt, address);
  }
}

// Closing the socket ends the wait for it.
void ClientSocket::go_on_if_silent(const std::shared_ptr<Attempt>& attempt, const Tcp::endpoint& address) {
  const std::size_t tries_left = --attempt->hurried_tries;
  attempt->timeout.emplace(socket_.get_executor(), kTimeoutWithAddress)
      .async_wait([this, attempt, address, tries_left](error_code error) {
        if (!attempt->timeout || attempt->hurried_tries != tries_left || closed_) return;
        asio::use_service<Resolver>(socket_.get_executor().context())
            .put_last(attempt->to.host, address.address());
        attempt->addresses.push_back(address);
        socket_.close(error);
      });
}

error_code ClientSocket::open(const Tcp::endpoint& to, const ClientOptions& options) {
  error_code error;
  socket_.close(error);
  const int socket = ::socket(to.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (socket < 0) return {errno, boost::system::system_category()};
  if (socket_.assign(to.protocol(), socket, error)) {
    ::close(socket);
    return error;
  }
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  if (options.receive_buffer > 0) set_option(socket, SOL_SOCKET, SO_RCVBUF, options.receive_buffer);
  if (options.reset_on_close) set_option(socket, SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
  if (options.source_ip.empty()) return {};

  // Leaves the choice of a port to connect(), which can use one port for many destinations.
  set_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
  const asio::ip::address source = asio::ip::make_address(options.source_ip, error);
  if (!error) socket_.bind({source, 0}, error);
  return error;
}

void ClientSocket::begin_tls(const std::shared_ptr<Attempt>& attempt) {
  const ClientOptions& options = attempt->options;
  ssl_ = options.tls->new_connection(options.tls_name.empty() ? attempt->to.host : options.tls_name);
  ticket_ = options.ticket;
  if (options.resume && ticket_ && *ticket_) SSL_set_session(ssl_.get(), copy_of(ticket_->get()).get());
  SSL_set_fd(ssl_.get(), socket_.native_handle());
  SSL_set_mode(ssl_.get(), SSL_MODE_RELEASE_BUFFERS | SSL_MODE_ENABLE_PARTIAL_WRITE |
                               SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  SSL_set_read_ahead(ssl_.get(), 1);
  // It would be allocated and wiped for each flight of the handshake, and then hardly be used.
  if (!ClientRecords::is_prepared(ssl_.get())) SSL_set_default_read_buffer_len(ssl_.get(), kTlsReadAhead);
  shake_hands(attempt);
}

void ClientSocket::shake_hands(const std::shared_ptr<Attempt>& attempt) {
  const auto step = [this, &outcome = attempt->handshake_step] {
    ERR_clear_error();
    outcome = tls_transfer(SSL_do_handshake(ssl_.get()));
  };
  if (!workers_.has(Workers::Lane::kHandshakes)) {
    step();
    return after_handshake_step(attempt);
  }
  job_ = workers_.run({Workers::Lane::kHandshakes, attempt->options.tls}, step, [this, attempt] {
    job_.reset();
    after_handshake_step(attempt);
  });
}

void ClientSocket::after_handshake_step(const std::shared_ptr<Attempt>& attempt) {
  const Transfer& step = attempt->handshake_step;
  if (step.bytes > 0) {
    // ClientRecords can take over only between two records.
    if (ClientRecords::is_prepared(ssl_.get())) SSL_set_read_ahead(ssl_.get(), 0);
    return attempt->done({});
  }
  if (!step.error.empty()) {
    const long verdict = SSL_get_verify_result(ssl_.get());
    return attempt->fail(Kind::kBroken,
                         verdict == X509_V_OK ? step.error : X509_verify_cert_error_string(verdict));
  }
  wait(SSL_want_write(ssl_.get()) ? Socket::wait_write : Socket::wait_read, [this, attempt](error_code) {
    if (!closed_) shake_hands(attempt);
  });
}

void ClientSocket::close() {
  closed_ = true;
  job_.reset();
  ssl_.reset();
  records_.reset();
  error_code ignored;
  socket_.close(ignored);
}

void ClientSocket::keep_probing(Duration limit) {
  const int socket = socket_.native_handle();
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, static_cast<int>(limit / 1s));
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 1);
}

bool ClientSocket::is_unheard() {
  tcp_info info{};
  socklen_t size = sizeof info;
  return getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
         info.tcpi_retransmits >= 2;
}

ClientSocket::Transfer ClientSocket::read(std::span<char> into) {
  if (records_) return records_->read(into);
  if (ssl_) {
    ERR_clear_error();
    Transfer got = tls_transfer(SSL_read(ssl_.get(), into.data(), static_cast<int>(into.size())));
    if (ticket_ && !*ticket_ && got.bytes > 0 && SSL_SESSION_has_ticket(SSL_get_session(ssl_.get())) == 1)
      *ticket_ = copy_of(SSL_get_session(ssl_.get()));
    if (got.bytes > 0 && !is_mid_record_) records_ = ClientRecords::take_over(ssl_.get());
    if (records_) ssl_.reset();
    return got;
  }
  const ssize_t result = recv(socket_.native_handle(), into.data(), into.size(), 0);
  return result == 0 ? Transfer::closed_by_server() : Transfer::of_call(result);
}

ClientSocket::Transfer ClientSocket::write(std::string_view first, std::string_view second) {
  if (records_) return records_->write(first, second);
  if (ssl_) {
    const std::string_view next = (first.empty() ? second : first).substr(0, SSL3_RT_MAX_PLAIN_LENGTH);
    ERR_clear_error();
    Transfer sent = tls_transfer(SSL_write(ssl_.get(), next.data(), static_cast<int>(next.size())));
    is_mid_record_ = sent.bytes == 0;
    return sent;
  }
  std::array<iovec, 2> parts{
      {{const_cast<char*>(first.data()), first.size()}, {const_cast<char*>(second.data()), second.size()}}};
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  return Transfer::of_call(sendmsg(socket_.native_handle(), &message, MSG_NOSIGNAL));
}

bool ClientSocket::holds_input() const {
  return records_ ? records_->holds_input() : ssl_ && SSL_has_pending(ssl_.get()) == 1;
}

ClientSocket::Transfer ClientSocket::tls_transfer(int result) const {
  if (result > 0) return {.bytes = static_cast<std::size_t>(result)};
  const int code = SSL_get_error(ssl_.get(), result);
  if (code == SSL_ERROR_WANT_READ || code == SSL_ERROR_WANT_WRITE) return {};
  if (code == SSL_ERROR_ZERO_RETURN) return Transfer::closed_by_server();
  const char* reason = ERR_reason_error_string(ERR_get_error());
  return {.error = fmt::format("TLS: {}", reason ? reason : std::generic_category().message(errno))};
}

}  // namespace tidewave::net
