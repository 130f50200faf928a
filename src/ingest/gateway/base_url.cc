#include "ingest/gateway/base_url.h"

#include <algorithm>

#include "ingest/paths.h"

namespace tidewave::ingest {
namespace {

// The start of a URL's path, and the channel's folder that it stands for.
struct Base {
  std::string prefix;
  std::string_view folder;
};

std::optional<Base> base_of(std::string_view url, std::string_view playlist, const IngestRequest& fact,
                            const Notes& notes) {
  constexpr int kDeepest = 8;
  const auto has_come = [&](std::string_view folder, std::string_view tail) {
    const NameNote* name = notes.name(fact.channel, fact.sender.label, fmt::format("{}{}", folder, tail));
    return name != nullptr && !name->files.empty();
  };
  std::optional<Base> base;
  std::string_view prefix = folder_of(url);
  for (int depth = 0; depth <= kDeepest && !prefix.empty(); ++depth) {
    const std::string_view tail = url.substr(prefix.size());
    // A bare name in the channel's root would be another playlist's.
    if (depth > 0 && has_come("", tail)) base = {std::string(prefix), ""};
    if (has_come(folder_of(playlist), tail)) base = {std::string(prefix), folder_of(playlist)};
    prefix = folder_of(prefix.substr(0, prefix.size() - 1));
  }
  return base;
}

// Whether the name's upload has only been listed under other URLs. Hosts that are known to stand for the
// packager's uploads are all one.
bool is_another_sites(const ListedSegment& segment, bool is_own_host, const IngestRequest& fact,
                      const Notes& notes) {
  const NameNote* name = notes.name(fact.channel, fact.sender.label, segment.path);
  if (name == nullptr || name->files.empty()) return false;
  const auto is_here = [&](const Use& use) {
    return use.site.folder == segment.site.folder && (is_own_host || use.site.host == segment.site.host);
  };
  return std::ranges::count(name->uses, name->files.back().checksum(), &Use::checksum) > 0 &&
         std::ranges::none_of(name->uses, is_here);
}

bool follow(const std::optional<Base>& base, std::string_view url, std::string& path) {
  if (!base || !url.starts_with(base->prefix)) return false;
  path = fmt::format("{}{}", base->folder, url.substr(base->prefix.size()));
  return true;
}

}  // namespace

bool follow_base_urls(MediaPlaylist& playlist, const IngestRequest& fact, const Notes& notes) {
  // Files that have not come are where the others of their folder are, or else of their host.
  std::map<Site, std::optional<Base>> by_site;
  std::map<std::uint32_t, std::optional<Base>> by_host;
  for (const ListedSegment& segment : playlist.segments) {
    if (segment.url_path.empty()) continue;
    const auto shown = base_of(segment.url_path, playlist.path, fact, notes);
    ListedSegment found{.site = segment.site};
    if (!follow(shown, segment.url_path, found.path) || is_another_sites(found, false, fact, notes)) continue;
    for (std::optional<Base>* base : {&by_site[segment.site], &by_host[segment.site.host]}) {
      if (!*base || shown->prefix.size() < (*base)->prefix.size()) *base = shown;
    }
  }
  bool are_found = true;
  Table<std::optional<Base>> inits;
  for (ListedSegment& segment : playlist.segments) {
    const std::string url = std::exchange(segment.url_path, {});
    const std::optional<Base>& hosts = by_host[segment.site.host];
    const std::optional<Base>& base = by_site[segment.site] ? by_site[segment.site] : hosts;
    if (!url.empty()) {
      are_found &= follow(base, url, segment.path) || segment.gap || &segment != &playlist.segments.back();
      // No upload's path begins with a slash.
      if (is_another_sites(segment, hosts.has_value(), fact, notes)) segment.path = url;
    }
    const std::string init = std::exchange(segment.init_url_path, {});
    if (init.empty()) continue;
    const auto [own, is_new] = inits.try_emplace(init);
    if (is_new) own->second = base_of(init, playlist.path, fact, notes);
    follow(own->second ? own->second : base, init, segment.init_path);
  }
  return are_found;
}

}  // namespace tidewave::ingest
