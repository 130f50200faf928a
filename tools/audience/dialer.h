// Opens an audience's connections.
#pragma once

#include <memory>
#include <string>
#include <unordered_map>

#include "audience/connection.h"

namespace tidewave::audience {

class Dialer {
 public:
  // With no `tls_authority`, a PEM file, it speaks plain HTTP. Processes should differ in `process`.
  static Result<Dialer> make(net::Loop& loop, const std::string& tls_authority, std::size_t process);

  // Blocks to find a host's address, which dial() then uses. A look-up for each connection would queue behind
  // the others, and the edges would be blamed for the wait.
  Result<> look_up(const std::string& host);

  // A `slow` connection has a small receive buffer, so that the server feels how slowly it is read.
  // One TLS ticket stands for those of all who `resume`.
  std::unique_ptr<net::ClientConnection> dial(const Address& to, bool slow = false, bool resume = false);
  // The same, in the viewers' version of HTTP.
  std::unique_ptr<ViewerConnection> dial_viewer(const Address& to, bool slow, bool resume, int isp = 0);
  // From now on only dial_viewer() may be used. It needs TLS.
  void speak_http2();

 private:
  Dialer(net::Loop& loop, std::size_t process) : loop_(loop), process_(process) {}

  net::ClientOptions options_for(const Address& to, bool slow, bool resume, int isp = 0);

  net::Loop& loop_;
  std::size_t process_;
  std::shared_ptr<net::TlsClient> tls_;
  net::TlsTicket ticket_;
  std::unordered_map<std::string, std::string> ip_by_host_;
  std::size_t dialed_ = 0;
  bool speaks_http2_ = false;
};

}  // namespace tidewave::audience
