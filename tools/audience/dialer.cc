#include "audience/dialer.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "audience/plan.h"
#include "net/io/loop.h"
#include "net/tls/tls.h"

namespace tidewave::audience {
namespace {

// The kernel's search for a free port slows sharply once half of them are in use between two endpoints. On
// loopback any 127.x address will do as a source, so the connections are spread over several.
constexpr std::size_t kSourcesPerProcess = 16;
constexpr int kSlowReceiveBuffer = 4096;

class Http1Connection final : public ViewerConnection {
 public:
  Http1Connection(net::Loop& loop, const Address& to, const net::ClientOptions& options)
      : connection_(loop, to, options) {}

  void send(const net::ClientRequest& request, net::ReplyReader& reader) override {
    connection_.send(request, reader);
  }
  bool usable() const override { return connection_.usable(); }

 private:
  net::ClientConnection connection_;
};

}  // namespace

Result<Dialer> Dialer::make(net::Loop& loop, const std::string& tls_authority, std::size_t process) {
  Dialer dialer(loop, process);
  if (!tls_authority.empty()) {
    auto tls = net::TlsClient::load({.authority = tls_authority});
    if (!tls) return fail(tls.error());
    dialer.tls_ = std::move(*tls);
    dialer.tls_->offer_browser_groups();
    dialer.tls_->verify_each_chain_once();
    dialer.tls_->use_own_records();
  }
  return dialer;
}

Result<> Dialer::look_up(const std::string& host) {
  if (ip_by_host_.contains(host)) return {};
  boost::system::error_code error;
  const auto found = boost::asio::ip::tcp::resolver(loop_.context()).resolve(host, "0", {}, error);
  if (error) return fail("cannot find the edge's host {}: {}", host, error.message());
  // Nodes listen on IPv4 unless told otherwise.
  const auto ipv4 = std::find_if(found.begin(), found.end(),
                                 [](const auto& one) { return one.endpoint().address().is_v4(); });
  ip_by_host_[host] = (ipv4 == found.end() ? found.begin() : ipv4)->endpoint().address().to_string();
  return {};
}

void Dialer::speak_http2() {
  tls_->offer_http2();
  speaks_http2_ = true;
}

std::unique_ptr<net::ClientConnection> Dialer::dial(const Address& to, bool slow, bool resume) {
  return std::make_unique<net::ClientConnection>(loop_, to, options_for(to, slow, resume));
}

std::unique_ptr<ViewerConnection> Dialer::dial_viewer(const Address& to, bool slow, bool resume, int isp) {
  const net::ClientOptions options = options_for(to, slow, resume, isp);
  if (speaks_http2_) return connect_http2(loop_, to, options);
  return std::make_unique<Http1Connection>(loop_, to, options);
}

net::ClientOptions Dialer::options_for(const Address& to, bool slow, bool resume, int isp) {
  net::ClientOptions options{.tls = tls_.get(),
                             .receive_buffer = slow ? kSlowReceiveBuffer : 0,
                             .reset_on_close = true,
                             .ticket = &ticket_,
                             .resume = resume};
  const auto known = ip_by_host_.find(to.host);
  options.ip = known == ip_by_host_.end() ? to.host : known->second;
  if (options.ip.starts_with("127.")) {
    options.source_ip =
        fmt::format("{}.{}.{}", address_prefix(isp), process_ % 256, 1 + dialed_++ % kSourcesPerProcess);
  }
  return options;
}

}  // namespace tidewave::audience
