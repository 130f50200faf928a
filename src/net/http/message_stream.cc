#include "net/http/message_stream.h"

#include <boost/endian/conversion.hpp>
#include <cassert>
#include <utility>

namespace tidewave::net {
namespace {

constexpr std::size_t kPrefixSize = 4;

}  // namespace

std::string length_prefix(const Bytes& message) {
  assert(message.size() <= UINT32_MAX);
  std::string prefix(kPrefixSize, '\0');
  boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(prefix.data()), message.size());
  return prefix;
}

Result<std::optional<Bytes>> MessageReader::take(std::string_view& input) {
  if (!fill(input, kPrefixSize)) return std::nullopt;
  const std::size_t size = boost::endian::load_big_u32(reinterpret_cast<unsigned char*>(partial_.data()));
  if (size > largest_) return fail("a message is longer than {} bytes", largest_);
  if (!fill(input, kPrefixSize + size)) return std::nullopt;
  return Bytes(std::exchange(partial_, {})).slice(kPrefixSize);
}

bool MessageReader::fill(std::string_view& input, std::size_t size) {
  const std::string_view part = input.substr(0, size - std::min(size, partial_.size()));
  partial_ += part;
  input.remove_prefix(part.size());
  return partial_.size() >= size;
}

}  // namespace tidewave::net
