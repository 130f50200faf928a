#include "edge/serve/archive_playlists.h"

#include <algorithm>

#include "edge/serve/manifest_reply.h"
#include "edge/serve/range_wait.h"
#include "manifest/mpd.h"

namespace tidewave::edge {
namespace {

constexpr Duration kTextKeptFor = 10s;
// Of one loop: about fifty playlists of four hours. Others are written for each request.
constexpr std::size_t kMostTextKept = 32 << 20;
// Of one loop. Any session can make up ranges, and each that waits to be written keeps a state.
constexpr std::size_t kMostUnwritten = 1024;
// As many again are kept for sessions that have fewer than this, so that one cannot shut the others out.
constexpr std::size_t kFewUnwritten = 8;
// A client can have any number of sessions. So for each of those places that it has, it leaves this many.
constexpr std::size_t kLeftToOthers = 8;

}  // namespace

void ArchivePlaylists::serve(const timeline::State& state, PendingRequest& pending, std::string headers,
                             Instant now) {
  const timeline::Event* event = state.event(pending.where.channel, pending.where.event);
  // Any session can make up such a name.
  if (pending.where.range && event->policy.rewind_window == 0s)
    return context_.answer(pending, error_reply(404, "this channel cannot be played by time"));
  const Key key{pending.where, pending.options.delta_update,
                pending.where.version(state, *event).value_or(manifest::PlaylistVersion())};
  auto text = find(key);
  const bool is_new = text == texts_.end();
  if (is_new && key.id.range && !may_add_range(pending))
    return context_.answer(pending,
                           error_reply(503, "too many playlists by time are waiting", "Retry-After: 1\r\n"));
  if (is_new) text = texts_.try_emplace(key).first;
  text->second.asked_at = now;
  if (const auto& replies = text->second.replies)
    return context_.answer(pending, manifest_reply(*replies, pending.options));

  const bool gzip = pending.options.gzip;
  const ClientTable::ClientId client = pending.client_id();
  if (is_new) take_place(text->second, pending);
  if (is_new && key.id.range && !key.is_delta) context_.range_load.note_asked(pending.session, client, now);
  text->second.waiting.emplace_back(std::move(pending));
  if (!is_new) return;
  read_pages(std::make_shared<Job>(Job{key, state, std::move(headers), gzip, client}));
}

bool ArchivePlaylists::may_add_range(const PendingRequest& pending) const {
  if (unwritten_.size() < kMostUnwritten) return true;
  return unwritten_.count(pending.session) < kFewUnwritten &&
         unwritten_.size() + kLeftToOthers * in_reserve_.count(pending.client_id()) < 2 * kMostUnwritten;
}

void ArchivePlaylists::take_place(Text& text, const PendingRequest& pending) {
  if (unwritten_.size() >= kMostUnwritten) in_reserve_.insert(text.reserve_of.emplace(pending.client_id()));
  unwritten_.insert(text.asked_by = pending.session);
}

void ArchivePlaylists::leave_place(const Text& text) {
  unwritten_.extract(text.asked_by);
  if (text.reserve_of) in_reserve_.extract(*text.reserve_of);
}

void ArchivePlaylists::read_pages(const std::shared_ptr<Job>& job) {
  const Key& key = job->key;
  const timeline::Event* event = job->state.event(key.id.channel, key.id.event);
  const auto attempt = [job, event](const timeline::PageSource& pages) {
    const PlaylistId& id = job->key.id;
    job->excerpt = id.is_dash && id.range
                       ? manifest::replay_excerpt(*event, *id.range, pages)
                       : manifest::excerpt_for(*event, id.view(job->state), id.range, pages);
    job->may_come = !job->excerpt && id.range && manifest::may_list(*event, id.track, *id.range, pages);
  };
  pages_.read(key.id.channel, key.id.event, attempt,
              [this, job](const Result<>& read) { on_pages_read(job, read); });
}

ArchivePlaylists::Texts::iterator ArchivePlaylists::find(const Key& key) {
  const auto later = texts_.upper_bound(key);
  if (later == texts_.begin()) return texts_.end();
  const auto& [known, text] = *std::prev(later);
  const bool holds =
      known.is_same_form(key) && (known.version == key.version || text.closed_from >= key.version.oldest);
  return holds ? std::prev(later) : texts_.end();
}

void ArchivePlaylists::on_pages_read(const std::shared_ptr<Job>& job, const Result<>& read) {
  if (!read) return put_off(job->key, "no shield has given this playlist's pages");
  if (job->may_come) return put_off(job->key, "a rendition has not reached that time yet");
  if (!job->excerpt)
    return refuse(job->key, error_reply(404, "this rendition has nothing left from that time"));
  const auto& [event, view, cuts] = *job->excerpt;
  const bool is_short = job->key.is_delta && !event.ended && !(view.bounds && view.bounds->is_closed);
  if (is_short) return finish(job->key, job->write());
  if (!is_writing_) return write_off_the_loop(job);
  // It would keep its pages' slots, which the page cache counts only while it has them.
  job->excerpt.reset();
  to_write_.push(job->client, job);
}

ArchivePlaylists::Text ArchivePlaylists::Job::write() const {
  if (!excerpt) return {};
  const auto& [event, view, cuts] = *excerpt;
  const auto mpd = [&] {
    manifest::Presentation presentation = manifest::replay_presentation(*excerpt);
    presentation.shares_codecs = key.id.for_script;
    return manifest::write_mpd(excerpt->event, presentation);
  };
  const Bytes bytes(
      key.id.is_dash && key.id.range ? mpd() : manifest::write_media_playlist(event, view, key.is_delta));
  Text text{
      .replies = std::make_shared<TextReplies>(key.id.is_dash ? kMpdType : kPlaylistType, bytes, headers),
      .size = bytes.size()};
  if (gzip) text.replies->reply({.gzip = true});
  if (view.bounds && view.bounds->is_closed) text.closed_from = view.bounds->first;
  // Any expiry may take some of its tracks' segments.
  if (key.id.is_dash) text.closed_from = key.version.oldest;
  return text;
}

void ArchivePlaylists::write_off_the_loop(const std::shared_ptr<const Job>& job) {
  is_writing_ = true;
  context_.loop.offload(Scheduler::Lane::kLong, [this, job, began = context_.loop.now()] {
    return [this, job, began, text = job->write()] {
      if (job->key.id.range) context_.range_load.note_written(context_.loop.now() - began);
      is_writing_ = false;
      write_next();
      finish(job->key, text);
    };
  });
}

void ArchivePlaylists::write_next() {
  while (!is_writing_ && !to_write_.empty()) {
    const std::shared_ptr<Job> job = to_write_.front();
    to_write_.pop_front();
    const bool is_unwanted = std::ranges::all_of(texts_.at(job->key).waiting, &ParkedRequest::is_over);
    is_unwanted ? refuse(job->key, {}) : read_pages(job);
  }
}

void ArchivePlaylists::finish(const Key& key, Text written) {
  const auto text = texts_.find(key);
  const std::shared_ptr<TextReplies> replies = written.replies;
  written.asked_at = context_.loop.now();
  bytes_ += written.size;
  leave_place(text->second);
  const std::vector<ParkedRequest> waiting = std::exchange(text->second, std::move(written)).waiting;
  for (auto older = texts_.lower_bound({key.id, key.is_delta}); older != text;)
    older = older->second.replies ? forget(older) : std::next(older);
  if (bytes_ > kMostTextKept) forget(text);
  for (const ParkedRequest& parked : waiting) {
    if (const auto pending = parked.get())
      context_.answer(*pending, manifest_reply(*replies, pending->options));
  }
}

std::vector<ParkedRequest> ArchivePlaylists::give_up(const Key& key) {
  leave_place(texts_.at(key));
  return std::move(texts_.extract(key).mapped().waiting);
}

void ArchivePlaylists::refuse(const Key& key, const http::Response& response) {
  for (const ParkedRequest& parked : give_up(key)) {
    if (const auto pending = parked.get()) context_.answer(*pending, response);
  }
}

void ArchivePlaylists::put_off(const Key& key, std::string_view reason) {
  for (const ParkedRequest& parked : give_up(key)) {
    const auto pending = parked.get();
    if (pending && !hold_for_range(context_, *pending, context_.loop.now()))
      context_.answer(*pending, error_reply(503, reason, "Retry-After: 1\r\n"));
  }
}

ArchivePlaylists::Texts::iterator ArchivePlaylists::forget(Texts::iterator text) {
  bytes_ -= text->second.size;
  return texts_.erase(text);
}

void ArchivePlaylists::tick(Instant now, Observation& observation) {
  for (auto entry = texts_.begin(); entry != texts_.end();) {
    Text& text = entry->second;
    std::erase_if(text.waiting, std::mem_fn(&ParkedRequest::is_over));
    observation.waiting += text.waiting.size();
    entry = text.replies && now - text.asked_at > kTextKeptFor ? forget(entry) : std::next(entry);
  }
}

}  // namespace tidewave::edge
