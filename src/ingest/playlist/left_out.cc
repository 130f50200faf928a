#include "ingest/playlist/left_out.h"

#include <fmt/format.h>

#include "base/log.h"
#include "ingest/limits.h"

namespace tidewave::ingest {
namespace {

const metrics::CounterDef kLeftOut{
    "tidewave_origin_tags_left_out_total",
    "Tags of packagers' playlists that viewers do not get, counted in each upload."};

constexpr std::size_t kMostNames = 12;
// Some packagers send their master only once.
constexpr Duration kShownFor = 10min;

}  // namespace

void LeftOut::add(std::string_view tag, std::string_view why) {
  ++count;
  if (reasons.size() < kMostNames) reasons.emplace(fmt::format("{:.64}", tag), why);
}

LeftOutReport::LeftOutReport(metrics::Registry& metrics) : count_(metrics.counter(kLeftOut)) {}

void LeftOutReport::note(const std::string& channel, const LeftOut& left_out, Instant now) {
  if (left_out.count == 0) return;
  count_.Increment(static_cast<double>(left_out.count));
  if (channels_.size() >= kMostChannels && !channels_.contains(channel)) channels_.clear();
  auto& tags = channels_[channel];
  std::erase_if(tags, [&](const auto& tag) { return now > tag.second.last + kShownFor; });
  for (const auto& [tag, why] : left_out.reasons) {
    if (!tags.contains(tag)) {
      if (tags.size() == kMostNames) continue;
      log::info("a tag is left out", {{"channel", channel}, {"tag", tag}, {"detail", why}});
    }
    tags[tag] = {why, now};
  }
}

void LeftOutReport::add_problems(NodeStatus& status, Instant now) const {
  for (const auto& [channel, tags] : channels_) {
    std::vector<std::string> names;
    for (const auto& [tag, seen] : tags) {
      if (now <= seen.last + kShownFor)
        names.push_back(seen.why.empty() ? tag : fmt::format("{} ({})", tag, seen.why));
    }
    if (names.empty()) continue;
    status.problems.push_back({Problem::Severity::kNotice,
                               fmt::format("{}: viewers do not get {}", channel, fmt::join(names, ", "))});
  }
}

}  // namespace tidewave::ingest
