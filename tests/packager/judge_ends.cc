// Does an event end when its encoder says so, and only then?
#include "packager/oracle.h"

namespace tidewave::packager {
namespace {

// How long an end marker is held, in case uploads resume.
constexpr Duration kEndHold = 3s;

// That of the segment that was listed last. Null if the event has none.
const Run* last_run(const SeenEvent& event) {
  const Entry* last = nullptr;
  for (const SeenTrack& track : event.tracks) {
    for (const Entry& entry : track.listing) {
      if (entry.segment != nullptr &&
          (last == nullptr || std::tie(entry.period, entry.added) >= std::tie(last->period, last->added)))
        last = &entry;
    }
  }
  return last == nullptr ? nullptr : last->segment->run;
}

// An end needs a marker that is 3 s old, from no earlier run than the last that was listed.
void judge_end(const Broadcast& broadcast, const Run& last, Duration at, Findings& findings) {
  const Run* ender = nullptr;
  for (const Request& request : broadcast.requests) {
    const Run& run = *request.upload->run;
    if (request.upload->ended && request.came <= at - kEndHold + 1ms && run.death > last.birth) ender = &run;
  }
  if (ender == nullptr) return findings.add(kWrong, "false-end", at, "after r{}", last.id);
  const auto resumes = [&](const Request& request) {
    const Run& run = *request.upload->run;
    return request.upload->file != nullptr && run.source == ender->source && run.birth > ender->birth &&
           Interval{at - kEndHold, at - 3ms}.has(request.came);
  };
  if (broadcast.plan.network.is_healthy() && std::ranges::any_of(broadcast.requests, resumes))
    findings.add(kFlaw, "early-end", at, "after r{}", last.id);
}

// The last end shows in time.
void judge_last_end(const Broadcast& broadcast, const Run& last, Duration at, Findings& findings) {
  std::map<std::size_t, Duration> markers;  // The first of each rendition.
  Duration news{};
  for (const Request& request : broadcast.requests) {
    const Upload& upload = *request.upload;
    if (upload.run == &last && upload.ended) markers.try_emplace(upload.lane, request.came);
    // Another source must first be seen to be silent.
    if (upload.run != &last)
      news = request.came + (upload.run->source == last.source ? 0s
                             : broadcast.plan.has(kCrashes)    ? 3s
                                                               : 30s);
  }
  if (!markers.contains(0)) return;
  for (const auto& [lane, came] : markers) news = std::max(news, came);
  if (at > news + kEndHold + 200ms)
    findings.add(kFlaw, at == kNever ? "no-end" : "late-end", std::min(at, news + 10s), "after r{}", last.id);
}

}  // namespace

void judge_ends(const Trial& trial, Findings& findings) {
  for (const auto& [id, event] : trial.events) {
    const Run* last = last_run(event);
    if (last == nullptr) continue;
    const Duration ended = event.ended.value_or(kNever);
    if (ended != kNever) judge_end(trial.broadcast, *last, ended, findings);
    if (id == trial.events.rbegin()->first) judge_last_end(trial.broadcast, *last, ended, findings);
  }
}

}  // namespace tidewave::packager
