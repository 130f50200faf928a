#include "overload/directory.h"

#include <fmt/core.h>

#include <algorithm>

namespace tidewave::overload {
namespace {

// A name leads to the same machines under either scheme.
std::string_view name_in(std::string_view url) {
  const bool is_secure = is_https(url);
  if (const std::size_t end = url.find("://"); end != std::string_view::npos) url.remove_prefix(end + 3);
  if (url.ends_with('/')) url.remove_suffix(1);
  if (const std::string_view usual = is_secure ? ":443" : ":80"; url.ends_with(usual))
    url.remove_suffix(usual.size());
  return url;
}

bool have_one_name(std::string_view url, std::string_view other) {
  return equal_ignoring_case(name_in(url), name_in(other));
}

bool leads_to(std::string_view url, const EdgeListing& edge) {
  if (have_one_name(url, edge.url)) return true;
  const std::string host = edge.host.find(':') == std::string::npos ? edge.host : "[" + edge.host + "]";
  return have_one_name(url, fmt::format("http://{}:{}", host, edge.port)) ||
         have_one_name(url, fmt::format("https://{}:{}", host, edge.tls_port));
}

}  // namespace

std::optional<std::string_view> site_at(const Directory& directory, std::string_view url) {
  std::optional<std::string_view> found;
  for (const auto& [name, site] : directory) {
    const auto is_there = [&](const EdgeListing& edge) { return leads_to(url, edge); };
    if (!have_one_name(url, site.settings.url) && std::ranges::none_of(site.edges, is_there)) continue;
    if (found) return std::nullopt;
    found = name;
  }
  return found;
}

}  // namespace tidewave::overload
