// The wire form of a stream between nodes (Call in base/ports.h). An HTTP/1.1 request offers it with Upgrade,
// and 101 accepts it. From then on each side sends messages: a length of four bytes, highest first, and then
// that many bytes. Closing the connection ends the stream.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/result.h"

namespace tidewave::net {

inline constexpr std::string_view kStreamProtocol = "tidewave-stream";
// For the request and the 101 alike.
inline constexpr std::string_view kStreamHeaders = "Connection: upgrade\r\nUpgrade: tidewave-stream\r\n";

// What is sent ahead of the message.
std::string length_prefix(const Bytes& message);

// Takes memory only as bytes arrive, whatever a length says.
class MessageReader {
 public:
  explicit MessageReader(std::size_t largest) : largest_(largest) {}

  // Removes bytes from the front of `input`, up to the end of one message. Gives that message if it is whole.
  Result<std::optional<Bytes>> take(std::string_view& input);
  // How much of an unfinished message has come, with its length.
  std::size_t pending() const { return partial_.size(); }

 private:
  bool fill(std::string_view& input, std::size_t size);

  std::size_t largest_;
  std::string partial_;
};

}  // namespace tidewave::net
