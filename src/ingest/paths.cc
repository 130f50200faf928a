#include "ingest/paths.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <filesystem>

#include "base/text.h"
#include "hls/variables.h"
#include "ingest/limits.h"
#include "timeline/names.h"

namespace tidewave::ingest {
namespace {

std::string percent_decoded(std::string_view text) {
  std::string decoded;
  while (!text.empty()) {
    const auto byte = text.front() == '%' && text.size() >= 3 ? from_hex(text.substr(1, 2)) : std::nullopt;
    decoded += byte ? byte->front() : text.front();
    text.remove_prefix(byte ? 3 : 1);
  }
  return decoded;
}

// A URI as encoders write it, which is often a file's bare name: with spaces, colons, accents or a lone %.
struct Uri {
  explicit Uri(std::string_view uri) {
    std::string_view query = take_until(uri, '#');
    std::string_view text = take_until(query, '?');
    const std::size_t slash = text.find('/');
    has_host = text.starts_with("//") ||
               (slash != 0 && slash != std::string_view::npos && text.substr(slash - 1).starts_with("://"));
    if (has_host) text.remove_prefix(std::min(text.find('/', slash + 2), text.size()));
    path = percent_decoded(text);
    // Encoders made for YouTube send every file to one path, with its name in the query. The rest of a query
    // is ignored: packagers copy it from the ingest URL into their playlists, credentials and all.
    if (query.empty() || !extension_of(path).empty()) return;
    while (!query.empty()) {
      std::string_view parameter = take_until(query, '&');
      if (!take_prefix(parameter, "file=")) continue;
      path = std::string(folder_of(path)) + percent_decoded(parameter);
      return;
    }
  }

  bool has_host = false;
  std::string path;  // Percent-decoded.
};

Result<Label> read_label(std::string_view text) {
  const bool has_start = text.find('.') != std::string_view::npos;
  Label label{std::string(take_until(text, '.'))};
  if (has_start) label.start = parse_number<std::uint64_t>(text);
  if (timeline::is_channel_name(label.source) && has_start == label.start.has_value()) return label;
  return fail(
      "after '@' comes a source's name, of 1 to 64 letters, digits, '-' and '_', and then perhaps '.' and a "
      "number "
      "that grows with each start, as in match@main.1798761600000");
}

Result<Location> locate(const std::string& decoded_path) {
  if (decoded_path.size() > kLongestPath) return fail("a path is longer than {} bytes", kLongestPath);
  if (std::ranges::any_of(decoded_path, [](unsigned char c) { return c < ' '; })) {
    return fail("a path has a control character");
  }
  const auto has = [&](std::string_view part) { return decoded_path.find(part) != std::string::npos; };
  const std::string normal =
      has("//") || has("/.") ? std::filesystem::path(decoded_path).lexically_normal().string() : decoded_path;
  std::string_view rest = normal;
  if (!take_prefix(rest, kPathPrefix)) return fail("a path leads out of {}", kPathPrefix);
  std::string_view folder = take_until(rest, '/');
  const bool has_label = folder.find('@') != std::string_view::npos;
  const std::string_view channel = take_until(folder, '@');
  if (!timeline::is_channel_name(channel)) {
    return fail("a channel's name is 1 to 64 letters, digits, '-', '_' and '.', and does not begin with '.'");
  }
  if (name_of(rest).empty()) return fail("a path names no file: use {}<channel>/<file>", kPathPrefix);
  return (has_label ? read_label(folder) : Label{}).map([&](Label label) {
    return Location{std::string(channel), std::string(rest), std::move(label)};
  });
}

// Whether it needs no decoding, and stays in its folder.
bool is_plain_name(std::string_view uri) {
  return !uri.empty() && uri.front() != '.' && std::ranges::all_of(uri, [](char c) {
    return (c >= '0' && c <= '9') || (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '.' ||
           c == '-' || c == '_';
  });
}

// Whether any URL in the text has a user's name or password.
bool has_userinfo(std::string_view text) {
  for (auto at = text.find("://"); at != std::string_view::npos; at = text.find("://", at + 1)) {
    const std::size_t end = text.find_first_of("@/?\",", at + 3);
    if (end != std::string_view::npos && text[end] == '@') return true;
  }
  return false;
}

}  // namespace

std::string extension_of(std::string_view path) {
  const std::string_view name = name_of(path);
  const std::size_t dot = name.rfind('.');
  if (dot == 0 || dot == std::string_view::npos) return "";
  return boost::algorithm::to_lower_copy(std::string(name.substr(dot)), std::locale::classic());
}

std::vector<std::string_view> shared_paths(const ListedSegment& segment) {
  std::vector<std::string_view> paths;
  if (segment.gap) return paths;
  if (!segment.init_path.empty()) paths.emplace_back(segment.init_path);
  for (const auto* keys : {&segment.init_keys, &segment.keys}) {
    for (const ListedKey& key : *keys) {
      if (!key.path.empty()) paths.emplace_back(key.path);
    }
  }
  return paths;
}

std::string text_of(const Label& label) {
  if (label.source.empty()) return "";
  return label.start ? fmt::format("@{}.{}", label.source, *label.start) : '@' + label.source;
}

std::string key_of(const Location& where) {
  return fmt::format("{}{}/{}", where.channel, text_of(where.label), where.path);
}

std::string named_url(std::string_view channel, std::string_view source) {
  return fmt::format("{}{}@{}.$(date +%s%3N)/", kPathPrefix, channel, source.empty() ? "main" : source);
}

Result<Location> Location::of_target(std::string_view target) {
  return locate(Uri(target).path);
}

Result<std::optional<std::string>> Source::find(std::string_view uri) const {
  // Nearly every URI is such a name, and a playlist can have tens of thousands.
  if (is_plain_name(uri) && location.path.size() + uri.size() < kLongestPath / 2)
    return std::string(folder_of(location.path)).append(uri);
  const Uri url(uri);
  std::string path = url.path;
  if (hls::has_variable(path)) return fail("a URI uses a variable that this playlist gives no VALUE");
  const std::string root = fmt::format("{}{}", kPathPrefix, location.channel);
  if (url.has_host || path.starts_with('/')) {
    if (!path.starts_with(root + '/') && !path.starts_with(root + '@')) return std::nullopt;
  } else {
    path = fmt::format("{}/{}{}", root, folder_of(location.path), path);
  }
  auto found = locate(path);
  if (!found) return fail(found.error());
  if (found->channel != location.channel) return fail("a URI leads out of this channel");
  return std::move(found->path);
}

Result<std::string> Source::find_uploaded(std::string_view uri) const {
  auto path = find(uri);
  if (path && !*path) path = find(fmt::format("./{}", name_of(uri.substr(0, uri.find_first_of("?#")))));
  return path.map([](const std::optional<std::string>& found) { return found.value_or(""); });
}

std::string Source::foreign_path(std::string_view uri) const {
  const auto path = find(uri);
  return path && !*path ? Uri(uri).path : "";
}

Result<> Source::check_public(std::string_view text) const {
  constexpr std::size_t kShortestTellingSecret = 8;
  const auto has = [&](std::string_view part) { return text.find(part) != std::string_view::npos; };
  if (text.size() > kLongestTag) return fail("it is longer than {} bytes", kLongestTag);
  if (has_userinfo(text) || (credential.size() >= kShortestTellingSecret && has(credential))) {
    return fail("it would show viewers a password");
  }
  if ((!host.empty() && has(fmt::format("//{}/", host))) ||
      has(fmt::format("{}{}/", kPathPrefix, location.channel)) ||
      has(fmt::format("{}{}@", kPathPrefix, location.channel))) {
    return fail("it would show viewers the ingest address");
  }
  return {};
}

}  // namespace tidewave::ingest
