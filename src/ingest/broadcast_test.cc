// Random broadcasts through random trouble. Whatever happens, no reply says otherwise than what became of a
// segment, and viewers get the packager's segments once each. They come in order and aligned across
// renditions, except around the few restarts at which the requests fit two histories (docs/encoders.md).
#include <gtest/gtest.h>

#include "base/text.h"
#include "support/rough_packager.h"

namespace tidewave::ingest {
namespace {

using Outage = RoughPackager::Outage;
using Segment = RoughPackager::Segment;

constexpr Duration kSegmentTime = RoughPackager::kSegmentTime;
// After an obscure restart, renditions must be level again within this many steps in which none is late.
constexpr int kHealingSteps = 6;
// A run of no more segments than this looks just like the beginning of the next.
constexpr int kShortRun = 3;

class Broadcast {
 public:
  Broadcast(std::uint64_t seed, Outage outage) : rig_(seed), packager_(rig_, outage) {
    packager_.run();
    if (!packager_.may_confuse()) return;
    for (std::size_t run = 1; run < packager_.runs.size(); ++run) {
      if (is_obscure(packager_.runs[run - 1], packager_.runs[run])) ++obscure_restarts;
    }
    for (const auto& [content, segment] : packager_.segments) {
      if (segment.strayed_at) excuse(segment.step, *segment.strayed_at);
    }
  }

  std::string story() const {
    std::string text = packager_.habits();
    for (const auto& event : events()) {
      for (std::size_t id = 0; id < event->tracks.size(); ++id) text += "\n" + rig_.listed(*event, id);
    }
    return std::getenv("TIDEWAVE_TRACE") == nullptr ? text : text + packager_.trace;
  }

  void check() {
    check_word();
    ASSERT_TRUE(rig_.event().master && rig_.event().master->variants.size() == RoughPackager::kRenditions);
    ASSERT_LE(events().size(), 1 + packager_.ends);
    for (const auto& event : events()) {
      check_slots(*event);
      check_order(*event, check_alignment(*event));
    }
    for (const auto& [content, segment] : packager_.segments) check_fate(segment);
  }

  // What holds even where the order is beyond knowing.
  void check_word() {
    ASSERT_TRUE(rig_.publisher.failures.empty());
    for (const auto& event : events()) note_published(*event);
    for (const auto& [content, segment] : packager_.segments) check_promise(segment);
  }

  std::size_t restarts() const { return packager_.runs.size() - 1; }
  std::size_t obscure_restarts = 0;
  std::size_t excused_steps() const { return obscure_.size(); }

 private:
  using Places = std::map<Number, const Segment*>;

  const std::vector<std::shared_ptr<const timeline::Event>>& events() const {
    return rig_.state().channel("match")->events;
  }

  const Segment& segment_in(const timeline::Slot& slot) const {
    return packager_.segments.at(rig_.publisher.contents.at(slot.object.digest));
  }

  // Judged by what the packager did, never by what came of it. After a short run, one rendition's request may
  // have been held up until the restart, or two segments may have been lost or held up. After a longer one,
  // four.
  bool is_obscure(int before, int restart) {
    const Duration restarted = packager_.segments.at(Segment{0, restart}.content()).made;
    const auto crosses = [&](Duration came) { return came != Segment::kNever && came + kDoubt > restarted; };
    const int from = std::max(before, restart - kShortRun);
    int mishaps = 0;
    bool crossed = false;

    for (const auto& [content, segment] : packager_.segments) {
      if (segment.step < from || segment.step > restart) continue;
      mishaps += segment.came() > segment.made + kSegmentTime / 2 ? 1 : 0;
      crossed |= segment.step < restart && (crosses(segment.stored) || crosses(segment.announced));
    }
    const bool obscure = restart - before <= kShortRun ? crossed || mishaps >= 2 : mishaps >= 4;
    if (obscure) excuse(from, restart);
    return obscure;
  }

  void excuse(int from, int to) {
    for (int step = from, calm = 0; calm < kHealingSteps && step < RoughPackager::kSteps; ++step) {
      obscure_.insert(step);
      calm += step >= to && !has_late_segment(step) ? 1 : 0;
    }
  }

  bool has_late_segment(int step) const {
    for (int rendition = 0; rendition < RoughPackager::kRenditions; ++rendition) {
      const Segment& segment = packager_.segments.at(Segment{rendition, step}.content());
      if (segment.came() != Segment::kNever && segment.came() >= segment.made + kSegmentTime) return true;
    }
    return false;
  }

  void note_published(const timeline::Event& event) {
    for (const auto& track : event.tracks) {
      for (Number number = track->first; number < track->next; ++number) {
        const timeline::Slot& slot = track->at(number);
        if (slot.kind != timeline::Slot::Kind::kSegment) continue;
        EXPECT_TRUE(published_.insert(&segment_in(slot)).second) << "twice: " << segment_in(slot).content();
      }
    }
  }

  void check_slots(const timeline::Event& event) {
    for (const auto& track : event.tracks) {
      ASSERT_TRUE(event.ended || track->next == event.frontier());
      for (Number number = track->first; number < track->next; ++number) {
        const timeline::Slot& slot = track->at(number);
        EXPECT_NE(slot.kind, timeline::Slot::Kind::kGap) << "gap: " << number;
        if (slot.kind == timeline::Slot::Kind::kSegment && packager_.has_inits()) {
          EXPECT_EQ(slot.decoding->init.value_or(timeline::Object{}).digest,
                    Digest::of(segment_in(slot).init()))
              << "wrong init: " << segment_in(slot).content() << " has "
              << rig_.publisher.contents.at(slot.decoding->init.value_or(timeline::Object{}).digest);
        }
      }
    }
  }

  Places check_alignment(const timeline::Event& event) const {
    Places places;
    for (const auto& track : event.tracks) {
      for (Number number = track->first; number < track->next; ++number) {
        if (track->at(number).kind == timeline::Slot::Kind::kGap) continue;
        const Segment& segment = segment_in(track->at(number));
        if (obscure_.contains(segment.step)) continue;
        const Segment& first = *places.try_emplace(number, &segment).first->second;
        EXPECT_EQ(first.step, segment.step) << "misaligned: " << segment.content();
      }
    }
    return places;
  }

  void check_order(const timeline::Event& event, const Places& places) {
    for (const auto& [number, segment] : places) {
      ASSERT_GT(segment->step, std::exchange(last_step_, segment->step))
          << "out of order: " << segment->content();
      const auto before = places.find(number - 1);
      if (before == places.end()) continue;
      const bool breaks = segment->step > before->second->step + 1 || segment->run != before->second->run;
      const bool is_marked = std::ranges::count(event.discontinuities, number) > 0;
      EXPECT_TRUE(is_marked || !breaks) << "no discontinuity: " << segment->content();
      EXPECT_TRUE(breaks || !is_marked || !packager_.is_reliable())
          << "needless discontinuity: " << segment->content();
    }
  }

  void check_promise(const Segment& segment) const {
    const bool is_published = published_.contains(&segment);
    EXPECT_TRUE(is_published || !segment.promised) << "acknowledged and lost: " << segment.content();
    EXPECT_TRUE(is_published || segment.step < RoughPackager::kSteps - 1)
        << "never recovered: " << segment.content();
  }

  void check_fate(const Segment& segment) const {
    const bool is_published = published_.contains(&segment);
    if (segment.came() >= segment.made + kSegmentTime || obscure_.contains(segment.step)) return;
    EXPECT_TRUE(is_published) << "prompt and lost: " << segment.content();
    EXPECT_TRUE(!segment.refused || has_lost_namesake(segment))
        << "prompt and refused: " << segment.content();
  }

  // The playlist of such a segment may as well be the namesake's, and is refused for that one's sake.
  bool has_lost_namesake(const Segment& segment) const {
    return std::ranges::any_of(packager_.segments, [&](const auto& each) {
      const Segment& other = each.second;
      return other.path() == segment.path() && other.stored != Segment::kNever &&
             !published_.contains(&other);
    });
  }

  Rig rig_;
  RoughPackager packager_;
  std::set<int> obscure_;
  std::set<const Segment*> published_;
  int last_step_ = -1;
};

int setting(const char* name, int otherwise) {
  const char* text = std::getenv(name);
  return parse_number<int>(text == nullptr ? "" : text).value_or(otherwise);
}

TEST(Broadcasts, ComeOutInOrderOnceEachAndAligned) {
  const int first = setting("TIDEWAVE_FIRST_SEED", 1);
  const int seeds = setting("TIDEWAVE_SEEDS", 200);
  std::size_t restarts = 0;
  std::size_t obscure = 0;
  std::size_t excused = 0;
  for (int seed = first; seed < first + seeds; ++seed) {
    Broadcast broadcast(seed, static_cast<Outage>(setting("TIDEWAVE_OUTAGE", 0)));
    SCOPED_TRACE(fmt::format("seed {}: {}", seed, broadcast.story()));
    broadcast.check();
    restarts += broadcast.restarts();
    obscure += broadcast.obscure_restarts;
    excused += broadcast.excused_steps();
  }
  fmt::print("{} of {} restarts were obscure, and {} of {} steps excused\n", obscure, restarts, excused,
             seeds * RoughPackager::kSteps);
  // The exception must stay one.
  EXPECT_TRUE(seeds < 100 || obscure * 10 < restarts);
}

TEST(BadLinks, LoseNothingAcknowledgedAndListNothingTwice) {
  for (int seed = 1; seed <= 100; ++seed) {
    for (const Outage outage : {Outage::kBadLink, Outage::kStall}) {
      Broadcast broadcast(seed, outage);
      SCOPED_TRACE(fmt::format("outage {}, seed {}: {}", static_cast<int>(outage), seed, broadcast.story()));
      broadcast.check_word();
    }
  }
}

}  // namespace
}  // namespace tidewave::ingest
