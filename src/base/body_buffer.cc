#include "base/body_buffer.h"

#include <openssl/evp.h>

#include <algorithm>
#include <utility>

#include "base/digest.h"
#include "base/pages.h"

namespace tidewave {

void BodyBuffer::FreeContext::operator()(EVP_MD_CTX* context) const {
  EVP_MD_CTX_free(context);
}

void BodyBuffer::reserve_for_sending(std::size_t size) {
  if (pages_) return;
  if (size >= std::max(kSmallestLent, text_.size())) pages_ = allocate_pages(size);
  if (!pages_) return reserve(size);
  room_in_pages_ = size;
  append(std::exchange(text_, {}));
}

void BodyBuffer::make_room(std::size_t more) {
  if (!pages_ || more <= room_in_pages_ - size_in_pages_) return;
  text_ = view();
  pages_.reset();
  size_in_pages_ = room_in_pages_ = 0;
}

void BodyBuffer::append(std::string_view piece) {
  make_room(piece.size());
  if (pages_) {
    size_in_pages_ += piece.copy(pages_.get() + size_in_pages_, piece.size());
  } else {
    text_ += piece;
  }
}

void BodyBuffer::append_from(std::size_t most, const std::function<std::size_t(std::span<char>)>& read) {
  make_room(most);
  const std::size_t before = size();
  if (pages_) {
    size_in_pages_ += read({pages_.get() + before, most});
  } else {
    text_.resize(before + most);
    text_.resize(before + read({text_.data() + before, most}));
  }
}

void BodyBuffer::hash() {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  if (!sha256_) {
    sha256_.reset(EVP_MD_CTX_new());
    if (!sha256_ || EVP_DigestInit_ex(sha256_.get(), algorithm, nullptr) != 1) throw std::bad_alloc();
  }
  const std::string_view fresh = view().substr(std::exchange(hashed_, size()));
  EVP_DigestUpdate(sha256_.get(), fresh.data(), fresh.size());
}

Bytes BodyBuffer::take() {
  BodyBuffer whole = std::exchange(*this, {});
  if (whole.size() == 0) return {};
  if (whole.sha256_) whole.hash();
  Bytes bytes = whole.pages_ ? Bytes(whole.pages_, whole.view()) : Bytes(std::move(whole.text_));
  bytes.can_be_lent_ = whole.pages_ != nullptr;
  if (!whole.sha256_) return bytes;

  Digest digest;
  EVP_DigestFinal_ex(whole.sha256_.get(), digest.bytes.data(), nullptr);
  return with_digest(std::move(bytes), digest);
}

Bytes BodyBuffer::with_digest(Bytes bytes, const Digest& digest) {
  const auto owner = std::make_shared<std::pair<Digest, std::shared_ptr<const void>>>(digest, bytes.owner_);
  bytes.for_one_thread_ = false;
  bytes.owner_ = {owner, &owner->first};
  bytes.owner_is_digest_ = true;
  return bytes;
}

}  // namespace tidewave
