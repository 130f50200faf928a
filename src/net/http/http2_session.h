// An nghttp2 server session that costs little memory while it is idle.
#pragma once

#include <nghttp2/nghttp2.h>

#include "net/http/swapped_arena.h"

namespace tidewave::net {

class Http2Session {
 public:
  // The session, and whatever a call on it points to, can be used while this lives.
  class Use {
   public:
    explicit Use(Http2Session& owner) : turn_(owner.memory_), session_(owner.session_) {}
    nghttp2_session* get() const { return session_; }

   private:
    SwappedArena::Turn turn_;
    nghttp2_session* session_;
  };

  Http2Session(std::shared_ptr<SwappedArena> arena, const nghttp2_session_callbacks* callbacks, void* user);
  ~Http2Session() { nghttp2_session_del(use().get()); }

  Use use() { return Use(*this); }
  std::size_t memory() const { return memory_.memory(); }

 private:
  SwappedArena::Tenant memory_;
  nghttp2_session* session_ = nullptr;
};

}  // namespace tidewave::net
