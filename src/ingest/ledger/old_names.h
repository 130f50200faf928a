// The notes of file names that have been at rest for a while, packed. They are nine tenths of a ledger, and
// are read again only for a late copy or a long playlist.
//
// Nothing is left out, so no decision depends on whether a name is packed. Reading one unpacks its block,
// even through a const reference. What that gives is valid until the next change.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "ingest/resolve/state.h"

namespace tidewave::ingest {

// A file of a packed name: all that is needed to tell whether it is still kept (keeping.h).
struct BoundFile {
  timeline::Object object;
  StreamClock kept_until{};
  UploadTime bound{};

  TIDEWAVE_TAGS(BoundFile, (1, object), (2, kept_until), (3, bound));
};

class OldNames {
 public:
  using Names = std::map<std::string, NameNote, std::less<>>;  // By their whole keys.

  struct Block {
    StreamClock last_due{};
    std::vector<std::uint32_t> hashes;  // Of the keys, rising.
    Bytes files;                        // BoundFiles, encoded. Every survey of the store reads these.
    Bytes names;                        // Names, encoded, and compressed with `files` as the dictionary.

    TIDEWAVE_TAGS(Block, (1, last_due), (2, hashes), (3, files), (4, names));
  };
  // By the beginning of their keys: the channel and the label, each with its slash.
  using Blocks = std::map<std::string, std::vector<Block>, std::less<>>;

  OldNames() = default;
  explicit OldNames(Blocks blocks) : blocks_(std::move(blocks)) {}

  const Blocks& blocks() const { return blocks_; }

  // These four pass over the names that are due.
  const NameNote* find(std::string_view key) const;
  // In no order.
  void for_each(std::string_view prefix,
                const std::function<void(const std::string&, const NameNote&)>& visit) const;
  void for_each_file(const std::string& channel, const std::function<void(const BoundFile&)>& visit) const;
  bool has_any(const std::string& channel) const;

  // Each must be one that may_be_packed().
  void pack(Names names);
  // Removes the block that has this name, if there is one, and gives its names.
  Names take_with(std::string_view key);
  // Frees what is due, and what was unpacked and has not been read lately.
  void advance(StreamClock clock);

 private:
  struct Unpacked {
    Bytes source;  // So that no other block comes to have its address.
    Names names;
    StreamClock read{};
  };

  const Names& unpack(const Block& block) const;
  const Block* block_with(std::string_view key) const;

  Blocks blocks_;
  StreamClock clock_{};
  mutable std::map<const char*, Unpacked> unpacked_;  // By the address of Block::names.
};

}  // namespace tidewave::ingest
