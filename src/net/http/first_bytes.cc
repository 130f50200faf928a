#include "net/http/first_bytes.h"

#include <openssl/ssl.h>
#include <sys/socket.h>

#include "base/text.h"

namespace tidewave::net {
namespace {

// Takes a big-endian number. Past the end of the bytes it reads zeros.
std::size_t take_number(std::string_view& bytes, std::size_t width) {
  std::size_t number = 0;
  for (; width > 0; --width) {
    number = number << 8 | (bytes.empty() ? 0 : static_cast<unsigned char>(bytes.front()));
    bytes.remove_prefix(bytes.empty() ? 0 : 1);
  }
  return number;
}

std::string_view take_bytes(std::string_view& bytes, std::size_t count) {
  const std::string_view taken = bytes.substr(0, count);
  bytes.remove_prefix(taken.size());
  return taken;
}

// A field that begins with its own length.
std::string_view take_vector(std::string_view& bytes, std::size_t length_width) {
  return take_bytes(bytes, take_number(bytes, length_width));
}

}  // namespace

std::string_view peek(const Socket& socket, std::span<char> into) {
  const long size = recv(socket.descriptor(), into.data(), into.size(), MSG_PEEK);
  return {into.data(), Transfer::from_return_value(size).bytes};
}

std::string_view first_path(std::string_view bytes) {
  take_until(bytes, ' ');
  const std::size_t end = bytes.find_first_of(" ?");
  return end == std::string_view::npos ? "" : bytes.substr(0, end);
}

// RFC 8446, sections 5.1 and 4.1.2. TLS 1.2 has its ticket in an extension of its own (RFC 5077).
std::optional<bool> offers_ticket(std::string_view bytes) {
  constexpr std::size_t kMessageHeadVersionAndRandom = 4 + 2 + 32;
  if (take_number(bytes, 1) != SSL3_RT_HANDSHAKE) return false;
  take_number(bytes, 2);  // The version.
  const std::size_t size = take_number(bytes, 2);
  if (bytes.empty() || bytes.size() < size) return std::nullopt;

  std::string_view hello = bytes.substr(0, size);
  take_bytes(hello, kMessageHeadVersionAndRandom);
  take_vector(hello, 1);  // The session id.
  take_vector(hello, 2);  // Ciphers.
  take_vector(hello, 1);  // Compression.
  for (std::string_view extensions = take_vector(hello, 2); !extensions.empty();) {
    const std::size_t type = take_number(extensions, 2);
    const bool has_content = !take_vector(extensions, 2).empty();
    if (has_content && (type == TLSEXT_TYPE_psk || type == TLSEXT_TYPE_session_ticket)) return true;
  }
  return false;
}

}  // namespace tidewave::net
