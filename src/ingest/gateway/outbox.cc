#include "ingest/gateway/outbox.h"

#include <algorithm>
#include <unordered_set>

#include "ingest/gateway/base_url.h"
#include "ingest/gateway/checks.h"
#include "ingest/gateway/condense.h"
#include "ingest/gateway/reply.h"
#include "ingest/ledger/draft.h"
#include "ingest/ledger/weight.h"
#include "ingest/limits.h"
#include "ingest/playlist/read_playlist.h"

namespace tidewave::ingest {
namespace {

using Reason = Refusal::Reason;

constexpr Duration kReplyDeadline = 5s;
constexpr Duration kRetryPause = 100ms;
constexpr Duration kReplyPoll = 20ms;
// After this long a segment is of no use to live viewers.
constexpr Duration kRetryFor = 30s;
constexpr int kUsualCommitTimes = 3;  // To store an upload, to wait for the entry under way, and for its own.
// Between nearer origins, a playlist that is sent beside its segment gains less than its connection costs.
constexpr Duration kWorthSharingACommit = 10ms;
constexpr std::size_t kJobOverhead = 1024;
// Of one channel's facts. One fact may be heavier.
constexpr std::size_t kMostSubmitted = 128 << 10;

std::set<std::string_view> names_in(const MediaPlaylist& playlist) {
  std::set<std::string_view> names;
  for (const ListedSegment& segment : playlist.segments) {
    names.insert({name_of(segment.path), name_of(segment.init_path)});
    for (const ListedKey& key : segment.keys) names.insert(name_of(key.path));
  }
  return names;
}

// Whether the playlist may mean the uploaded file: by its path, or by its bare name from a folder above.
bool may_name(const MediaPlaylist& playlist, std::string_view path) {
  const auto means = [&](std::string_view listed) {
    return name_of(listed) == name_of(path) && path.starts_with(folder_of(listed));
  };
  return std::ranges::any_of(playlist.segments, [&](const ListedSegment& segment) {
    return means(segment.path) || means(segment.init_path) ||
           std::ranges::count(segment.keys, path, &ListedKey::path) > 0;
  });
}

// A packager sends these once, and nothing plays, or ends, without them.
bool is_sent_once(const PendingUpload& upload) {
  constexpr std::size_t kKeySize = 16;
  if (const auto* playlist = std::get_if<MediaPlaylist>(&upload.fact.what)) return playlist->ended;
  if (!upload.body) return std::holds_alternative<MasterPlaylist>(upload.fact.what);
  const std::string_view bytes = upload.body->bytes().view();
  return bytes.size() == kKeySize || bytes.substr(0, 8).ends_with("ftyp");
}

// An event that is on air goes before any that began later.
UploadQueue::Rank rank_of(std::string_view name, const timeline::State& state) {
  const timeline::Channel* channel = state.channel(name);
  return channel == nullptr || channel->newest().ended ? UINT64_MAX : channel->newest().id;
}

std::optional<Reason> reason_for(IngestResult::Kind kind) {
  switch (kind) {
    case IngestResult::Kind::kDiverged:
      return Reason::kDiverged;
    case IngestResult::Kind::kLate:
      return Reason::kLate;
    case IngestResult::Kind::kIncomplete:
      return Reason::kIncomplete;
    case IngestResult::Kind::kTakenDown:
      return Reason::kTakenDown;
    case IngestResult::Kind::kOverLimit:
      return Reason::kOverLimit;
    case IngestResult::Kind::kEnded:
      return Reason::kEnded;
    case IngestResult::Kind::kClosed:
      return Reason::kClosed;
    case IngestResult::Kind::kInLine:
      return Reason::kUnavailable;
    default:
      return std::nullopt;
  }
}

}  // namespace

bool Outbox::has_room(const std::string& channel, std::size_t size, std::size_t limit,
                      std::size_t in_parts) const {
  const auto lanes = channels_.find(channel);
  return bytes_ + in_parts + size <= limit &&
         (lanes == channels_.end() || lanes->second.bytes + size <= limit / 2);
}

std::optional<Outbox::Id> Outbox::newest_to(const Location& where) const {
  const Lanes* lanes = find_note(channels_, where.channel);
  const auto* namesakes = lanes == nullptr ? nullptr : find_note(lanes->jobs, name_of(where.path));
  if (namesakes == nullptr) return std::nullopt;
  const auto newest = std::find_if(namesakes->rbegin(), namesakes->rend(),
                                   [&](Id id) { return jobs_.at(id).upload.where == where; });
  return newest == namesakes->rend() ? std::nullopt : std::optional(*newest);
}

bool Outbox::has(const Location& where) const {
  return newest_to(where).has_value();
}

bool Outbox::join(const PendingUpload& upload, const http::Responder& responder) {
  const std::optional<Id> newest = newest_to(upload.where);
  if (!newest) return false;
  Job& job = jobs_.at(*newest);
  if (job.is_released || job.upload.digest != upload.digest || job.upload.credential != upload.credential)
    return false;
  // The repeat of any other file can show a restart. Each rendition may send the master, all at one moment.
  if (!std::holds_alternative<MasterPlaylist>(job.upload.fact.what) && !queue_of(upload).has_backlog())
    return false;
  if (job.responders.empty()) answer_by(*newest, kReplyDeadline);
  job.responders.push_back(responder);
  return true;
}

Outbox::Id Outbox::reserve(PendingUpload upload, const http::Responder& responder) {
  const Id id = upload.fact.stamp.serial;
  Job& job = jobs_.emplace(id, Job{std::move(upload), {responder}, scheduler_.now()}).first->second;
  channels_[job.upload.where.channel].jobs[std::string(name_of(job.upload.where.path))].insert(id);
  set_size(job.upload, std::exchange(job.upload.size, 0));
  if (job.upload.body) job.body_on_hand = publisher_.received(*job.upload.body);
  answer_by(id, kReplyDeadline);
  delay_meter_.note(Delays::kAnyChannel, job.received - readable_since(job.upload.times, responder),
                    job.received);
  return id;
}

void Outbox::send(Id id, decltype(IngestRequest::what) what, std::size_t size, std::vector<Digest> parts) {
  Job& job = jobs_.at(id);
  job.upload.hints.parts = std::move(parts);
  job.upload.fact.what = std::move(what);
  job.is_copy = is_listed_through_another_origin(job.upload.fact, publisher_.ledger().notes());
  job.obstacle = "an earlier upload is still being stored";
  set_size(job.upload, size);
  wait_for_earlier(id, job);
  if (job.blockers.empty()) begin(id);
}

void Outbox::dismiss(Id id, const std::optional<Refusal>& refusal) {
  Job& job = jobs_.at(id);
  answer(job, refusal ? monitor_.refuse(job.upload.where, *refusal) : http::Response{});
  finish(id);
}

void Outbox::set_size(PendingUpload& upload, std::size_t size) {
  const std::size_t before = std::exchange(upload.size, size + kJobOverhead);
  std::size_t& of_channel = channels_.at(upload.where.channel).bytes;
  of_channel = of_channel - before + upload.size;
  monitor_.note_buffered(bytes_ = bytes_ - before + upload.size);
}

void Outbox::wait_for_earlier(Id id, Job& job) {
  const Location& where = job.upload.where;
  const auto* playlist = std::get_if<MediaPlaylist>(&job.upload.fact.what);
  std::set<std::string_view> names = playlist == nullptr ? std::set<std::string_view>() : names_in(*playlist);
  names.insert(name_of(where.path));
  const auto& lanes = channels_[where.channel].jobs;
  for (const std::string_view name : names) {
    const auto lane = lanes.find(name);
    if (lane == lanes.end()) continue;
    // The newest upload to a path is enough, as that waits for the one before it.
    std::set<std::string_view> awaited;
    for (auto at = lane->second.lower_bound(id); at != lane->second.begin();) {
      const Id earlier = *--at;
      Job& other = jobs_.at(earlier);
      const std::string& path = other.upload.where.path;
      if (other.is_released || other.upload.where.label != where.label) continue;
      if (path != where.path && !(playlist != nullptr && may_name(*playlist, path))) continue;
      if (!awaited.insert(path).second) continue;
      if (job.upload.is_early && other.upload.body && other.is_submitted) continue;
      job.blockers.insert(earlier);
      other.blocked.push_back(id);
      if (path == where.path) break;
    }
  }
}

void Outbox::begin(Id id) {
  Job& job = jobs_.at(id);
  IngestRequest& fact = job.upload.fact;
  if (auto* playlist = std::get_if<MediaPlaylist>(&fact.what)) {
    const Duration doubt = job.received + kDoubt - scheduler_.now();
    job.whole = *playlist;
    if (!follow_base_urls(job.whole, fact, publisher_.ledger().notes()) && doubt > 0s) {
      job.retry = scheduler_.after(doubt, [this, id] { begin(id); });
      return;
    }
    correct_sequence(job.whole, fact, publisher_.ledger().notes());
    *playlist = job.whole;
    drop_settled(*playlist, fact, publisher_.ledger().notes());
    if (weigh(*playlist) > kHeaviestNotes) {
      return conclude(id, {IngestResult::Kind::kOverLimit,
                           fmt::format("a playlist's newest and unpublished segments may have {} MiB of tags",
                                       kHeaviestNotes >> 20)});
    }
  }
  attempt(id);
}

void Outbox::attempt(Id id) {
  Job& job = jobs_.at(id);
  if (!worth_keeping(id, job)) {
    monitor_.note_abandoned(job.upload.where);
    return finish(id);
  }
  if (job.is_queued) return;
  if (!job.has_had_turn) return await_turn(id, job);
  const bool is_stored = job.stored && scheduler_.now() < *job.stored + Publisher::kSubmitWithin;
  if (job.upload.body && !is_stored) return store(id, *job.upload.body);
  if (!follow_settings(job)) {
    answer(job, monitor_.refuse(job.upload.where,
                                {Reason::kUnauthorized, "this channel's ingest key has changed"}));
    return finish(id);
  }
  if (!date(job)) return retry(id, "this origin has no contact with another");
  submit(id);
}

void Outbox::await_turn(Id id, Job& job) {
  const Instant now = scheduler_.now();
  const std::string& channel = job.upload.where.channel;
  job.is_queued = true;
  job.retry = scheduler_.after(job.received + kRetryFor - now, [this, id] { attempt(id); });
  queue_of(job.upload).add(channel, rank_of(channel, publisher_.ledger().state()), id, now);
  admit_waiting();
}

void Outbox::admit_waiting() {
  if (std::exchange(is_admitting_, true)) return;
  for (UploadQueue& queue : queues_) {
    while (const auto id = queue.admit(scheduler_.now())) {
      Job& job = jobs_.at(*id);
      job.is_queued = false;
      job.has_had_turn = true;
      job.in_window_since = scheduler_.now();
      job.retry.reset();
      attempt(*id);
    }
  }
  is_admitting_ = false;
}

void Outbox::leave_window(Job& job) {
  if (!std::exchange(job.in_window_since, {})) return;
  UploadQueue& queue = queue_of(job.upload);
  queue.leave(job.upload.where.channel, scheduler_.now());
  if (queue.has_backlog()) scheduler_.post([this] { admit_waiting(); });
}

// A packager that is held up falls further behind with each request, and with each of its timeouts. So all of
// an overload counts, except for a channel whose priority spares it.
void Outbox::note_wait(const Job& job, Instant now) {
  Duration lost = now - job.upload.times.done - kUsualCommitTimes * publisher_.least_commit_time();
  if (!job.upload.has_priority || lost > DelayMeter::kNegligible) lost = std::max(lost, overloaded_for());
  (job.is_copy ? copy_delay_meter_ : delay_meter_).note(job.upload.where.channel, lost, now);
}

const Delays& Outbox::measure_delays() {
  const Instant now = scheduler_.now();
  // An overload leaves tens of thousands waiting, and a channel's oldest has waited longest.
  std::unordered_set<std::string_view> measured;
  for (auto& [id, job] : jobs_) {
    if (job.is_released || measured.contains(job.upload.where.channel)) continue;
    job.is_copy =
        job.is_copy || is_listed_through_another_origin(job.upload.fact, publisher_.ledger().notes());
    note_wait(job, now);
    if (!job.is_copy) measured.insert(job.upload.where.channel);
  }
  return delays_ = {delay_meter_.read(now).channels, copy_delay_meter_.read(now).channels};
}

Duration Outbox::overloaded_for() const {
  const Instant now = scheduler_.now();
  return std::max(queues_[0].overloaded_for(now), queues_[1].overloaded_for(now));
}

bool Outbox::is_overloaded() const {
  return overloaded_for() > UploadQueue::kLongestBurst;
}

bool Outbox::is_passed_over(const std::string& channel) const {
  // While nothing can be committed, all channels wait.
  return last_failure_.empty() && queues_[0].is_passed_over(channel, scheduler_.now());
}

void Outbox::submit(Id id) {
  Job& job = jobs_.at(id);
  Lanes& lanes = channels_.at(job.upload.where.channel);
  if (lanes.submitted >= kMostSubmitted) {
    job.obstacle = "this channel's earlier uploads are still being committed";
    leave_window(job);
    return lanes.held_back.push_back(id);
  }
  const std::size_t weight = kJobOverhead + weigh(job.upload.fact);
  lanes.submitted += weight;
  job.is_submitted = true;
  publisher_.submit(job.upload.fact,
                    [this, id, weight, submitted = scheduler_.now()](Result<IngestResult> verdict) {
                      Job& decided = jobs_.at(id);
                      decided.is_submitted = false;
                      if (const std::optional<Instant> since = decided.in_window_since; since && verdict) {
                        queue_of(decided.upload)
                            .window()
                            .measure({*since, submitted, scheduler_.now(), publisher_.usual_commit_time(),
                                      publisher_.time_running(), publisher_.batch_interval()});
                        last_failure_.clear();
                      }
                      note_wait(decided, scheduler_.now());
                      leave_window(decided);
                      end_submission(decided.upload.where.channel, weight);
                      if (!verdict) return retry(id, verdict.error().message);
                      if (verdict->kind == IngestResult::Kind::kOutOfOrder) {
                        release(id);
                        verdict->kind = IngestResult::Kind::kUndecided;
                      }
                      if (verdict->kind != IngestResult::Kind::kPlaced) return conclude(id, *verdict);
                      release(id);
                      jobs_.at(id).reply_deadline = nullptr;
                      await_reply(id, *verdict, scheduler_.now());
                    });
  if (job.upload.body) let_early_playlists_follow(id, job);
}

// At once, so that they are in the file's entry.
void Outbox::let_early_playlists_follow(Id id, Job& file) {
  for (const Id waiting : std::vector(file.blocked)) {
    Job& playlist = jobs_.at(waiting);
    if (!playlist.upload.is_early) continue;
    std::erase(file.blocked, waiting);
    playlist.blockers.erase(id);
    if (playlist.blockers.empty()) begin(waiting);
  }
}

void Outbox::end_submission(const std::string& channel, std::size_t weight) {
  Lanes& lanes = channels_.at(channel);
  lanes.submitted -= weight;
  while (lanes.submitted < kMostSubmitted && !lanes.held_back.empty()) {
    const Id next = lanes.held_back.front();
    lanes.held_back.pop_front();
    attempt(next);
  }
}

// Applies the settings that have come since an upload was read. False if they shut its sender out.
bool Outbox::follow_settings(Job& job) const {
  const std::string& channel = job.upload.where.channel;
  const timeline::StoredSettings& stored = publisher_.ledger().state().stored_settings();
  if (auto* playlist = std::get_if<MediaPlaylist>(&job.upload.fact.what)) {
    playlist->settings_version = stored.version_of(channel);
    apply_settings(*playlist, settings_.of(channel));
    apply_settings(job.whole, settings_.of(channel));
  }
  return renew_admission(job.upload.fact, job.upload.credential, settings_, stored);
}

// Once only, so that a fact is the same each time that it is submitted.
bool Outbox::date(Job& job) const {
  PendingUpload& upload = job.upload;
  std::optional<Times>& times = upload.fact.sender.times;
  if (times) return true;
  const auto done = publisher_.upload_time(upload.times.done);
  if (!done) return false;
  times = {publisher_.upload_time(upload.times.sent).value_or(*done), *done};
  return true;
}

void Outbox::await_reply(Id id, const IngestResult& placed, Instant since) {
  Job& job = jobs_.at(id);
  const Ledger& ledger = publisher_.ledger();
  job.longest_delay = std::max(job.longest_delay, delays_.of(job.upload.where.channel));
  const Duration waited = scheduler_.now() - since - job.longest_delay;
  const IngestResult reply =
      reply_to(ledger, job.upload.fact, job.whole, placed, std::max(waited, Duration()));
  const ChannelNote* note = find_note(ledger.notes().tables().channels, job.upload.where.channel);
  if ((reply.kind == IngestResult::Kind::kLate || reply.kind == IngestResult::Kind::kInLine) &&
      note != nullptr && note->is_behind)
    return conclude(id, {IngestResult::Kind::kAwaitingBytes, "earlier segments are still being published"});
  if (reply.kind != IngestResult::Kind::kUndecided) return conclude(id, reply);
  job.retry = scheduler_.after(pause_after_reading(job.upload.fact),
                               [this, id, placed, since] { await_reply(id, placed, since); });
}

// So that one channel's waiting replies take about a quarter of the loop at most.
Duration Outbox::pause_after_reading(const IngestRequest& fact) {
  const Ledger& ledger = publisher_.ledger();
  const Draft draft{ledger.notes(), ledger.state().clock(), ledger.state()};
  const Work work = work_of_bytes(draft.weight_of_notes(fact.channel) + weigh(fact));
  Instant& until = channels_.at(fact.channel).replies_read_until;
  until = std::max(until, scheduler_.now()) + std::chrono::microseconds(2 * work);
  return std::max<Duration>(kReplyPoll, until - scheduler_.now());
}

void Outbox::store(Id id, VerifiedBody body) {
  publisher_.store(jobs_.at(id).upload.where.channel, std::move(body), jobs_.at(id).upload.hints,
                   [this, id, called = scheduler_.now()](Result<std::uint8_t> holders) {
                     Job& job = jobs_.at(id);
                     if (const std::optional<Instant> since = job.in_window_since;
                         since && !holders && publisher_.least_commit_time() > 0s)
                       queue_of(job.upload).window().note_timeout(*since, scheduler_.now());
                     if (!holders) return retry(id, holders.error().message);
                     std::get<Uploaded>(job.upload.fact.what).object.holders = *holders;
                     // Otherwise each origin announces its own.
                     if (!job.upload.hints.is_sent_to_all) publisher_.announce(job.upload.fact);
                     job.stored = called;
                     attempt(id);
                   });
  publisher_.announce(jobs_.at(id).upload.fact);
}

void Outbox::conclude(Id id, const IngestResult& verdict) {
  Job& job = jobs_.at(id);
  if (verdict.kind == IngestResult::Kind::kUndecided) answer_by(id, kReplyDeadline);
  if (verdict.kind == IngestResult::Kind::kUndecided || verdict.kind == IngestResult::Kind::kFailed) {
    return retry(id, verdict.message);
  }
  if (const auto reason = reason_for(verdict.kind)) {
    http::Response response = monitor_.refuse(job.upload.where, {*reason, verdict.message});
    if (verdict.kind == IngestResult::Kind::kInLine)
      response.headers = Bytes(fmt::format("{}{}: 1\r\n", response.headers.view(), kInLineHeader));
    answer(job, response);
  } else if (verdict.kind == IngestResult::Kind::kAwaitingBytes ||
             verdict.kind == IngestResult::Kind::kStandby) {
    answer(job, http::text_response(202, verdict.message));
  } else if (const auto* playlist = std::get_if<MediaPlaylist>(&job.upload.fact.what);
             playlist && playlist->is_making) {
    answer(job, http::text_response(202, "waiting for the length of the last segment"));
  } else {
    if (job.upload.body) monitor_.note_stored(job.upload.body->bytes().size());
    answer(job, {});
  }
  finish(id);
}

void Outbox::retry(Id id, std::string obstacle) {
  Job& job = jobs_.at(id);
  for (const Id waiting : job.blocked) jobs_.at(waiting).obstacle = obstacle;
  last_failure_ = job.obstacle = std::move(obstacle);
  leave_window(job);
  job.has_had_turn = false;
  job.retry = scheduler_.after(kRetryPause, [this, id] { attempt(id); });
}

void Outbox::answer_by(Id id, Duration wait) {
  jobs_.at(id).reply_deadline = scheduler_.after(wait, [this, id] {
    Job& job = jobs_.at(id);
    if (job.responders.empty()) return;
    if (queue_of(job.upload).has_backlog())
      job.obstacle =
          last_failure_.empty() ? "the origins get more uploads than they can publish" : last_failure_;
    const std::string message = fmt::format("not yet stored on two origins: {}", job.obstacle);
    answer(job, monitor_.refuse(job.upload.where, {Reason::kUnavailable, message}));
  });
}

void Outbox::answer(Job& job, http::Response response) {
  if (job.upload.is_low_latency)
    response.headers = Bytes(fmt::format("{}{}: 1\r\n", response.headers.view(), kPartsHeader));
  if (job.upload.fact.sender.is_unique && publisher_.least_commit_time() >= kWorthSharingACommit)
    response.headers = Bytes(fmt::format("{}{}: 1\r\n", response.headers.view(), kAfterHeader));
  for (const http::Responder& responder : std::exchange(job.responders, {})) {
    monitor_.note_answered(scheduler_.now() - job.received);
    note_answer(responder, scheduler_.now());
    responder.send(response);
  }
}

bool Outbox::worth_keeping(Id id, const Job& job) const {
  const Duration age = scheduler_.now() - job.received;
  if (age < kRetryFor || !job.responders.empty()) return true;
  const auto& namesakes =
      channels_.at(job.upload.where.channel).jobs.find(name_of(job.upload.where.path))->second;
  const bool replaced = std::any_of(namesakes.upper_bound(id), namesakes.end(), [&](Id later) {
    return jobs_.at(later).upload.where == job.upload.where;
  });
  const auto is_its_init = [&](Id waiting) {
    const auto* playlist = std::get_if<MediaPlaylist>(&jobs_.at(waiting).upload.fact.what);
    return playlist != nullptr && std::ranges::any_of(playlist->segments, [&](const ListedSegment& segment) {
             return name_of(segment.init_path) == name_of(job.upload.where.path);
           });
  };
  return age < kFileMemory && !replaced &&
         (is_sent_once(job.upload) || std::ranges::any_of(job.blocked, is_its_init));
}

void Outbox::release(Id id) {
  Job& released = jobs_.at(id);
  released.is_released = true;
  for (const Id waiting : std::exchange(released.blocked, {})) {
    Job& job = jobs_.at(waiting);
    job.blockers.erase(id);
    if (job.blockers.empty()) job.retry = scheduler_.after({}, [this, waiting] { begin(waiting); });
  }
}

void Outbox::finish(Id id) {
  release(id);
  leave_window(jobs_.at(id));
  const auto finished = jobs_.extract(id);
  const PendingUpload& upload = finished.mapped().upload;
  if (finished.mapped().is_queued) queue_of(upload).remove(upload.where.channel, id);
  Lanes& lanes = channels_.at(upload.where.channel);
  const auto lane = lanes.jobs.find(name_of(upload.where.path));
  lane->second.erase(id);
  if (lane->second.empty()) lanes.jobs.erase(lane);
  lanes.bytes -= upload.size;
  if (lanes.jobs.empty()) channels_.erase(upload.where.channel);
  monitor_.note_buffered(bytes_ -= upload.size);
}

}  // namespace tidewave::ingest
