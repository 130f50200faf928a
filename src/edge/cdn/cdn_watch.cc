#include "edge/cdn/cdn_watch.h"

#include "base/log.h"
#include "edge/serve/route.h"

namespace tidewave::edge {
namespace {

constexpr Duration kCdnPeriod = 1s;

}  // namespace

CdnHealth CdnWatch::update(const Configuration& configuration, bool is_needed) {
  std::erase_if(watched_,
                [&](const auto& one) { return !is_needed || !configuration.cdns.contains(one.first); });
  CdnHealth health;
  for (const auto& [name, cdn] : configuration.cdns) {
    if (!is_needed || cdn.url.empty()) continue;
    auto& entry = *watched_.try_emplace(name).first;
    Watched& watched = entry.second;
    if (watched.works) health[name] = *watched.works;
    if (watched.call || loop_.now() < watched.due) continue;
    watched.call = ask_if_steady(loop_, network_, cdn.url + std::string(kOverflowRoot),
                                 configuration.keys.session, [this, &entry](std::optional<bool> answer) {
                                   note_answer(entry.first, entry.second, answer.has_value());
                                 });
  }
  return health;
}

std::vector<std::string> CdnWatch::failed() const {
  std::vector<std::string> names;
  for (const auto& [name, watched] : watched_) {
    if (watched.works == false) names.push_back(name);
  }
  return names;
}

// One failure may be that of the edge which the CDN chose, so it is asked again at once.
void CdnWatch::note_answer(const std::string& name, Watched& watched, bool has_answered) {
  const bool is_certain = std::exchange(watched.has_just_failed, !has_answered) || has_answered;
  if (is_certain) {
    if (!has_answered && watched.works != false)
      log::warn("a CDN does not work, and gets no viewers", {{"cdn", name}});
    watched.works = has_answered;
    watched.due = loop_.now() + kCdnPeriod;
  }
  watched.call.reset();
}

}  // namespace tidewave::edge
