// How an edge or a router calls the names that viewers are given. It presents no token there.
// Belongs to one loop, which must outlive it.
#pragma once

#include <optional>

#include "edge/redirect/site_watch.h"
#include "net/client/transport.h"
#include "net/io/loop.h"
#include "net/tls/tls.h"

namespace tidewave::node {

class PublicCalls final : private Transport {
 public:
  explicit PublicCalls(net::Loop& loop) : loop_(loop), plain_(loop, "") {}

  edge::PublicNetwork network() { return {plain_, *this}; }

 private:
  // Over HTTPS. Most nodes never need to read the system's authorities.
  Handle send(const Address& to, Call call, Done done) override {
    if (!secure_) {
      tls_ = net::TlsClient::load({}).value();
      secure_.emplace(loop_, "", net::ClientOptions{.tls = tls_.get()});
    }
    return secure_->send(to, std::move(call), std::move(done));
  }

  net::Loop& loop_;
  net::PooledTransport plain_;
  std::shared_ptr<net::TlsClient> tls_;
  std::optional<net::PooledTransport> secure_;
};

}  // namespace tidewave::node
