// The TLS 1.3 record layer after the handshake (RFC 8446, sections 4.6.3, 5, 6 and 7.2 to 7.3).
#pragma once

#include <array>
#include <memory>
#include <string>

#include "net/aead.h"
#include "net/tls_engine.h"

namespace tidewave::net {

// The keys of one direction. Invariant: no nonce is used twice under one key.
class TrafficKeys {
 public:
  // `sequence` is the number of records already protected under `secret`.
  TrafficKeys(Cipher cipher, std::string_view secret, std::uint64_t sequence);
  TrafficKeys(TrafficKeys&&) noexcept = default;
  ~TrafficKeys();

  Aead& aead() { return *aead_; }
  Aead::Nonce take_nonce();
  std::uint64_t sequence() const { return sequence_; }
  // Moves on to the next secret.
  void update();

 private:
  void derive_key();
  void expand(std::string_view label, std::span<char> out) const;

  std::unique_ptr<Aead> aead_;
  std::uint64_t sequence_;
  Aead::Nonce iv_{};
  Cipher cipher_;
  std::uint8_t secret_size_;
  std::array<char, 48> secret_{};
};

class Tls13Records final : public TlsEngine {
 public:
  // AES-GCM is safe for 2^24.5 full records under one key.
  static constexpr std::uint64_t kRecordsPerKey = 1 << 24;

  Tls13Records(TrafficKeys reading, TrafficKeys writing)
      : reading_(std::move(reading)), writing_(std::move(writing)) {}

  // Takes whole records only.
  State open(std::string_view& input, Buffer& plain, Buffer& wire) override;
  bool seal(SendQueue& plain, Buffer& wire) override;
  void close(Buffer& wire) override;

 private:
  enum class Type : char { kAlert = 21, kHandshake = 22, kData = 23 };
  enum class Alert : char {
    kCloseNotify = 0,
    kUnexpectedMessage = 10,
    kBadRecordMac = 20,
    kRecordOverflow = 22,
    kIllegalParameter = 47,
    kDecodeError = 50,
    kUserCanceled = 90,
  };

  State open_record(std::string_view header, std::string_view sealed, Buffer& plain, Buffer& wire);
  State on_alert(std::string_view content, Buffer& wire);
  State on_handshake(std::string_view content, Buffer& wire);
  State fail_with(Alert alert, Buffer& wire);

  // The last of `pieces` ends with the content's type.
  void write_record(std::span<const std::string_view> pieces, Buffer& wire);
  void write_control(Type type, std::string_view content, Buffer& wire);

  TrafficKeys reading_;
  TrafficKeys writing_;
  std::string key_update_;  // The part of one that has come: it may span records.
  int records_without_data_ = 0;
  bool owes_key_update_ = false;
};

}  // namespace tidewave::net
