#include "fleet/audit.h"

#include <algorithm>

#include "config/files.h"

namespace tidewave::fleet {
namespace {

bool is_listed(const timeline::Channel* channel, const rehearse::Acknowledgement& segment) {
  if (channel == nullptr) return false;
  const auto& tracks = channel->newest().tracks;
  const auto has_sealed_it = [&](const auto& track) { return segment.number < track->first; };
  const auto lists_it = [&](const auto& track) {
    return track->has(segment.number) && track->at(segment.number).object.digest == segment.digest;
  };
  return std::ranges::any_of(tracks, lists_it) ||
         (!channel->newest().pages().empty() && std::ranges::all_of(tracks, has_sealed_it));
}

}  // namespace

Result<std::uint64_t> audit(const rehearse::Programme& programme,
                            std::span<const rehearse::Acknowledgement> segments, const timeline::State& state,
                            std::span<const std::filesystem::path> folders) {
  std::uint64_t compared = 0;
  for (const rehearse::Acknowledgement& segment : segments) {
    const std::string& channel = programme.channels[segment.channel];
    const std::string name =
        fmt::format("segment {} of rendition {} of {}", segment.number, segment.rendition, channel);
    if (!is_listed(state.channel(channel), segment)) return fail("{} is not in the timeline", name);
    const std::string sent = programme.segment(segment.channel, segment.rendition, segment.number);
    int copies = 0;
    for (const std::filesystem::path& folder : folders) {
      const Result<std::string> stored = config::read_file(folder / "objects" / segment.digest.hex());
      if (!stored) continue;
      if (*stored != sent) return fail("{} has other bytes in {}", name, folder.string());
      ++copies;
      compared += sent.size();
    }
    if (copies < 2) return fail("{} is on {} of the origins", name, copies);
  }
  return compared;
}

}  // namespace tidewave::fleet
