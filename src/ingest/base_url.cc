#include "ingest/base_url.h"

#include <algorithm>

#include "ingest/paths.h"

namespace tidewave::ingest {
namespace {

// The start of a URL's path, and the channel's folder that it stands for.
struct Base {
  std::string prefix;
  std::string_view folder;
};

std::optional<Base> base_of(std::string_view url, std::string_view playlist, const Fact& fact,
                            const Notes& notes) {
  constexpr int kDeepest = 8;
  const auto has_come = [&](std::string_view folder, std::string_view tail) {
    const std::string key = name_key(fact.channel, fact.sender.label, fmt::format("{}{}", folder, tail));
    const NameNote* name = find_note(notes.tables().names, key);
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

// Whether the name's upload has only been listed under other URLs.
bool is_another_sites(const ListedSegment& segment, const Fact& fact, const Notes& notes) {
  const NameNote* name =
      find_note(notes.tables().names, name_key(fact.channel, fact.sender.label, segment.path));
  if (name == nullptr || name->files.empty()) return false;
  const auto is_here = [&](const Use& use) { return use.site.value_or(segment.site) == segment.site; };
  return std::ranges::count(name->uses, name->files.back().checksum(), &Use::checksum) > 0 &&
         std::ranges::none_of(name->uses, is_here);
}

}  // namespace

bool follow_base_urls(MediaPlaylist& playlist, const Fact& fact, const Notes& notes) {
  // Files that have not come are where the others of their site are.
  std::map<std::uint32_t, std::optional<Base>> bases;
  for (const ListedSegment& segment : playlist.segments) {
    if (segment.url_path.empty()) continue;
    std::optional<Base>& base = bases[segment.site];
    auto shown = base_of(segment.url_path, playlist.path, fact, notes);
    if (shown && (!base || shown->prefix.size() < base->prefix.size())) base = std::move(shown);
  }
  const auto follow = [](const std::optional<Base>& base, std::string_view url, std::string& path) {
    if (base && url.starts_with(base->prefix))
      path = fmt::format("{}{}", base->folder, url.substr(base->prefix.size()));
  };
  Table<std::optional<Base>> inits;
  for (ListedSegment& segment : playlist.segments) {
    const std::string url = std::exchange(segment.url_path, {});
    const std::optional<Base> base = url.empty() ? std::nullopt : bases.at(segment.site);
    follow(base, url, segment.path);
    // No upload's path begins with a slash.
    if (!url.empty() && is_another_sites(segment, fact, notes)) segment.path = url;
    const std::string init = std::exchange(segment.init_url_path, {});
    if (init.empty()) continue;
    const auto [own, is_new] = inits.try_emplace(init);
    if (is_new) own->second = base_of(init, playlist.path, fact, notes);
    follow(own->second ? own->second : base, init, segment.init_path);
  }
  return bases.empty() ||
         std::ranges::any_of(bases, [](const auto& each) { return each.second.has_value(); });
}

}  // namespace tidewave::ingest
