#include "net/client/transport.h"

#include "net/io/loop.h"

namespace tidewave::net {

PooledTransport::PooledTransport(Loop& loop, std::string_view token, ClientOptions options)
    : loop_(loop), authorization_(token.empty() ? "" : bearer_header(token)), options_(std::move(options)) {
  close_idle();
}

Handle PooledTransport::send(const Address& to, Call call, Done done) {
  call.headers += authorization_;
  PeerPool& pool = pools_.try_emplace({to, call.is_urgent}, loop_, to, options_).first->second;
  return pool.send(std::move(call), std::move(done));
}

void PooledTransport::retire_connections(const Address& to) {
  for (const bool is_urgent : {false, true}) {
    if (const auto pool = pools_.find({to, is_urgent}); pool != pools_.end())
      pool->second.retire_connections();
  }
}

void PooledTransport::close_idle() {
  timer_ = loop_.after(10s, [this] { close_idle(); });
  for (auto& [key, pool] : pools_) pool.close_idle();
}

}  // namespace tidewave::net
