// The TLS 1.2 record layer after the handshake, for AES-GCM and ChaCha20-Poly1305 (RFC 5246,
// sections 6.2.3.3, 6.3 and 7.2; RFC 5288; RFC 7905). It cannot change keys, so it stops writing at the
// record limit.
#pragma once

#include <memory>
#include <string>

#include "net/tls/record_layer.h"

namespace tidewave::net {

class Tls12Records final : public RecordLayer {
 public:
  struct Secrets {
    std::string_view master;
    std::string_view server_random;
    std::string_view client_random;
  };

  Tls12Records(Cipher cipher, const Secrets& secrets, std::uint64_t records_per_key);

  std::size_t overhead() const override { return kHeaderSize + sent_nonce_size_ + Aead::kTagSize; }

 private:
  class Sealer;
  struct Key {
    std::unique_ptr<Aead> aead;
    Aead::Nonce iv{};
  };

  static std::array<char, 13> covered_by_tag(std::uint64_t sequence, const Header& header);

  State open_record(std::string_view header, std::string_view sealed, Buffer& plain, Buffer& wire) override;
  State on_handshake(std::string_view content, Buffer& wire) override;
  bool survives(Level level, Alert /*alert*/) const override { return level == Level::kWarning; }
  bool prepare_to_write(Buffer& /*wire*/) override { return written_ < records_per_key_; }
  Reserved next_record() override { return {sealer_, written_++}; }

  Key reading_;
  std::shared_ptr<const RecordSealer> sealer_;
  std::uint64_t read_ = 1;  // Finished was record 0, in both directions.
  std::uint64_t written_ = 1;
  std::uint64_t records_per_key_;
  std::size_t sent_nonce_size_;  // How much of the nonce's end each record carries.
};

}  // namespace tidewave::net
