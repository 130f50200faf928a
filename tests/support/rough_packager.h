// A packager with random habits and random trouble, which keeps a record of what it made and was told.
//
// It sends to one origin, to any for each request, or to all three. It restarts, with or without an end
// marker and perhaps at every segment. Requests are lost, overtaken, frozen with their origin, and retried.
#pragma once

#include <deque>
#include <set>

#include "ingest/limits.h"
#include "support/ingest_rig.h"

namespace tidewave::ingest {

class RoughPackager {
 public:
  static constexpr int kRenditions = 3;
  static constexpr int kSteps = 65;
  static constexpr Duration kSegmentTime = 2s;

  struct Segment {
    static constexpr Duration kNever = Duration::max();

    std::string content() const { return fmt::format("{}:{}", rendition, step); }
    int sequence() const { return step - run; }
    std::string path() const { return fmt::format("{}-{}.ts", rendition + 1, sequence()); }
    std::string init() const { return fmt::format("init {}:{}", rendition, run); }
    Duration came() const { return std::max(stored, announced); }

    int rendition = 0;
    int step = 0;  // Counts on through restarts.
    int run = 0;   // The step at which its run began.
    Duration made{};
    Duration stored = kNever;     // When its upload was first acknowledged.
    Duration announced = kNever;  // When its own playlist first reached an origin.
    // The step at which its bytes first came, if that was in a later run that had about reached its name.
    std::optional<int> strayed_at;
    std::set<OriginIndex> received_by;
    bool listed = false;    // Some playlist that lists it has reached an origin.
    bool promised = false;  // A reply has said that it is published.
    bool refused = false;   // Its own playlist was refused, for its name.
    bool reported = false;  // Some playlist that lists its name was refused after it came.
  };

  // With the last two the packager always retries, and has another init segment for each run.
  enum class Outage : std::uint8_t {
    kFreeze,   // The weak origin takes its requests when it wakes.
    kBadLink,  // Its link loses requests and replies, or delivers them long after it has healed.
    kStall,    // No origin can be reached, and the packager keeps its backlog through restarts.
  };

  RoughPackager(Rig& rig, Outage outage) : rig_(rig), dice_(rig.world), outage_(outage) {}

  void run() {
    std::string master = "#EXTM3U\n";
    for (int at = 0; at < kRenditions; ++at)
      master += fmt::format("#EXT-X-STREAM-INF:BANDWIDTH={0}00\n{0}-.m3u8\n", at + 1);
    rig_.put("master.m3u8", master);
    for (; step_ < kSteps; ++step_) {
      rig_.wait(kSegmentTime);
      if (is_troubled()) stir();
      if (step_ == runs.back()) run_began_ = now();
      for (int rendition = 0; rendition < kRenditions; ++rendition) cut(rendition);
    }
    rig_.wait(30s);
  }

  bool has_inits() const { return outage_ != Outage::kFreeze; }
  bool is_reliable() const { return !lossy_ && !tee_ && !retries_; }

  // Whether its requests can fit two histories. If not, nothing is excused.
  bool may_confuse() const { return retries_ || (crash_loops_ && (lossy_ || (roams_ && overtakes_))); }

  std::string habits() const {
    return fmt::format(
        "tee {}, roams {}, crash loops {}, lossy {}, overtakes {}, retries {}, dated {}, window {}, runs {}",
        tee_, roams_, crash_loops_, lossy_, overtakes_, retries_, dated_, window_, fmt::join(runs, " "));
  }

  std::map<std::string, Segment> segments;  // By content.
  std::vector<int> runs{0};
  std::size_t ends = 0;
  std::string trace;

 private:
  static constexpr int kTroubledSteps = 40;
  static constexpr int kShortestRun = 6;  // Unless it is in a crash loop.
  static constexpr Duration kTimeout = 1500ms;

  struct Request {
    std::string path;
    std::string body;
    std::string name;  // For the trace.
    Segment* uploads = nullptr;
    Segment* announces = nullptr;
    std::vector<Segment*> lists;
    Duration not_before{};
  };

  struct Vouched {
    Segment* segment = nullptr;
    bool is_new = false;  // It is the playlist's newest, or it came in time and no other has listed it.
  };

  // One rendition's requests to one origin, or to any. They keep their order.
  struct Lane {
    OriginIndex origin = 0;
    std::deque<Request> queue;
    bool busy = false;
    int life = 0;
  };

  Duration now() const { return rig_.world.elapsed(); }
  bool is_troubled() const { return step_ < kTroubledSteps; }

  void stir() {
    if (step_ >= runs.back() + (crash_loops_ ? 1 : kShortestRun) && dice_.chance(crash_loops_ ? 0.3 : 0.1))
      restart();
    if (dice_.chance(0.1)) sole_origin_ = dice_.below(kOrigins);
    if (dice_.chance(0.1)) rig_.publisher.reload();
    if (!rig_.publisher.facts.empty() && dice_.chance(0.3)) {
      const Fact again = rig_.publisher.facts[dice_.below(rig_.publisher.facts.size())];
      rig_.publisher.commit({&again, 1});
    }
    // One origin at a time is down, frozen or behind.
    if (!dice_.chance(0.15)) return;
    switch (dice_.below(3)) {
      case 0:
        down_until_ = step_ + 1 + static_cast<int>(dice_.below(6));
        break;
      case 1:
        if (tee_ || retries_) frozen_until_ = std::max(frozen_until_, now() + dice_.between(0s, 15s));
        break;
      default:
        if (tee_) lag_ = dice_.between(0s, 15s);
    }
  }

  void restart() {
    const bool marks_end = dice_.chance(0.3);
    if (step_ < runs.back() + kShortestRun && outage_ != Outage::kStall) drop_backlog();
    for (int rendition = 0; marks_end && rendition < kRenditions; ++rendition) {
      Request end = listing(rendition, step_ - 1, "#EXT-X-ENDLIST\n");
      end.name = fmt::format("end of {} #-1", end.path);
      enqueue(rendition, {end});
    }
    ends += marks_end ? 1 : 0;
    runs.push_back(step_);
    if (dice_.chance(0.5)) rig_.wait(dice_.between(0s, marks_end ? 8s : 4s));
  }

  // What a packager had not yet sent is lost in its crash. What it had sent may still arrive.
  void drop_backlog() {
    for (const OriginIndex origin : kEveryOrigin) {
      for (Lane& lane : lanes_[origin]) {
        if (lane.busy && !(tee_ && origin == weak_origin_)) lane = {.life = lane.life + 1};
      }
    }
  }

  Request listing(int rendition, int last, std::string_view tail = "") {
    Encoder encoder{.name = fmt::format("{}-", rendition + 1), .window = window_};
    if (has_inits()) encoder.head = fmt::format("#EXT-X-MAP:URI=\"{}.mp4\"\n", rendition);
    Request request{.path = encoder.path()};
    for (int step = std::max(runs.back(), last + 1 - window_); step <= last; ++step) {
      const Segment* segment = request.lists.emplace_back(&segments.at(Segment{rendition, step}.content()));
      const auto seconds = (run_began_ + segment->sequence() * kSegmentTime) / 1s;
      if (!dated_) continue;
      encoder.tags[segment->sequence()] =
          fmt::format("#EXT-X-PROGRAM-DATE-TIME:2027-01-04T21:{:02}:{:02}Z", seconds / 60, seconds % 60);
    }
    request.body = encoder.playlist(last - runs.back(), tail);
    return request;
  }

  void cut(int rendition) {
    const Segment made{rendition, step_, runs.back(), now()};
    Segment& segment = segments[made.content()] = made;
    const std::string name = fmt::format("{} #{}", segment.content(), segment.sequence());
    if (has_inits() && segment.sequence() == 0)
      enqueue(rendition, {{fmt::format("{}.mp4", rendition), segment.init(), segment.init()}}, false);
    Request playlist = listing(rendition, step_);
    playlist.name = "list of " + name;
    playlist.announces = &segment;
    enqueue(rendition, {{segment.path(), segment.content(), name, &segment}, playlist});
  }

  void enqueue(int rendition, const std::vector<Request>& requests, bool may_be_lost = true) {
    for (const OriginIndex origin : kEveryOrigin) {
      if (!tee_ && origin > 0) break;
      const bool is_weak = tee_ && origin == weak_origin_;
      if (is_weak && step_ < down_until_) continue;
      std::vector<Request> sent = requests;
      std::erase_if(
          sent, [&](const Request&) { return may_be_lost && is_troubled() && lossy_ && dice_.chance(0.05); });
      if (overtakes_ && dice_.chance(0.5)) std::ranges::reverse(sent);
      Lane& lane = lanes_[origin][rendition];
      lane.origin = origin;
      for (Request& request : sent) {
        request.not_before = now() + (is_weak ? lag_ : 0s);
        lane.queue.push_back(std::move(request));
      }
      if (!lane.busy) send_next(lane);
    }
  }

  void send_next(Lane& lane) {
    lane.busy = !lane.queue.empty();
    if (!lane.busy) return;
    const Duration wait =
        std::max(Duration(), lane.queue.front().not_before - now()) + dice_.between(5ms, 60ms);
    rig_.world.schedule(wait, [this, &lane, life = lane.life] {
      if (life == lane.life) send(lane);
    });
  }

  // None: the request is lost.
  std::optional<Duration> delay_in_outage() {
    if (outage_ == Outage::kStall && dice_.chance(0.7)) return std::nullopt;
    if (outage_ != Outage::kBadLink) return frozen_until_ - now() + dice_.between(0ms, 50ms);
    if (dice_.chance(0.4)) return 0s;
    if (dice_.chance(0.7)) return std::nullopt;
    return frozen_until_ - now() + dice_.between(0s, 6s);
  }

  // A packager that retries waits for each reply. A request that has timed out still arrives, much later.
  void send(Lane& lane) {
    const OriginIndex any = roams_ ? dice_.below(kOrigins) : sole_origin_;
    const OriginIndex origin = tee_ ? lane.origin : any;
    const bool is_frozen = (origin == weak_origin_ || outage_ == Outage::kStall) && frozen_until_ > now();
    const auto is_over = std::make_shared<bool>(false);
    const auto ends_now = [&lane, is_over, life = lane.life] {
      return !std::exchange(*is_over, true) && life == lane.life;
    };
    const auto go_on = [=, this, &lane] {
      if (!ends_now()) return;
      lane.queue.pop_front();
      send_next(lane);
    };
    const bool is_unheard = is_frozen && outage_ == Outage::kBadLink;
    if (const auto delay = is_frozen ? delay_in_outage() : 0s) {
      rig_.world.schedule(*delay, [=, this, request = lane.queue.front()] {
        rig_.next_is_abandoned = *is_over;
        deliver(request, origin, *is_over || is_unheard, [=] {
          if (!is_unheard) go_on();
        });
        if (!retries_) go_on();
      });
    }
    if (!retries_) return;
    rig_.world.schedule(kTimeout, [=, this, &lane] {
      if (!ends_now()) return;
      if (origin == sole_origin_) sole_origin_ = (origin + 1) % kOrigins;
      send_next(lane);
    });
  }

  void note_upload(Segment& segment, OriginIndex origin) {
    const bool is_first = segment.received_by.empty();
    segment.received_by.insert(origin);
    if (!is_first) return;
    last_under_[segment.path()] = &segment;
    if (segment.run != runs.back() && segment.sequence() <= step_ - runs.back() + 2)
      segment.strayed_at = step_;
  }

  // The segments that a 2xx for this playlist says are published: all that have come, or with copies, come to
  // that origin. A refusal need not be repeated for an older one, and a name that has new bytes soon means
  // only those.
  std::vector<Vouched> vouched_for(const Request& request, OriginIndex origin) {
    std::vector<Vouched> vouched;
    for (Segment* segment : request.lists) {
      const Segment* namesake = std::exchange(last_listed_[segment->path()], segment);
      const bool is_new_name = namesake == nullptr || !namesake->received_by.empty();
      const bool is_first = !std::exchange(segment->listed, true) && is_new_name &&
                            segment->stored < segment->made + kSegmentTime;
      const bool has_just_come = segment->stored <= now() && now() < segment->stored + kSegmentTime;
      const bool is_meant = tee_ ? segment->received_by.contains(origin)
                                 : last_under_[segment->path()] == segment || has_just_come;
      if (is_meant) vouched.push_back({segment, is_first || segment == request.announces});
    }
    return vouched;
  }

  void note_refusal(const Request& request, std::string_view cause, bool is_stale) {
    for (auto& [content, segment] : segments) {
      segment.reported |= !segment.received_by.empty() &&
                          std::ranges::count(request.lists, segment.path(), &Segment::path) > 0;
    }
    const auto is_cause = [&](const Segment* segment) { return cause.starts_with(segment->path()); };
    const auto named = std::ranges::find_if(request.lists, is_cause);
    if (request.announces != nullptr && !is_stale && !tee_ &&
        (named == request.lists.end() || *named == request.announces))
      request.announces->refused = true;
  }

  void deliver(const Request& request, OriginIndex origin, bool is_stale,
               const std::function<void()>& answered) {
    trace += fmt::format("\n{:7.3f} at {}: {}{}", to_seconds(now()), origin, request.name,
                         is_stale ? " (stale)" : "");
    if (request.announces != nullptr)
      request.announces->announced = std::min(request.announces->announced, now());
    if (request.uploads != nullptr) note_upload(*request.uploads, origin);
    rig_.start_put(request.path, request.body, origin)->on_reply =
        [=, this, vouched = vouched_for(request, origin)](const http::Response& reply) {
          if (request.uploads != nullptr) {
            request.uploads->stored = std::min(request.uploads->stored, now());
          } else {
            trace += fmt::format(" [{} {} at {:.3f}]", request.name, reply.status, to_seconds(now()));
          }
          for (const auto& [segment, is_new] : vouched)
            segment->promised |= !is_stale && reply.status / 100 == 2 && (is_new || !segment->reported);
          if (reply.status / 100 == 4) note_refusal(request, reply.body.view(), is_stale);
          answered();
        };
  }

  Rig& rig_;
  sim::World& dice_;
  const Outage outage_;
  const bool tee_ = dice_.chance(0.4);
  const bool roams_ = !tee_ && dice_.chance(0.5);  // Each request goes to any origin.
  const bool crash_loops_ = dice_.chance(0.5);
  const bool lossy_ = dice_.chance(0.5);
  const bool overtakes_ = dice_.chance(0.5);
  const bool retries_ = dice_.chance(0.5) || outage_ != Outage::kFreeze;
  const bool dated_ = dice_.chance(0.5);
  const int window_ = 3 + static_cast<int>(dice_.below(4));
  const OriginIndex weak_origin_ = dice_.below(kOrigins);
  int down_until_ = 0;
  Duration frozen_until_{};
  Duration lag_{};
  OriginIndex sole_origin_ = 0;
  std::array<std::array<Lane, kRenditions>, kOrigins> lanes_;
  int step_ = 0;
  Duration run_began_{};
  std::map<std::string, const Segment*> last_under_;
  std::map<std::string, const Segment*> last_listed_;
};

}  // namespace tidewave::ingest
