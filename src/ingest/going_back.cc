#include "ingest/going_back.h"

#include <algorithm>

#include "ingest/limits.h"

namespace tidewave::ingest::named {

const Run* life_before(const ChannelDraft& channel, const Run& root) {
  const Run* before = nullptr;
  for (const auto& [id, run] : channel.runs) {
    if (id < root.id && run.label == root.label && run.parent == 0) before = &run;
  }
  return before;
}

Duration patience_of(const Run& run) {
  const auto waits = [](const auto& each) { return each.second == kInDoubt; };
  return std::ranges::any_of(run.forks, waits) ? kReplyBy : kDoubt;
}

UploadTime last_progress(const Run& run) {
  UploadTime last = run.born;
  for (const auto& [path, feed] : run.feeds)
    last = std::max({last, feed.made, feed.ended ? feed.ended->sent : kLongAgo});
  return last;
}

bool may_be_anew(const Run& run, const MediaPlaylist& playlist, const Times& times) {
  const Feed* feed = find_note(run.feeds, playlist.path);
  const Duration length = duration_from(playlist, playlist.first);
  return run.is_named() && run.parent == 0 && run.heard && times.opened > last_progress(run) + kSlack &&
         playlist.first <= (feed == nullptr ? run.first_sequence : feed->unbroken_from) &&
         times.latest + std::min(kDoubt, length / 4) >= last_progress(run) + length;
}

bool has_own_upload(const ChannelDraft& channel, const Run& run, const MediaPlaylist& playlist,
                    const Times& times) {
  const ListedSegment& segment = playlist.segments.back();
  const NameNote* name = channel.name(run.label, segment.path);
  return name != nullptr && std::ranges::any_of(name->files, [&](const File& file) {
           return file.times.done + segment.duration / 2 > times.latest &&
                  name->was_given_to(run.id, file.checksum());
         });
}

bool resumes_after_the_end(const ChannelDraft& channel, const Run& run, std::string_view path,
                           const File& file) {
  const NameNote* name = channel.name(run.label, path);
  const auto has_ended = [](const auto& each) { return each.second.ended.has_value(); };
  const auto is_alike = [&](const File& each) { return each.checksum() == file.checksum(); };
  const auto had_others = [&](const Use& use) { return use.run == run.id && use.published; };
  return name != nullptr && run.parent == 0 && std::ranges::any_of(run.feeds, has_ended) &&
         file.times.opened > last_progress(run) + kSlack && std::ranges::none_of(name->files, is_alike) &&
         (name->shared || std::ranges::any_of(name->uses, had_others));
}

GoingBack::GoingBack(const ChannelDraft& channel, const Arrival& arrival, const MediaPlaylist& playlist,
                     const Run& run)
    : channel_(channel),
      arrival_(arrival),
      playlist_(playlist),
      run_(run),
      feed_(find_note(run.feeds, playlist.path)),
      progress_(last_progress(run)) {
  if (feed_ == nullptr || run.parent != 0 || playlist.next() > feed_->high + feed_->shift + 1) return;
  file_ = upload_since(playlist.first, progress_);
  if (feed_->went_back && feed_->went_back->sent > progress_) earlier_ = &*feed_->went_back;
  const PlaylistSummary* last = find_note(feed_->newest, arrival.route);
  has_gone_back_ = file_ != nullptr && last != nullptr && last->next > playlist.next() &&
                   last->times.latest <= arrival.times.latest;
  in_copies_ = earlier_ != nullptr ? earlier_->in_copies : comes_in_copies(*feed_, progress_);
}

const File* GoingBack::remade_file() const {
  if (file_ == nullptr || (in_copies_ && !is_in_all_copies())) return nullptr;
  const NameNote& name = *channel_.name(run_.label, playlist_.segments.front().path);
  const bool is_same = name.was_given_to(run_.id, file_->checksum());
  const bool is_anew = playlist_.segments.front().date
                           ? (has_gone_back_ || earlier_ != nullptr) && is_redated(name)
                           : keeps_pace();
  return is_same && is_anew ? file_ : nullptr;
}

bool GoingBack::is_in_all_copies() const {
  if (file_ == nullptr || !in_copies_ || (!has_gone_back_ && earlier_ == nullptr)) return false;
  const auto is_its_copy = [&](const File& file) {
    return file.route != file_->route && file.checksum() == file_->checksum() && file.times.done > progress_;
  };
  // What that has yet to bring would be taken for the new process's.
  const auto lags = [&](const auto& each) {
    const PlaylistSummary& last = each.second;
    const bool is_anew = earlier_ != nullptr && last.times.sent > progress_ && last.next <= playlist_.next();
    return last.next <= feed_->high + feed_->shift && !is_anew && last.times.sent + kMostLag > progress_;
  };
  return std::ranges::any_of(channel_.name(run_.label, playlist_.segments.front().path)->files,
                             is_its_copy) &&
         std::ranges::none_of(feed_->newest, lags);
}

bool GoingBack::is_in_doubt() const {
  return has_gone_back_ && (in_copies_ || run_.feeds.size() > 1) &&
         channel_.upload_time() < arrival_.times.done + kDoubt;
}

// No retry is told from a restart unless it is at the run's start, and as late as a new process would be.
void GoingBack::remember(Feed& feed) const {
  const UploadTime sent = arrival_.times.sent;
  // Retries repeat themselves, and then come in a burst.
  if (earlier_ != nullptr && playlist_.next() == earlier_->next)
    feed.went_back->sent = std::max(earlier_->sent, sent);
  if (earlier_ != nullptr && playlist_.next() > earlier_->next && !keeps_pace()) feed.went_back.reset();
  if (!has_gone_back_) return;
  if (playlist_.first <= run_.first_sequence && playlist_.segments.size() <= 2 &&
      sent + kDoubt >= progress_ + duration_from(playlist_, playlist_.first))
    feed.went_back = {sent, playlist_.next(), in_copies_};
}

// The first that came after that time, and before the playlist.
const File* GoingBack::upload_since(Sequence sequence, UploadTime time) const {
  const ListedSegment& segment = playlist_.at(sequence);
  const NameNote* name = segment.gap ? nullptr : channel_.name(run_.label, segment.path);
  if (name == nullptr) return nullptr;
  const auto file = std::ranges::find_if(name->files, [&](const File& each) {
    return each.times.done > time && each.times.latest <= arrival_.times.latest + kTick;
  });
  return file == name->files.end() ? nullptr : &*file;
}

// A retry has the dates that it had.
bool GoingBack::is_redated(const NameNote& name) const {
  const ListedSegment& segment = playlist_.segments.front();
  const Duration* offset = find_note(feed_->clock.offsets, arrival_.route);
  return std::ranges::any_of(name.uses, [&](const Use& use) {
    return use.run == run_.id && use.sequence == playlist_.first && use.date &&
           *segment.date + (offset == nullptr ? 0s : *offset) > *use.date + segment.duration;
  });
}

// It goes on from the playlist that went back, no faster than media are made.
bool GoingBack::keeps_pace() const {
  if (earlier_ == nullptr || playlist_.next() <= earlier_->next || playlist_.first > earlier_->next)
    return false;
  const UploadTime due = earlier_->sent + duration_from(playlist_, earlier_->next) / 2;
  return upload_since(playlist_.next() - 1, due) != nullptr;
}

}  // namespace tidewave::ingest::named
