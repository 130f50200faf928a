// Feeds that are damaged at random, as in tests/end_to_end/damage, but in virtual time and with renditions
// that are held up. The packagers cut as Shaka Packager 3.4 and ffmpeg 5.1 were seen to.
#include <gmock/gmock.h>

#include <cmath>
#include <random>
#include <ranges>

#include "hls/date.h"
#include "ingest/paths.h"
#include "media/mend.h"
#include "support/damaged_segments.h"
#include "support/ingest_rig.h"
#include "support/known_issue.h"
#include "support/seeds.h"
#include "timeline/clip.h"
#include "timeline/intervals.h"

namespace tidewave::ingest {
namespace {

using timeline::Slot;

class DamagedFeed : public Rig {
 public:
  explicit DamagedFeed(std::uint64_t seed)
      : random_(seed),
        packager_(static_cast<Packager>(seed % 3)),
        is_dated_(packager_ != kShaka && seed % 2 == 1) {
    publisher.decides_twice = false;
    for (auto count = 1 + random_() % 3; count > 0; --count) {
      const Harm harm = std::array{kHole, kHole, kLeap, kSilence}[random_() % 4];
      // ffmpeg takes longer steps out of each stream's timestamps.
      damage(harm, harm == kLeap      ? span(300ms, packager_ == kShaka ? 3600s : 9s)
                   : harm == kSilence ? span(300ms, 20s)
                                      : span(100ms, 16s));
    }
    if (random_() % 5 < 2) damage(kCut, span(2s, 20s));
    if (random_() % 5 < 2) damage(random_() % 2 == 0 ? kVideoHeld : kSoundHeld, span(500ms, 4s));
    play();
  }

  // Empty if all is well.
  std::string faults() {
    for (const auto& track : event().tracks) judge_lengths(*track);
    judge_pictures();
    if (packager_ != kFfmpegTs) judge_dash();
    for (Duration from = 0s; from + 10s <= kJudged; from += 1s) judge_clip(from, from + 10s);
    if (faults_.empty()) return "";
    for (const auto& track : event().tracks) faults_ += outline(*track) + '\n';
    return fmt::format("{}{}:{}\n{}", std::array{"Shaka", "fMP4", "TS"}[packager_], is_dated_ ? "+dates" : "",
                       plan_, faults_);
  }

 private:
  enum Packager : std::uint8_t { kShaka, kFfmpeg, kFfmpegTs };
  enum Harm : std::uint8_t { kHole, kLeap, kSilence, kCut, kVideoHeld, kSoundHeld };
  struct Damage {
    Harm harm = kHole;
    Duration at{};
    Duration length{};
  };
  struct Frame {
    Duration sent{};
    Duration timestamp{};
    bool is_key = true;
  };
  struct Cut {
    bool is_video = false;
    Duration made{};
    std::vector<Frame> frames;
    Duration next{};  // The timestamp of the frame after them.
  };
  static constexpr std::size_t kHeldFrames = 2;  // A packager sees a frame only when so many more have come.
  static constexpr Duration kFilm = 60s;
  static constexpr Duration kJudged = 46s;
  static constexpr Duration kLongestStep = 1050ms;

  // Short and long ones are equally likely.
  Duration span(Duration least, Duration most) {
    const double factor = std::pow(to_seconds(most) / to_seconds(least), (random_() % 1001) / 1000.0);
    return std::chrono::round<std::chrono::milliseconds>(least * factor);
  }
  void damage(Harm harm, Duration length) {
    const Duration room = 28s - (harm == kLeap ? 0s : length);
    damage_.push_back({harm, 10s + static_cast<int>(random_() % (room / 10ms)) * 10ms, length});
    plan_ += fmt::format(" {} of {} s at {},",
                         std::array{"hole", "leap", "silence", "cut", "video held", "sound held"}[harm],
                         to_seconds(length), to_seconds(damage_.back().at));
  }
  // The end of such damage, if that time has any.
  Duration after(Harm harm, Duration time) const {
    for (const Damage& each : damage_) {
      if (each.harm == harm && each.at <= time && time < each.at + each.length) return each.at + each.length;
    }
    return time;
  }
  static Duration usual(bool is_video) { return is_video ? 40ms : 21'333us; }

  Duration first_timestamp() const { return packager_ == kFfmpeg ? 20ms : 1420ms; }
  Duration date_of(const Frame& frame) const { return frame.timestamp - first_timestamp(); }

  std::vector<Frame> frames_of(bool is_video) const {
    std::vector<Frame> frames;
    for (Duration time{}; time < kFilm; time += usual(is_video)) {
      if (after(kHole, time) > time || (!is_video && after(kSilence, time) > time)) continue;
      Frame& frame = frames.emplace_back(time, time + first_timestamp());
      frame.is_key = !is_video || time % 2s == 0s;
      for (const Damage& each : damage_)
        frame.timestamp += each.harm == kLeap && each.at <= time ? each.length : 0s;
    }
    return frames;
  }

  // ffmpeg cuts at every key frame until it has as many segments as the timestamps ask for.
  void cut(bool is_video, std::vector<Cut>& cuts) const {
    const std::vector<Frame> frames = frames_of(is_video);
    Cut open{is_video};
    int count = 1;
    for (std::size_t at = 0; at + kHeldFrames < frames.size(); ++at) {
      const Frame& frame = frames[at];
      const bool is_due = packager_ == kShaka
                              ? !open.frames.empty() && frame.timestamp / 2s != open.frames[0].timestamp / 2s
                              : frame.timestamp - frames[0].timestamp >= count * 2s;
      if (frame.is_key && is_due) {
        std::tie(open.made, open.next) = std::pair(frames[at + kHeldFrames].sent, frame.timestamp);
        cuts.push_back(std::exchange(open, {is_video}));
        ++count;
      }
      open.frames.push_back(frame);
    }
  }

  // Shaka Packager lets sound step between its segments. ffmpeg begins each where the last one ended.
  std::pair<std::string, Duration> package(const Cut& cut, segments::Clip& clip) {
    segments::Frames lengths(cut.frames.size(), usual(cut.is_video));
    clip.start = cut.frames[0].timestamp;
    if (packager_ == kShaka && !cut.is_video)
      return {segments::fmp4_frames(clip, {lengths}), std::ssize(lengths) * usual(false)};
    for (std::size_t at = 1; at < lengths.size(); ++at)
      lengths[at - 1] = cut.frames[at].timestamp - cut.frames[at - 1].timestamp;
    const Duration stated = cut.next - clip.start;
    if (packager_ == kFfmpegTs) return {segments::ts_frames(clip, {lengths}), stated};
    if (packager_ == kShaka) {
      lengths.back() = cut.next - cut.frames.back().timestamp;
    } else if (const auto end =
                   std::exchange(ends_[cut.is_video], cut.frames.back().timestamp + lengths.back())) {
      lengths[0] += clip.start - *end;
      clip.start = *end;
    }
    return {segments::fmp4_frames(clip, {lengths}), stated};
  }

  void upload(const Cut& cut) {
    const std::string name = cut.is_video ? "v" : "a";
    const std::string file = fmt::format("{}{}.{}", name, ++files_, packager_ == kFfmpegTs ? "ts" : "m4s");
    segments::Clip clip{.codecs = {cut.is_video ? segments::Codec::kH264 : segments::Codec::kAac},
                        .payload = file};
    auto [bytes, stated] = package(cut, clip);
    std::string& text = playlists_[cut.is_video];
    if (text.empty()) text = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n";
    std::vector<std::pair<std::string, std::string>> uploads;
    if (packager_ != kFfmpegTs) {
      const std::string init = segments::fmp4_init(clip);
      if (text.find("MAP") == std::string::npos) {
        text += fmt::format("#EXT-X-MAP:URI=\"{}.mp4\"\n", name);
        uploads.emplace_back(name + ".mp4", init);
      }
      const media::Reading header = media::read(init);
      if (auto mended = mender_.mend(cut.is_video, bytes, header, stated)) {
        text += fmt::format("#{}:{}\n", kAfterHoleTag, media::after_first_hole(bytes, *mended, header) / 1ms);
        bytes = *std::move(mended);
      }
    }
    if (is_dated_)
      text += fmt::format("#EXT-X-PROGRAM-DATE-TIME:{}\n", hls::date_text(began_ + date_of(cut.frames[0])));
    text += fmt::format("#EXTINF:{:.3f},\n{}\n", to_seconds(stated), file);
    if (cut.is_video) pictures_.emplace_back(Digest::of(bytes), cut.frames);
    uploads.insert(uploads.end(), {{file, bytes}, {name + ".m3u8", text}});
    Duration& sent = last_sent_[cut.is_video];
    sent = std::max(sent + 10ms, after(kCut, after(cut.is_video ? kVideoHeld : kSoundHeld, cut.made)));
    world.schedule(sent, [this, uploads, age = sent - cut.made] {
      for (const auto& [path, body] : uploads) push(path, body, age);
    });
  }

  void push(std::string_view path, std::string body, Duration age) {
    replies_.push_back(send(http::Method::kPut, fmt::format("/ingest/match@main.1/{}", path), std::move(body),
                            0, {{"Tidewave-Run", "unique"}, {kAgeHeader, std::to_string(age / 1ms)}}));
  }

  void play() {
    std::vector<Cut> cuts;
    cut(true, cuts);
    if (packager_ != kFfmpegTs) {
      cut(false, cuts);
      push("master.m3u8",
           "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",URI=\"a.m3u8\"\n"
           "#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"a\"\nv.m3u8\n",
           0s);
    }
    std::ranges::stable_sort(cuts, {}, &Cut::made);
    for (const Cut& each : cuts) upload(each);
    wait(kFilm);
  }

  const timeline::Track& video() const { return *event().tracks[event().master->variants[0].track]; }
  const std::vector<Frame>* pictures_in(const Slot& slot) const {
    const auto found =
        std::ranges::find(pictures_, slot.object.digest, &decltype(pictures_)::value_type::first);
    return found == pictures_.end() ? nullptr : &found->second;
  }
  template <class... Args>
  void fault(fmt::format_string<Args...> text, Args&&... args) {
    faults_ += fmt::format(text, std::forward<Args>(args)...) + '\n';
  }

  // Players add up lengths, and take one clock for all renditions between two discontinuities.
  void judge_lengths(const timeline::Track& track) {
    std::optional<Duration> due;
    int out_of_step = 0;
    for (Number number = track.first; number < track.next; ++number) {
      const Slot& slot = track.at(number);
      if (slot.breaks) due.reset();
      if (slot.timing.is_known()) {
        const Duration start = slot.timing.start_time();
        const Duration off = start - due.value_or(start);
        out_of_step = std::chrono::abs(off) > 150ms ? out_of_step + 1 : 0;
        const bool is_out = std::chrono::abs(off) > kLongestStep || out_of_step > 2;
        if (is_out) fault("lengths: {} is {} s out", to_seconds(start), to_seconds(off));
        if (is_out || !due) due = start;
      }
      if (due) *due += slot.listed_duration() + slot.padding;
    }
  }

  void judge_pictures() {
    for (const auto& [digest, frames] : pictures_) {
      const auto has_it = [&](Number number) { return video().at(number).object.digest == digest; };
      if (frames[0].sent < kJudged &&
          std::ranges::none_of(std::views::iota(video().first, video().next), has_it))
        fault("lost: the pictures from {} s", to_seconds(frames[0].sent));
    }
  }

  void judge_dash() {
    std::set<Digest> listed;
    timeline::IntervalReader reader(event());
    while (const auto interval = reader.next()) {
      if (!interval->members.empty()) listed.insert(interval->lead->object.digest);
    }
    for (const auto& [digest, frames] : pictures_) {
      if (frames[0].sent < kJudged && !listed.contains(digest))
        fault("DASH: it lacks the pictures from {} s", to_seconds(frames[0].sent));
    }
  }

  void judge_clip(Duration from, Duration until) {
    constexpr Duration kMargin = 3s;
    const auto clip = unsealed_clip_of(event(), {began_ + from, began_ + until});
    const timeline::Clip::Numbers numbers =
        clip ? clip->tracks[event().master->variants[0].track] : timeline::Clip::Numbers();
    for (Number number = video().first; number < video().next; ++number) {
      const std::vector<Frame>* frames = pictures_in(video().at(number));
      if (frames == nullptr) continue;
      const bool is_listed = numbers.first <= number && number < numbers.next;
      // Where a leap parts dates from the time of day, either will do.
      const auto latest = [&](const Frame& frame) { return is_dated_ ? date_of(frame) : frame.sent; };
      const auto is_well_within = [&](const Frame& frame) {
        return from + kMargin < frame.sent && latest(frame) < until - kMargin;
      };
      const bool is_stray = latest(frames->back()) < from - kMargin || frames->front().sent > until + kMargin;
      if (is_listed ? is_stray : std::ranges::any_of(*frames, is_well_within))
        fault("clip: that from {} s {} {} s", from / 1s, is_listed ? "has" : "lacks",
              to_seconds(frames->front().sent));
    }
  }

  // Timestamp, length and run time.
  static std::string outline(const timeline::Track& track) {
    std::string text;
    for (Number number = track.first + 4; number < track.next; ++number) {
      const Slot& slot = track.at(number);
      text += fmt::format("{}{}{:.2f}+{:.2f}({:.2f}) ", slot.breaks ? "| " : "",
                          slot.kind == Slot::Kind::kGap ? "~" : "", to_seconds(slot.timing.start_time()),
                          to_seconds(slot.duration + slot.padding), to_seconds(slot.placement.start));
    }
    return text;
  }

  std::mt19937_64 random_;
  const Packager packager_;
  const bool is_dated_;
  const WallTime began_ = host.wall_time();
  std::vector<Damage> damage_;
  std::string plan_;
  std::string faults_;
  media::Mender mender_;
  int files_ = 0;
  // These three are of the sound, and then of the video.
  std::array<std::string, 2> playlists_;
  std::array<std::optional<Duration>, 2> ends_;
  std::array<Duration, 2> last_sent_{};
  std::vector<std::pair<Digest, std::vector<Frame>>> pictures_;  // Of each video segment.
  std::vector<std::shared_ptr<Reply>> replies_;
};

TEST(DamagedFeeds, GiveViewersRightAnswers) {
  for (const std::uint64_t seed : seeds(300)) {
    if (const std::string faults = DamagedFeed(seed).faults(); !faults.empty())
      ADD_FAILURE() << "seed " << seed << ", " << faults;
  }
}

// Each has shown a cause of its own.
TEST(DamagedFeeds, GiveThemInRareCasesToo) {
  for (const std::uint64_t seed :
       {385,  396,    430,    711,    877,    1668,   1716,   1812,   1824,   2284,   2586,   2757,
        2865, 3948,   4202,   7037,   10545,  16104,  202814, 208119, 209691, 212941, 213191, 216046,
        8902, 600945, 602124, 603718, 603942, 604816, 605080, 606579, 607068, 619014, 623625, 655089})
    EXPECT_EQ(DamagedFeed(seed).faults(), "") << seed;
}

TEST(DamagedFeeds, GiveThemWhereHolesHoldUpTwoUploadsInARow) {
  for (const std::uint64_t seed : {717723, 744964}) EXPECT_EQ(DamagedFeed(seed).faults(), "") << seed;
}

TEST(DamagedFeeds, GiveThemWhereSoundReturnsAsAPeriodBegins) {
  for (const std::uint64_t seed : {757086, 819391}) EXPECT_EQ(DamagedFeed(seed).faults(), "") << seed;
}

TEST(DamagedFeeds, KeepSoundThatReturnsAsAPeriodBegins) {
  const DamagedFeed feed(757086);
  const timeline::Track& sound = *feed.event().tracks[0];
  const auto is_first_sound = [&](Number number) {
    const Slot& slot = sound.at(number);
    return slot.kind == Slot::Kind::kSegment && std::chrono::abs(slot.timing.start_time() - 47'770ms) < 50ms;
  };
  EXPECT_TRUE(std::ranges::any_of(std::views::iota(sound.first, sound.next), is_first_sound));
}

TEST(DamagedFeeds, GiveThemWhereAHoleLeavesOnePictureInMpegTs) {
  for (const std::uint64_t seed : {707498, 713768, 730433, 730631})
    EXPECT_EQ(DamagedFeed(seed).faults(), "") << seed;
}

TEST(DamagedFeeds, GiveThemWhereOneSegmentHasSeveralHoles) {
  for (const auto& [seed, symptom] : {std::pair{202096U, "\nlengths: 24.02 is 1.08 s out"},
                                      {205049U, "\nclip: that from 20 s lacks 16 s"},
                                      {845097U, "\nDASH: it lacks the pictures from 16 s"},
                                      {214713U, "\nclip: that from 21 s has 16 s"}}) {
    EXPECT_KNOWN_ISSUE("holes-close-together", DamagedFeed(seed).faults(), /*wanted=*/testing::IsEmpty(),
                       /*today=*/testing::HasSubstr(symptom))
        << seed;
  }
}

}  // namespace
}  // namespace tidewave::ingest
