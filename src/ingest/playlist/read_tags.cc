#include "ingest/playlist/read_tags.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>

#include "hls/values.h"
#include "hls/variables.h"

namespace tidewave::ingest {
namespace {

// These always belong to a segment, and may name an ad server.
bool is_ad_marker(std::string_view name) {
  return name.starts_with("EXT-X-CUE") ||
         is_among(name, {"EXT-X-SCTE35", "EXT-OATCLS-SCTE35", "EXT-X-ASSET", "EXT-X-SPLICEPOINT-SCTE35",
                         "EXT-X-PLACEMENT-OPPORTUNITY"});
}

// Players know a tag by how it begins, so they would read EXT-X-KEYFRAME as a key.
bool looks_standard(std::string_view name) {
  constexpr std::array kBeginnings = {"EXTINF",
                                      "EXTM3U",
                                      "EXT-X-BITRATE",
                                      "EXT-X-BYTERANGE",
                                      "EXT-X-CONTENT-STEERING",
                                      "EXT-X-DATERANGE",
                                      "EXT-X-DEFINE",
                                      "EXT-X-DISCONTINUITY",
                                      "EXT-X-ENDLIST",
                                      "EXT-X-GAP",
                                      "EXT-X-I-FRAME",
                                      "EXT-X-IMAGE",
                                      "EXT-X-KEY",
                                      "EXT-X-MAP",
                                      "EXT-X-MEDIA",
                                      "EXT-X-PART",
                                      "EXT-X-PLAYLIST-TYPE",
                                      "EXT-X-PRELOAD-HINT",
                                      "EXT-X-PROGRAM-DATE-TIME",
                                      "EXT-X-RENDITION-REPORT",
                                      "EXT-X-SERVER-CONTROL",
                                      "EXT-X-SESSION",
                                      "EXT-X-SKIP",
                                      "EXT-X-START",
                                      "EXT-X-STREAM-INF",
                                      "EXT-X-TARGETDURATION",
                                      "EXT-X-VERSION"};
  return std::ranges::any_of(kBeginnings, [&](const char* beginning) { return name.starts_with(beginning); });
}

bool may_hold_uri(const hls::Tag& tag) {
  const auto has = [&](const char* part) { return boost::algorithm::icontains(tag.value, part); };
  return has("URI=") || has("URL=") || has("://") || boost::algorithm::contains(tag.name, "PREFETCH");
}

}  // namespace

bool is_among(std::string_view name, Names names) {
  return std::ranges::find(names, name) != names.end();
}

bool is_from_shaka_packager(std::string_view playlist) {
  return playlist.find("/shaka-packager version ") != std::string_view::npos;
}

bool is_whole_url(std::string_view uri) {
  return uri.starts_with("//") || uri.find(':') < uri.find_first_of("/?#");
}

Result<> check_passable(std::string_view text, const Source& source) {
  if (hls::has_variable(text)) return fail("it uses a variable that this playlist gives no VALUE");
  return source.check_public(text);
}

Result<std::string> public_attributes(const hls::Attributes& attributes, const Source& source, Names needed,
                                      Names without) {
  for (const std::string_view name : needed) {
    if (!attributes.find(name)) return fail("it has no {}", name);
  }
  std::vector<std::string> kept;
  for (const hls::Attribute& attribute : attributes.all) {
    if (is_among(attribute.name, without)) continue;
    auto text = hls::well_formed(attribute);
    if (!text) return text;
    kept.push_back(std::move(*text));
  }
  std::string text = fmt::format("{}", fmt::join(kept, ","));
  return check_passable(text, source).map([&] { return text; });
}

Result<std::string> segment_tag_line(const hls::Tag& tag, bool in_head, const Source& source) {
  if (!is_ad_marker(tag.name) && (in_head || looks_standard(tag.name) || may_hold_uri(tag)))
    return fail(Error{});
  std::string line = fmt::format("#{}{}{}", tag.name, tag.value.empty() ? "" : ":", tag.value);
  return check_passable(line, source).map([&] { return line; });
}

}  // namespace tidewave::ingest
