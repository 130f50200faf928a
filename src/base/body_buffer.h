// Collects a body that comes in pieces, and can compute its SHA-256 meanwhile. Whichever thread receives the
// body can so do the hashing, while the bytes are in its processor's cache.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/bytes.h"

struct evp_md_ctx_st;

namespace tidewave {

class BodyBuffer {
 public:
  std::string_view view() const { return pages_ ? std::string_view(pages_.get(), size_in_pages_) : text_; }
  std::size_t size() const { return view().size(); }
  std::size_t memory() const { return text_.capacity() + room_in_pages_; }

  void reserve(std::size_t size) { text_.reserve(size); }
  // A body of up to this size then needs no copy in Bytes::for_sending(). A second call does nothing.
  void reserve_for_sending(std::size_t size);

  void append(std::string_view piece);
  // Lets `read` write up to `most` bytes in their place. It gives their number.
  void append_from(std::size_t most, const std::function<std::size_t(std::span<char>)>& read);
  // Hashes what has come since the last call.
  void hash();
  // Leaves it empty. If hash() has been called, the bytes come with their digest.
  Bytes take();

 private:
  friend class Fingerprint;

  struct FreeContext {
    void operator()(evp_md_ctx_st* context) const;
  };

  static Bytes with_digest(Bytes bytes, const Digest& digest);
  void make_room(std::size_t more);

  std::string text_;
  std::shared_ptr<char> pages_;  // If set, in place of `text_`.
  std::size_t size_in_pages_ = 0;
  std::size_t room_in_pages_ = 0;
  std::unique_ptr<evp_md_ctx_st, FreeContext> sha256_;
  std::size_t hashed_ = 0;
};

}  // namespace tidewave
