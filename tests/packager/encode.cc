// The encoders: when each runs, how it cuts each rendition, and when each segment is ready.
#include <fmt/format.h>

#include <algorithm>

#include "packager/broadcast.h"

namespace tidewave::packager {
namespace {

struct Cut {
  Duration at{};
  bool breaks = false;  // A discontinuity follows it.
};

class Encoders {
 public:
  explicit Encoders(Broadcast& broadcast) : broadcast_(broadcast), plan_(broadcast.plan) {}

  void encode() {
    plan_renditions();
    const bool main_lasts = !has(kBackup) || plan_.dice("lasts").percent(50);
    plan_source("main", 1s, main_lasts);
    if (has(kBackup)) plan_source("backup", plan_.dice("backup").between(1500ms, 9s), !main_lasts);
    if (has(kIntruder)) {
      const Duration start =
          plan_.dice("intruder").between(1300ms, plan_.dice("close").percent(30) ? 5s : 30s);
      const Duration stop = std::min(plan_.length, start + plan_.dice("stay").between(10s, 45s));
      add_run({0, "main", start - 100ms, start, stop, stop, false, true});
    }
    for (const Run& run : broadcast_.runs) {
      for (std::size_t lane = 0; lane < broadcast_.renditions.size(); ++lane) encode(run, lane);
    }
    plan_orders();
  }

 private:
  bool has(Feature feature) const { return plan_.has(feature); }

  // Never the first variant, by which the others are judged.
  bool is_chosen(Feature feature, std::size_t lane) const {
    const int others = static_cast<int>(broadcast_.renditions.size()) - 1;
    return has(feature) && lane > 0 &&
           static_cast<int>(lane) == 1 + plan_.dice("who", 0, feature).below(others);
  }

  void plan_renditions() {
    std::vector<std::string>& all = broadcast_.renditions;
    for (int at = 0, count = has(kVariants) ? 2 + plan_.dice("ladder").below(2) : 1; at < count; ++at)
      all.push_back(fmt::format("v{}", at));
    if (has(kAudio)) all.emplace_back("a0");
    if (has(kAudio) && has(kLanguages)) all.emplace_back("a1");
    if (has(kSubtitles)) all.emplace_back("s0");
  }

  void add_run(Run run) {
    run.id = broadcast_.runs.size();
    broadcast_.runs.push_back(std::move(run));
  }

  void plan_source(const std::string& source, Duration start, bool lasts) {
    Dice roll = plan_.dice(source);
    if (has(kCrashes)) return plan_crashes(source, start, lasts, roll);
    while (start + 8s < plan_.length) {
      const Duration life = roll.between(8s, 45s);
      const Duration stop = has(kRestarts) ? std::min(plan_.length, start + life) : plan_.length;
      const bool ends = roll.percent(60) && has(kEnds);
      add_run({0, source, start - 100ms, start, stop, ends ? stop + 1800ms : stop, ends});
      start = stop + 2s + (roll.percent(70) ? roll.between(0s, 2s) : roll.between(2s, 15s));
    }
  }

  void plan_crashes(const std::string& source, Duration birth, bool lasts, Dice& roll) {
    constexpr Duration kSegment = 2s;
    const Duration gives_up = lasts ? kNever : roll.between(birth + 1ms, std::max(birth + 1ms, plan_.calm()));
    const bool loops = roll.percent(50);
    const auto warm_up = [&] { return roll.between(50ms, roll.percent(20) ? 3000ms : 300ms); };
    while (birth < std::min(gives_up, plan_.calm() - 3 * kSegment)) {
      const Duration start = birth + warm_up();
      const int wanted = loops ? roll.among({0, 1, 1, 1, 2, 3, 5}) : roll.among({4, 6, 8, 12});
      const Duration stop = start + std::min<long>(wanted, (plan_.calm() - start) / kSegment) * kSegment;
      const bool ends = roll.percent(30) && stop > start && has(kEnds);
      const bool is_sending = roll.percent(30) && stop > start;
      const Duration death = stop + (ends         ? roll.between(200ms, 500ms)
                                     : is_sending ? roll.between(0s, 100ms)
                                                  : roll.between(100ms, kSegment));
      add_run({0, source, birth, start, stop, death, ends});
      birth = death + (roll.percent(50) ? roll.between(100ms, 500ms) : roll.between(500ms, 6s));
    }
    const Duration start = birth + warm_up();
    const Duration stop = start + std::max<long>(5, (plan_.length - start) / kSegment + 1) * kSegment;
    if (lasts) add_run({0, source, birth, start, stop, stop + 20s, has(kEnds)});
  }

  void plan_orders() {
    Dice roll = plan_.dice("ceiling");
    for (Duration at = roll.between(0s, 20s); has(kCeiling) && at < plan_.length; at += roll.between(2s, 20s))
      broadcast_.orders.push_back({at, "ceiling", roll.among<std::string>({"0", "1000", "1000", "2000"})});
    roll = plan_.dice("switches");
    for (Duration at = roll.between(5s, 30s); has(kSwitches) && at < plan_.length;
         at += roll.between(5s, 30s))
      broadcast_.orders.push_back({at, "switch", roll.among<std::string>({"main", "backup"})});
  }

  std::vector<Cut> video_cuts(const Run& run) const {
    Dice ads = plan_.dice("ads");
    Dice roll = plan_.dice("uneven", run.id);
    Duration next_break = has(kAds) ? ads.between(6s, 25s) : kNever;
    while (next_break < run.start + 1s) next_break += ads.between(6s, 25s);
    const Duration usual = usual_length(plan_, run, 'v');
    std::vector<Cut> cuts;
    for (Duration at = run.start; at < run.stop;) {
      const Duration step = has(kUneven) && roll.percent(40) ? roll.between(usual / 2, usual * 6 / 5) : usual;
      const bool breaks = at + step >= next_break;
      at = breaks && has(kShortPieces) ? std::max(next_break, at + 200ms) : at + step;
      while (next_break <= at) next_break += ads.between(6s, 25s);
      if (at + 200ms > run.stop && run.ends) at = run.stop;
      cuts.push_back({at, breaks});
    }
    return cuts;
  }

  std::vector<Cut> cuts_of(const Run& run, char kind, const std::vector<Cut>& video) const {
    std::vector<Cut> cuts = video;
    if (kind == 'v') return cuts;
    const Duration own = usual_length(plan_, run, kind);
    if (kind == 's' ? own != usual_length(plan_, run, 'v') : has(kAudioCuts)) {
      cuts.clear();
      Duration at = run.start;
      for (const Cut& cut : video) {
        if (!cut.breaks && &cut != &video.back()) continue;
        while ((at += own) + 200ms < cut.at) cuts.push_back({at});
        cuts.push_back(cut);
        at = cut.at;
      }
    }
    constexpr Duration kFrame = 21'333us;
    for (Cut& cut : cuts) cut.at -= kind == 'a' ? (cut.at - run.start) % kFrame : 0s;
    return cuts;
  }

  // An input is missing for a while: for all renditions, or for one kind.
  std::vector<Interval> gaps_of(char kind) const {
    std::vector<Interval> gaps;
    Dice roll = plan_.dice("gaps");
    for (Duration from = roll.between(8s, 40s); has(kGaps) && from < plan_.length;
         from += roll.between(15s, 50s)) {
      const Duration to = from + roll.between(2s, 8s);
      const char missing = roll.among({'*', 'v', 'a'});
      if (missing == '*' || missing == kind) gaps.push_back({from, to});
    }
    return gaps;
  }

  // The number of the run's first cut, whether or not this rendition has it.
  std::int64_t first_number(const Run& run, const std::vector<Cut>& cuts, Duration joins) const {
    const std::int64_t first = has(kEpoch) ? 1'800'000'000 + run.birth / 1s : plan_.manner->first_number;
    if (!has(kOwnNumbers) || run.start >= joins) return first;
    const auto skipped = 1 + std::ranges::count_if(cuts, [&](const Cut& cut) { return cut.at < joins; });
    return (plan_.dice("own").percent(50) ? first : 0) - skipped;
  }

  void encode(const Run& run, std::size_t lane) {
    const std::string& name = broadcast_.renditions[lane];
    if (!makes(broadcast_, run, name)) return;
    Dice cues = plan_.dice("cues");
    const Duration last_cue = has(kRareCues) && name[0] == 's' ? cues.between(0s, 25s) : kNever;
    const Interval no_cues{last_cue, last_cue + cues.between(5s, 50s)};
    Dice roll = plan_.dice("timing", run.id, lane);
    const Duration delay = has(kDelays) ? plan_.dice("delay", 0, lane).between(0s, 1500ms) : 0s;
    const Duration joins = is_chosen(kJoin, lane) ? plan_.dice("joins").between(5s, 50s) : 0s;
    const Duration leaves = is_chosen(kLeave, lane) ? plan_.dice("leaves").between(20s, 70s) : kNever;
    const Duration returns = leaves + (has(kReturn) ? plan_.dice("returns").between(3s, 40s) : kNever);
    const Duration most_lag = is_chosen(kLag, lane) ? plan_.dice("lag").between(1s, 10s) : 0s;
    const std::vector<Interval> gaps = gaps_of(name[0]);
    const std::vector<Cut> video = video_cuts(run);
    const std::vector<Cut> cuts = cuts_of(run, name[0], video);
    std::vector<Duration> piece_starts{run.start};
    for (const Cut& cut : video) {
      if (cut.breaks) piece_starts.push_back(cut.at);
    }
    Segment next{&run, name, 0, first_number(run, cuts, joins), run.start};
    Duration lag{}, sent{};
    bool has_begun = false;
    for (const Cut& cut : cuts) {
      Segment segment = next;
      next = {
          &run, name,      next.index + 1, next.sequence + 1, cut.at, {}, next.piece + (cut.breaks ? 1 : 0),
          {},   cut.breaks};
      segment.is_last = run.ends && cut.at + 50ms >= run.stop;
      segment.end = segment.is_last ? run.stop : cut.at;
      segment.piece_start = piece_starts.at(segment.piece);
      segment.gap = std::ranges::any_of(
          gaps, [&](const Interval& gap) { return gap.from <= segment.start && segment.end <= gap.to; });
      if (has_begun) lag = std::min(most_lag, lag + std::min<Duration>(segment.length() / 4, 1s));
      // A process that ends sends at once what it still has.
      const Duration due =
          (no_cues.has(segment.end) ? no_cues.to : segment.end) + delay + lag + roll.between(10ms, 70ms);
      segment.sent = sent = std::max(sent + 30ms, run.ends ? std::min(due, run.stop + 100ms + delay) : due);
      segment.is_skipped =
          roll.percent(6) && has(kLoss) && name == broadcast_.renditions.back() && !segment.is_last;
      if (sent - 6ms >= run.death) break;
      const bool is_away = segment.start < joins || (leaves < segment.end && segment.end < returns);
      segment.begins_list = !std::exchange(has_begun, !is_away);
      // One that returns while it lags has been replaced already.
      segment.is_owed = !run.intrudes && (segment.end <= leaves || most_lag == 0s);
      segment.is_owed &= !no_cues.has(segment.end);
      if (!is_away) broadcast_.segments.push_back(segment);
      if (segment.is_last) break;
    }
  }

  Broadcast& broadcast_;
  const Plan& plan_;
};

}  // namespace

Duration usual_length(const Plan& plan, const Run& run, char kind) {
  Dice roll = plan.dice("cut", plan.has(kRunLengths) ? run.id : 0);
  const auto any_video = roll.among<Duration>({2s, 2002ms, 1920ms, 1s, 4s, 6s});
  const Duration video = plan.has(kLengths) ? any_video : 2s;
  const auto audio = roll.among<Duration>({1s, 1920ms, 2s, 3s, 4s, 6s});
  if (kind == 's') return roll.among<Duration>({video, 2s, 4s, 6s, 10s});
  return kind == 'a' && plan.has(kAudioCuts) ? audio : video;
}

bool makes(const Broadcast& broadcast, const Run& run, const std::string& rendition) {
  const Plan& plan = broadcast.plan;
  return !plan.has(kLadders) || rendition != std::ranges::max(broadcast.renditions) ||
         plan.dice("rungs", run.id).percent(50);
}

void encode(Broadcast& broadcast) {
  Encoders(broadcast).encode();
  damage_input(broadcast);
}

}  // namespace tidewave::packager
