// HTTPS. Records are sealed in batches into one buffer of the thread's, which stays in the processor's cache.
// A batch is no larger than the socket has room for, so a slow client is left holding about one record.
#include <algorithm>
#include <vector>

#include "net/io/stream.h"
#include "net/tls/record_layer.h"
#include "net/xv.h"
#include <fcntl.h>
#include <unistd.h>
#include <sys/mman.h>
#include <sys/uio.h>

namespace tidewave::net {
namespace {

constexpr std::size_t kLargestBatch = 128 << 10;
// More can only pile up for a client that provokes alerts and never reads them.
constexpr std::size_t kMostUnsent = 4 * kLargestBatch;

// Empty on return.
Buffer& wire_buffer() {
  thread_local Buffer wire;
  wire.clear();
  return wire;
}

// Likewise.
Buffer& plain_buffer() {
  thread_local Buffer plain;
  plain.clear();
  return plain;
}

class TlsStream final : public Stream {
 public:
  TlsStream(const TlsServer& tls, ServerStats& stats) : tls_(tls), stats_(stats) {}

  Received receive(const Socket& socket) override {
    thread_local std::vector<char> raw(kReadSize);
    Buffer& plain = plain_buffer();
    Buffer& wire = wire_buffer();
    const Transfer read = socket.receive(raw);
    if (read.bytes > 0) open({raw.data(), read.bytes}, plain, wire);
    remainder_.append(wire.view());
    if (remainder_.size() > kMostUnsent) state_ = TlsEngine::State::kFailed;
    return {plain.view(), read.bytes == raw.size(), read.ended || state_ != TlsEngine::State::kOpen};
  }

  Sent send(const Socket& socket, SendQueue& queue) override {
    const bool cork = queue.size() > kLargestBatch;
    if (cork) socket.cork(true);
    Sent result = send_remainder(socket);
    while (result == Sent::kAll && !queue.empty()) result = send_batch(socket, queue);
    if (cork) socket.cork(false);
    return result;
  }

  void say_goodbye(const Socket& socket) override {
    if (!established_ || state_ == TlsEngine::State::kFailed || !remainder_.empty()) return;
    Buffer& wire = wire_buffer();
    engine_->close(wire);
    if (!wire.empty()) socket.send(wire.view());
  }

  std::size_t unsent() const override { return remainder_.size(); }
  Footprint footprint() const override {
    return {partial_.memory() + (engine_ ? engine_->memory() : 0), remainder_.memory()};
  }
  bool handshaking() const override { return !established_; }
  bool chose_http2() const override { return http2_; }

  std::optional<RecordLayer*> record_layer() override {
    auto* const records = dynamic_cast<RecordLayer*>(engine_.get());
    if (records == nullptr || state_ != TlsEngine::State::kOpen) return std::nullopt;
    return records;
  }

  Decoded decode(std::string_view input) override {
    Buffer& plain = plain_buffer();
    Buffer& wire = wire_buffer();
    if (!input.empty()) open(input, plain, wire);
    return {plain.view(), wire.view(), state_ != TlsEngine::State::kOpen,
            state_ == TlsEngine::State::kFailed};
  }

 private:
  void open(std::string_view input, Buffer& plain, Buffer& wire) {
    const bool continues = !partial_.empty();
    if (continues) {
      partial_.append(input);
      input = partial_.view();
    }
    if (!established_) shake_hands(input, plain, wire);
    if (established_ && !input.empty()) state_ = engine_->open(input, plain, wire);
    if (continues) {
      partial_.consume(partial_.size() - input.size());
    } else {
      partial_.append(input);
    }
  }

  void shake_hands(std::string_view& input, Buffer& plain, Buffer& wire) {
    // Made only now, so that a connection that is waiting its turn or says nothing costs little.
    if (!engine_) engine_ = std::make_unique<OpenSslEngine>(tls_.new_connection());
    auto& openssl = static_cast<OpenSslEngine&>(*engine_);
    state_ = openssl.open(input, plain, wire);
    if (state_ != TlsEngine::State::kOpen) ++stats_.handshakes_failed;
    if (!openssl.established()) return;
    established_ = true;
    http2_ = openssl.chose_http2();
    ++stats_.handshakes;
    stats_.handshakes_resumed += openssl.resumed() ? 1 : 0;
    if (std::unique_ptr<TlsEngine> records = openssl.hand_over(tls_.records_per_key()))
      engine_ = std::move(records);
  }

  static Sent outcome(const Transfer& sent, std::size_t offered) {
    if (sent.ended) return Sent::kBroken;
    return sent.bytes == offered ? Sent::kAll : Sent::kBlocked;
  }

  Sent send_remainder(const Socket& socket) {
    if (remainder_.empty()) return Sent::kAll;
    const std::size_t offered = remainder_.size();
    const Transfer sent = socket.send(remainder_.view());
    remainder_.consume(sent.bytes);
    return outcome(sent, offered);
  }

  Sent send_batch(const Socket& socket, SendQueue& queue) {
    // Asking is not worth a system call for a small reply.
    const std::size_t limit = queue.size() <= 2 * kRecordContentSize
                                  ? kLargestBatch
                                  : std::clamp<std::size_t>(socket.room(), 1, kLargestBatch);
    Buffer& wire = wire_buffer();
    // A trial, and unsafe: nothing checks that the kernel is done with the ring's pages.
    if (auto* records = dynamic_cast<RecordLayer*>(engine_.get()); records && xv() & 256 && queue.size() > 2 * kRecordContentSize && limit == kLargestBatch && socket.room() > 2 * limit) {
      constexpr std::size_t kRing = 512 << 20;
      static char* const ring = [] { char* r = static_cast<char*>(aligned_alloc(2 << 20, kRing)); madvise(r, kRing, MADV_HUGEPAGE); return r; }();
      static std::size_t next = 0;
      static std::array<int, 2> ends = [] { std::array<int, 2> e; pipe2(e.data(), O_NONBLOCK); fcntl(e[1], F_SETPIPE_SZ, 1 << 20); return e; }();
      if (next + 2 * limit > kRing) next = 0;
      char* const out = ring + next;
      std::size_t size = 0;
      while (!queue.empty() && size < limit) {
        const auto keys = records->reserve(wire);
        std::array<std::string_view, RecordLayer::kMostPieces> places;
        const auto pieces = queue.peek(places, kRecordContentSize);
        keys->sealer->seal(keys->sequence, RecordType::kData, pieces, out + size);
        size += size_of(pieces) + records->overhead();
        queue.consume(size_of(pieces));
      }
      next += size;
      const iovec vector{out, size};
      vmsplice(ends[1], &vector, 1, SPLICE_F_NONBLOCK);
      const Transfer sent = Transfer::from_return_value(splice(ends[0], nullptr, socket.descriptor(), nullptr, size, SPLICE_F_NONBLOCK));
      if (sent.bytes < size) { remainder_.append({out + sent.bytes, size - sent.bytes}); read(ends[0], wire.prepare(size), size); }
      return outcome(sent, size);
    }
    while (!queue.empty() && wire.size() < (xv() & 1024 ? std::min<std::size_t>(limit, 64 << 10) : limit)) {
      if (state_ == TlsEngine::State::kFailed) return Sent::kBroken;
      if (!engine_->seal(queue, wire)) return give_up(socket, wire);
    }
    const Transfer sent = socket.send(wire.view());
    remainder_.append(wire.view().substr(sent.bytes));
    return outcome(sent, wire.size());
  }

  // The socket still works, so only this tells the client not to wait for the rest.
  Sent give_up(const Socket& socket, Buffer& wire) {
    engine_->close(wire);
    socket.send(wire.view());
    socket.close_output();
    return Sent::kBroken;
  }

  const TlsServer& tls_;
  ServerStats& stats_;
  std::unique_ptr<TlsEngine> engine_;  // An OpenSslEngine until established.
  Buffer partial_;                     // The start of a record from the client.
  Buffer remainder_;                   // Sealed, but not taken by the socket.
  TlsEngine::State state_ = TlsEngine::State::kOpen;
  bool established_ = false;
  bool http2_ = false;
};

}  // namespace

std::unique_ptr<Stream> make_tls_stream(const TlsServer& tls, ServerStats& stats) {
  return std::make_unique<TlsStream>(tls, stats);
}

}  // namespace tidewave::net
