// Packagers that do anything, against the ingest rig: several encoders and renditions, lengths that change,
// gaps, keys, slates, losses, restarts and orders.
//
// It does not judge what is listed. It throws if a decision fails or never ends, if an entry changes, or if
// the channel cannot be taken down. The rig itself throws if an object in use has no bytes.
#pragma once

#include <cmath>
#include <iostream>

#include "ingest/limits.h"
#include "support/ingest_rig.h"

namespace tidewave::ingest {

class RandomPackager {
 public:
  enum class Numbers : std::uint8_t { kOrdinary, kOdd, kExtreme };
  // Gives a number below its argument.
  using Choose = std::function<std::size_t(std::size_t)>;

  RandomPackager(Numbers numbers, Choose choose, bool traces = false)
      : numbers_(numbers), choose_(std::move(choose)), traces_(traces) {
    rig_.publisher.decides_twice = percent(20);

    if (percent(30)) {
      rig_.settings.defaults.retention = 1s;
      rig_.settings.defaults.rewind_window = 0s;
    }
    rig_.settings.defaults.operator_ends = percent(10);
    rig_.reconfigure();
    processes_.resize(pick(1, 2, 3));
    for (Process& process : processes_) {
      process.label = pick("", "@main", "@main.1", "@main.2", "@backup.1", "@backup");
      restart(process);
      if (percent(90)) put(process, "master.m3u8", master(), 0);
    }
  }

  void step() {
    Process& process = processes_[choose_(processes_.size())];
    if (percent(4)) {
      restart(process);
    } else if (percent(3)) {
      order(pick("end", "end", "take-down", "allow", "allow", "allow", "switch", "switch"));
    } else if (percent(2)) {
      rig_.publisher.reload();
    } else {
      send_round(process);
    }
    wait(pick(5ms, 5ms, 300ms, 1000ms, 1000ms, 2000ms, 2000ms, 4000ms) *
         (percent(2) ? pick(10, 30, 200) : 1));
    check();
  }

  void finish() {
    wait(40s);
    check();
    require(!is_behind(), "the channel never settles");
    rig_.publisher.reload();
    require(order("take-down") && !rig_.has_event(), "the channel cannot be taken down");
    check();
  }

 private:
  struct Segment {
    std::string name;
    double seconds = 0;
    std::string tags;
    bool is_ad = false;
  };
  struct Rendition {
    std::int64_t next = 0;
    double seconds = 0;
    std::deque<Segment> listed;
  };
  struct Process {
    std::string label;
    int starts = 0;
    std::vector<Rendition> renditions;
  };

  bool percent(std::size_t chance) { return choose_(100) >= 100 - chance; }
  template <class... Values>
  std::common_type_t<Values...> pick(Values... values) {
    return std::array{values...}.at(choose_(sizeof...(values)));
  }
  static void require(bool holds, const std::string& fault) {
    if (!holds) throw std::logic_error(fault);
  }

  bool is_behind() const {
    const ChannelNote* note = find_note(rig_.publisher.ledger().notes().tables().channels, rig_.channel);
    return note != nullptr && note->is_behind && note->weight_counted < kMostAdded;
  }

  // A loop without end takes a record's whole budget every few milliseconds, so it is caught early.
  void wait(Duration span) {
    for (Duration left = span; left > 0s; left -= 500ms) {
      rig_.wait(std::min<Duration>(left, 500ms));
      if (!is_behind()) settled_ = rig_.world.elapsed();
      require(rig_.world.elapsed() < settled_ + 10s, "the channel never settles");
    }
  }

  std::int64_t first_number() {
    constexpr std::int64_t kHighest = std::int64_t{1} << 53;
    if (numbers_ == Numbers::kExtreme && percent(40))
      return pick(kHighest, kHighest - 30, kHighest / 2, kHighest << 9, kHighest >> 13);
    return pick(0, 0, 0, 0, 1, 5, 1000, 1'798'761'600);
  }

  double length() {
    if (numbers_ == Numbers::kExtreme && percent(20)) return pick(0.0, 0.000001, 86400.0, 3600.0, 590.0);
    if (numbers_ != Numbers::kOrdinary && percent(15)) return pick(0.0, 0.04, 0.5, 10.0, 30.0, 61.0);
    return pick(2.0, 2.0, 2.0, 1.92, 6.0, 1.0, 2.005);
  }

  std::string date() {
    if (numbers_ == Numbers::kExtreme && percent(10))
      return pick("9999-12-31T23:59:59.999Z", "0001-01-01T00:00:00Z", "1970-01-01T00:00:00Z");
    const auto seconds = rig_.world.elapsed() / 1s;
    return fmt::format("2027-01-01T{:02}:{:02}:{:02}Z", seconds / 3600 % 24, seconds / 60 % 60, seconds % 60);
  }

  std::string master() const {
    std::string text = "#EXTM3U\n";
    for (int track = 0; track < tracks_; ++track) {
      text +=
          track < languages_
              ? fmt::format("#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"{0}\",URI=\"t{0}.m3u8\"\n", track)
              : fmt::format("#EXT-X-STREAM-INF:BANDWIDTH={}{}\nt{}.m3u8\n", track + 1,
                            languages_ > 0 ? ",AUDIO=\"a\"" : "", track);
    }
    return text;
  }

  void restart(Process& process) {
    if (process.label.starts_with("@main.") && percent(50))
      process.label = fmt::format("@main.{}", choose_(9));
    ++process.starts;
    const Rendition usual{first_number(), length()};
    process.renditions.clear();
    for (int track = 0; track < tracks_; ++track) {
      process.renditions.push_back(
          {percent(20) ? first_number() : usual.next, percent(40) ? length() : usual.seconds});
    }
  }

  void trace(const std::string& text) const {
    if (traces_) std::cerr << rig_.world.elapsed() / 1ms << " ms: " << text << '\n';
  }

  bool order(const std::string& name) {
    const std::string source = pick("backup", "main", "unnamed");
    trace(name + ' ' + source);
    return rig_.command({name, {{"channel", rig_.channel}, {"source", source}}}).has_value();
  }

  void put(const Process& process, const std::string& path, const std::string& body, OriginIndex origin) {
    trace(fmt::format("PUT to {} {}/{} {}", origin, process.label, path, body));
    rig_.start_put(path, body, origin, process.label);
  }

  void upload(const Process& process, const std::string& path, OriginIndex origin) {
    const std::size_t turn = percent(10) ? choose_(1000) : 0;
    if (!percent(losses_))
      put(process, path, fmt::format("{}.{}/{}/{}", process.label, process.starts, path, turn), origin);
  }

  void send_round(Process& process) {
    const auto origin = static_cast<OriginIndex>(percent(30) ? choose_(kOrigins) : 0);
    const std::size_t only = percent(40) ? choose_(tracks_) : SIZE_MAX;
    const bool breaks = percent(breaks_);
    const bool ends = percent(3);
    const int burst = percent(10) ? pick(0, 2, 5, window_ > 20 ? 300 : 1) : 1;
    for (std::size_t track = 0; track < process.renditions.size(); ++track) {
      if (only != SIZE_MAX && track != only) continue;
      Rendition& rendition = process.renditions[track];
      if (percent(2)) rendition = {percent(50) ? first_number() : rendition.next + 3, rendition.seconds};
      for (int count = 0; count < burst; ++count)
        add_segment(process, track, breaks && count == 0 && percent(80), origin);
      if (!rendition.listed.empty() && !percent(losses_))
        put(process, fmt::format("t{}.m3u8", track), playlist(rendition, track, ends), origin);
    }
  }

  void add_segment(Process& process, std::size_t track, bool breaks, OriginIndex origin) {
    Rendition& rendition = process.renditions[track];
    const bool is_first = rendition.listed.empty();
    Segment segment{fmt::format("s{}_{}.{}", track, rendition.next++, has_init_ ? "m4s" : "ts"),
                    percent(10) ? length() : rendition.seconds, breaks ? "#EXT-X-DISCONTINUITY\n" : "",
                    breaks ? percent(40) : !is_first && rendition.listed.back().is_ad};
    if (is_first || (breaks && segment.is_ad && percent(50)) || percent(3)) {
      if (has_init_) upload(process, fmt::format("{}{}.mp4", segment.is_ad ? "ad" : "init", track), origin);
      if (has_keys_) upload(process, segment.is_ad ? "ad.key" : "main.key", origin);
    }
    const bool is_slate = breaks && percent(30);
    if (is_slate) segment.name = fmt::format("slate{}.{}", track, has_init_ ? "m4s" : "ts");
    if (has_dates_) segment.tags += fmt::format("#EXT-X-PROGRAM-DATE-TIME:{}\n", date());
    if (has_dates_ && percent(10))
      segment.tags += fmt::format("#EXT-X-DATERANGE:ID=\"{}\",START-DATE=\"{}\"\n", choose_(4), date());
    if (percent(10)) segment.tags += "#EXT-X-CUE-OUT-CONT:ElapsedTime=2,Duration=30\n";
    if (percent(gaps_)) {
      segment.tags += "#EXT-X-GAP\n";
    } else if (!is_slate || percent(40)) {
      upload(process, segment.name, origin);
    }
    rendition.listed.push_back(std::move(segment));
    if (rendition.listed.size() > window_) rendition.listed.pop_front();
  }

  std::string playlist(const Rendition& rendition, std::size_t track, bool ends) const {
    std::string text =
        fmt::format("#EXTM3U\n#EXT-X-TARGETDURATION:{}\n#EXT-X-MEDIA-SEQUENCE:{}\n",
                    std::ceil(rendition.seconds), rendition.next - std::ssize(rendition.listed));
    std::optional<bool> was_ad;
    for (const Segment& segment : rendition.listed) {
      if (std::exchange(was_ad, segment.is_ad) != segment.is_ad) {
        if (has_init_)
          text += fmt::format("#EXT-X-MAP:URI=\"{}{}.mp4\"\n", segment.is_ad ? "ad" : "init", track);
        if (has_keys_)
          text += fmt::format("#EXT-X-KEY:METHOD=AES-128,URI=\"{}.key\",IV=0x{:032}\n",
                              segment.is_ad ? "ad" : "main", 1);
      }
      text += fmt::format("{}#EXTINF:{:.6f},\n{}\n", segment.tags, segment.seconds, segment.name);
    }
    return ends ? text + "#EXT-X-ENDLIST\n" : text;
  }

  void check() {
    // An event cannot begin in the record in which the last one began. The gateway then tries again.
    for (const std::string& failure : std::exchange(rig_.publisher.failures, {}))
      require(failure.ends_with("the last event has not ended"), failure);
    require(rig_.publisher.largest_record < kHeaviestDecision, "a record is too large");
    if (!rig_.has_event()) return;
    const timeline::Event& event = rig_.event();
    for (std::size_t id = 0; id < event.tracks.size(); ++id) {
      const timeline::Track& track = *event.tracks[id];
      if (percent(10)) rig_.media_playlist(id);
      if (track.first == track.next) continue;
      auto& [number, digest] =
          newest_.try_emplace({event.id, id}, track.first, track.at(track.first).object.digest).first->second;
      require(number < track.next && (number < track.first || track.at(number).object.digest == digest),
              "an entry has changed");
      number = track.next - 1;
      digest = track.newest().object.digest;
    }
  }

  const Numbers numbers_;
  const Choose choose_;
  const bool traces_;
  const int tracks_ = pick(1, 2, 3, 4, 4);
  const int languages_ = std::min(pick(0, 0, 1, 2), tracks_ - 1);
  const bool has_init_ = percent(30);
  const bool has_keys_ = percent(20);
  const bool has_dates_ = percent(30);
  const std::size_t window_ = pick(1, 3, 3, 5, 5, 5, 20, 20, numbers_ == Numbers::kOrdinary ? 20 : 400);
  // In percent.
  const std::size_t breaks_ = pick(0, 5, 30);
  const std::size_t gaps_ = pick(0, 0, 10, 50);
  const std::size_t losses_ = pick(0, 10, 30);

  Rig rig_;
  Duration settled_{};
  std::vector<Process> processes_;
  std::map<std::pair<timeline::EventId, std::size_t>, std::pair<Number, Digest>> newest_;
};

}  // namespace tidewave::ingest
