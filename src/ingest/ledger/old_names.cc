#include "ingest/ledger/old_names.h"

#include <zstd.h>

#include <algorithm>
#include <memory>
#include <stdexcept>

#include "base/codec.h"
#include "ingest/ledger/keeping.h"

namespace tidewave::ingest {
namespace {

constexpr std::size_t kMostInBlock = 256;
constexpr std::uint64_t kLargestBlock = std::uint64_t{256} << 20;
constexpr Duration kUnpackedFor = 30s;  // Longer than a packager takes to send its next playlist.
constexpr int kFastestLevel = 1;

std::string_view folder_of_key(std::string_view key) {
  return key.substr(0, key.find('/', key.find('/') + 1) + 1);
}

OldNames::Block make_block(const OldNames::Names& names) {
  OldNames::Block block;
  std::vector<BoundFile> files;
  for (const auto& [key, name] : names) {
    block.last_due = std::max(block.last_due, name.due);
    block.hashes.push_back(short_checksum(key));
    std::ranges::copy(bound_files(name), std::back_inserter(files));
  }
  std::ranges::sort(block.hashes);
  std::string encoded = codec::encode(files);
  encoded.shrink_to_fit();
  block.files = Bytes(std::move(encoded));

  const std::string plain = codec::encode(names);
  std::string packed(ZSTD_compressBound(plain.size()), '\0');
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  const std::size_t size =
      ZSTD_compress_usingDict(context.get(), packed.data(), packed.size(), plain.data(), plain.size(),
                              block.files.data(), block.files.size(), kFastestLevel);
  if (ZSTD_isError(size) != 0) throw std::runtime_error(ZSTD_getErrorName(size));
  block.names = Bytes(packed.substr(0, size));
  return block;
}

// A snapshot carries a checksum, so only a forged one has a block that cannot be read.
OldNames::Names read_block(const OldNames::Block& block) {
  const std::uint64_t size = ZSTD_getFrameContentSize(block.names.data(), block.names.size());
  if (size > kLargestBlock) return {};
  std::string plain(size, '\0');
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  const std::size_t made =
      ZSTD_decompress_usingDict(context.get(), plain.data(), plain.size(), block.names.data(),
                                block.names.size(), block.files.data(), block.files.size());
  if (ZSTD_isError(made) != 0) return {};
  return codec::decode<OldNames::Names>(plain).value_or(OldNames::Names());
}

}  // namespace

const OldNames::Names& OldNames::unpack(const Block& block) const {
  const auto [at, is_new] = unpacked_.try_emplace(block.names.data());
  if (is_new) at->second = {block.names, read_block(block)};
  at->second.read = clock_;
  return at->second.names;
}

// A name that was forgotten may have been used again, and so be in two blocks.
const OldNames::Block* OldNames::block_with(std::string_view key) const {
  const std::vector<Block>* blocks = find_note(blocks_, folder_of_key(key));
  if (blocks == nullptr) return nullptr;
  const std::uint32_t hash = short_checksum(key);
  for (const Block& block : *blocks) {
    if (!std::ranges::binary_search(block.hashes, hash)) continue;
    if (const NameNote* name = find_note(unpack(block), key); name != nullptr && name->due > clock_)
      return &block;
  }
  return nullptr;
}

const NameNote* OldNames::find(std::string_view key) const {
  const Block* block = block_with(key);
  return block == nullptr ? nullptr : find_note(unpack(*block), key);
}

void OldNames::for_each(std::string_view prefix,
                        const std::function<void(const std::string&, const NameNote&)>& visit) const {
  const std::string_view common = std::ranges::count(prefix, '/') < 2 ? prefix : folder_of_key(prefix);
  for (auto at = blocks_.lower_bound(common); at != blocks_.end() && at->first.starts_with(common); ++at) {
    for (const Block& block : at->second) {
      for (const auto& [key, name] : unpack(block)) {
        if (name.due > clock_ && key.starts_with(prefix)) visit(key, name);
      }
    }
  }
}

void OldNames::for_each_file(const std::string& channel,
                             const std::function<void(const BoundFile&)>& visit) const {
  using Files = std::vector<BoundFile>;
  for (const auto& [folder, blocks] : of_channel(blocks_, channel)) {
    for (const Block& block : blocks)
      std::ranges::for_each(codec::decode<Files>(block.files.view()).value_or(Files()), visit);
  }
}

bool OldNames::has_any(const std::string& channel) const {
  return std::ranges::any_of(of_channel(blocks_, channel), [&](const auto& folder) {
    return std::ranges::any_of(folder.second, [&](const Block& block) { return block.last_due > clock_; });
  });
}

void OldNames::pack(Names names) {
  while (!names.empty()) {
    const std::string folder(folder_of_key(names.begin()->first));
    Names part;
    while (!names.empty() && part.size() < kMostInBlock && folder_of_key(names.begin()->first) == folder)
      part.insert(part.end(), names.extract(names.begin()));
    blocks_[folder].push_back(make_block(part));
  }
}

OldNames::Names OldNames::take_with(std::string_view key) {
  const Block* block = block_with(key);
  if (block == nullptr) return {};
  Names names = std::move(unpacked_.extract(block->names.data()).mapped().names);
  std::erase_if(names, [&](const auto& each) { return each.second.due <= clock_; });
  const auto folder = blocks_.find(folder_of_key(key));
  folder->second.erase(folder->second.begin() + (block - folder->second.data()));
  if (folder->second.empty()) blocks_.erase(folder);
  return names;
}

void OldNames::advance(StreamClock clock) {
  if (next_sweep(std::exchange(clock_, clock)) > clock) return;
  std::erase_if(unpacked_, [&](const auto& each) { return each.second.read + kUnpackedFor <= clock; });
  for (auto& [folder, blocks] : blocks_)
    std::erase_if(blocks, [&](const Block& block) { return block.last_due <= clock; });
  std::erase_if(blocks_, [](const auto& folder) { return folder.second.empty(); });
}

}  // namespace tidewave::ingest
