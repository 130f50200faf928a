// Who the client is behind a balancer or proxy: X-Forwarded-For, and the PROXY protocol.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "base/http.h"
#include "base/ip.h"
#include "base/result.h"

namespace tidewave::net {

// Walks X-Forwarded-For back from `peer`, a trusted proxy, to the first address that is not one. Whatever
// stands further left was written by the client.
IpAddress forwarded_client(IpAddress peer, std::span<const http::Header> headers, const NetworkSet& trusted);

// Whether a proxy says that the client came to it over TLS, in any of the headers that proxies use for that.
// Of a chain of proxies, the first one met the client.
bool forwarded_https(std::span<const http::Header> headers);

struct ProxyHeader {
  static constexpr std::size_t kLargest = 4096;

  std::size_t size = 0;             // Zero if the bytes end before the header does.
  std::optional<IpAddress> client;  // None for the balancer's own connection, such as a health check.
  bool ended_tls = false;           // The client came to the balancer over TLS.
};

// Version 1 or 2, at the start of a connection's bytes.
Result<ProxyHeader> read_proxy_header(std::string_view bytes);

}  // namespace tidewave::net
