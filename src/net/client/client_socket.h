// The bytes of one outgoing connection, plain or TLS. Reads and writes never block.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "net/client/client.h"
#include "net/io/loop.h"
#include "net/tls/client_records.h"
#include "net/tls/tls.h"

namespace tidewave::net {

class ClientSocket {
 public:
  using Tcp = boost::asio::ip::tcp;
  using Socket = boost::asio::basic_stream_socket<Tcp, boost::asio::io_context::executor_type>;
  using Connected = std::function<void(tl::expected<void, ClientFailure>)>;
  using Transfer = ClientTransfer;

  explicit ClientSocket(Loop& loop) : socket_(loop.context().get_executor()), workers_(loop.workers()) {}

  // Connects and shakes hands. `done` must keep this object alive, and is not called after close().
  void connect(const Address& to, const ClientOptions& options, Connected done);
  void close();
  // From now on the kernel probes the other machine in each second of silence, and gives up after `limit`.
  void keep_probing(Duration limit);
  // Whether the other machine has let two of TCP's timeouts in a row pass without acknowledging anything.
  bool is_unheard();

  Transfer read(std::span<char> into);
  // After a transfer of 0 bytes, the next must begin with the same bytes.
  Transfer write(std::string_view first, std::string_view second);
  // Whether read() may have more, though the socket does not.
  bool holds_input() const;
  bool has_tls() const { return ssl_ || records_; }

  template <class Handler>
  void wait(Socket::wait_type ready_for, Handler handler) {
    socket_.async_wait(ready_for, std::move(handler));
  }

 private:
  struct Attempt;

  void go_on_if_silent(const std::shared_ptr<Attempt>& attempt, const Tcp::endpoint& address);
  void try_next_address(std::shared_ptr<Attempt> attempt);
  boost::system::error_code open(const Tcp::endpoint& to, const ClientOptions& options);
  void begin_tls(const std::shared_ptr<Attempt>& attempt);
  void shake_hands(const std::shared_ptr<Attempt>& attempt);
  void after_handshake_step(const std::shared_ptr<Attempt>& attempt);
  Transfer tls_transfer(int result) const;

  Socket socket_;
  Workers& workers_;
  Ssl ssl_;
  std::unique_ptr<ClientRecords> records_;  // In place of `ssl_`, once they have taken over.
  bool is_mid_record_ = false;              // OpenSSL has the rest of one to write.
  TlsTicket* ticket_ = nullptr;
  bool closed_ = false;
  Handle job_;  // While a worker has `ssl_`.
};

}  // namespace tidewave::net
