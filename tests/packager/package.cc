// The packagers: what each uploads for a segment, and in which order.
#include <fmt/chrono.h>
#include <fmt/format.h>

#include <set>

#include "packager/files.h"
#include "support/packager_playlist.h"

namespace tidewave::packager {
namespace {

using Listed = std::vector<const Segment*>;

std::string_view uri_of(const File* file) {
  return file == nullptr ? "" : std::string_view(file->path).substr(file->path.find('/') + 1);
}

class Packagers {
 public:
  explicit Packagers(Broadcast& broadcast) : broadcast_(broadcast), plan_(broadcast.plan) {}

  void package() {
    for (const Run& run : broadcast_.runs) {
      if (manner_.master == Manner::Master::kFirst)
        add(run, broadcast_.renditions.size(), run.start, "master.m3u8", master(run));
      for (std::size_t lane = 0; lane < broadcast_.renditions.size(); ++lane) {
        if (makes(broadcast_, run, broadcast_.renditions[lane])) package(run, lane);
      }
    }
  }

 private:
  // One copy of one rendition.
  struct Output {
    const Run& run;
    std::size_t lane;
    Duration usual;
    Listed listed;
    std::bitset<3> origins = 0b111;
    std::set<const File*> sent;
    std::optional<Duration> opened;  // The request for its first init segment.
  };

  bool has(Feature feature) const { return plan_.has(feature); }

  Duration clock_error(const Run& run) const {
    return has(kClocks) && run.source == "backup" ? plan_.dice("clock error").between(-1500ms, 1500ms) : 0s;
  }

  Upload& add(const Run& run, std::size_t lane, Duration ready, std::string path, std::string body) {
    return broadcast_.uploads.emplace_back(Upload{&run, lane, ready, std::move(path), std::move(body)});
  }

  Upload& add_file(Output& output, Duration ready, const File& file) {
    Upload& upload = add(output.run, output.lane, ready, file.path, file.bytes);
    upload.file = &file;
    upload.origins = output.origins;
    output.sent.insert(&file);
    return upload;
  }

  void add_playlist(const Output& output, Duration ready, bool ended) {
    Upload& upload =
        add(output.run, output.lane, ready, files_.playlist_path(broadcast_.renditions[output.lane]),
            playlist(output) + (ended ? "#EXT-X-ENDLIST\n" : ""));
    upload.listed = output.listed;
    upload.ended = ended;
    upload.origins = output.origins;
  }

  std::string master(const Run& run) const {
    std::string text = "#EXTM3U\n";
    for (const std::string& name : broadcast_.renditions) {
      if (!makes(broadcast_, run, name)) continue;
      if (name[0] == 'v') {
        text += fmt::format("#EXT-X-STREAM-INF:BANDWIDTH={}000{}{}\n{}\n", name[1] - '0' + 1,
                            has(kAudio) ? ",AUDIO=\"a\"" : "", has(kSubtitles) ? ",SUBTITLES=\"s\"" : "",
                            files_.playlist_path(name));
      } else {
        text +=
            fmt::format("#EXT-X-MEDIA:TYPE={},GROUP-ID=\"{}\",NAME=\"{}\",URI=\"{}\"\n",
                        name[0] == 'a' ? "AUDIO" : "SUBTITLES", name[0], name, files_.playlist_path(name));
      }
    }
    return text;
  }

  std::string playlist(const Output& output) const {
    const Duration longest = output.usual * (has(kUneven) ? 6 : 5) / 5;
    std::string text = fmt::format("#EXTM3U\n#EXT-X-TARGETDURATION:{}\n", (longest + 500ms) / 1s);
    if (output.listed.empty()) return text;
    const Segment& first = *output.listed.front();
    text += fmt::format("#EXT-X-MEDIA-SEQUENCE:{}\n", first.sequence);
    if (manner_.counts_discontinuities && !has(kAppend))
      text += fmt::format("#EXT-X-DISCONTINUITY-SEQUENCE:{}\n", first.piece - (first.breaks ? 1 : 0));
    const Segment none;
    const Segment* last = &none;
    for (const Segment* each : output.listed) {
      if (each->breaks || (has(kAppend) && each->index == 0)) text += "#EXT-X-DISCONTINUITY\n";
      const bool has_new_map = uri_of(each->init) != uri_of(last->init);
      if (last->key != nullptr && (has_new_map || each->key == nullptr)) text += "#EXT-X-KEY:METHOD=NONE\n";
      if (has_new_map) text += fmt::format("#EXT-X-MAP:URI=\"{}\"\n", uri_of(each->init));
      if (each->key != nullptr) {
        text += fmt::format(
            "#EXT-X-KEY:METHOD={},URI=\"{}\"{}\n", files_.key_method(), uri_of(each->key),
            std::cmp_equal(each->iv, each->sequence) ? "" : fmt::format(",IV=0x{:032X}", each->iv));
      }
      if (has(kDates)) text += date_tag(each->start + each->paused + clock_error(*each->run));
      for (const std::string& line : {each->range, each->cue}) text += line.empty() ? "" : line + '\n';
      text += fmt::format("{}#EXTINF:{:.6f},\n{}\n", each->gap ? "#EXT-X-GAP\n" : "",
                          to_seconds(each->length() + each->overstated), uri_of(each->file));
      last = each;
    }
    return text;
  }

  void mark(Segment& segment) const {
    if (!segment.breaks) return;
    segment.cue = fmt::format("#EXT-X-CUE-{}:{}", segment.is_ad() ? "OUT" : "IN",
                              segment.run->id * 100 + segment.piece);
    if (!segment.is_ad() || !has(kDates)) return;
    segment.range =
        fmt::format("#EXT-X-DATERANGE:ID=\"r{}-{}\",START-DATE=\"{}\",DURATION=5", segment.run->id,
                    segment.piece, date_text(segment.piece_start + clock_error(*segment.run)));
  }

  // ffmpeg's hls muxer opens the request as it starts, and ends it with the first segment.
  void begin(Output& output) {
    const Run& run = output.run;
    Segment first{&run, broadcast_.renditions[output.lane], 0, 0, run.start, run.start + output.usual};
    files_.write(first);
    if (first.init != nullptr && manner_.init == Manner::Init::kAtStart)
      add_file(output, run.start, *first.init);
    if (first.init != nullptr && manner_.init == Manner::Init::kOpenFromStart)
      output.opened = run.birth + 10ms;
    if (manner_.begins_empty && output.listed.empty()) add_playlist(output, run.start + 100ms, false);
  }

  void add_segment(Output& output, const Segment& segment, Dice& roll) {
    const Duration delay = roll.percent(8) && has(kLateFiles) ? roll.between(50ms, 900ms) : 0s;
    if (segment.is_skipped || segment.gap || (output.sent.contains(segment.file) && !uploads_again_)) return;
    const Duration ready = std::max(output.run.start, segment.sent - 3ms - ahead_ * output.usual);
    for (int origin = 0; origin < (has(kPrft) && has(kCopies) ? 3 : 1); ++origin) {
      Upload& upload = add_file(output, ready, *segment.file);
      upload.delay = delay;
      if (ahead_ > 0) upload.lane += broadcast_.renditions.size() + 1;
      if (manner_.streams && ahead_ == 0)
        upload.opened = std::max(output.run.birth + 30ms, ready - segment.length());
      if (!has(kPrft) || !has(kCopies)) continue;
      upload.body = files_.copy_of(segment, origin);
      upload.origins = 1U << origin;
    }
  }

  void send(Output& output, const Segment& segment, Dice& roll) {
    for (const File* shared : {segment.init, segment.key}) {
      const bool is_in_force = !output.listed.empty() &&
                               (output.listed.back()->init == shared || output.listed.back()->key == shared);
      const bool was_replaced = has(kReplacement) && !is_in_force && !segment.begins_list;
      if (shared != nullptr && (!output.sent.contains(shared) || was_replaced))
        add_file(output, segment.sent - 6ms, *shared).opened = std::exchange(output.opened, {});
    }
    if (manner_.repeats && !segment.begins_list && roll.percent(50))
      add_playlist(output, segment.sent - 5ms, false);
    const bool overtakes = roll.percent(40) && has(kOvertaking);
    if (!overtakes) add_segment(output, segment, roll);
    if (segment.begins_list && segment.index > 0) output.listed.clear();
    output.listed.push_back(&segment);
    if (std::ssize(output.listed) > window_) output.listed.erase(output.listed.begin());
    add_playlist(output, segment.sent, segment.is_last && !manner_.ends_apart);
    if (overtakes) add_segment(output, segment, roll);
    if (segment.is_last && manner_.ends_apart) add_playlist(output, segment.sent, true);
    const bool is_masters_turn = manner_.master == Manner::Master::kEveryTime ||
                                 (manner_.master == Manner::Master::kEveryFifth && segment.index % 5 == 0);
    if (output.lane == 0 && is_masters_turn)
      add(output.run, 0, segment.sent + 1ms, "master.m3u8", master(output.run)).origins = output.origins;
  }

  // As when ffmpeg's tee opens an output anew: the media goes on, in other bytes and under earlier numbers.
  void diverge(Output& output, std::span<Segment* const> rest, int back, Dice& roll) {
    Output copy = output;
    copy.origins = 1U << plan_.weak_origin();
    output.origins &= ~copy.origins;
    copy.listed.resize(std::max<std::ptrdiff_t>(0, std::ssize(copy.listed) - back));
    for (const Segment* original : rest) {
      Segment& segment = broadcast_.segments.emplace_back(*original);
      segment.original = original;
      segment.sequence -= back;
      segment.is_owed = false;
      files_.write(segment);
      send(copy, segment, roll);
    }
  }

  void package(const Run& run, std::size_t lane) {
    const std::string& name = broadcast_.renditions[lane];
    Dice roll = plan_.dice("order", run.id, lane);
    Listed& last_list = last_lists_[{run.source, lane}];
    Output output{run, lane, usual_length(plan_, run, name[0]),
                  has(kReadBack) && has(kAppend) ? last_list : Listed()};
    std::vector<Segment*> segments;
    for (Segment& segment : broadcast_.segments) {
      if (segment.run != &run || segment.rendition != name) continue;
      if (!output.listed.empty()) segment.sequence = output.listed.back()->sequence + 1 + segment.index;
      mark(segment);
      segments.push_back(&segment);
    }
    if (segments.empty() ? !has(kJoin) && !has(kLeave) : segments.front()->index == 0) begin(output);
    Dice divergence = plan_.dice("fork", run.id);
    const int diverges_at =
        has(kDivergence) && has(kCopies) && divergence.percent(70) ? divergence.among({1, 2, 3, 5}) : -1;
    for (int at = 0; at < std::ssize(segments); ++at) {
      if (at == diverges_at)
        diverge(output, std::span(segments).subspan(at), std::min(at, divergence.among({1, 2, at})), roll);
      files_.write(*segments[at]);
      send(output, *segments[at], roll);
      if (segments[at]->sent < run.death) last_list = output.listed;
    }
  }

  Broadcast& broadcast_;
  const Plan& plan_;
  const Manner& manner_ = *plan_.manner;
  Dice roll_ = plan_.dice("packager");
  const int window_ = roll_.among({3, 4, 5, 6, 10});
  const int ahead_ = roll_.among({1, 3}) * (has(kEarlyFiles) ? 1 : 0);
  // An ad that it plays again. Origins keep ads only where `retention` is 10 minutes or more.
  const bool uploads_again_ = roll_.percent(30) || has(kExpiry);
  Files files_{broadcast_, window_};
  std::map<std::pair<std::string, std::size_t>, Listed> last_lists_;  // By source and lane.
};

}  // namespace

void package(Broadcast& broadcast) {
  Packagers(broadcast).package();
}

}  // namespace tidewave::packager
