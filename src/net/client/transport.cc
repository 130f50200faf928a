#include "net/client/transport.h"

#include "net/io/loop.h"

namespace tidewave::net {

PooledTransport::PooledTransport(Loop& loop, std::string_view token, ClientOptions options)
    : loop_(loop), authorization_(token.empty() ? "" : bearer_header(token)), options_(std::move(options)) {
  close_idle();
}

Handle PooledTransport::send(const Address& to, Call call, Done done) {
  call.headers += authorization_;
  return peers_.try_emplace(to, loop_, to, options_).first->second.send(std::move(call), std::move(done));
}

void PooledTransport::retire_connections(const Address& to) {
  if (const auto peer = peers_.find(to); peer != peers_.end()) peer->second.retire_connections();
}

void PooledTransport::close_idle() {
  timer_ = loop_.after(10s, [this] { close_idle(); });
  for (auto& [address, peer] : peers_) peer.close_idle();
}

}  // namespace tidewave::net
