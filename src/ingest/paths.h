// Paths within a channel, and how request targets and playlists' URIs lead to them.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "ingest/request.h"

namespace tidewave::ingest {

inline constexpr std::string_view kPathPrefix = "/ingest/";
// On the replies for a channel whose chunked uploads are cut into parts.
inline constexpr std::string_view kPartsHeader = "Tidewave-Parts";
// On the reply to a GET: the highest number of the source's runs.
inline constexpr std::string_view kLastRunHeader = "Tidewave-Last-Run";
// A comment in a media playlist whose sender holds uploads of the run's other renditions, and will deliver
// them.
inline constexpr std::string_view kMoreTag = "TIDEWAVE-MORE-FOLLOWS";
// Comments in a run's last media playlist, which give its Outlook.
inline constexpr std::string_view kFinishedTag = "TIDEWAVE-ENCODER-FINISHED";
inline constexpr std::string_view kMayReturnTag = "TIDEWAVE-ENCODER-MAY-RETURN";
// Before a segment that its sender has taken a hole out of: how many of its milliseconds follow that hole.
inline constexpr std::string_view kAfterHoleTag = "EXT-X-TIDEWAVE-AFTER-HOLE";

// On a 503 for a playlist that the origins keep, so that a retry adds nothing.
inline constexpr std::string_view kInLineHeader = "Tidewave-In-Line";
// On an upload: the milliseconds for which its sender has had it.
inline constexpr std::string_view kAgeHeader = "Tidewave-Age";
// On an upload, with the value "all": its sender is sending the same bytes to the other origins too.
inline constexpr std::string_view kSentToHeader = "Tidewave-Sent-To";
// On a playlist: the target of a segment whose upload is under way beside it. It is taken just after that
// segment, or else gets kTooEarly. On a reply, with the value "1": that would save time with this origin.
inline constexpr std::string_view kAfterHeader = "Tidewave-After";
inline constexpr int kTooEarly = 425;

// With its closing slash. Empty at the channel's root.
constexpr std::string_view folder_of(std::string_view path) {
  return path.substr(0, path.rfind('/') + 1);
}

constexpr std::string_view name_of(std::string_view path) {
  return path.substr(folder_of(path).size());
}

// In lower case, with its dot.
std::string extension_of(std::string_view path);

// Its init segment and its uploaded keys.
std::vector<std::string_view> shared_paths(const ListedSegment& segment);

// As it stands in a URL, with its '@'. Empty if the URL has none.
std::string text_of(const Label& label);
// What a shell script would use to name that source's runs.
std::string named_url(std::string_view channel, std::string_view source);

struct Location {
  // Takes "/ingest/<channel>[@<source>[.<START>]]/<path>", with or without a query. If the path has no
  // extension, a query's `file` replaces its last part.
  static Result<Location> of_target(std::string_view target);

  std::string channel;
  std::string path;  // Percent-decoded, with no dot segments.
  Label label;

  bool operator==(const Location&) const = default;
};

// The same text for equal locations only.
std::string key_of(const Location& where);

// An uploaded playlist, as the context for what it refers to.
struct Source {
  // The path of the file that `uri` names. None: it is on another server.
  Result<std::optional<std::string>> find(std::string_view uri) const;
  // The same for a file that must be uploaded. If the URI says where viewers would get it, as with a
  // packager's base URL, the file is taken to be beside the playlist.
  Result<std::string> find_uploaded(std::string_view uri) const;
  // The path within a URL that says where viewers would get a file. Empty for any other URI.
  std::string foreign_path(std::string_view uri) const;
  // Refuses text that would show viewers a password, or the way to the ingest port.
  Result<> check_public(std::string_view text) const;

  Location location;
  std::string_view host;        // As the packager calls this origin.
  std::string_view credential;  // What it presented.
};

}  // namespace tidewave::ingest
