// Plays a rough packager's requests to three gateways, and judges the timeline and the replies by the truth.
// It shares no rule with ingest.
//
// It excuses a wrong listing only by showing a *twin*: the two uploads are of different processes, yet all
// that had come from them or between them could be one process's. It never excuses a segment that is listed
// twice, an untrue reply, a named run that keeps its contract, or anything without a network fault.
#pragma once

#include <set>

#include "support/ingest_rig.h"
#include "support/rough_packager.h"

namespace tidewave::rough {

struct Findings {
  std::set<std::string> wrong;
  std::set<std::string> twins;
  int prompt = 0;  // Segments that came whole within their own length.
  int unlisted = 0;
  int switches = 0;
  int rewinds = 0;  // Switches that repeat media.
  std::vector<Duration> waits;
};

class Broadcast {
 public:
  Broadcast(std::uint64_t seed, const Setting& setting, bool is_named)
      : setting_(setting), is_named_(is_named), packager_(seed, setting, is_named) {
    rig_.publisher.decides_twice = seed % 8 == 0;
    play();
    read_timeline();
    judge_rows();
    judge_replies();
    judge_losses();
    judge_ends();
  }

  std::string story() const {
    std::string text;
    for (const Request& each : packager_.requests) {
      const std::string what =
          each.file != nullptr
              ? each.file->bytes
              : fmt::format("{}@{} {}..{} tag {}{} -> {}", each.process->source, each.process->start / 1ms,
                            each.first, each.next() - 1, each.tag.value_or(-1), each.ended ? " END" : "",
                            replies_.contains(&each) ? replies_.at(&each).status : 0);
      text += fmt::format("{} sent {} latest {} o{} {} {}\n", each.came / 1ms, each.sent / 1ms,
                          each.latest / 1ms, each.origin, each.path, what);
    }
    for (const auto& [key, run] : rig_.publisher.ledger().notes().tables().runs)
      text += fmt::format("run {} '{}' {}..{}\n", run.id, run.source, (run.born - kStart) / 1ms,
                          (run.last - kStart) / 1ms);
    for (const auto& [key, feed] : rig_.publisher.ledger().notes().tables().feeds) {
      if (feed.shift != 0 || feed.own_numbers)
        text += fmt::format("run's feed {} shift {}{}\n", key, feed.shift, feed.own_numbers ? " apart" : "");
    }
    for (const Row& row : rows_) {
      text += row.breaks ? "|" : " ";
      for (const Slot& slot : row.slots)
        text += fmt::format(" {}[{}] at {}", slot.media->bytes, slot.init, slot.at / 1ms);
      text += "\n";
    }
    for (const End& end : ends_) text += fmt::format("end at {} after {} rows\n", end.at / 1ms, end.rows);
    return text;
  }

  Findings findings;

 private:
  static constexpr Duration kStart = 1min;  // Of the broadcast, in the rig's time.
  static constexpr Duration kStoring = 3ms;

  struct Reply {
    int status = 0;
    bool is_standby = false;
    Duration at{};
  };
  struct Slot {
    const Media* media = nullptr;
    std::string init;
    Duration at{};
  };
  struct Row {
    std::vector<Slot> slots;  // The tracks' own segments, the first to be published first.
    bool breaks = false;
  };
  struct End {
    Duration at{};
    std::size_t rows = 0;
  };
  // A connection as the origin's kernel reports it.
  struct Connection : http::ReplySink {
    void reply(std::uint64_t ticket, http::Response response) override { on_reply(ticket, response); }
    bool wants(std::uint64_t /*ticket*/) const override { return true; }
    http::SocketCounters socket_counters() const override { return counters; }

    http::SocketCounters counters;
    std::function<void(std::uint64_t, const http::Response&)> on_reply;
  };

  Duration now() const { return rig_.world.elapsed() - kStart; }
  Duration time_of(timeline::StreamClock clock) const { return rig_.publisher.real_time(clock) - kStart; }
  bool is_strict() const { return setting_.fault == Setting::Fault::kNone; }

  std::string root_of(const Process& process) const {
    if (!setting_.names_sources) return "/ingest/match/";
    return fmt::format("/ingest/match@{}{}/", process.source,
                       is_named_ ? fmt::format(".{}", process.start / 1ms) : "");
  }

  void play() {
    std::string master = "#EXTM3U\n";
    for (int track = 0; track < kTracks; ++track)
      master += fmt::format("#EXT-X-STREAM-INF:BANDWIDTH={}\nv{}.m3u8\n", track + 1, track);
    std::set<std::string> sources;
    for (const Process& process : packager_.processes) {
      if (sources.insert(process.source).second)
        rig_.send(http::Method::kPut, root_of(process) + "master.m3u8", master);
    }
    std::map<int, std::shared_ptr<Connection>> connections;
    const std::string bearer = fmt::format("Bearer {}", ingest::Rig::kToken);
    const std::vector<http::Header> headers{{"Authorization", bearer}};
    std::deque outages(packager_.faults.begin(), packager_.faults.end());
    if (setting_.fault != Setting::Fault::kOutage) outages.clear();
    for (const Request& request : packager_.requests) {
      for (; !outages.empty() && outages.front().second <= request.came; outages.pop_front()) {
        rig_.wait(std::max(outages.front().first + 2 * kStoring, now() + kStoring) - now());
        if (now() < outages.front().second) rig_.publisher.stand_still(outages.front().second - now());
      }
      rig_.wait(request.came - now());
      auto& connection = connections[request.connection];
      if (!connection) connection = std::make_shared<Connection>();
      connection->counters = {.input_age = now() - request.done,
                              .output_age = now() - request.opened,
                              .peer_closed = !request.is_connected};
      connection->on_reply = [this](std::uint64_t ticket, const http::Response& response) {
        replies_[&packager_.requests[ticket]] = {response.status, response.body.view().starts_with("standby"),
                                                 now()};
      };
      const std::string target = root_of(*request.process) + request.path;
      const Bytes body(request.file != nullptr ? request.file->bytes : packager_.playlist(request));
      rig_.gateways.at(request.origin)
          ->handle({http::Method::kPut, target, headers, body},
                   {connection, static_cast<std::uint64_t>(&request - packager_.requests.data())});
      if (request.file != nullptr) first_file_.try_emplace(request.file, &request);
      for (const Media* media : request.means) first_playlist_.try_emplace(media, &request);
    }
    rig_.wait(40s);
  }

  void read_timeline() {
    if (!rig_.publisher.failures.empty()) findings.wrong.insert("failed");
    std::map<std::string_view, const Media*> by_bytes;
    for (const Media& media : packager_.media) by_bytes[media.bytes] = &media;
    if (!rig_.has_event()) return;
    for (const auto& event : rig_.state().channel("match")->events) {
      timeline::Number first = event->frontier();
      for (const auto& track : event->tracks) {
        first = std::min(first, track->first);
        if (track->next != event->frontier()) findings.wrong.insert("uneven end");
      }
      for (timeline::Number number = first; number < event->frontier(); ++number) {
        Row& row = rows_.emplace_back(Row{.breaks = number == first});
        std::set<std::pair<std::uint32_t, std::uint64_t>> placements;
        for (std::size_t id = 0; id < event->tracks.size(); ++id) {
          if (!event->tracks[id]->has(number)) continue;
          const timeline::Slot& slot = event->tracks[id]->at(number);
          placements.emplace(slot.placement.family, slot.placement.discontinuity_sequence);
          row.breaks |= event->breaks_before(id, number);
          if (slot.kind != timeline::Slot::Kind::kSegment) continue;
          const auto& contents = rig_.publisher.contents;
          const std::string init =
              slot.decoding && slot.decoding->init ? contents.at(slot.decoding->init->digest) : "";
          row.slots.push_back({by_bytes.at(contents.at(slot.object.digest)), init, time_of(slot.added)});
        }
        if (placements.size() > 1) findings.wrong.insert("out of step");
        std::ranges::stable_sort(row.slots, {}, &Slot::at);
      }
      if (event->ended) ends_.push_back({time_of(*event->ended), rows_.size()});
    }
  }

  static bool are_fence(const Request& one, const Request& other) {
    if (one.file != nullptr)
      return other.file != nullptr && one.path == other.path && one.file->bytes != other.file->bytes;
    return one.path == other.path && one.origin == other.origin && one.latest < other.opened &&
           one.next() > other.next();
  }

  bool fit_one_process(const Request& one, const Request& other, Duration by) const {
    if (one.file->process == other.file->process) return false;
    const auto [from, to] = std::minmax(one.sent, other.sent);
    std::vector<const Request*> seen;
    for (const Request& each : packager_.requests) {
      const std::string& source = each.process->source;
      const bool is_between = each.sent >= from && each.sent <= to &&
                              (source == one.process->source || source == other.process->source);
      if (each.came + kStoring <= by &&
          (is_between || each.process == one.process || each.process == other.process))
        seen.push_back(&each);
    }
    return std::ranges::none_of(seen, [&](const Request* a) {
      return std::ranges::any_of(seen, [&](const Request* b) { return are_fence(*a, *b); });
    });
  }

  // With append_list, only a rendition's own discontinuity says where its run began.
  bool lacks_tag(const Request& file) const {
    const auto first = std::ranges::find_if(packager_.requests, [&](const Request& each) {
      return each.file == nullptr && each.process == file.process && each.track == file.track;
    });
    return packager_.numbers == Packager::Numbers::kAppend &&
           (first == packager_.requests.end() || !first->tag);
  }

  void blame(const std::string& what, Duration by, const Request& one, const Request& other) {
    const bool may_be_twins =
        !is_named_ || one.file->process->parent != nullptr || other.file->process->parent != nullptr;
    const bool is_excused = !is_strict() && ((may_be_twins && fit_one_process(one, other, by)) ||
                                             (what != "wrong init" && (lacks_tag(one) || lacks_tag(other))));
    (is_excused ? findings.twins : findings.wrong).insert(what);
  }

  void judge_slot(const Slot& slot, const Media& lead) {
    const Media& media = *slot.media;
    const Request& file = *first_file_.at(&media);
    if (!published_.try_emplace(&media, slot.at).second) findings.wrong.insert("twice");
    if (media.process->root() != lead.process->root() || media.index != lead.index)
      blame("misaligned", slot.at, *first_file_.at(&lead), file);
    if (slot.init == (media.init == nullptr ? "" : media.init->bytes)) return;
    const Request* used = nullptr;
    for (const Request& each : packager_.requests) {
      if (each.file != nullptr && each.file->bytes == slot.init && each.came <= slot.at) used = &each;
    }
    blame("wrong init", slot.at, used == nullptr ? file : *used, file);
  }

  void judge_rows() {
    std::map<std::string, const Media*> last_of;  // By source.
    for (const Row& row : rows_) {
      if (row.slots.empty()) {
        findings.wrong.insert("empty row");
        continue;
      }
      const Media& lead = *row.slots.front().media;
      const Duration at = row.slots.front().at;
      for (const Slot& slot : row.slots) judge_slot(slot, lead);
      const Media* last = std::exchange(last_of[lead.process->source], &lead);
      if (last != nullptr && last->cut > lead.cut - kSegment / 2)
        blame("out of order", at, *first_file_.at(last), *first_file_.at(&lead));
      const Media* before = std::exchange(last_lead_, &lead);
      if (before == nullptr) continue;
      const bool is_seamless =
          before->process->root() == lead.process->root() && before->index + 1 == lead.index;
      if (!is_seamless && !row.breaks)
        blame("no discontinuity", at, *first_file_.at(before), *first_file_.at(&lead));
      if (is_seamless && row.breaks && is_strict()) findings.wrong.insert("needless discontinuity");
      if (before->process->source == lead.process->source) continue;
      ++findings.switches;
      findings.rewinds +=
          lead.cut < before->cut ? 1 : 0;  // A source that lags cannot be told from one that does not.
      const auto playlist = first_playlist_.find(&lead);
      if (playlist != first_playlist_.end() && playlist->second->latest < before->cut - kSegment)
        findings.wrong.insert("stale switch");
    }
  }

  void judge_replies() {
    for (const Request& playlist : packager_.requests) {
      const Reply reply = replies_[&playlist];
      if (reply.status == 0 || (playlist.file != nullptr && reply.status != 200))
        findings.wrong.insert("no reply");
      if (playlist.file != nullptr || reply.is_standby) continue;
      const auto has_come = [&](const Media* media) {
        return first_file_.contains(media) || media->process != playlist.process;
      };
      if (reply.status / 100 != 2) {
        if (is_strict() && std::ranges::all_of(playlist.means, has_come)) findings.wrong.insert("refused");
        continue;
      }
      for (const Media* media : playlist.means) {
        const auto file = first_file_.find(media);
        if (media->process->root() != playlist.process) continue;
        const bool came_before =
            file != first_file_.end() &&
            file->second->came + (file->second->origin == playlist.origin ? 0s : kStoring) < playlist.came;
        // Until a diverged copy's own bytes come, nothing tells whether they are the published ones.
        const bool is_vouched_for = came_before || (reply.status == 200 && media->process->parent == nullptr);
        if (is_vouched_for && !(published_.contains(media) && published_.at(media) <= reply.at))
          findings.wrong.insert(fmt::format("untrue {} for {} at {}", came_before ? "reply" : "200",
                                            media->bytes, playlist.came / 1ms));
      }
    }
  }

  template <class Map>
  static Duration came(const Map& requests, const Media* media) {
    const auto found = requests.find(media);
    return found == requests.end() ? kNever : found->second->came;
  }

  void judge_losses() {
    for (const auto& [media, file] : first_file_) {
      const Duration whole = std::max({file->came, came(first_playlist_, media),
                                       media->init == nullptr ? 0s : came(first_file_, media->init)});
      if (media->index < 0 || media->process->parent != nullptr || whole >= media->cut + kSegment) continue;
      const bool is_published = published_.contains(media);
      if (media->process->is_last && media->index + 1 == media->process->count && !is_published &&
          !setting_.diverges)
        findings.wrong.insert("never recovered");
      if (setting_.has_backup && !is_published) continue;
      ++findings.prompt;
      if (is_published) findings.waits.push_back(published_.at(media) - whole);
      findings.unlisted += is_published ? 0 : 1;
      if (!is_published && (is_strict() || (is_named_ && !setting_.diverges))) findings.wrong.insert("lost");
    }
  }

  // An end needs a marker that is 3 s old, from no earlier process than the last row's.
  void judge_end(const End& end) {
    if (rows_.at(end.rows - 1).slots.empty()) return;
    const Process& last = *rows_.at(end.rows - 1).slots.front().media->process;
    const Process* ender = nullptr;
    for (const Request& each : packager_.requests) {
      const Process& process = *each.process;
      if (each.ended && each.came <= end.at - 2999ms && process.death > last.start &&
          (process.source != last.source || process.start >= last.start))
        ender = &process;
    }
    const auto has_resumed = [&](const Request& each) {
      return each.process->start > ender->start && each.came + kStoring < end.at && each.came > end.at - 3s;
    };
    if (ender == nullptr) {
      findings.wrong.insert("false end");
    } else if (is_strict() && std::ranges::any_of(packager_.requests, has_resumed)) {
      findings.wrong.insert("early end");
    }
  }

  // The last end shows in time.
  void judge_ends() {
    for (const End& end : ends_) judge_end(end);
    const auto last = std::ranges::find_if(
        packager_.requests, [](const Request& each) { return each.ended && each.process->is_last; });
    if (last == packager_.requests.end() || last_lead_ == nullptr ||
        last_lead_->process->source != last->process->source)
      return;
    Duration news = last->came;
    for (const Process& process : packager_.processes)
      news = std::max(news, process.is_last ? 0s : process.death);
    if (!ends_.empty() && ends_.back().at <= news + 3200ms && ends_.back().rows == rows_.size()) return;
    // The twin: a file was sent after every playlist that had come, as a restarted packager's first one is.
    std::array<Duration, 2> sent{};
    for (const Request& each : packager_.requests) {
      Duration& newest = sent.at(each.file == nullptr ? 0 : 1);
      if (each.came <= news + 3s) newest = std::max(newest, each.sent);
    }
    (!is_named_ && !is_strict() && sent[1] > sent[0] ? findings.twins : findings.wrong).insert("late end");
  }

  const Setting setting_;
  const bool is_named_;
  const Packager packager_;
  ingest::Rig rig_;
  std::map<const Request*, Reply> replies_;
  std::map<const Media*, const Request*> first_file_;
  std::map<const Media*, const Request*> first_playlist_;
  std::map<const Media*, Duration> published_;
  std::vector<Row> rows_;
  std::vector<End> ends_;
  const Media* last_lead_ = nullptr;
};

}  // namespace tidewave::rough
