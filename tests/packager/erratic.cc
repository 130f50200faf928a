#include "packager/erratic.h"

#include <cmath>

#include "ingest/limits.h"
#include "packager/trial.h"
#include "support/packager_playlist.h"

namespace tidewave::packager {
namespace {

class ErraticPackagers {
 public:
  ErraticPackagers(Broadcast& broadcast, Numbers numbers, const Choose& choose)
      : broadcast_(broadcast), numbers_(numbers), choose_(choose) {}

  void generate() {
    broadcast_.plan.seed = choose(256);
    broadcast_.plan.features.set(kReloads).set(kNoRetention, percent(30)).set(kOperatorEnds, percent(10));
    processes_.resize(pick(1, 2, 3));
    for (Process& process : processes_) {
      process.label = pick("@unnamed", "@main", "@main.1", "@main.2", "@backup.1", "@backup");
      restart(process);
      if (percent(90)) put(process, "master.m3u8", master(), 0);
    }
    for (int step = 0; step < 120 && !has_run_out_; ++step) {
      Process& process = processes_[choose(processes_.size())];
      if (percent(4)) {
        restart(process);
      } else if (percent(3)) {
        broadcast_.orders.push_back(
            {now_, pick("end", "end", "take-down", "allow", "allow", "allow", "switch", "switch"),
             pick("backup", "main", "unnamed")});
      } else {
        send_round(process);
      }
      const Duration pause = pick(5ms, 5ms, 300ms, 1000ms, 1000ms, 2000ms, 2000ms, 4000ms);
      now_ += pause * (percent(2) ? pick(10, 30, 200) : 1);
    }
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
    bool is_appliance() const { return label.find('.') == std::string::npos; }

    std::string label;
    int starts = 0;
    std::string prefix;  // Of its files' names.
    std::vector<Rendition> renditions;
  };

  std::size_t choose(std::size_t below) {
    const std::optional<std::size_t> choice = choose_(below);
    has_run_out_ |= !choice;
    return choice.value_or(0);
  }
  bool percent(std::size_t chance) { return choose(100) >= 100 - chance; }
  template <class... Values>
  std::common_type_t<Values...> pick(Values... values) {
    return std::array{values...}.at(choose(sizeof...(values)));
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
    const auto seconds = now_ / 1s;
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
      process.label = fmt::format("@main.{}", choose(9));
    ++process.starts;
    if (process.is_appliance()) process.prefix = fmt::format("{}_", clock_reading(now_) + process.starts);
    const Rendition usual{first_number(), length()};
    process.renditions.clear();
    for (int track = 0; track < tracks_; ++track) {
      process.renditions.push_back(
          {percent(20) ? first_number() : usual.next, percent(40) ? length() : usual.seconds});
    }
  }

  void put(const Process& process, const std::string& path, const std::string& body, int origin) {
    broadcast_.requests.push_back(
        {.upload = &broadcast_.uploads.emplace_back(Upload{.path = path, .body = body}),
         .label = process.label,
         .address = "host",
         .origin = origin,
         .connection = static_cast<int>(broadcast_.requests.size()),
         .opened = now_,
         .sent = now_,
         .done = now_,
         .came = now_});
  }

  void upload(const Process& process, const std::string& path, int origin) {
    const std::size_t turn = percent(10) ? choose(1000) : 0;
    if (!percent(losses_))
      put(process, process.prefix + path,
          fmt::format("{}.{}/{}/{}", process.label, process.starts, path, turn), origin);
  }

  void send_round(Process& process) {
    const auto origin = static_cast<int>(percent(30) ? choose(3) : 0);
    const std::size_t only = percent(40) ? choose(tracks_) : SIZE_MAX;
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
        put(process, fmt::format("t{}.m3u8", track), playlist(process, rendition, track, ends), origin);
    }
  }

  void add_segment(Process& process, std::size_t track, bool breaks, int origin) {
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
    if (has_dates_ || process.is_appliance())
      segment.tags += fmt::format("#EXT-X-PROGRAM-DATE-TIME:{}\n", date());
    if (has_dates_ && percent(10))
      segment.tags += fmt::format("#EXT-X-DATERANGE:ID=\"{}\",START-DATE=\"{}\"\n", choose(4), date());
    if (percent(10)) segment.tags += "#EXT-X-CUE-OUT-CONT:ElapsedTime=2,Duration=30\n";
    if (percent(gaps_)) {
      segment.tags += "#EXT-X-GAP\n";
    } else if (!is_slate || percent(40)) {
      upload(process, segment.name, origin);
    }
    rendition.listed.push_back(std::move(segment));
    if (rendition.listed.size() > window_) rendition.listed.pop_front();
  }

  std::string playlist(const Process& process, const Rendition& rendition, std::size_t track,
                       bool ends) const {
    std::string text =
        fmt::format("#EXTM3U\n#EXT-X-TARGETDURATION:{}\n#EXT-X-MEDIA-SEQUENCE:{}\n",
                    std::ceil(rendition.seconds), rendition.next - std::ssize(rendition.listed));
    std::optional<bool> was_ad;
    for (const Segment& segment : rendition.listed) {
      if (std::exchange(was_ad, segment.is_ad) != segment.is_ad) {
        if (has_init_)
          text += fmt::format("#EXT-X-MAP:URI=\"{}{}{}.mp4\"\n", process.prefix,
                              segment.is_ad ? "ad" : "init", track);
        if (has_keys_)
          text += fmt::format("#EXT-X-KEY:METHOD=AES-128,URI=\"{}{}.key\",IV=0x{:032}\n", process.prefix,
                              segment.is_ad ? "ad" : "main", 1);
      }
      text += fmt::format("{}#EXTINF:{:.6f},\n{}{}\n", segment.tags, segment.seconds, process.prefix,
                          segment.name);
    }
    return ends ? text + "#EXT-X-ENDLIST\n" : text;
  }

  Broadcast& broadcast_;
  const Numbers numbers_;
  const Choose& choose_;
  bool has_run_out_ = false;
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

  Duration now_{};
  std::vector<Process> processes_;
};

}  // namespace

Findings erratic_findings(Numbers numbers, const Choose& choose, bool prints_requests) {
  Broadcast broadcast({0, Naming::kNumbered, {}});
  ErraticPackagers(broadcast, numbers, choose).generate();
  if (prints_requests) {
    for (const Order& order : broadcast.orders)
      fmt::print("{} ms: {} {}\n", order.at / 1ms, order.name, order.argument);
    for (const Request& request : broadcast.requests) {
      fmt::print("{} ms: PUT to {} {}/{} {}\n", request.came / 1ms, request.origin, request.label,
                 request.upload->path, request.upload->body);
    }
    std::fflush(stdout);
  }
  Trial trial(broadcast);
  for (const std::string& failure : trial.failures) {
    // An event cannot begin in the record in which the last one began. The gateway then tries again.
    if (!failure.ends_with("the last event has not ended"))
      trial.findings.add(kWrong, "failed", kNever, "{}", failure);
  }
  if (trial.largest_record >= ingest::kHeaviestDecision)
    trial.findings.add(kWrong, "large-record", kNever, "{} bytes", trial.largest_record);
  return trial.findings;
}

}  // namespace tidewave::packager
