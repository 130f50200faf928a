#include "base/codec.h"

namespace tidewave::codec {

Result<msgpack::object_handle> unpack(std::string_view bytes) try {
  constexpr std::size_t kMaxDepth = 32;
  const std::size_t most = bytes.size();
  const auto refer_to_input = [](msgpack::type::object_type, std::size_t, void*) { return true; };
  std::size_t read = 0;
  auto unpacked = msgpack::unpack(bytes.data(), bytes.size(), read, refer_to_input, nullptr,
                                  msgpack::unpack_limit(most, most, most, most, most, kMaxDepth));
  if (read != bytes.size()) return fail("malformed record: {} bytes after its end", bytes.size() - read);
  return unpacked;
} catch (const msgpack::unpack_error& error) {
  return fail("malformed record: {}", error.what());
}

}  // namespace tidewave::codec
