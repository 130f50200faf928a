#include "ingest/gateway/early_playlists.h"

namespace tidewave::ingest {
namespace {

constexpr Duration kLongestLead = 1s;
// They do not count towards `max_buffered`.
constexpr std::size_t kLargestEarlyPlaylist = 64 << 10;

}  // namespace

void EarlyPlaylists::hold(const Location& file, std::size_t size, const http::Responder& responder,
                          std::function<void()> take) {
  const auto refuse = [responder] {
    responder.send(http::text_response(kTooEarly, "send this playlist again once its segment is answered"));
  };
  const std::string key = key_of(file);
  if (size > kLargestEarlyPlaylist || held_.contains(key)) return refuse();
  held_[key] = {std::move(take), scheduler_.after(kLongestLead, [this, key, refuse] {
                  const auto ended = held_.extract(key);
                  refuse();
                })};
}

void EarlyPlaylists::came(const Location& file) {
  if (held_.empty()) return;
  if (const auto held = held_.extract(key_of(file))) held.mapped().take();
}

}  // namespace tidewave::ingest
