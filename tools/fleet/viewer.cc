#include "fleet/viewer.h"

#include "hls/parse.h"
#include "net/io/loop.h"

namespace tidewave::fleet {

Viewer::Viewer(net::Loop& loop, Address edge, std::string_view channel)
    : scheduler_(loop), transport_(loop, ""), edge_(std::move(edge)) {
  const std::string folder = fmt::format("/live/{}/", channel);
  get(folder + "master.m3u8", [this, folder](std::string_view text) {
    const auto master = hls::parse_master(text);
    if (!master) return false;
    playlist_ = folder + std::string(master->variants.at(0).uri);
    reload();
    return true;
  });
}

void Viewer::get(const std::string& target, const std::function<bool(std::string_view)>& take) {
  pending_ = transport_.send(edge_, {.target = target}, [=, this](const Result<http::Response>& response) {
    const Result<Bytes> body = http::body_of(response);
    if (!body || !take(body->view())) pending_ = scheduler_.after(100ms, [=, this] { get(target, take); });
  });
}

void Viewer::reload() {
  get(next_ ? fmt::format("{}?_HLS_msn={}", playlist_, *next_) : playlist_, [this](std::string_view text) {
    const auto playlist = hls::parse_media(text);
    if (!playlist || playlist->segments.empty() || next_ >= playlist->next_number()) return false;
    const std::uint64_t first = playlist->next_number() - playlist->segments.size();
    const std::uint64_t number = std::max(first, next_.value_or(playlist->next_number() - 1));
    const std::string folder = playlist_.substr(0, playlist_.rfind('/') + 1);
    get(folder + std::string(playlist->segments[number - first].uri), [this, number](std::string_view body) {
      fetched_[number] = {scheduler_.wall_time(), Digest::of(body)};
      next_ = number + 1;
      reload();
      return true;
    });
    return true;
  });
}

}  // namespace tidewave::fleet
