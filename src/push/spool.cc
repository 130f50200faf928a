#include "push/spool.h"

#include <algorithm>

#include "base/text.h"
#include "ingest/paths.h"

namespace tidewave::push {
namespace {

using Kind = Upload::Kind;

constexpr Duration kRetryPause = 250ms;
// Longer than an origin holds any reply. A body gets as much more as it takes at kSlowestRate.
constexpr Duration kTimeout = 15s;
constexpr double kSlowestRate = 128 << 10;  // Bytes a second.
// An origin may hold a playlist's reply for seconds, until other renditions have come. Its queue goes on.
constexpr Duration kPlaylistWait = 500ms;
// Behind a playlist that is held, the next waits no longer than its new segments last, or a burst of short
// ones would hold the other renditions up. This bounds the calls that are open at once.
constexpr Duration kShortestPlaylistWait = 25ms;
// What one origin has accepted is on two disks, and known to all. So another is offered it only this long,
constexpr Duration kCopyTime = 10s;
// and the exit waits only this long for it.
constexpr Duration kCopyTimeAtExit = 2s;
// An encoder that has listed nothing for so long is not about to finish its other renditions.
constexpr Duration kEncoderSilence = 10s;
// An origin that answers within this time has no backlog, and a link with room to spare.
constexpr Duration kPrompt = 500ms;

bool is_temporary(const http::Response& reply) {
  const int status = reply.status;
  return (status >= 500 && reply.header(ingest::kInLineHeader).empty()) || status == 408 || status == 429;
}

// One line, which is safe for a terminal.
std::string reason_of(const Result<http::Response>& reply) {
  if (!reply) return reply.error().message;
  std::string_view body = reply->body.view();
  std::string line(trim(take_until(body, '\n')).substr(0, 1000));
  std::erase_if(line, [](unsigned char c) { return c < ' ' || c > '~'; });
  return fmt::format("{} {}", reply->status, line);
}

}  // namespace

Spool::Spool(Scheduler& scheduler, std::vector<Destination> origins, std::string stream, Report report)
    : scheduler_(scheduler),
      origins_(std::move(origins)),
      stream_(std::move(stream)),
      report_(std::move(report)) {}

void Spool::resume(Backlog& backlog) {
  backlog_ = &backlog;
  const std::map<std::uint64_t, KeptUpload> all = backlog.load();
  // The clock may have been set back.
  WallTime now = scheduler_.wall_time();
  for (const auto& [serial, kept] : all) now = std::max(now, kept.added);
  Instant added = Instant::min();
  std::size_t expired = 0;
  for (const auto& [serial, kept] : all) {
    last_serial_ = serial;
    added = std::max(added, scheduler_.now() - (now - kept.added));
    if (added + kSpoolTime <= scheduler_.now()) {
      backlog.drop(serial);
      ++expired;
      continue;
    }
    runs_.resume(kept.run, kept.is_numbered);
    enqueue(kept.run, kept.playlist,
            {{kept.kind, kept.file, kept.needs, nullptr, kept.first, kept.end}, added, serial});
    // A playlist's newest segment is not kept if an origin had accepted its file.
    if (kept.end > kept.first)
      queues_[{kept.run, kept.playlist}].unsettled.insert(
          {kept.end - 1, {kept.playlist, Loss::kNotConfirmed}});
  }
  if (!all.empty())
    report_(fmt::format(
        "An earlier push has left {} uploads. {} are over {} minutes old and dropped, and the rest go first.",
        all.size(), expired, kSpoolTime / 1min));
}

std::uint64_t Spool::begin_run() {
  expect_no_more();
  return runs_.begin();
}

void Spool::follow_earlier_runs() {
  runs_.ask(stream_, std::bind_front(&Spool::must_retry, this), [this] {
    for (const auto& [key, queue] : queues_) {
      for (const Item& item : queue.items) keep(key.first, key.second, item);
    }
    advance();
  });
  advance();
}

void Spool::add(const std::string& playlist, Upload upload) {
  if (upload.kind == Kind::kMediaPlaylist && upload.end > upload.first) {
    has_renditions_ |= !last_playlist_.file.path.empty() && last_playlist_.file.path != playlist;
    last_playlist_ = upload;
    expects_more_ =
        has_renditions_ ? scheduler_.after(kEncoderSilence, [this] { expect_no_more(); }) : nullptr;
  }
  append(runs_.current(), playlist, std::move(upload));
}

void Spool::note_exit(Exit exit) {
  // After a failure no marker takes its place.
  if (exit == Exit::kFailed) expect_no_more();
  ending_.note_exit(runs_.current(), exit);
  expect_no_more();
}

void Spool::add_last_word(std::uint64_t run, const Upload& playlist) {
  expects_more_.reset();
  append(run, playlist.file.path, playlist);
}

void Spool::expect_no_more() {
  if (const Handle running = std::exchange(expects_more_, nullptr))
    append(runs_.current(), last_playlist_.file.path, last_playlist_);
}

void Spool::append(std::uint64_t run, const std::string& playlist, Upload upload) {
  keep(run, playlist, enqueue(run, playlist, {std::move(upload), scheduler_.now(), ++last_serial_}));
  advance();
}

Spool::Item& Spool::enqueue(std::uint64_t run, const std::string& playlist, Item item) {
  Queue& queue = queues_[{run, playlist}];
  queue.run = run;
  queue.cursors.resize(origins_.size());
  bytes_ += item.upload.file.body.size();
  if (item.upload.kind == Kind::kSegment && !item.upload.has_no_length)
    queue.unsettled[item.upload.first] = {item.upload.file.path};
  return queue.items.emplace_back(std::move(item));
}

void Spool::keep(std::uint64_t run, const std::string& playlist, const Item& item) {
  if (backlog_ == nullptr) return;
  const bool is_numbered = !runs_.awaits_number(run);
  const Upload& upload = item.upload;
  const Result<> kept =
      backlog_->keep(item.serial, {is_numbered ? runs_.number_of(run) : run, is_numbered, playlist,
                                   scheduler_.wall_time() - (scheduler_.now() - item.added), upload.kind,
                                   upload.file, upload.needs, upload.first, upload.end});
  if (!kept)
    report_rarely("backlog", fmt::format("An upload is kept only in memory: {}", kept.error().message));
}

void Spool::stop_keeping(const Item& item) {
  if (backlog_ != nullptr && !item.is_accepted) backlog_->drop(item.serial);
}

std::shared_ptr<StreamedUpload> Spool::stream(const std::string& playlist, const std::string& path) {
  constexpr std::size_t kSegmentAndPlaylist = 2;
  const auto queue = queues_.find({runs_.current(), playlist});
  if (cutting_parts_.empty() || queue == queues_.end()) return nullptr;
  auto upload = std::make_shared<StreamedUpload>(scheduler_, runs_.current(), path);
  Call call = call_for(runs_.current(), {path});
  call.timeout += timeline::kLongestTarget;
  for (const std::size_t origin : cutting_parts_) {
    if (queue->second.cursors[origin].next + kSegmentAndPlaylist >= queue->second.end())
      upload->open(origin, *origins_[origin].transport, origins_[origin].address, call);
  }
  return upload;
}

Call Spool::call_for(std::uint64_t run, const File& file) const {
  std::string headers = "Tidewave-Run: unique\r\n";
  // An origin that is the only one to get the bytes should pass them on at once.
  if (origins_.size() - failing_.size() > 1) headers += fmt::format("{}: all\r\n", ingest::kSentToHeader);
  return {.method = http::Method::kPut,
          .target = fmt::format("/ingest/{}.{}/{}", stream_, runs_.number_of(run), file.path),
          .headers = std::move(headers),
          .body = file.body,
          .timeout = kTimeout + from_seconds(static_cast<double>(file.body.size()) / kSlowestRate),
          .max_reply_size = 64 << 10};
}

bool Spool::is_drained() const {
  const Instant now = scheduler_.now();
  const auto is_safe = [&](const Item& item) {
    return item.decided && now >= *item.decided + kCopyTimeAtExit;
  };
  return std::ranges::all_of(
      queues_, [&](const auto& each) { return std::ranges::all_of(each.second.items, is_safe); });
}

Result<> Spool::outcome() const {
  Losses losses = losses_;
  Result<> playlists;
  for (const auto& [key, queue] : queues_) {
    for (const auto& [number, segment] : queue.unsettled) losses.add(segment.loss, segment.path);
    if (queue.run == runs_.current() &&
        (queue.items.empty() ? queue.lost_last : !queue.items.back().is_accepted))
      playlists = fail("no origin accepted the last {}", key.second);
  }
  const Result<> segments = losses.outcome();
  if (segments || playlists) return segments ? playlists : segments;
  return fail("{}; {}", segments.error().message, playlists.error().message);
}

void Spool::advance() {
  trim();
  for (std::size_t origin = 0; origin < origins_.size(); ++origin) send_due(origin);
  expiry_ = bytes_ == 0 ? nullptr : scheduler_.after(1s, [this] { advance(); });
}

void Spool::trim() {
  const Instant now = scheduler_.now();
  const auto is_finished = [&](const Queue& queue) {
    const auto has_answered = [&](const Cursor& cursor) { return cursor.first_unanswered() > queue.first; };
    const std::optional<Instant>& decided = queue.items.front().decided;
    return queue.items.front().is_forbidden || std::ranges::all_of(queue.cursors, has_answered) ||
           (decided && now >= *decided + kCopyTime);
  };
  while (true) {
    Queue* oldest = nullptr;
    for (auto& [key, queue] : queues_) {
      while (!queue.items.empty() && is_finished(queue)) drop_front(queue);
      if (queue.items.empty()) continue;
      if (oldest == nullptr || queue.items.front().added < oldest->items.front().added) oldest = &queue;
    }
    if (oldest == nullptr || (bytes_ <= kSpoolBytes && now < oldest->items.front().added + kSpoolTime)) break;
    if (!oldest->items.front().is_accepted) {
      report_rarely("full",
                    fmt::format("The spool holds {} minutes or {} MiB, so its oldest uploads are dropped.",
                                kSpoolTime / 1min, kSpoolBytes >> 20));
    }
    drop_front(*oldest);
  }
  for (auto each = queues_.begin(); each != queues_.end();) {
    const bool is_over = each->second.run != runs_.current() && each->second.items.empty();
    if (is_over) give_up_before(each->second, UINT64_MAX);
    each = is_over ? queues_.erase(each) : std::next(each);
  }
}

void Spool::give_up_before(Queue& queue, std::uint64_t number) {
  const auto end = queue.unsettled.lower_bound(number);
  for (auto each = queue.unsettled.begin(); each != end; each = queue.unsettled.erase(each))
    losses_.add(each->second.loss, each->second.path);
}

// A playlist's 202 says nothing of files that have not come. Those that have are published, or stand by.
void Spool::settle(Queue& queue, const Upload& accepted) {
  auto each = queue.unsettled.lower_bound(accepted.first);
  if (accepted.kind == Kind::kSegment) {
    if (each != queue.unsettled.end() && each->first == accepted.first)
      each->second.loss = Loss::kNotConfirmed;
    return;
  }
  while (each != queue.unsettled.end() && each->first < accepted.end) {
    const bool has_file = each->second.loss == Loss::kNotConfirmed;
    has_published_ |= has_file;
    each = has_file ? queue.unsettled.erase(each) : std::next(each);
  }
}

void Spool::drop_front(Queue& queue) {
  const Item& item = queue.items.front();
  stop_keeping(item);
  queue.lost_last = !item.is_accepted;
  if (item.upload.kind == Kind::kMediaPlaylist) give_up_before(queue, item.upload.first);
  bytes_ -= item.upload.file.body.size();
  for (std::size_t origin = 0; origin < origins_.size(); ++origin) {
    Cursor& cursor = queue.cursors[origin];
    if (item.is_forbidden)
      cursor.has.clear();
    else if (cursor.calls.contains(queue.first))
      note_failure(origin, "it has fallen behind");
    cursor.calls.erase(queue.first);
    if (cursor.early_index == queue.first) cursor.early.reset();
    cursor.next = std::max(cursor.next, queue.first + 1);
  }
  queue.items.pop_front();
  ++queue.first;
}

// An origin gives up on a rendition that lags. So files go side by side, but a media playlist never overtakes
// what other renditions had finished before it.
void Spool::send_due(std::size_t origin) {
  if (runs_.is_asking()) return;
  std::vector<Queue*> waiting;  // Of the oldest run that has anything left.
  Instant oldest = Instant::max();
  for (auto& [key, queue] : queues_) {
    const std::size_t index = queue.cursors[origin].next;
    if (index == queue.end()) continue;
    if (!waiting.empty() && waiting.front()->run != queue.run) break;
    waiting.push_back(&queue);
    if (queue.at(index).upload.kind == Kind::kMaster) continue;
    // A playlist has had its turn once it is sent, as its reply may wait for the others.
    const bool is_sent =
        queue.at(index).upload.kind != Kind::kSegment && queue.cursors[origin].calls.contains(index);
    if (const std::size_t owed = is_sent ? index + 1 : index; owed < queue.end())
      oldest = std::min(oldest, queue.at(owed).added);
  }
  bool has_sent = false;
  for (Queue* queue : waiting) {
    const Cursor& cursor = queue->cursors[origin];
    const Item& item = queue->at(cursor.next);
    if (oldest > scheduler_.now() - kPrompt) send_early(*queue, origin);
    if (cursor.timer || cursor.calls.contains(cursor.next) ||
        (item.upload.kind == Kind::kMediaPlaylist && item.added > oldest))
      continue;
    send(*queue, origin);
    has_sent = true;
  }
  if (has_sent) send_due(origin);
}

Call Spool::call_in_turn(Queue& queue, std::size_t index, const File& file) const {
  const Upload& upload = queue.at(index).upload;
  Call call = call_for(queue.run, file);
  // So that the origins wait for the other renditions, should the link fail just after this playlist.
  const auto has_more = [&](const auto& each) {
    const Queue& other = each.second;
    return &other != &queue && other.run == queue.run && !other.items.empty() && !other.items.back().decided;
  };
  if (upload.kind == Kind::kMediaPlaylist && &file == &upload.file &&
      ((expects_more_ && queue.run == runs_.current()) || std::ranges::any_of(queues_, has_more)))
    call.body = Bytes(fmt::format("{}\n#{}\n", file.body.view(), ingest::kMoreTag));
  // An age of zero counts as none.
  const Duration age = std::max<Duration>(scheduler_.now() - queue.at(index).added + upload.waited, 1ms);
  call.headers += fmt::format("{}: {}\r\n", ingest::kAgeHeader, age / 1ms);
  return call;
}

// The playlist behind a segment that is under way.
void Spool::send_early(Queue& queue, std::size_t origin) {
  Cursor& cursor = queue.cursors[origin];
  const std::size_t index = cursor.next + 1;
  if (!cursor.takes_early || cursor.early || index == queue.end() || !cursor.calls.contains(cursor.next))
    return;
  const Upload& segment = queue.at(cursor.next).upload;
  const Upload& playlist = queue.at(index).upload;
  const auto is_there = [&](const File& file) { return cursor.has.contains(file.path); };
  if (segment.kind != Kind::kSegment || playlist.kind != Kind::kMediaPlaylist ||
      !std::ranges::all_of(segment.needs, is_there) || !std::ranges::all_of(playlist.needs, is_there)) {
    return;
  }
  Call call = call_in_turn(queue, index, playlist.file);
  call.headers += fmt::format("{}: {}\r\n", ingest::kAfterHeader, call_for(queue.run, segment.file).target);
  const Destination& to = origins_[origin];
  cursor.early = std::make_unique<EarlyCall>(scheduler_, *to.transport, to.address, std::move(call));
  cursor.early_index = index;
}

void Spool::send(Queue& queue, std::size_t origin) {
  Cursor& cursor = queue.cursors[origin];
  // Only the newest master counts, and some packagers write one for every segment.
  while (cursor.next + 1 < queue.end() && queue.at(cursor.next).upload.kind == Kind::kMaster) ++cursor.next;
  const std::size_t index = cursor.next;
  const Upload& upload = queue.at(index).upload;
  const auto lacking =
      std::ranges::find_if(upload.needs, [&](const File& file) { return !cursor.has.contains(file.path); });
  const File& file = lacking == upload.needs.end() ? upload.file : *lacking;
  Call call = call_in_turn(queue, index, file);
  const auto done = [this, &queue, origin, index, path = file.path](const Result<http::Response>& reply) {
    // A copy, as the reply ends the call that owns this function.
    on_reply(queue, origin, index, std::string(path), reply);
  };
  Handle& sent = cursor.calls[index];
  if (upload.streamed && upload.streamed->is_of(queue.run, file.path))
    sent = upload.streamed->take_over(origin, call.timeout, done);
  if (auto early = std::move(cursor.early); early && cursor.early_index == index && &file == &upload.file) {
    early->take_turn(call, done);
    sent = std::move(early);
  }
  if (!sent) sent = origins_[origin].transport->send(origins_[origin].address, std::move(call), done);
  if (upload.kind != Kind::kMediaPlaylist) return;
  const bool is_behind_another = cursor.first_unanswered() < index;
  pause(cursor,
        is_behind_another ? std::clamp(upload.length, kShortestPlaylistWait, kPlaylistWait) : kPlaylistWait,
        index + 1);
}

void Spool::on_reply(Queue& queue, std::size_t origin, std::size_t index, const std::string& path,
                     const Result<http::Response>& reply) {
  const std::string name = name_of(origin);
  Cursor& cursor = queue.cursors[origin];
  if (must_retry(origin, reply)) {
    cursor.takes_early = false;
    cursor.early.reset();
    cursor.next = cursor.first_unanswered();
    cursor.calls.clear();
    return pause(cursor, kRetryPause, cursor.next);
  }
  if (failing_.erase(origin) > 0) report_rarely(name + " back", fmt::format("{} answers again.", name));

  Item& item = queue.at(index);
  const bool is_accepted = reply->status / 100 == 2;
  if (!reply->header(ingest::kPartsHeader).empty()) {
    cutting_parts_.insert(origin);
  } else {
    cutting_parts_.erase(origin);
  }
  if (item.upload.kind == Kind::kSegment) {
    cursor.takes_early = is_accepted && !reply->header(ingest::kAfterHeader).empty() &&
                         scheduler_.now() - item.added < kPrompt;
  }
  if (!is_accepted) {
    report_rarely(std::to_string(reply->status),
                  fmt::format("{} refused {}: {}", name, path, reason_of(reply)));
  }
  cursor.calls.erase(index);
  if (path != item.upload.file.path) {
    cursor.has.insert(path);
    return advance();
  }
  if (is_accepted) stop_keeping(item);
  item.is_accepted |= is_accepted;
  if (is_accepted) settle(queue, item.upload);
  if (!is_accepted) item.refused_by.insert(origin);
  if (!item.decided && (is_accepted || 2 * item.refused_by.size() > origins_.size())) {
    item.decided = scheduler_.now();
    item.is_forbidden = reply->status == 403;
  }
  // After a refusal, as during a take-down, the origin may have none of them.
  std::erase_if(cursor.has, [&](const std::string& had) {
    return !is_accepted || (item.upload.kind == Kind::kSegment &&
                            std::ranges::count(item.upload.needs, had, &File::path) == 0);
  });
  if (index == cursor.next) {
    ++cursor.next;
    cursor.timer.reset();
  }
  advance();
}

bool Spool::must_retry(std::size_t origin, const Result<http::Response>& reply) {
  if (reply && !is_temporary(*reply)) return false;
  note_failure(origin, reason_of(reply));
  return true;
}

void Spool::note_failure(std::size_t origin, std::string_view reason) {
  if (!failing_.insert(origin).second) return;
  report_rarely(name_of(origin),
                fmt::format("{} takes no uploads, and is tried again: {}", name_of(origin), reason));
}

std::string Spool::name_of(std::size_t origin) const {
  return fmt::format("{}:{}", origins_[origin].address.host, origins_[origin].address.port);
}

void Spool::pause(Cursor& cursor, Duration span, std::size_t then_next) {
  cursor.timer = scheduler_.after(span, [this, &cursor, then_next] {
    cursor.next = std::max(cursor.next, then_next);
    const Handle running = std::move(cursor.timer);
    advance();
  });
}

void Spool::report_rarely(const std::string& topic, std::string_view line) {
  const Instant now = scheduler_.now();
  const auto [last, is_new] = reported_.try_emplace(topic, now);
  if (!is_new && now < last->second + 10s) return;
  last->second = now;
  report_(line);
}

}  // namespace tidewave::push
