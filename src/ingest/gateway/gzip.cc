#include "ingest/gateway/gzip.h"

#include <libdeflate.h>

#include <boost/endian/conversion.hpp>
#include <memory>

namespace tidewave::ingest {

tl::expected<std::string, Refusal> gunzip(std::string_view packed, std::size_t most) {
  const tl::unexpected malformed(
      Refusal{Refusal::Reason::kBadRequest, "the body is not one whole gzip file"});
  if (packed.size() < 4 || !packed.starts_with("\x1F\x8B")) return malformed;
  // The member ends with its size, which the library checks. One that is cut short ends with anything.
  const std::size_t size =
      boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(&packed[packed.size() - 4]));
  const std::unique_ptr<libdeflate_decompressor, void (*)(libdeflate_decompressor*)> decompressor(
      libdeflate_alloc_decompressor(), libdeflate_free_decompressor);
  std::string plain(std::min(size, most), '\0');
  std::size_t taken = 0;
  const auto result = libdeflate_gzip_decompress_ex(decompressor.get(), packed.data(), packed.size(),
                                                    plain.data(), plain.size(), &taken, nullptr);
  if (result == LIBDEFLATE_INSUFFICIENT_SPACE && size > most) {
    return tl::unexpected(Refusal{Refusal::Reason::kTooLarge,
                                  fmt::format("a compressed upload may hold at most {} bytes", most)});
  }
  if (result != LIBDEFLATE_SUCCESS || taken != packed.size()) return malformed;
  return plain;
}

}  // namespace tidewave::ingest
