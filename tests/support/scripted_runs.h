// Named runs whose renditions are written out segment by segment, played to the rig in virtual time.
#pragma once

#include <fmt/chrono.h>

#include <deque>
#include <map>
#include <set>
#include <sstream>

#include "ingest/paths.h"
#include "support/ingest_rig.h"
#include "support/segments.h"

namespace tidewave::ingest {

// Its name's first letter is its kind: v, a or s. A segment holds "<run>:<name>:<when it began>".
struct Script {
  std::string name;
  std::string lengths;  // In seconds. "|2" follows a discontinuity and an ad marker, and "2*3" is "2 2 2".
  double from = 0;      // Since its run began.
  int first = 0;
  double delay = 0;  // From a segment's end to its upload.
  std::set<int> lost;
  std::set<int> gaps;
  std::pair<double, double> held;        // What is due between these times is sent at the second.
  int target = 1;                        // At least.
  bool awaits_replies = false;           // It sends nothing while a request of its own is open.
  std::optional<segments::Codec> codec;  // With `has_media`. None: as its name says.
  std::pair<int, double> hole;           // Before this segment, its input lacks so many seconds.
  bool has_more = false;                 // Its playlists say so, as those of `tidewave push` do.
  bool is_packed = false;                // With `has_media`, its sound is packed audio.
};

class ScriptedRuns : public Rig {
 public:
  struct Entry {
    std::string text;
    double start = 0;  // The sum of the lengths before it.
    std::uint64_t period = 0;
    std::size_t markers = 0;
  };

  // `run` is a label without its "@", and `from` counts from now.
  void play(const std::string& run, double from, const std::vector<Script>& scripts) {
    if (master != "") send(from, run, "master.m3u8", master.value_or(master_of(scripts)));
    for (const Script& script : scripts) schedule(run, from, script);
  }
  // Until a little after the last upload.
  void finish() { wait(last_upload_ + 700ms - world.elapsed()); }

  std::vector<Entry> entries(std::string_view name, std::string_view site = "") const {
    const manifest::View view{id_of(name), state().site(site), true};
    std::vector<Entry> all;
    double start = 0;
    for (Number number = event().tracks[view.track]->first;
         number < playlist_version(event(), view).value().next; ++number) {
      const timeline::Slot& slot = listed_slot(event(), view, number);
      all.push_back({text_of(slot), start, slot.placement.discontinuity_sequence,
                     slot.markers ? slot.markers->size() : 0});
      start += to_seconds(slot.duration);
    }
    return all;
  }

  // With "|" for a discontinuity.
  std::string listing(std::string_view name, std::string_view site = "") const {
    std::vector<std::string> words;
    std::optional<std::uint64_t> period;
    for (const Entry& entry : entries(name, site)) {
      if (std::exchange(period, entry.period).value_or(entry.period) != entry.period) words.emplace_back("|");
      words.push_back(entry.text);
    }
    return fmt::format("{}", fmt::join(words, " "));
  }

  std::optional<std::string> master;  // In place of the one that the scripts make. Empty: none is sent.
  bool has_dates = true;
  bool has_media = false;  // Segments are MPEG-TS around their text, and not the bare text.
  bool is_locked = false;  // Timestamps count from when play() was called, and not from each run's start.
  double first_timestamp = 0;
  std::optional<double> timestamp_reset;  // In a run's time: they begin again there, with or without a tag.
  double date_jump = 0;                   // At each discontinuity.
  double clock_error = 0;                 // In the dates of the runs that are played from now on.
  std::vector<std::string> refusals;

 private:
  using Lane = std::deque<std::function<void()>>;  // The first is open.

  static Duration span(double seconds) { return std::lround(seconds * 1000) * 1ms; }

  static std::string master_of(const std::vector<Script>& scripts) {
    std::set<std::string> groups;
    std::string text = "#EXTM3U\n";
    for (const Script& script : scripts) {
      if (script.name[0] == 'v') continue;
      const std::string_view type = script.name[0] == 'a' ? "AUDIO" : "SUBTITLES";
      groups.insert(fmt::format(",{0}=\"{0}\"", type));
      text += fmt::format("#EXT-X-MEDIA:TYPE={0},GROUP-ID=\"{0}\",NAME=\"{1}\",URI=\"{1}.m3u8\"\n", type,
                          script.name);
    }
    int bandwidth = 0;
    for (const Script& script : scripts) {
      if (script.name[0] != 'v') continue;
      text += fmt::format("#EXT-X-STREAM-INF:BANDWIDTH={}{}\n{}.m3u8\n", bandwidth += 1000,
                          fmt::join(groups, ""), script.name);
    }
    return text;
  }

  // Each length, and whether a discontinuity is before it.
  static std::vector<std::pair<double, bool>> cuts_of(const Script& script) {
    std::vector<std::pair<double, bool>> cuts;
    std::istringstream words(script.lengths);
    for (std::string word; words >> word;) {
      const bool breaks = word[0] == '|';
      const std::size_t star = word.find('*');
      const int count = star == std::string::npos ? 1 : std::stoi(word.substr(star + 1));
      for (int nth = 0; nth < count; ++nth)
        cuts.emplace_back(std::stod(word.substr(breaks ? 1 : 0)), breaks && nth == 0);
    }
    return cuts;
  }

  void schedule(const std::string& run, double from, const Script& script) {
    const auto cuts = cuts_of(script);
    const int target = std::max<int>(script.target, std::ceil(std::ranges::max(cuts).first));
    std::string text =
        fmt::format("#EXTM3U\n#EXT-X-TARGETDURATION:{}\n#EXT-X-MEDIA-SEQUENCE:{}\n", target, script.first);
    if (script.has_more) text += fmt::format("#{}\n", kMoreTag);
    double time = from + script.from;
    const std::string clock =
        run.find('.') == std::string::npos ? fmt::format("{}_", clock_reading(span(time))) : "";
    Duration jumped{};
    Lane* lane = script.awaits_replies ? &lanes_.emplace_back() : nullptr;
    for (int nth = 0; nth < std::ssize(cuts); ++nth) {
      const auto [length, breaks] = cuts[nth];
      if (nth == script.hole.first) time += script.hole.second;
      const std::string file = fmt::format("{}_{}{}.{}", script.name, clock, script.first + nth,
                                           script.name[0] == 's' ? "vtt"
                                           : script.is_packed    ? "aac"
                                                                 : "ts");
      std::string bytes = fmt::format("{}:{}:{:g}", run, script.name, time);
      if (has_media && script.name[0] != 's')
        bytes = in_media(script, bytes, is_locked ? time : time - from, length);
      if (breaks) text += "#EXT-X-DISCONTINUITY\n#EXT-X-CUE-OUT:30\n";
      if (script.gaps.contains(nth)) text += "#EXT-X-GAP\n";
      if (has_dates) {
        jumped += breaks ? span(date_jump) : 0s;
        const Duration date = 1h + span(time + clock_error) + jumped;
        text += fmt::format("#EXT-X-PROGRAM-DATE-TIME:{:%FT%T}.{:03}Z\n",
                            fmt::gmtime(std::time_t{1'799'996'400} + date / 1s), date / 1ms % 1000);
      }
      text += fmt::format("#EXTINF:{},\n{}\n", length, file);
      time += length;
      const bool is_held = time >= script.held.first && time < script.held.second;
      const double sent = is_held ? script.held.second + nth / 100.0 : time + script.delay;
      if (!script.lost.contains(nth) && !script.gaps.contains(nth)) send(sent, run, file, bytes, lane);
      send(sent + 0.005, run, script.name + ".m3u8", text, lane);
    }
  }

  std::string in_media(const Script& script, const std::string& text, double start, double length) {
    using segments::Codec;
    if (timestamp_reset && start >= *timestamp_reset) start -= *timestamp_reset;
    std::string bytes = (script.is_packed ? segments::packed_audio : segments::ts_segment)(
        {.codecs = {script.codec.value_or(script.name[0] == 'a' ? Codec::kAac : Codec::kH264)},
         .start = span(first_timestamp + start),
         .length = span(length),
         .payload = text});
    texts_[Digest::of(bytes)] = text;
    return bytes;
  }

  void send(double at, const std::string& run, const std::string& path, const std::string& body,
            Lane* lane = nullptr) {
    last_upload_ = std::max(last_upload_, world.elapsed() + span(at));
    const auto put = [=, this] {
      replies_.push_back(start_put(path, body, 0, "@" + run));
      replies_.back()->on_reply = [this, lane](const http::Response& response) {
        if (response.status >= 400) refusals.emplace_back(response.body.view());
        if (lane == nullptr) return;
        lane->pop_front();
        if (!lane->empty()) world.schedule(1ms, lane->front());
      };
    };
    world.schedule(span(at), [=] {
      if (lane != nullptr) lane->emplace_back(put);
      if (lane == nullptr || lane->size() == 1) put();
    });
  }

  std::string text_of(const timeline::Slot& slot) const {
    if (slot.kind == timeline::Slot::Kind::kGap) return "gap";
    return (texts_.contains(slot.object.digest) ? texts_ : publisher.contents).at(slot.object.digest);
  }

  timeline::TrackId id_of(std::string_view name) const {
    return publisher.ledger()
        .notes()
        .tables()
        .programs.at(channel + "/")
        .tracks.at(fmt::format("{}.m3u8", name))
        .id;
  }

  Duration last_upload_{};
  std::vector<std::shared_ptr<Reply>> replies_;
  std::deque<Lane> lanes_;
  std::map<Digest, std::string> texts_;
};

}  // namespace tidewave::ingest
