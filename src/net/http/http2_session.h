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
    explicit Use(Http2Session& owner) : turn_(owner.memory_), owner_(owner) {}
    Use(const Use&) = delete;
    ~Use() {
      owner_.wants_read_ = nghttp2_session_want_read(get()) != 0;
      owner_.wants_write_ = nghttp2_session_want_write(get()) != 0;
    }
    nghttp2_session* get() const { return owner_.session_; }

   private:
    SwappedArena::Turn turn_;
    Http2Session& owner_;
  };

  Http2Session(std::shared_ptr<SwappedArena> arena, const nghttp2_session_callbacks* callbacks, void* user);
  ~Http2Session() {
    const SwappedArena::Turn turn(memory_);
    nghttp2_session_del(session_);
  }

  Use use() { return Use(*this); }
  // As of the end of the last use, since asking would swap its memory in.
  bool wants_read() const { return wants_read_; }
  bool wants_write() const { return wants_write_; }
  std::size_t memory() const { return memory_.memory(); }

 private:
  SwappedArena::Tenant memory_;
  nghttp2_session* session_ = nullptr;
  bool wants_read_ = true;
  bool wants_write_ = false;
};

}  // namespace tidewave::net
