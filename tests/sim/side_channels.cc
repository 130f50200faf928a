#include "sim/side_channels.h"

#include <fmt/core.h>

#include "support/packager_playlist.h"

namespace tidewave::sim {
namespace {

std::string side_segment(const std::string& channel, int number) {
  return fmt::format("{} number {}", channel, number);
}

}  // namespace

SideChannels::SideChannels(Tree& tree, std::size_t count)
    : tree_(tree), host_(tree.world().add_host("side-packager")) {
  host_.token = kIngestToken;
  const std::size_t origin = tree.world().below(kOrigins);
  for (std::size_t nth = 0; nth < count; ++nth) channels_.push_back({fmt::format("side-{}", nth), origin});
  make_segments();
}

std::string SideChannels::missing() const {
  const std::set<Digest> listed = tree_.listed_objects();
  for (const Channel& channel : channels_) {
    for (int number = 0; number < made_; ++number) {
      const std::string segment = side_segment(channel.name, number);
      if (number >= channel.acknowledged) return segment + " is not acknowledged";
      if (!listed.contains(Digest::of(segment))) return segment + " is not listed";
    }
  }
  return "";
}

void SideChannels::make_segments() {
  timer_ = host_.after(2s, [this] { make_segments(); });
  for (Channel& channel : channels_) {
    if (channel.acknowledged == made_) send(channel, /*is_playlist=*/false);
  }
  ++made_;
}

void SideChannels::send(Channel& channel, bool is_playlist) {
  const int number = channel.acknowledged;
  const PackagerPlaylist playlist{.first = std::max(number - 2, 0), .next = number + 1};
  Call call{.method = http::Method::kPut,
            .target = fmt::format("/ingest/{}@main.1/{}", channel.name,
                                  is_playlist ? "video.m3u8" : fmt::format("{}.ts", number)),
            .body = Bytes(is_playlist ? playlist.text() : side_segment(channel.name, number)),
            .timeout = 2s};
  const auto on_reply = [this, &channel, is_playlist](const Result<http::Response>& reply) {
    if (!reply || reply->status / 100 != 2) {
      channel.origin = (channel.origin + 1) % kOrigins;
      channel.pending = host_.after(100ms, [this, &channel] { send(channel, /*is_playlist=*/false); });
    } else if (!is_playlist || ++channel.acknowledged < made_) {
      send(channel, !is_playlist);
    }
  };
  channel.pending = host_.send({origin_name(channel.origin), kIngestPort}, std::move(call), on_reply);
}

}  // namespace tidewave::sim
