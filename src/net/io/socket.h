// The system calls of a server's non-blocking TCP sockets.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "base/fleet.h"
#include "base/http.h"
#include "base/ip.h"
#include "base/result.h"

namespace tidewave::net {

// What one read or write did. With no bytes and no failure, it would have blocked.
struct Transfer {
  std::size_t bytes = 0;
  bool ended = false;  // This direction is closed or broken.

  static Transfer from_return_value(long value);
};

// Of a connection that has ended. A client may put off acknowledging the last two packets (RFC 9293,
// 3.8.6.3), and its reset then overtakes that. So those count as delivered, if nothing was left to send.
constexpr std::size_t probably_lost(std::size_t unacknowledged, bool has_sent_all, std::size_t packet_size) {
  return has_sent_all && unacknowledged <= 2 * packet_size ? 0 : unacknowledged;
}

class Socket {
 public:
  static Result<Socket> listen(const Address& address, bool share_port);

  explicit Socket(int descriptor = -1) : descriptor_(descriptor) {}
  Socket(Socket&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  Socket& operator=(Socket&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~Socket();

  int descriptor() const { return descriptor_; }
  bool is_open() const { return descriptor_ >= 0; }
  struct End {
    IpAddress address;
    std::uint16_t port = 0;
  };
  End local_end() const;
  End remote_end() const;
  // What the client connected to, if the kernel tracks the connection.
  std::optional<End> original_local_end(bool is_v4) const;
  std::uint16_t local_port() const { return local_end().port; }

  // Gives a closed socket, and leaves the cause in errno, if there is no connection to take.
  Socket accept(IpAddress& peer) const;
  // Of a listener: how many connections wait to be accepted, and how many may. No length means the longest.
  std::size_t queued() const;
  bool limit_queue(std::optional<std::size_t> length) const;
  Transfer receive(std::span<char> into) const;
  Transfer send(std::string_view bytes) const;
  // They leave with the next bytes, or when a packet arrives, or after about 200 ms.
  Transfer send_with_next(std::string_view bytes) const;
  static constexpr std::size_t kMostPieces = 16;
  Transfer send(std::span<const std::string_view> pieces) const;

  // While corked, only full packets leave.
  void cork(bool on) const;
  void acknowledge_now() const;
  void close_output() const;
  // Makes closing drop what the kernel still holds, instead of trying to deliver it.
  void discard_on_close() const;
  // Bytes that the kernel holds because the client has not acknowledged them.
  std::size_t undelivered() const;
  // Nothing more can be sent or received, as after a reset.
  bool has_ended() const;
  // Once it has ended: the bytes that did not reach the client, by probably_lost().
  std::size_t lost() const;
  // What the kernel holds for it, in both directions.
  std::size_t kernel_memory() const;
  // Since data last came from the client.
  Duration input_age() const;
  http::SocketCounters counters() const;
  // Makes the kernel take no more while it holds so many bytes that it cannot send yet. Zero lifts the limit.
  // Connections inherit it from their listener.
  void limit_unsent(std::size_t bytes) const;
  // A BPF program, which sees each segment before TCP does. Connections inherit it too.
  void attach_filter(int program) const;
  // About how many bytes the kernel would take now.
  std::size_t room() const;

 private:
  int descriptor_;
};

}  // namespace tidewave::net
