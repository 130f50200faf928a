#include "edge/experience.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/experience.h"

namespace tidewave::edge {
namespace {

const metrics::CounterDef kViewerBytes{"tidewave_edge_viewer_bytes_total",
                                       "Bytes of segments sent to viewers. Like each tidewave_edge_viewer_ "
                                       "metric it is counted by `channel`, and "
                                       "again by `isp` and its `asn`, so select one of the two."};
const metrics::CounterDef kViewerPlayed{"tidewave_edge_viewer_media_seconds_total",
                                        "How long the segments that were sent last."};
const metrics::CounterDef kViewerFollowed{
    "tidewave_edge_viewer_followed_seconds_total",
    "The same, for sessions that began at this edge and have fetched every segment from it."};
const metrics::CounterDef kViewerStalled{
    "tidewave_edge_viewer_rebuffering_seconds_total",
    "Time for which those sessions had nothing left to play, or had paused."};
const metrics::CounterDef kViewerReported{"tidewave_edge_viewer_reported_stalls_total",
                                          "Segment requests whose CMCD said that the buffer had run empty."};
const metrics::HistogramDef kViewerStartup{"tidewave_edge_viewer_startup_seconds",
                                           "From the request for the master playlist until the second "
                                           "segment is sent, by when the first has arrived."};

constexpr Duration kExperienceWindow = 10s;
constexpr Duration kForgetViewerAfter = 30s;
constexpr Duration kSurelyDry = 1s;
constexpr std::size_t kMostStarting = 100'000;
constexpr std::size_t kMostChannelLabels = 256;
constexpr std::size_t kMostIspLabels = 32;
// An ISP gets its label once it has had both.
constexpr double kLeastIspViewers = 10;
constexpr double kLeastIspShare = 0.05;

}  // namespace

void Experience::note(std::span<const Delivery> deliveries, const IspOf& isp_of, Instant now,
                      const AsnOf& asn_of) {
  const std::lock_guard lock(mutex_);
  for (const Delivery& delivery : deliveries) {
    if (delivery.number) {
      note_segment(delivery, isp_of, asn_of);
    } else if (starting_.size() < kMostStarting) {
      starting_[delivery.session] = delivery.at;
    }
  }
  now_ = now;
  if (!window_began_) window_began_ = now;
  if (now - *window_began_ >= kExperienceWindow) close_window(now);
}

void Experience::note_segment(const Delivery& delivery, const IspOf& isp_of, const AsnOf& asn_of) {
  const auto [found, is_new] = sessions_.try_emplace(delivery.session);
  Viewing& viewing = found->second;
  if (is_new)
    viewing.isp = experience::isp_title(isp_of(delivery.client), asn_of ? asn_of(delivery.client) : 0);
  if (const auto start = starting_.find(delivery.session); start != starting_.end()) {
    viewing = {.isp = std::move(viewing.isp), .began = start->second};
    starting_.erase(start);
  }
  viewing.last_seen = delivery.at;

  Duration stalled{};
  std::optional<Duration> startup;
  if (delivery.duration > 0s) {
    if (!viewing.number) {
      if (viewing.began) viewing.runs_dry = delivery.at;
    } else if (delivery.number != *viewing.number + 1 &&
               delivery.number != viewing.number) {  // Parts share one.
      viewing.began = viewing.runs_dry = std::nullopt;
    } else if (const auto began = std::exchange(viewing.began, std::nullopt)) {
      startup = delivery.at - *began;
    } else if (viewing.runs_dry) {
      stalled = std::max<Duration>(0s, delivery.at - *viewing.runs_dry);
    }
    viewing.number = delivery.number;
    if (viewing.runs_dry) viewing.runs_dry = std::max(*viewing.runs_dry, delivery.at) + delivery.duration;
  }
  for (Sums* sums : {&channels_[delivery.channel], &isps_[viewing.isp]}) {
    sums->bytes += static_cast<double>(delivery.bytes);
    sums->played += to_seconds(delivery.duration);
    sums->followed += viewing.runs_dry ? to_seconds(delivery.duration) : 0;
    sums->stalled += to_seconds(stalled);
    sums->all_dry = std::max(sums->all_dry, viewing.runs_dry.value_or(Instant::min()));
    sums->reported_stalls += delivery.reports_stall ? 1 : 0;
    if (startup) sums->startups.push_back(to_seconds(*startup));
  }
}

void Experience::close_window(Instant now) {
  const Instant began = std::exchange(window_began_, now).value_or(now);
  last_seconds_ = to_seconds(now - began);
  // Not by what they were sent, or those who wait most would count least.
  double viewers = 0;
  for (const auto& [session, viewing] : sessions_) {
    const auto isp = viewing.last_seen >= began ? isps_.find(viewing.isp) : isps_.end();
    if (isp == isps_.end()) continue;
    ++isp->second.viewers;
    ++viewers;
  }
  last_channels_ = publish(std::exchange(channels_, {}), "channel", 0, kMostChannelLabels);
  last_isps_ = publish(std::exchange(isps_, {}), "isp", std::max(kLeastIspShare * viewers, kLeastIspViewers),
                       kMostIspLabels);
  const Instant long_ago = now - kForgetViewerAfter;
  boost::unordered::erase_if(starting_, [&](const auto& start) { return start.second < long_ago; });
  boost::unordered::erase_if(sessions_, [&](const auto& each) { return each.second.last_seen < long_ago; });
}

Experience::Groups Experience::publish(Groups groups, const std::string& label, double fewest_viewers,
                                       std::size_t most_labels) {
  std::set<std::string>& values = labels_[label];
  for (const auto& [name, sums] : groups) {
    if (!name.empty() && sums.viewers >= fewest_viewers && values.size() < most_labels) values.insert(name);
    metrics::Labels labels{{label, values.contains(name) ? name : "(other)"}};
    if (const auto [isp, asn] = experience::read_isp_title(labels[label]); !asn.empty())
      labels = {{label, std::string(isp)}, {"asn", std::string(asn)}};
    registry_.counter(kViewerBytes, labels).Increment(sums.bytes);
    registry_.counter(kViewerPlayed, labels).Increment(sums.played);
    registry_.counter(kViewerFollowed, labels).Increment(sums.followed);
    registry_.counter(kViewerStalled, labels).Increment(sums.stalled);
    registry_.counter(kViewerReported, labels).Increment(sums.reported_stalls);
    metrics::Histogram& startups = registry_.histogram(kViewerStartup, labels);
    for (const double seconds : sums.startups) startups.Observe(seconds);
  }
  std::erase_if(groups, [&](const auto& group) { return !values.contains(group.first); });
  return groups;
}

void Experience::add_figures(NodeStatus& status) const {
  const std::lock_guard lock(mutex_);
  const auto add = [&](const Sums& sums, NodeStatus::Figures& figures, const std::string& suffix) {
    const auto put = [&](const char* name, double sum) { figures[name + suffix] += sum / last_seconds_; };
    put(experience::kBytes, sums.bytes);
    put(experience::kPlayed, sums.played);
    put(experience::kFollowed, sums.followed);
    put(experience::kStalled, sums.stalled);
    put(experience::kReportedStalls, sums.reported_stalls);
    put(experience::kStarts, static_cast<double>(sums.startups.size()));
    put(experience::kStarting, std::accumulate(sums.startups.begin(), sums.startups.end(), 0.0));
  };
  // A stall is counted when it ends. Once all have run dry, they may be stalled or gone, so nothing is known.
  const auto still_true = [&](Sums sums, const std::string& name, const Groups& newer) {
    const auto found = newer.find(name);
    if (found != newer.end()) sums.all_dry = std::max(sums.all_dry, found->second.all_dry);
    if (sums.stalled == 0 && now_ > sums.all_dry + kSurelyDry) sums.followed = 0;
    return sums;
  };
  add({}, status.figures, "");
  for (const auto& [name, last] : last_channels_) {
    const Sums sums = still_true(last, name, channels_);
    add(sums, status.figures, "");
    add(sums, status.channels[name], "");
  }
  for (const auto& [name, last] : last_isps_)
    add(still_true(last, name, isps_), status.figures, experience::kOfIsp + name);
}

}  // namespace tidewave::edge
