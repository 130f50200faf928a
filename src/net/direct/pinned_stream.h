// What a direct connection sends, from the first unacknowledged byte on. It keeps references to the plaintext
// and no ciphertext: a TLS record is sealed when it is due, and again if it was lost.
//
// Other bytes under the same nonce would give the key's authentication away. So a record's plaintext, bounds,
// number and key are fixed when it is first sealed, and every later sealing must yield the same tag.
#pragma once

#include <deque>
#include <optional>

#include "net/tls/record_layer.h"

namespace tidewave::net::direct {

class PinnedStream {
 public:
  // Without `tls` the bytes go as they are. It is used only while plaintext waits, and by finish().
  explicit PinnedStream(RecordLayer* tls) : tls_(tls) {}

  void push(Bytes plain);
  // Whole records that `tls` has just sealed by itself. They go ahead of the plaintext that waits.
  void push_sealed(std::string_view records);
  // Under TLS, close_notify follows the plaintext.
  void finish();
  // Drops the plaintext that waits. Nothing may be pushed afterwards.
  void abandon();

  // Where the stream ends for now. While plaintext waits, that is an estimate.
  std::uint64_t end() const;
  // Fills `out` from `offset`, or as much of it as there are bytes for, and gives their number. An offset
  // yields the same byte every time. Gives nothing if that cannot be kept, or if TLS can seal no more:
  // nothing of `out` may then be sent, and the connection must be reset.
  std::optional<std::size_t> read(std::uint64_t offset, std::span<char> out);
  // Nothing before `offset` will be read again.
  void forget(std::uint64_t offset);
  // What the next read() and forget() will touch.
  void prefetch() const;

  // Plaintext that has never been read.
  std::size_t waiting() const { return pushed_ - plain_read_; }
  // Plaintext that abandon() has dropped.
  std::size_t abandoned() const { return abandoned_; }
  bool holds_plaintext() const { return !pieces_.empty(); }
  std::size_t memory() const;

 private:
  struct Piece {
    std::uint64_t end;  // In the plaintext.
    Bytes bytes;
  };
  struct Record {
    std::uint64_t start = 0;
    std::uint64_t end = 0;
    std::uint64_t plain_start = 0;
    std::uint32_t plain_size = 0;
    std::optional<std::array<char, Aead::kTagSize>> tag;
    RecordLayer::Reserved keys;
  };

  std::span<std::string_view> plaintext(std::uint64_t from, std::size_t size,
                                        std::span<std::string_view> views) const;
  std::size_t read_plain(std::uint64_t offset, std::span<char> out);
  bool add_record(std::size_t room);
  bool seal(Record& record, char* out);

  RecordLayer* tls_;
  std::deque<Piece> pieces_;
  std::deque<Record> records_;
  std::uint64_t pushed_ = 0;
  std::uint64_t plain_read_ = 0;
  std::size_t abandoned_ = 0;
  std::uint64_t records_end_ = 0;
  bool owes_close_notify_ = false;
};

}  // namespace tidewave::net::direct
