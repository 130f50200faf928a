// The media files that an encoder has uploaded, as a web server's folder would hold them.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/bytes.h"
#include "ingest/paths.h"

namespace tidewave::push {

// Files are kept in case they are listed again. Beyond this, those that were used longest ago go.
inline constexpr std::size_t kFolderBytes = std::size_t{256} << 20;
// So much of it is kept for init segments and keys, which an encoder sends only once.
inline constexpr std::size_t kDecodingBytes = std::size_t{32} << 20;

class StreamedUpload;

// One upload under a name, from its request's head on.
struct Version {
  bool is_open() const { return !body && !is_cut; }

  std::string path;
  std::optional<Bytes> body;
  bool is_cut = false;
  std::map<std::string, std::string> listed_as;  // Its URI, by the playlists that have it as a segment.
  std::vector<Bytes> earlier_keys;           // What the name held before and may be a key, the newest first.
  std::shared_ptr<StreamedUpload> streamed;  // Until it is spooled.
};
using VersionPtr = std::shared_ptr<Version>;

class Folder {
 public:
  // Ordinary segments make room before any other file does. kDecoding is for init segments and keys.
  enum class Reuse : std::uint8_t { kUnlikely, kLikely, kDecoding };

  // Replaces what the path held.
  VersionPtr open(const std::string& path);
  void complete(const VersionPtr& version, Bytes body);
  void remove(const std::string& path);
  void note_use(const VersionPtr& version, Reuse reuse);

  // The newest version of the file that a playlist means by `uri`, or null.
  VersionPtr find(const ingest::Location& playlist, std::string_view uri) const;

 private:
  using Key = std::pair<std::string, std::string>;  // Name and folder.
  using Age = std::pair<Reuse, std::uint64_t>;
  struct Kept {
    VersionPtr version;
    Age age;
    std::size_t bytes = 0;
  };

  static Key key_of(std::string_view path);
  void discount(const Kept& kept);
  VersionPtr at(std::string_view path) const;
  VersionPtr by_base_url(std::string_view folder, std::string_view url) const;
  VersionPtr in_subfolder(const std::string& playlist, std::string_view path) const;

  std::map<Key, Kept> files_;
  std::map<Age, std::string> paths_by_age_;
  std::uint64_t uses_ = 0;
  std::size_t bytes_ = 0;
  std::size_t decoding_bytes_ = 0;
};

}  // namespace tidewave::push
