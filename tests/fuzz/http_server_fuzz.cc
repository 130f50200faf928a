// Any bytes, in any pieces, as HTTP/1.1 or HTTP/2: no crash, and no request beyond the limits is delivered.
// The first byte chooses the protocol and the size of the pieces.
#include <cassert>

#include "net/http/first_bytes.h"
#include "net/http/forwarding.h"
#include "net/http/protocol.h"

namespace tidewave::net {
namespace {

constexpr ServerLimits kLimits{.head_size = 300, .header_count = 6, .body_size = 100, .streams = 3};

class Peer final : public http::Handler, public Protocol::Carrier {
 public:
  std::optional<http::Response> screen(const http::Request& head) override {
    if (head.method != http::Method::kPost) return std::nullopt;
    return http::text_response(401, "no");
  }

  void handle(const http::Request& request, http::Responder responder) override {
    std::string head(request.target);
    for (const http::Header& header : request.headers) head.append(header.name).append(header.value);
    assert(head.size() <= kLimits.head_size && head.find_first_of("\r\n") == std::string::npos);
    assert(request.body.size() <= kLimits.body_size);
    waiting_.push_back(std::move(responder));
  }

  void answer_all() {
    for (const http::Responder& responder : std::exchange(waiting_, {}))
      responder.is_stream() ? responder.push(Bytes("yes")) : responder.send(http::text_response(200, "yes"));
  }

  void wake() override {}
  void limit_output(std::optional<std::size_t>) override {}
  const IpAddress& peer() const override { return address_; }

 private:
  std::vector<http::Responder> waiting_;
  IpAddress address_ = *IpAddress::parse("10.0.0.1");
};

void feed(bool http2, std::size_t piece_size, std::string_view input) {
  static Loop loop;
  Peer peer;
  Service service{loop, peer, {.limits = kLimits, .trusted_proxies = *parse_networks("10.0.0.0/8")}};
  service.http2_memory = std::make_shared<SwappedArena>(SwappedArena::Blocks::kOnHeap);
  const std::shared_ptr<Protocol> protocol = (http2 ? make_http2 : make_http1)(service, peer);
  std::string held = http2 ? std::string("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0", 33) : "";
  while (protocol->phase() != Phase::kClose) {
    // A copy of the exact size, so that the sanitizer sees a read past its end, or a view kept too long.
    const std::vector<char> offered(held.begin(), held.end());
    const std::size_t taken = held.empty() ? 0 : protocol->receive({offered.data(), offered.size()});
    held.erase(0, taken);
    peer.answer_all();
    protocol->produce();
    protocol->output().consume(protocol->output().size());
    if (taken > 0) continue;
    assert(protocol->phase() == Phase::kClose || held.size() <= kLimits.head_size);
    if (input.empty()) break;
    held += input.substr(0, piece_size);
    input.remove_prefix(std::min(piece_size, input.size()));
  }
  protocol->detach();
}

}  // namespace
}  // namespace tidewave::net

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size == 0) return 0;
  tidewave::net::offers_ticket({reinterpret_cast<const char*>(data), size});
  tidewave::net::first_path({reinterpret_cast<const char*>(data), size});
  const auto proxied = tidewave::net::read_proxy_header({reinterpret_cast<const char*>(data), size});
  assert(!proxied || proxied->size <= size);
  tidewave::net::feed(data[0] % 2 == 1, data[0] / 2 * 4 + 1,
                      {reinterpret_cast<const char*>(data) + 1, size - 1});
  return 0;
}
