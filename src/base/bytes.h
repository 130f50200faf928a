// Immutable bytes with shared ownership: copying or slicing never copies the content.
#pragma once

#include <memory>
#include <string>
#include <string_view>

namespace tidewave {

struct Digest;

class Bytes {
 public:
  Bytes() = default;
  explicit Bytes(std::string content);
  // `content` must live as long as `owner`, or for ever if there is none.
  Bytes(std::shared_ptr<const void> owner, std::string_view content)
      : owner_(std::move(owner)), view_(content), owned_size_(static_cast<std::uint32_t>(content.size())) {}

  std::string_view view() const { return view_; }
  const char* data() const { return view_.data(); }
  std::size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }

  Bytes slice(std::size_t offset, std::size_t length = std::string_view::npos) const;

  // The same content with a reference count of its own, so that cores do not contend for one.
  Bytes for_this_thread() const;

  // The same content, which keeps `companion` alive for as long as any copy or slice of it lives.
  Bytes keeping(std::shared_ptr<const void> companion) const;

  // The same content, in the form that is cheapest to send many times. Call once, before caching.
  Bytes for_sending() const;
  // Whether the kernel may go on reading the content's pages after the last owner has let go of them.
  bool can_be_lent() const { return can_be_lent_; }

  // The content's SHA-256, if a BodyBuffer computed that as it came, and otherwise null.
  const Digest* known_digest() const {
    return owner_is_digest_ ? static_cast<const Digest*>(owner_.get()) : nullptr;
  }

  // The memory that the content keeps alive, divided among all who refer to it. A slice keeps the whole.
  std::size_t share_of_memory() const;

 private:
  friend class BodyBuffer;

  std::shared_ptr<const void> owner_;
  std::string_view view_;
  std::uint32_t owned_size_ = 0;
  bool can_be_lent_ = false;
  bool for_one_thread_ = false;
  bool owner_is_digest_ = false;
};

}  // namespace tidewave
