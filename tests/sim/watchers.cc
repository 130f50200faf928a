#include "sim/watchers.h"

#include <fmt/core.h>

#include "base/text.h"
#include "timeline/names.h"

namespace tidewave::sim {

Watchers::Watchers(Tree& tree, Judge& judge)
    : tree_(tree), judge_(judge), host_(tree.world().add_host("players")) {
  join();
}

void Watchers::rewind() {
  for (Watcher& watcher : watchers_) watcher.asked.clear();
  join();
}

void Watchers::join() {
  const std::string base = fmt::format("/live/{}/", kChannel);
  get(tree_.edges().front(), base + "master.m3u8", [this, base](std::optional<std::string_view> text) {
    const auto master = hls::parse_master(text.value_or(""));
    if (!master || master->variants.size() < kRenditions) {
      timer_ = host_.after(100ms, [this] { join(); });
      return;
    }
    playlists_.clear();
    for (const hls::Variant& variant : master->variants)
      playlists_.push_back(base + std::string(variant.uri));
    if (!watchers_.empty()) return;
    for (const std::string& edge : tree_.edges()) {
      for (std::size_t rendition = 0; rendition < kRenditions; ++rendition) {
        std::string_view file = master->variants[rendition].uri;
        file.remove_prefix(file.rfind('/') + 1);
        tick(watchers_.emplace_back(
            Watcher{edge, rendition, *parse_number<std::uint16_t>(take_until(file, '.'))}));
      }
    }
  });
}

void Watchers::tick(Watcher& watcher) {
  watcher.timer = host_.after(tree_.world().between(50ms, 450ms), [this, &watcher] { tick(watcher); });
  reload(watcher);
  if (starts_over_ && tree_.world().chance(0.3)) look_back(watcher);
}

// The match is shorter than the rewind window, so that playlist must list all that was ever listed.
void Watchers::look_back(Watcher& watcher) {
  std::string path = playlists_[watcher.rendition];
  path.insert(path.rfind('.'), "-rewind");
  Judge::Progress floor = judge_.progress(watcher.rendition);
  floor.first = 0;
  get(watcher.edge, path, [this, &watcher, floor](std::optional<std::string_view> text) {
    const auto& listed = judge_.listed(watcher.rendition);
    if (!text || listed.empty()) return;
    if (const auto playlist = hls::parse_media(*text);
        playlist && playlist->media_sequence > listed.begin()->first)
      judge_.violation("lost", fmt::format("{} rewinds only to {}", watcher.edge, playlist->media_sequence));
    const auto chosen = static_cast<std::ptrdiff_t>(tree_.world().below(listed.size()));
    watcher.asked.erase(std::next(listed.begin(), chosen)->second);
    on_playlist(watcher, floor, *text);
  });
}

// Players also send directives that are long met, as when they switch rendition.
void Watchers::reload(Watcher& watcher) {
  const std::uint64_t listed = judge_.progress(watcher.rendition).next;
  const std::uint64_t back = tree_.world().below(4);
  const std::string directive = back == 0 || back > listed ? "" : fmt::format("?_HLS_msn={}", listed - back);
  get(watcher.edge, playlists_[watcher.rendition] + directive,
      [this, &watcher, floor = judge_.progress(watcher.rendition)](std::optional<std::string_view> text) {
        if (text) on_playlist(watcher, floor, *text);
      });
}

void Watchers::on_playlist(Watcher& watcher, const Judge::Progress& floor, std::string_view text) {
  const auto playlist = hls::parse_media(text);
  if (!playlist) return judge_.violation("malformed playlist", playlist.error().message);
  const Judge::Progress before = judge_.progress(watcher.rendition);
  judge_.saw_playlist(watcher.edge, watcher.rendition, floor, *playlist);
  if (playlist->next_number() > before.next || playlist->ended > before.ended) {
    judge_.note(fmt::format("{} is first to list up to {} of rendition {}", watcher.edge,
                            playlist->next_number() - 1, watcher.rendition));
    for (Watcher& other : watchers_) {
      if (other.rendition != watcher.rendition) continue;
      reload(other);
      // A player may also go there for the segment, before that edge has listed it.
      if (const auto& listed = judge_.listed(other.rendition); !listed.empty())
        fetch(other, listed.rbegin()->first, listed.rbegin()->second);
      // And again very soon, for an edge that restarts just now.
      other.timer = host_.after(tree_.world().between(1ms, 3ms), [this, &other] { tick(other); });
    }
  }
  for (const auto& [number, name] : judge_.listed(watcher.rendition)) {
    if (number >= playlist->next_number()) break;
    fetch(watcher, number, name);
    // A published segment can be fetched even if this site's playlist was lowered past it.
    if (const Upload* own = judge_.displaced(watcher.rendition, number)) {
      fetch(watcher, number,
            timeline::ObjectName::of(watcher.track, number, {Digest::of(own->content)}).text());
    }
  }
}

void Watchers::fetch(Watcher& watcher, std::uint64_t number, const std::string& name) {
  if (!watcher.asked.insert(name).second) return;
  const std::string& playlist = playlists_[watcher.rendition];
  get(watcher.edge, playlist.substr(0, playlist.rfind('/') + 1) + name,
      [this, &watcher, number, name](std::optional<std::string_view> body) {
        if (body) return judge_.saw_segment(watcher.edge, watcher.rendition, number, name, *body);
        watcher.asked.erase(name);
      });
}

void Watchers::get(const std::string& edge, const std::string& target, OnBody on_body) {
  const auto call = calls_.emplace(calls_.end());
  const auto done = [=, this, sent = tree_.world().elapsed()](const Result<http::Response>& reply) {
    const bool healthy = judge_.health.calm_since(edge, sent) && judge_.health.calm_since(kTree, sent);
    if (reply && reply->status == 200) {
      on_body(reply->body.view());
    } else if (!playlists_.empty() && (healthy || (reply && reply->status == 404))) {
      judge_.violation(
          reply ? "viewer refused" : "viewer kept waiting",
          fmt::format("{} {}: {}", edge, target, reply ? reply->body.view() : reply.error().message));
    } else {
      on_body(std::nullopt);
    }
    calls_.erase(call);
  };
  *call = host_.send({edge, kViewerPort},
                     {.target = target, .headers = fmt::format("Host: {}\r\n", edge), .timeout = 2s}, done);
}

}  // namespace tidewave::sim
