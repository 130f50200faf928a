#include "cache/early_fetcher.h"

#include "cache/replication/announcement_board.h"

namespace tidewave::cache {

void EarlyFetcher::note_wanted(const ObjectRef& ref) {
  if (!ref.name.number) return;
  Wanted& wanted = wanted_[ref.channel];
  if (ref.event < wanted.event) return;
  if (ref.event > wanted.event) wanted = {ref.event};
  timeline::Number& newest = wanted.newest[ref.name.track];
  newest = std::max(newest, *ref.name.number);
}

// One segment may have been lost, or may still be on its way.
bool EarlyFetcher::is_wanted(const Announcement& segment) const {
  const auto wanted = wanted_.find(segment.channel);
  if (wanted == wanted_.end() || wanted->second.event != segment.event) return false;
  const auto newest = wanted->second.newest.find(segment.track);
  return newest != wanted->second.newest.end() && newest->second + 2 >= segment.number;
}

void EarlyFetcher::hear(const Announced& heard, const timeline::State& state) {
  if (heard.origin >= kAnnouncers) return;
  Series& series = series_[heard.origin];
  const Serials news = series.heard.extend(heard.serials);
  if (news.empty()) return;
  if (news == series.heard) series.missing.clear();
  std::vector<std::pair<Serial, ObjectRef>> wanted;
  for (const Announcement& segment : heard.segments) {
    const auto ref = news.has(segment.serial) && is_wanted(segment) ? ref_of(segment, state) : std::nullopt;
    if (!ref) continue;
    series.missing.insert(segment.serial);
    wanted.emplace_back(segment.serial, *ref);
  }
  for (const auto& [serial, ref] : wanted) {
    filler_.fetch_ahead(ref, [this, &series, serial](const Result<VerifiedBody>& body) {
      on_fetched(series, serial, body.has_value());
    });
  }
}

void EarlyFetcher::skip(const Announced& heard) {
  if (heard.origin < kAnnouncers) series_[heard.origin] = {};
}

void EarlyFetcher::on_fetched(Series& series, Serial serial, bool has_come) {
  if (!series.missing.contains(serial)) return;
  const bool held_up_the_rest = serial == *series.missing.begin();
  series.missing.erase(serial);
  if (!has_come) {
    series.heard.first = serial + 1;
    series.missing.erase(series.missing.begin(), series.missing.lower_bound(serial));
  } else if (held_up_the_rest) {
    has_news_();
  }
}

Foresight EarlyFetcher::foresight() {
  const auto& watched = filler_.live_channels();
  std::erase_if(wanted_, [&](const auto& channel) { return !watched.contains(channel.first); });
  Foresight foresight;
  for (const auto& [channel, wanted_at] : watched) foresight.watched |= mask_of(channel);
  for (const Series& series : series_) foresight.fetched.push_back(series.fetched());
  return foresight;
}

}  // namespace tidewave::cache
