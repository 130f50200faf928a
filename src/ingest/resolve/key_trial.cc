#include "ingest/resolve/key_trial.h"

#include <openssl/evp.h>

#include <algorithm>
#include <memory>

#include "base/text.h"
#include "hls/attributes.h"

namespace tidewave::ingest {
namespace {

constexpr std::size_t kSegmentSample = 3 * kCipherBlock;
// A wrong key gives so many bytes of padding once in 2^32 times. MPEG-TS never has fewer.
constexpr std::size_t kSurePadding = 4;

// None unless the segment is encrypted whole under that key.
std::optional<std::string> iv_of(const ListedSegment& listed, std::string_view path) {
  const auto key = std::ranges::find(listed.keys, path, &ListedKey::path);
  if (key == listed.keys.end()) return std::nullopt;
  const auto attributes = hls::Attributes::parse(key->attributes);
  if (!attributes || attributes->find("METHOD") != "AES-128" ||
      attributes->find("KEYFORMAT").value_or("identity") != "identity")
    return std::nullopt;
  std::string digits(attributes->find("IV").value_or(""));
  digits.replace(0, 2, 2 * kCipherBlock, '0');
  return from_hex(digits.substr(digits.size() - 2 * kCipherBlock));
}

// As WebVTT, fMP4 or packed audio. A file's name need not tell which it is.
bool begins_as_media(std::string_view block) {
  const bool is_box =
      std::ranges::all_of(block.substr(4, 4), [](char each) { return 'a' <= each && each <= 'z'; });
  const bool is_mpeg_frame = block[0] == '\xff' && (block[1] & 0xe0) == 0xe0;
  return block.find("WEBVTT") != std::string_view::npos || is_box || block.starts_with("ID3") ||
         block.starts_with("\x0b\x77") || is_mpeg_frame;
}

}  // namespace

std::string sample_of(std::string_view upload) {
  if (upload.size() == kCipherBlock) return std::string(upload);
  if (upload.empty() || upload.size() % kCipherBlock != 0) return {};
  return std::string(upload.substr(0, kCipherBlock)).append(upload.substr(upload.size() - 2 * kCipherBlock));
}

// RFC 8216, 4.3.2.4: CBC with PKCS7 padding.
Trial try_key(const ListedSegment& listed, std::string_view path, std::string_view segment,
              std::string_view key) {
  if (segment.size() != kSegmentSample || key.size() != kCipherBlock) return Trial::kNotPossible;
  const std::optional<std::string> iv = iv_of(listed, path);
  if (!iv) return Trial::kNotPossible;
  const std::string plain = decrypted(*iv + std::string(segment), key);
  const std::size_t padding = static_cast<unsigned char>(plain.back());
  if (padding == 0 || padding > kCipherBlock || !plain.ends_with(std::string(padding, plain.back())))
    return Trial::kFails;
  const std::string_view first = std::string_view(plain).substr(kCipherBlock, kCipherBlock);
  if (padding >= kSurePadding || begins_as_media(first)) return Trial::kOpens;
  // A file whose name tells nothing is taken for MPEG-TS.
  const bool is_known = listed.format != timeline::Format::kTs || listed.path.ends_with(".ts");
  return is_known ? Trial::kFails : Trial::kNotPossible;
}

std::string decrypted(std::string_view blocks, std::string_view key) {
  const auto bytes = [](std::string_view text) {
    return reinterpret_cast<const unsigned char*>(text.data());
  };
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> cipher(EVP_CIPHER_CTX_new(),
                                                                          EVP_CIPHER_CTX_free);
  std::string plain(blocks.size() + kCipherBlock, '\0');
  int size = 0;
  EVP_DecryptInit_ex(cipher.get(), EVP_aes_128_cbc(), nullptr, bytes(key), bytes(key));
  EVP_CIPHER_CTX_set_padding(cipher.get(), 0);
  EVP_DecryptUpdate(cipher.get(), reinterpret_cast<unsigned char*>(plain.data()), &size, bytes(blocks),
                    static_cast<int>(blocks.size()));
  plain.resize(size);
  return plain;
}

}  // namespace tidewave::ingest
