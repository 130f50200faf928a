// For tests: HTTP/2 frames, as a client writes them.
#pragma once

#include <fmt/format.h>
#include <nghttp2/nghttp2.h>

#include <string>
#include <vector>

namespace tidewave::net {

using Fields = std::vector<std::pair<std::string, std::string>>;

inline std::string big_endian(std::uint32_t value, int bytes = 4) {
  std::string text;
  while (bytes-- > 0) text += static_cast<char>(value >> (8 * bytes));
  return text;
}

inline std::string frame(int type, int flags, int stream, const std::string& payload = {}) {
  return big_endian(payload.size(), 3) + big_endian(type, 1) + big_endian(flags, 1) + big_endian(stream) +
         payload;
}

// Names and values must be shorter than 127 bytes, which makes each an HPACK literal with a one-byte length.
inline std::string head(int stream, const std::string& path, const Fields& extra = {},
                        bool has_body = false) {
  Fields fields{
      {":method", has_body ? "PUT" : "GET"}, {":scheme", "https"}, {":authority", "a"}, {":path", path}};
  fields.insert(fields.end(), extra.begin(), extra.end());
  std::string block;
  for (const auto& [name, value] : fields) {
    block +=
        fmt::format("{}{}{}{}{}", '\0', big_endian(name.size(), 1), name, big_endian(value.size(), 1), value);
  }
  return frame(NGHTTP2_HEADERS, has_body ? 0 : NGHTTP2_FLAG_END_STREAM, stream, block.substr(0, 10)) +
         frame(NGHTTP2_CONTINUATION, 0, stream, block.substr(10, 16000)) +
         frame(NGHTTP2_CONTINUATION, NGHTTP2_FLAG_END_HEADERS, stream,
               block.substr(std::min<std::size_t>(16010, block.size())));
}

}  // namespace tidewave::net
