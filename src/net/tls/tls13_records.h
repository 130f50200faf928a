// The TLS 1.3 record layer after the handshake (RFC 8446, sections 4.6.3, 5, 6 and 7.2 to 7.3).
#pragma once

#include <array>
#include <memory>
#include <string>

#include "net/tls/record_layer.h"

namespace tidewave::net {

// The keys of one direction. Invariant: no nonce is used twice under one key.
class TrafficKeys {
 public:
  // `sequence` is the number of records already protected under `secret`.
  TrafficKeys(Cipher cipher, std::string_view secret, std::uint64_t sequence);
  TrafficKeys(TrafficKeys&&) noexcept = default;
  ~TrafficKeys();

  Aead& aead() { return *aead_; }
  std::shared_ptr<Aead> share_aead() const { return aead_; }
  const Aead::Nonce& iv() const { return iv_; }
  std::uint64_t take_sequence() { return sequence_++; }
  Aead::Nonce take_nonce() { return nonce_for(iv_, take_sequence()); }
  std::uint64_t sequence() const { return sequence_; }
  // Moves on to the next secret.
  void update();

 private:
  void derive_key();
  void expand(std::string_view label, std::span<char> out) const;

  std::shared_ptr<Aead> aead_;
  std::uint64_t sequence_;
  Aead::Nonce iv_{};
  Cipher cipher_;
  std::uint8_t secret_size_;
  std::array<char, 48> secret_{};
};

class Tls13Records final : public RecordLayer {
 public:
  Tls13Records(TrafficKeys reading, TrafficKeys writing, std::uint64_t records_per_key)
      : reading_(std::move(reading)), writing_(std::move(writing)), records_per_key_(records_per_key) {}

  std::size_t overhead() const override { return kHeaderSize + 1 + Aead::kTagSize; }

 private:
  class Sealer;

  State open_record(std::string_view header, std::string_view sealed, Buffer& plain, Buffer& wire) override;
  State on_handshake(std::string_view content, Buffer& wire) override;
  bool survives(Level /*level*/, Alert alert) const override { return alert == Alert::kUserCanceled; }
  bool prepare_to_write(Buffer& wire) override;
  Reserved next_record() override;

  TrafficKeys reading_;
  TrafficKeys writing_;
  std::shared_ptr<const RecordSealer> sealer_;  // For the present key, once that has been used.
  std::uint64_t records_per_key_;
  std::string key_update_;  // The part of one that has come: it may span records.
  bool owes_key_update_ = false;
};

}  // namespace tidewave::net
