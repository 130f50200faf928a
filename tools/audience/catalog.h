// What one process has seen of one rendition. Its viewers share this, so that a playlist is parsed once for
// each distinct text, and a segment is matched with its place once.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "audience/synthetic.h"
#include "base/result.h"
#include "hls/parse.h"

namespace tidewave::audience {

// How long a published segment must stay fetchable.
inline constexpr Duration kWindow = 600s;
// And a part: three target durations in playlists, and three more.
inline constexpr Duration kPartWindow = 12s;

// A listed segment or part.
struct Entry {
  std::string uri;
  std::uint64_t number = 0;
  std::uint64_t discontinuity_number = 0;
  Duration duration{};

  Duration published{};       // An estimate, from where it stood in the first playlist that listed it.
  std::uint64_t lineage = 0;  // Shared by entries that followed each other, and so belong to one event.
  Label label;                // Of size 0 until its bytes have been accepted.

  std::optional<std::uint32_t> part;  // Its index.
  std::string checksum;               // A part's, as listed.
};

// One version of a media playlist.
struct MediaPlaylist {
  std::string text;
  std::uint64_t first = 0;
  std::vector<std::shared_ptr<Entry>> entries;
  bool ended = false;
  Duration part_hold_back{};                                           // Zero: it is not low-latency.
  std::map<std::uint64_t, std::vector<std::shared_ptr<Entry>>> parts;  // By segment.

  std::size_t parts_in(std::uint64_t number) const {
    return parts.contains(number) ? parts.at(number).size() : 0;
  }
  std::uint64_t next() const { return first + entries.size(); }
  const std::shared_ptr<Entry>& at(std::uint64_t number) const { return entries.at(number - first); }
};

// Fails, and says how, if a session that was given `earlier` must not be given `later`.
Result<> check_order(const MediaPlaylist& earlier, const MediaPlaylist& later);

class Catalog {
 public:
  // See Plan::urls_hold_checksums.
  Catalog(std::string_view channel, std::size_t rendition, bool urls_hold_checksums);

  // Equal texts give the same playlist.
  Result<std::shared_ptr<const MediaPlaylist>> read(std::string_view text, Duration now);

  // Fails, and says why, if the intact segment with this label is not the one that `entry` lists.
  Result<> accept(Entry& entry, const Label& label);

  // An entry from before `current` that must still be fetchable, chosen by `lot`. There may be none.
  std::shared_ptr<Entry> old_entry(const MediaPlaylist& current, std::uint64_t lot, Duration now) const;

 private:
  std::shared_ptr<Entry> intern(Entry entry, const Entry* previous);
  Result<> read_parts(const hls::MediaPlaylist& parsed, MediaPlaylist& playlist, Duration now);
  void forget_before(Duration time);

  std::uint64_t channel_;
  std::size_t rendition_;
  bool urls_hold_checksums_;

  std::deque<std::shared_ptr<const MediaPlaylist>> recent_;  // Newest first.
  std::deque<std::shared_ptr<Entry>> history_;               // Oldest first.
  std::unordered_map<std::string, std::shared_ptr<Entry>> by_uri_;
  std::map<std::pair<std::uint64_t, std::string>, std::shared_ptr<Entry>> parts_;  // By number and tag.
  std::uint64_t lineages_ = 0;
  // The packager's number less the playlist's, by lineage and discontinuity: only a discontinuity changes it.
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::uint64_t> number_offsets_;
};

}  // namespace tidewave::audience
