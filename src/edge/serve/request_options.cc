#include "edge/serve/request_options.h"

#include <algorithm>
#include <boost/url/pct_string_view.hpp>

#include "base/text.h"
#include "edge/serve/player.h"

namespace tidewave::edge {
namespace {

// A request may wait with these for seconds. Beyond this it gets the whole body, which is always right.
constexpr std::size_t kLongestCondition = 256;

bool accepts_gzip(std::string_view codings) {
  bool accepts_any = false;
  while (!codings.empty()) {
    std::string_view weight = take_until(codings, ',');
    const std::string_view coding = trim(take_until(weight, ';'));
    take_until(weight, '=');
    const bool wanted = weight.empty() || parse_number<double>(trim(weight)) > 0;
    if (equal_ignoring_case(coding, "gzip")) return wanted;
    if (coding == "*") accepts_any = wanted;
  }
  return accepts_any;
}

std::optional<ByteRange> parse_range(std::string_view text) {
  if (!equal_ignoring_case(take_until(text, '='), "bytes") || text.find('-') == std::string_view::npos) {
    return std::nullopt;
  }
  const std::string_view first = trim(take_until(text, '-'));
  const ByteRange range{parse_number<std::uint64_t>(first), parse_number<std::uint64_t>(text)};
  const bool malformed = (!range.first && !first.empty()) || (!range.last && !text.empty()) ||
                         (!range.first && !range.last) || (range.last && range.first > range.last);
  return malformed ? std::nullopt : std::optional(range);
}

// Version 2 of the standard sends a list such as "(2100;v 1800;a)" for a number. The first will do.
std::optional<std::uint32_t> first_number(std::string_view value) {
  take_prefix(value, "(");
  return parse_number<std::uint32_t>(value.substr(0, value.find_first_of("; )")));
}

// Up to the next comma that is outside quotes.
std::string_view take_pair(std::string_view& pairs) {
  std::size_t end = 0;
  for (bool is_quoted = false; end < pairs.size() && (is_quoted || pairs[end] != ','); ++end) {
    if (pairs[end] == '"') is_quoted = !is_quoted;
    if (pairs[end] == '\\' && is_quoted) ++end;
  }
  const std::string_view pair = pairs.substr(0, end);
  pairs.remove_prefix(std::min(pairs.size(), end + 1));
  return pair;
}

// As long as the standard allows.
std::string unquoted_id(std::string_view value) {
  constexpr std::size_t kLongestId = 128;
  std::string id;
  take_prefix(value, "\"");
  for (std::size_t at = 0; at < value.size() && value[at] != '"' && id.size() < kLongestId; ++at)
    id += value[value[at] == '\\' && at + 1 < value.size() ? ++at : at];
  return id;
}

void read_client_data(std::string_view pairs, RequestOptions& options) {
  ClientData& client = options.client;
  client.present = true;
  while (!pairs.empty()) {
    std::string_view value = trim(take_pair(pairs));
    const std::string_view key = take_until(value, '=');
    if (key == "bs") client.starved = value != "?0";
    if (key == "bl") client.buffer_ms = first_number(value);
    if (!options.is_logged) continue;
    if (key == "br") client.bitrate_kbps = first_number(value);
    if (key == "mtp") client.throughput_kbps = first_number(value);
    if (key == "sid") client.session_id = unquoted_id(value);
    if (key == "cid") client.content_id = unquoted_id(value);
  }
}

void read_header(const http::Header& header, RequestOptions& options) {
  const auto is = [&](std::string_view name) {
    return header.name.size() == name.size() && equal_ignoring_case(header.name, name);
  };
  if (is("Accept-Encoding")) {
    options.gzip = accepts_gzip(header.value);
  } else if (is("Range")) {
    options.range = parse_range(header.value);
  } else if (is("If-None-Match")) {
    if (options.if_none_match.size() + header.value.size() <= kLongestCondition)
      options.if_none_match.append(header.value);
  } else if (is("If-Range")) {
    options.if_range = header.value.substr(0, kLongestCondition);
  } else if (is("CMCD-Request") || is("CMCD-Status") || is("CMCD-Object") || is("CMCD-Session")) {
    read_client_data(header.value, options);
  } else if (options.is_logged && is("User-Agent")) {
    options.user_agent = header.value.substr(0, kLongestCondition);
  }
}

Result<> read_query(const http::Request& request, RequestOptions& options) {
  if (const auto number = request.query("_HLS_msn")) {
    options.block_until = parse_number<std::uint64_t>(*number);
    if (!options.block_until) return fail("_HLS_msn must be a media sequence number");
  }
  if (const auto index = request.query("_HLS_part")) {
    if (!options.block_until) return fail("_HLS_part needs _HLS_msn");
    options.block_until_part = parse_number<std::uint64_t>(*index);
    if (!options.block_until_part) return fail("_HLS_part must be a part's index");
  }
  const auto skip = request.query("_HLS_skip");
  options.delta_update = skip == "YES" || skip == "v2";
  // hls.js writes a space as a plus, as forms do. Every player escapes a true plus.
  if (const auto pairs = boost::urls::make_pct_string_view(request.query("CMCD").value_or(""));
      pairs && !pairs->empty())
    read_client_data(pairs->decode(boost::urls::encoding_opts(true)), options);
  return {};
}

}  // namespace

bool RequestOptions::already_has(std::string_view etag) const {
  // A tag's quotes make a search as good as a parse, and it compares weakly, as If-None-Match must.
  return !if_none_match.empty() && (if_none_match == "*" || if_none_match.find(etag) != std::string::npos);
}

Result<> read_options(const http::Request& request, RequestOptions& options) {
  options.head_only = request.method == http::Method::kHead;
  for (const http::Header& header : request.headers) read_header(header, options);
  if (const std::string_view path = request.path(); path.ends_with(".mpd")) {
    options.static_mpd = request.query("static").has_value();
    options.mpd_for_script = player_of(request) == Player::kScript;
    if (player_of(request) == Player::kFfmpeg) options.mpd_base = path.substr(0, path.rfind('/') + 1);
  }
  return request.target.find('?') == std::string_view::npos ? Result<>() : read_query(request, options);
}

}  // namespace tidewave::edge
