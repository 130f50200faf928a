// For tests: an origin's peer port, at which one peer's messages, or both's, look like those of release
// 5c03064.
#pragma once

#include "base/codec.h"
#include "origin/consensus/messages.h"
#include "origin/origin.h"

namespace tidewave::origin {

class HearsEarlierRelease : public http::Handler {
 public:
  explicit HearsEarlierRelease(Origin& origin, std::optional<std::size_t> peer = {})
      : next_(origin.peer_handler()), peer_(peer) {}

  void handle(const http::Request& request, http::Responder responder) override {
    if (request.path() != kMessagePath) return next_.handle(request, responder);
    Message message = codec::decode<Message>(request.body.view()).value();
    if (!peer_ || message.envelope.from == *peer_) {
      message.envelope.takes_parcels = false;
      alter(message);
    }
    http::Request older = request;
    older.body = Bytes(codec::encode(message));
    next_.handle(older, responder);
  }

 private:
  virtual void alter(Message& /*message*/) {}

  http::Handler& next_;
  std::optional<std::size_t> peer_;
};

}  // namespace tidewave::origin
