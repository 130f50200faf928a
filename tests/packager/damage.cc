// The encoder's input loses packets, or its timestamps leap. Each packager misstates that in its own way:
//
// - Shaka Packager puts the missing time into one video sample. It cuts the audio there, and leaves a step.
// - ffmpeg's fMP4 does the same in every rendition. At a cut, it counts the time into the EXTINF before it,
//   and into the first sample after it.
// - MPEG-TS has one long segment.
//
// Media time leaves out a long hole, as viewers should get it, and has a short one.
#include <algorithm>
#include <map>

#include "packager/broadcast.h"

namespace tidewave::packager {
namespace {

struct Damage {
  Duration at{};
  Duration length{};
  bool is_leap = false;  // No time passes.

  bool is_short() const { return length <= 1s; }
};

class DamagedInput {
 public:
  DamagedInput(const Plan& plan, Damage damage) : plan_(plan), damage_(damage) {}

  // Takes all segments of one rendition, in order.
  void spoil(std::deque<Segment>& all) const {
    auto hit = std::ranges::find_if(all, [&](const Segment& each) { return each.end + kNear >= damage_.at; });
    if (hit == all.end()) return;
    const bool is_at_cut = hit->end < damage_.at + kNear;
    const bool is_shaka = plan_.manner->name == "shaka" && plan_.has(kFmp4);
    if (is_shaka && hit->kind() == 'a') {
      if (!is_at_cut) hit = split(all, hit);
    } else if (is_at_cut && !is_shaka && hit + 1 != all.end()) {
      hit->overstated += damage_.length;
      if (plan_.has(kFmp4)) swallow(hit[1], 0s);
    } else {
      swallow(*hit, std::min(damage_.at - hit->start, hit->length() - kNear));
      hit->overstated += damage_.length;
    }
    // A packager closes a segment only once media has come again.
    for (auto each = hit; each != all.end(); ++each) {
      each->sent += damage_.is_leap ? 0s : damage_.length;
      if (each != hit) move(*each, each == hit + 1 && each->hole > 0s);
    }
    if (damage_.is_short() && hit->hole > 0s) {
      hit->end += damage_.length;
      hit->overstated -= damage_.length;
    }
    // MPEG-TS does not show where its last frame ends, so its EXTINF counts.
    if (damage_.is_short() && !plan_.has(kFmp4)) hit->end += std::exchange(hit->overstated, 0s);
  }

 private:
  static constexpr Duration kNear = 150ms;

  void swallow(Segment& segment, Duration at) const {
    segment.hole = damage_.length;
    segment.hole_at = at;
  }

  void move(Segment& segment, bool begins_with_hole) const {
    if (!damage_.is_leap && !damage_.is_short()) segment.paused += damage_.length;
    if (!damage_.is_short()) {
      segment.skipped += begins_with_hole ? 0s : damage_.length;
      return;
    }
    segment.end += damage_.length;
    if (begins_with_hole) {
      segment.overstated -= damage_.length;
    } else {
      segment.start += damage_.length;
    }
  }

  // Gives the first half.
  std::deque<Segment>::iterator split(std::deque<Segment>& all,
                                      const std::deque<Segment>::iterator& whole) const {
    Segment first = *whole;
    first.sent -= first.end - damage_.at;
    first.end = whole->start = damage_.at;
    first.is_last = whole->begins_list = false;
    for (auto later = whole; later != all.end(); ++later) {
      ++later->index;
      ++later->sequence;
    }
    return all.insert(whole, first);
  }

  const Plan& plan_;
  Damage damage_;
};

}  // namespace

void damage_input(Broadcast& broadcast) {
  const Plan& plan = broadcast.plan;
  if (!plan.has(kHoles)) return;
  std::map<std::string, std::deque<Segment>> renditions;
  for (const Segment& segment : broadcast.segments) renditions[segment.rendition].push_back(segment);
  Dice roll = plan.dice("holes");
  Run& run = broadcast.runs.front();
  for (Duration at = roll.between(14s, 25s); at < plan.calm(); at += roll.between(22s, 35s)) {
    Damage damage{at, roll.between(1100ms, roll.percent(70) ? 8s : 50s)};
    if (roll.percent(25)) damage.length = roll.between(150ms, 950ms);
    if (roll.percent(20)) damage = {at, roll.among<Duration>({5s, 60s, 300s, 3000s}), true};
    // A long hole mostly ends before a key frame does, and a packager may take no frame before that.
    if (roll.percent(40))
      damage.at = std::ranges::lower_bound(renditions.at("v0"), at, {}, &Segment::end)->end;
    for (auto& [name, segments] : renditions) DamagedInput(plan, damage).spoil(segments);
    if (damage.is_leap) continue;
    run.stop += damage.length;
    run.death += damage.length;
  }
  broadcast.segments.clear();
  for (const std::string& name : broadcast.renditions)
    std::ranges::copy(renditions[name], std::back_inserter(broadcast.segments));
}

}  // namespace tidewave::packager
