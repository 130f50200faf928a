#include "sim/packager.h"

#include <fmt/core.h>

#include <algorithm>

#include "ingest/paths.h"
#include "support/packager_playlist.h"

namespace tidewave::sim {
namespace {

constexpr Duration kSegmentLength = 2s;
constexpr std::size_t kListed = 6;
constexpr Duration kTimeout = 1200ms;
constexpr Duration kStartUp = 200ms;
constexpr Duration kLongestPause = 1s;
constexpr Duration kOriginsWait = 2500ms;  // For a segment that holds up a playlist.

std::string master_playlist() {
  std::string text = "#EXTM3U\n";
  for (std::size_t rendition = 0; rendition < kRenditions; ++rendition) {
    text += fmt::format("#EXT-X-STREAM-INF:BANDWIDTH={}00000\nv{}.m3u8\n", rendition + 1, rendition);
  }
  return text;
}

}  // namespace

Packager::Packager(Tree& tree, Judge& judge, Mode mode, Habits habits)
    : tree_(tree),
      judge_(judge),
      host_(tree.world().add_host("packager")),
      mode_(mode),
      restarts_at_once_(habits.restarts_at_once),
      headers_(habits.says_sent_to_all ? fmt::format("{}: all\r\n", ingest::kSentToHeader) : ""),
      names_runs_(tree.world().chance(0.5) && habits.may_name_runs) {
  host_.token = kIngestToken;
  const std::size_t first = tree.world().below(kOrigins);
  for (std::size_t copy = 0; copy < (mode == Mode::kEveryOrigin ? kOrigins : 1); ++copy) {
    for (std::size_t rendition = 0; rendition < kRenditions; ++rendition) {
      lanes_.push_back({rendition, (first + copy) % kOrigins});
    }
  }
  make_segments();
}

bool Packager::idle() const {
  return std::ranges::all_of(lanes_, [](const Lane& lane) { return lane.queue.empty(); });
}

void Packager::make_segments() {
  // A real process takes its queue with it. This one dies once nothing is queued, so that every segment can
  // be checked. The next needs a moment to start, and a segment's time to make one.
  if (restart_due_ && idle()) {
    judge_.note("the packager restarts");
    restart_due_ = false;
    count_ = 0;
    ++starts_;
    late_.clear();
    if (restarts_at_once_) return make_segments();
    timer_ =
        host_.after(std::max(Duration(), busy_until_ + kStartUp + kSegmentLength - tree_.world().elapsed()),
                    [this] { make_segments(); });
    return;
  }
  finished_ = finish_due_;
  if (!finished_) timer_ = host_.after(kSegmentLength, [this] { make_segments(); });
  if (count_++ == 0) began_ = tree_.world().elapsed();
  for (std::size_t rendition = 0; rendition < kRenditions; ++rendition) {
    Upload& upload =
        judge_.made(rendition, serial_,
                    fmt::format("<rendition {}, segment {}, {:x}>", rendition, serial_, host_.random()));
    for (Lane& lane : lanes_) {
      if (lane.rendition != rendition) continue;
      const auto backlog = lane.behind ? std::ssize(lane.queue) : 0;
      if (count_ == 1 && rendition == 0) lane.queue.push_back({"master.m3u8", Bytes(master_playlist())});
      lane.queue.push_back({file_name(rendition, count_ - 1), Bytes(upload.content), &upload});
      lane.queue.push_back(
          {fmt::format("v{}.m3u8", rendition), Bytes(playlist(rendition)), nullptr, &upload, backlog});
      if (!lane.pending) send_next(lane);
    }
  }
  ++serial_;
}

std::string Packager::file_name(std::size_t rendition, std::size_t number) const {
  return names_runs_ ? fmt::format("v{}_{}.ts", rendition, number)
                     : fmt::format("v{}_{}_{}.ts", rendition, clock_reading(began_), number);
}

std::string Packager::playlist(std::size_t rendition) const {
  const PackagerPlaylist playlist{
      .first = static_cast<int>(count_ - std::min(count_, kListed)),
      .next = static_cast<int>(count_),
      .duration = "2.0",
      .file = [&](int number) { return file_name(rendition, number); },
      .tags = [&](int number) { return names_runs_ ? "" : date_tag(began_ + number * kSegmentLength); },
      .ended = finished_};
  return playlist.text();
}

void Packager::send_next(Lane& lane) {
  lane.pending = nullptr;
  if (lane.queue.empty()) return;
  if (mode_ == Mode::kAnyOrigin) lane.origin = tree_.world().below(kOrigins);
  const Put& put = lane.queue.front();
  const std::string label = names_runs_ ? fmt::format("@main.{}", starts_) : "@main";
  Call call{http::Method::kPut, fmt::format("/ingest/{}{}/{}", kChannel, label, put.path), headers_, put.body,
            kTimeout};
  lane.pending = host_.send(
      {origin_name(lane.origin), kIngestPort}, std::move(call),
      [this, &lane, sent = tree_.world().elapsed()](const auto& reply) { on_reply(lane, sent, reply); });
}

void Packager::on_reply(Lane& lane, Duration sent, const Result<http::Response>& reply) {
  const Put& put = lane.queue.front();
  const Duration now = tree_.world().elapsed();
  const std::string origin = origin_name(lane.origin);
  if (!judge_.health.calm_since(origin, sent)) {
    lane.troubled = now;
    lane.behind = true;
  }
  if (!reply || (reply->status / 100 != 2 && !is_for_earlier_segment(put, *reply))) {
    judge_.note(fmt::format("{} did not take {}: {}", origin, put.path,
                            reply ? reply->body.view() : reply.error().message));
    if (reply && reply->status / 100 == 4) return give_up(lane, *reply);
    if (mode_ != Mode::kEveryOrigin) lane.origin = (lane.origin + 1) % kOrigins;
    lane.pending = host_.after(50ms, [this, &lane] { send_next(lane); });
    return;
  }
  judge_.note(fmt::format("{} took {} in {:.3f} s", origin, put.path, to_seconds(now - sent)));
  if (put.stores != nullptr) check_copies(*put.stores);
  if (put.publishes != nullptr && !put.publishes->published) {
    put.publishes->published = now;
    check_delay(lane, *put.publishes);
  }
  advance(lane);
}

// Every playlist that lists a late segment is refused for it. Its own newest segment is published all the
// same.
bool Packager::is_for_earlier_segment(const Put& put, const http::Response& reply) const {
  return reply.status == 409 && std::ranges::any_of(late_, [&](const auto& late) {
           return late.second != put.publishes &&
                  reply.body.view().starts_with(late.first + " came too late");
         });
}

void Packager::advance(Lane& lane) {
  if (lane.queue.front().publishes != nullptr) lane.advanced = tree_.world().elapsed();
  lane.queue.pop_front();
  busy_until_ = tree_.world().elapsed();
  if (lane.queue.empty()) lane.behind = false;
  send_next(lane);
}

// The stream clock follows the fastest origin's.
Duration Packager::origins_wait() const {
  double fastest = 0;
  for (std::size_t origin = 0; origin < kOrigins; ++origin)
    fastest = std::max(fastest, tree_.host(origin_name(origin)).clock_rate);
  return from_seconds(to_seconds(kOriginsWait) / fastest);
}

// A segment that faults held up for seconds may come too late. Nothing else that this packager sends is
// wrong.
void Packager::give_up(Lane& lane, const http::Response& refusal) {
  Upload* upload = lane.queue.front().publishes;
  const bool says_late =
      refusal.status == 409 && refusal.body.view().find("too late") != std::string_view::npos;
  if (!says_late || upload == nullptr || upload->published || had_a_healthy_way(*upload) ||
      tree_.world().elapsed() - upload->made < origins_wait()) {
    return judge_.violation("upload refused", std::string(refusal.body.view()));
  }
  upload->refused = true;
  late_[std::string(refusal.body.view().substr(0, refusal.body.view().find(' ')))] = upload;
  advance(lane);
}

// The time spent on a faulty origin is the packager's own loss.
bool Packager::healthy_since(const Lane& lane, const Upload& upload, Duration time) const {
  return lane.rendition == upload.rendition && judge_.health.calm_since(kTree, upload.made) &&
         lane.troubled < time && judge_.health.calm_since(origin_name(lane.origin), time);
}

bool Packager::had_a_healthy_way(const Upload& upload) const {
  return std::ranges::any_of(lanes_,
                             [&](const Lane& lane) { return healthy_since(lane, upload, upload.made); });
}

void Packager::check_copies(const Upload& upload) {
  std::size_t copies = 0;
  for (std::size_t origin = 0; origin < kOrigins; ++origin) {
    const bool excused = !judge_.health.calm_since(disk_name(origin), upload.made);
    copies += excused || tree_.host(origin_name(origin)).disk().has_synced(upload.content) ? 1 : 0;
  }
  if (copies < 2)
    judge_.violation("one copy", fmt::format("{} was acknowledged with {} synced", upload.content, copies));
}

// A segment is timed from when it was made, and again from when its turn came. The backlog that a faulty
// origin has left in the packager gets the time that it takes with no fault, and no more.
void Packager::check_delay(const Lane& publisher, const Upload& upload) {
  // An upload, of two round trips and two syncs, takes this long with no fault. A segment needs up to three.
  const Duration usual = 6 * (tree_.world().usual_link.delay + tree_.world().usual_link.jitter);
  const auto check = [&](const Lane& lane, Duration from, std::ptrdiff_t backlog) {
    const Duration delay = *upload.published - from;
    if (delay > kLongestPause + (3 + backlog) * usual && healthy_since(lane, upload, from)) {
      judge_.violation("publishing paused",
                       fmt::format("{} took {:.3f} s", upload.content, to_seconds(delay)));
    }
  };
  for (const Lane& lane : lanes_) {
    const auto put = std::ranges::find(lane.queue, &upload, &Put::publishes);
    check(lane, upload.made, put == lane.queue.end() ? 0 : put->backlog);
  }
  check(publisher, std::max(upload.made, publisher.advanced), 0);
}

}  // namespace tidewave::sim
