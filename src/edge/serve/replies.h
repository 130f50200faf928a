// Viewers' replies. Their heads and bodies are written once, so that answering a request only shares them.
// Each object belongs to one loop.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/digest.h"
#include "base/http.h"
#include "edge/serve/request_options.h"
#include "timeline/names.h"

namespace tidewave::edge {

// On every reply: a browser hides even an error from a page without it.
inline constexpr std::string_view kCorsHeaders =
    "Access-Control-Allow-Origin: *\r\nAccess-Control-Expose-Headers: *\r\n";
// Follows them in the reply to a preflight.
inline constexpr std::string_view kAnyHeader = "Access-Control-Allow-Headers: *, Authorization\r\n";
inline constexpr std::string_view kPlaylistType = "application/vnd.apple.mpegurl";
inline constexpr std::string_view kMpdType = "application/dash+xml";

// `headers` are further whole lines, here and below.
http::Response error_reply(int status, std::string_view message, std::string_view headers = {});
// The answer to any method but GET and HEAD.
std::optional<http::Response> reply_unless_reading(const http::Request& request);
http::Response preflight_reply();
http::Response ping_reply(bool is_fresh, bool has_room);
// An MP4 box that holds no media.
http::Response empty_part_reply();
// For a name that is no stored object: a gap's filler, or else 404.
http::Response absent_reply(const timeline::Event* event, const timeline::ObjectName& name);
// For a text that only one request will get.
http::Response private_reply(std::string_view content_type, std::string text, bool gzip,
                             std::string_view headers = {});

// Lets another CDN keep a playlist, or any other good reply that viewers may not keep, for a second.
void let_cdn_cache(http::Response& response);
// Makes a reply `private` if a cache might serve it again without asking.
void keep_from_shared_caches(http::Response& response);

// A text that a client must revalidate before each use, such as one version of a playlist. Ignores ranges.
class TextReplies {
 public:
  TextReplies(std::string_view content_type, Bytes text, std::string_view headers);

  http::Response reply(const RequestOptions& options);

 private:
  struct Coding {
    std::string etag;
    http::Response whole;
    http::Response not_modified;
  };

  Coding prepare(Bytes body, std::string_view encoding_header) const;

  std::string headers_;
  std::string content_type_;
  Coding plain_;
  std::optional<Coding> gzipped_;  // Made when first asked for.
};

// A segment, an init segment or a key.
class ObjectReplies {
 public:
  // `cache_status` is this cache's part of RFC 9211's header, such as "hit".
  ObjectReplies(const VerifiedBody& body, timeline::Format format, std::string_view cache_status);

  http::Response reply(const RequestOptions& options) const;

 private:
  http::Response part(const ByteRange& range) const;

  std::string etag_;
  http::Response whole_;
  Bytes validators_;  // The start of the whole's head: what a 304 repeats.
};

// Joins a second Vary line to the first, since nginx before 1.23 obeys only the last.
std::string with_one_vary(std::string headers);

}  // namespace tidewave::edge
