#include "sim/watchers.h"

#include <fmt/core.h>

namespace tidewave::sim {

Watchers::Watchers(Tree& tree, Judge& judge)
    : tree_(tree), judge_(judge), host_(tree.world().add_host("players")) {
  join();
}

void Watchers::rewind() {
  for (Watcher& watcher : watchers_) watcher.asked.clear();
}

void Watchers::join() {
  const std::string base = fmt::format("/live/{}/", kChannel);
  get(tree_.edges().front(), base + "master.m3u8", [this, base](std::optional<std::string_view> text) {
    const auto master = hls::parse_master(text.value_or(""));
    if (!master || master->variants.size() < kRenditions) {
      timer_ = host_.after(100ms, [this] { join(); });
      return;
    }
    for (const hls::Variant& variant : master->variants)
      playlists_.push_back(base + std::string(variant.uri));
    for (const std::string& edge : tree_.edges()) {
      for (std::size_t rendition = 0; rendition < kRenditions; ++rendition) {
        tick(watchers_.emplace_back(Watcher{edge, rendition}));
      }
    }
  });
}

void Watchers::tick(Watcher& watcher) {
  watcher.timer = host_.after(tree_.world().between(50ms, 450ms), [this, &watcher] { tick(watcher); });
  reload(watcher);
}

void Watchers::reload(Watcher& watcher) {
  get(watcher.edge, playlists_[watcher.rendition],
      [this, &watcher, floor = judge_.progress(watcher.rendition)](std::optional<std::string_view> text) {
        if (text) on_playlist(watcher, floor, *text);
      });
}

void Watchers::on_playlist(Watcher& watcher, const Judge::Progress& floor, std::string_view text) {
  const auto playlist = hls::parse_media(text);
  if (!playlist) return judge_.violation("malformed playlist", playlist.error().message);
  const Judge::Progress before = judge_.progress(watcher.rendition);
  judge_.saw_playlist(watcher.rendition, floor, *playlist);
  if (playlist->next_number() > before.next || playlist->ended > before.ended) {
    judge_.note(fmt::format("{} is first to list up to {} of rendition {}", watcher.edge,
                            playlist->next_number() - 1, watcher.rendition));
    for (Watcher& other : watchers_) {
      if (other.rendition == watcher.rendition) reload(other);
    }
  }
  for (const auto& [number, name] : judge_.listed(watcher.rendition)) {
    if (number < playlist->next_number() && watcher.asked.insert(number).second) fetch(watcher, number, name);
  }
}

void Watchers::fetch(Watcher& watcher, std::uint64_t number, const std::string& name) {
  const std::string& playlist = playlists_[watcher.rendition];
  get(watcher.edge, playlist.substr(0, playlist.rfind('/') + 1) + name,
      [this, &watcher, number](std::optional<std::string_view> body) {
        if (body) return judge_.saw_segment(watcher.edge, watcher.rendition, number, *body);
        watcher.asked.erase(number);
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
  *call = host_.send({edge, kViewerPort}, {.target = target, .timeout = 2s}, done);
}

}  // namespace tidewave::sim
