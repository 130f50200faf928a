#include "ingest/paths.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/url/parse.hpp>
#include <boost/url/url_view.hpp>
#include <filesystem>

#include "base/text.h"
#include "ingest/limits.h"
#include "timeline/names.h"

namespace tidewave::ingest {
namespace {

// Packagers copy a query from the ingest URL into their playlists, credentials and all.
Result<boost::urls::url_view> parse_without_query(std::string_view uri) {
  const auto parsed = boost::urls::parse_uri_reference(uri.substr(0, uri.find_first_of("?#")));
  if (!parsed) return fail("a URI is malformed: percent-encode spaces and other special characters");
  return *parsed;
}

Result<Location> locate(const std::string& decoded_path) {
  if (decoded_path.size() > kLongestPath) return fail("a path is longer than {} bytes", kLongestPath);
  if (std::ranges::any_of(decoded_path, [](unsigned char c) { return c < ' '; })) {
    return fail("a path has a control character");
  }
  const std::string normal = std::filesystem::path(decoded_path).lexically_normal();
  std::string_view rest = normal;
  if (!take_prefix(rest, kPathPrefix)) return fail("a path leads out of {}", kPathPrefix);
  const std::string_view channel = take_until(rest, '/');
  if (!timeline::is_channel_name(channel)) {
    return fail("a channel's name is 1 to 64 letters, digits, '-', '_' and '.', and does not begin with '.'");
  }
  if (name_of(rest).empty()) return fail("a path names no file: use {}<channel>/<file>", kPathPrefix);
  return Location{std::string(channel), std::string(rest)};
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
  return boost::algorithm::to_lower_copy(std::filesystem::path(path).extension().string());
}

Result<Location> Location::of_target(std::string_view target) {
  return parse_without_query(target).and_then(
      [](const boost::urls::url_view& url) { return locate(url.path()); });
}

Result<std::optional<std::string>> Source::find(std::string_view uri) const {
  const auto url = parse_without_query(uri);
  if (!url) return fail(url.error());
  std::string path = url->path();
  const std::string root = fmt::format("{}{}/", kPathPrefix, location.channel);
  if (url->has_scheme() || url->has_authority() || path.starts_with('/')) {
    if (!path.starts_with(root)) return std::nullopt;
  } else {
    path = fmt::format("{}{}{}", root, folder_of(location.path), path);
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

Result<> Source::check_public(std::string_view text) const {
  constexpr std::size_t kShortestTellingSecret = 8;
  const auto has = [&](std::string_view part) { return text.find(part) != std::string_view::npos; };
  if (text.size() > kLongestTag) return fail("it is longer than {} bytes", kLongestTag);
  if (has_userinfo(text) || (credential.size() >= kShortestTellingSecret && has(credential))) {
    return fail("it would show viewers a password");
  }
  if ((!host.empty() && has(fmt::format("//{}/", host))) ||
      has(fmt::format("{}{}/", kPathPrefix, location.channel))) {
    return fail("it would show viewers the ingest address");
  }
  return {};
}

}  // namespace tidewave::ingest
