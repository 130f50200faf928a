// What TLS 1.2 and 1.3 have in common after the handshake: the framing of records, and alerts.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "net/tls/aead.h"
#include "net/tls/tls_engine.h"

namespace tidewave::net {

// `iv` with a record's number mixed into its end.
Aead::Nonce nonce_for(Aead::Nonce iv, std::uint64_t sequence);

enum class RecordType : char { kAlert = 21, kHandshake = 22, kData = 23 };

// One key for writing. Whoever uses a record's number twice must make sure that the content is the same.
class RecordSealer {
 public:
  virtual ~RecordSealer() = default;
  // Writes a whole record, which ends with its tag.
  virtual void seal(std::uint64_t sequence, RecordType type, std::span<const std::string_view> pieces,
                    char* out) const = 0;
};

class RecordLayer : public TlsEngine {
 public:
  static constexpr std::size_t kMostPieces = 7;  // Of one record's content.

  // The right to seal one record. It outlasts changes of key.
  struct Reserved {
    std::shared_ptr<const RecordSealer> sealer;
    std::uint64_t sequence = 0;
  };
  // For the next record of data, which must follow what this adds to `wire`. Nothing if none can ever follow.
  std::optional<Reserved> reserve(Buffer& wire);
  // By how much a record is larger than its content.
  virtual std::size_t overhead() const = 0;

  // Takes whole records only.
  State open(std::string_view& input, Buffer& plain, Buffer& wire) final;
  bool seal(SendQueue& plain, Buffer& wire) final;
  void close(Buffer& wire) final;
  std::size_t memory() const final { return 2 << 10; }

 protected:
  using Type = RecordType;
  enum class Level : char { kWarning = 1, kFatal = 2 };
  enum class Alert : char {
    kCloseNotify = 0,
    kUnexpectedMessage = 10,
    kBadRecordMac = 20,
    kRecordOverflow = 22,
    kIllegalParameter = 47,
    kDecodeError = 50,
    kUserCanceled = 90,
    kNoRenegotiation = 100,
  };
  static constexpr std::size_t kHeaderSize = 5;
  using Header = std::array<char, kHeaderSize>;

  static Header header_for(Type type, std::size_t size);

  // Decrypts to plain.prepare(), and ends with on_content() or fail_with().
  virtual State open_record(std::string_view header, std::string_view sealed, Buffer& plain,
                            Buffer& wire) = 0;
  virtual State on_handshake(std::string_view content, Buffer& wire) = 0;
  // Whether the connection goes on after an alert other than close_notify.
  virtual bool survives(Level level, Alert alert) const = 0;
  // Says whether a record of data may be written now.
  virtual bool prepare_to_write(Buffer& wire) = 0;
  virtual Reserved next_record() = 0;

  void write_record(Type type, std::span<const std::string_view> pieces, Buffer& wire);
  State on_content(Type type, std::string_view content, Buffer& plain, Buffer& wire);
  void write_alert(Level level, Alert alert, Buffer& wire);
  State fail_with(Alert alert, Buffer& wire);

 private:
  int records_without_data_ = 0;
};

}  // namespace tidewave::net
