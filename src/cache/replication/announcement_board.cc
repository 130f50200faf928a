#include "cache/replication/announcement_board.h"

namespace tidewave::cache {

bool AnnouncementBoard::add(const Announced& heard, Instant now) {
  if (heard.origin >= kAnnouncers || heard.serials.empty() ||
      heard.segments.size() != heard.serials.end - heard.serials.first)
    return false;
  auto& [serials, kept] = series_[heard.origin];
  const Serials news = serials.extend(heard.serials);
  if (news.empty()) return false;
  if (news == serials) kept.clear();
  for (const Announcement& one : std::span(heard.segments).last(news.end - news.first))
    kept.push_back({one, mask_of(one.channel), now});
  for (; kept.front().heard_at < now - kAnnouncedFor; kept.pop_front()) ++serials.first;
  return true;
}

std::vector<Announced> AnnouncementBoard::next(Cursor& cursor, ChannelMask watched) const {
  std::vector<Announced> news;
  for (std::uint8_t origin = 0; origin < kAnnouncers; ++origin) {
    const auto& [serials, kept] = series_[origin];
    Serials& passed = cursor[origin];
    // A cache that has only just asked gets nothing old.
    if (watched == 0 || passed.end == 0) {
      const Serial start = watched == 0 ? 0 : std::max<Serial>(serials.end, 1);
      passed = {start, start};
      continue;
    }
    if (passed.end < serials.first || passed.end > serials.end) {
      if (serials.empty()) continue;
      passed = {serials.first, serials.first};
    }
    Announced batch{origin};
    for (; passed.end < serials.end; ++passed.end) {
      const Kept& one = kept[passed.end - serials.first];
      if ((one.channel & watched) != 0) batch.segments.push_back(one.announcement);
    }
    if (batch.segments.empty()) continue;
    batch.serials = {std::exchange(passed.first, passed.end), passed.end};
    news.push_back(std::move(batch));
  }
  return news;
}

std::optional<Announcement> AnnouncementBoard::find(std::string_view channel,
                                                    const timeline::ObjectName& name) const {
  std::optional<Announcement> found;
  for (const Series& series : series_) {
    const auto kept = std::find_if(series.kept.rbegin(), series.kept.rend(), [&](const Kept& one) {
      return one.announcement.object.digest.prefix() == name.checksum_prefix &&
             one.announcement.channel == channel;
    });
    if (kept == series.kept.rend()) continue;
    if (!found) found = kept->announcement;
    found->object.holders |= kept->announcement.object.holders;
  }
  return found;
}

std::optional<ObjectRef> ref_of(const Announcement& announcement, const timeline::State& state) {
  const auto& [serial, channel, event, track, number, object] = announcement;
  const ObjectRef ref{.channel = channel,
                      .event = event,
                      .name = timeline::ObjectName::of(track, number, object),
                      .located = {object, state.position()},
                      .is_announced = true};
  if (auto listed = ref.as_listed_in(state)) return listed;
  const timeline::Event* live = state.event(channel, event);
  return live != nullptr && !live->ended && track < live->tracks.size() ? std::optional(ref) : std::nullopt;
}

}  // namespace tidewave::cache
