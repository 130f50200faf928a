#include "ingest/named.h"

#include <algorithm>

#include "ingest/first_segment.h"
#include "ingest/going_back.h"
#include "ingest/limits.h"
#include "ingest/repeats.h"
#include "ingest/shared_files.h"
#include "ingest/sources.h"

namespace tidewave::ingest::named {
namespace {

// The label's run at that time. It has several only if its numbers have begun again.
Run* root_at(ChannelDraft& channel, const Label& label, UploadTime time) {
  Run* root = nullptr;
  for (auto& [id, run] : channel.runs) {
    if (run.label == label && run.parent == 0 && (root == nullptr || run.born <= time)) root = &run;
  }
  return root;
}

bool has_copies(const Run& run, UploadTime time) {
  return std::ranges::any_of(run.feeds, [&](const auto& each) { return comes_in_copies(each.second, time); });
}

Run& branch_at(ChannelDraft& channel, Run& root, RouteId route, UploadTime time) {
  const RunId* fork = find_note(root.forks, route);
  Run* run = fork == nullptr ? nullptr : find_note(channel.runs, *fork);
  return run == nullptr || time < run->born ? root : *run;
}

Run& root_of(ChannelDraft& channel, const Arrival& arrival) {
  Run* known = root_at(channel, arrival.label, arrival.times.latest);
  Run& root = known == nullptr ? add_run(channel, arrival, arrival.label.source) : *known;
  root.active = channel.now();
  return root;
}

// Holds one playlist against what its run has listed before.
class Comparison {
 public:
  Comparison(const ChannelDraft& channel, const Arrival& arrival, const MediaPlaylist& playlist,
             const Run& run)
      : channel_(channel),
        arrival_(arrival),
        playlist_(playlist),
        run_(run),
        feed_(find_note(run.feeds, playlist.path)),
        last_(feed_ == nullptr ? nullptr : find_note(feed_->newest, arrival.route)),
        may_be_anew_(may_be_anew(run, playlist, arrival.times)) {}

  // The first upload that the playlist means in place of another, and its number.
  std::pair<const File*, Sequence> first_difference() const {
    const Sequence end = feed_ == nullptr ? 0 : std::min(playlist_.next(), feed_->high + feed_->shift + 1);
    for (Sequence sequence = playlist_.first; sequence < end; ++sequence) {
      if (const File* file = difference_at(sequence)) return {file, sequence};
    }
    return {};
  }

  // Whether the run's only copy lists a number for the second time, and now means that upload.
  bool begins_again(const File& file, Sequence sequence) const {
    return lists_again(sequence) || (may_have_moved(file) && channel_.now() >= silent_at());
  }

  // What comes by a route that has not had the number may be a second copy, until the first falls silent.
  bool awaits_silence(const File& file) const {
    return may_have_moved(file) && channel_.upload_time() < arrival_.times.done + kReplyBy;
  }

  // A new process's first playlist may overtake its segment, or be of a rendition that the last one never
  // listed. A wait may cost that a late segment, so in a label's first life it must be a whole segment late.
  bool awaits_proof() const {
    if (!may_be_anew_ || goes_further()) return false;
    if (feed_ == nullptr && life_before(channel_, run_) == nullptr &&
        arrival_.times.latest < last_progress(run_) + duration_from(playlist_, playlist_.first))
      return false;
    if (has_own_upload(channel_, run_, playlist_, arrival_.times)) return false;
    return channel_.upload_time() < arrival_.times.done + patience_of(run_);
  }

 private:
  bool goes_further() const { return feed_ != nullptr && playlist_.next() > feed_->high + feed_->shift + 1; }

  bool is_anew(const File& file) const { return may_be_anew_ && file.times.done > last_progress(run_); }

  // What that has yet to bring would be taken for the new process's.
  bool has_a_copy_that_lags() const {
    return std::ranges::any_of(feed_->newest, [&](const auto& each) {
      const PlaylistSummary& last = each.second;
      return last.lags && last.next <= feed_->high + feed_->shift &&
             last.times.sent + feed_->target + kSilence > arrival_.times.sent;
    });
  }

  bool has_one_copy() const { return run_.parent == 0 && !has_copies(run_, arrival_.times.latest); }

  bool lists_again(Sequence sequence) const {
    return last_ != nullptr && last_->next > sequence && last_->times.latest <= arrival_.times.latest &&
           has_one_copy();
  }

  bool may_have_moved(const File& file) const {
    if (is_anew(file) && !has_a_copy_that_lags()) return true;
    // No restart gets as far as the run at once.
    const Sequence next = feed_->high + feed_->shift + 1;
    const Duration restart = playlist_.next() == next ? feed_->segment / 2 : 0s;
    return playlist_.next() <= next &&
           feed_->made + restart < std::min(file.times.done, arrival_.times.latest) && has_one_copy();
  }

  StreamClock silent_at() const { return feed_->due() + kSilence; }

  const File* difference_at(Sequence sequence) const {
    const ListedSegment& segment = playlist_.at(sequence);
    const NameNote* name = segment.gap ? nullptr : channel_.name(run_.label, segment.path);
    const File* meant = name == nullptr || name->reusable ? nullptr : upload_meant(*name, sequence);
    // In a ring of names, those bytes may be from another turn.
    if (meant == nullptr || name->was_given_to(run_.id, meant->checksum())) return nullptr;
    const auto use = std::ranges::find_if(
        name->uses, [&](const Use& each) { return each.run == run_.id && each.sequence == sequence; });
    if (use == name->uses.end()) return had_another_name(*meant, sequence) ? meant : nullptr;
    const bool is_from_this_turn =
        !was_listed_before(*name, run_, sequence) || meant->times.done >= use->given;
    return use->checksum != 0 && is_from_this_turn ? meant : nullptr;
  }

  const File* upload_meant(const NameNote& name, Sequence sequence) const {
    const File* meant = nullptr;
    for (const File& file : name.files) {
      if (is_of_earlier_life(file, run_)) continue;
      const bool is_in_time = file.times.latest <= arrival_.times.latest + kTick || is_anew(file);
      if ((file.route == arrival_.route || may_roam(name, file, sequence)) && is_in_time &&
          (meant == nullptr || file.times.latest >= meant->times.latest))
        meant = &file;
    }
    return meant;
  }

  // Whether the playlist may mean a file that came by another route. A second encoder's is no news of the
  // first.
  bool may_roam(const NameNote& name, const File& file, Sequence sequence) const {
    const RunId* fork = find_note(run_.forks, file.route);
    if ((fork != nullptr && name.was_given_to(*fork, file.checksum())) || (goes_further() && !may_be_anew_))
      return false;
    return lists_again(sequence) ? file.times.done > last_progress(run_) : may_have_moved(file);
  }

  // The run has listed that number within the time for which names are known, or its copy was far beyond it.
  bool had_another_name(const File& file, Sequence sequence) const {
    if (const Cell* cell = find_note(feed_->cells, sequence - feed_->shift)) return !cell->segment.gap;
    const Duration usual = std::max<Duration>(feed_->segment, 10ms);
    const bool is_by_this_route =
        last_ != nullptr && (last_->next > playlist_.next() ||
                             (last_->next == playlist_.next() && playlist_.segments.size() == 1 &&
                              file.times.done > last_->times.done));
    const Sequence before = is_by_this_route ? last_->next : feed_->high + feed_->shift + 1;
    const bool has_gone_back = is_by_this_route ? last_->times.latest <= arrival_.times.latest
                                                : before > playlist_.next() && may_have_moved(file);
    return has_gone_back &&
           (sequence >= feed_->unbroken_from || before - playlist_.next() > kMostLag / usual);
  }

  const ChannelDraft& channel_;
  const Arrival& arrival_;
  const MediaPlaylist& playlist_;
  const Run& run_;
  const Feed* const feed_;
  const PlaylistSummary* const last_;  // This route's.
  const bool may_be_anew_;
};

// Copies that differ in the same way stay together.
Run* fork_with(ChannelDraft& channel, const Run& root, const std::string& path, const File& file) {
  for (auto& [id, run] : channel.runs) {
    if (run.parent == root.id && channel.name(root.label, path)->was_given_to(id, file.checksum()))
      return &run;
  }
  return nullptr;
}

// How far the playlist is ahead of where the feed's packager would be by now.
Duration lead_over(const Feed& feed, const Arrival& arrival, const MediaPlaylist& playlist) {
  constexpr Sequence kFarthest = Sequence{1} << 20;
  const Sequence ahead = std::clamp(playlist.next() - 1 - feed.high - feed.shift, -kFarthest, kFarthest);
  return ahead * std::min(feed.segment, kLongestAwaited) - (arrival.times.sent - feed.made);
}

// A second encoder may have begun the run again while the first was only cut off. This gives the first one's
// feed, if the playlist goes on from that.
const Feed* feed_that_returns(const ChannelDraft& channel, const Run& root, const Arrival& arrival,
                              const MediaPlaylist& playlist) {
  const Feed* feed = find_note(root.feeds, playlist.path);
  if (feed == nullptr || feed->newest.contains(arrival.route)) return nullptr;
  const Run* life = life_before(channel, root);
  const Feed* before = life == nullptr ? nullptr : find_note(life->feeds, playlist.path);
  if (before == nullptr || !before->newest.contains(arrival.route) ||
      playlist.next() <= before->high + before->shift + 1)
    return nullptr;
  const Duration lead = lead_over(*feed, arrival, playlist);
  return lead > 2 * feed->segment && std::chrono::abs(lead_over(*before, arrival, playlist)) < lead ? before
                                                                                                    : nullptr;
}

Run& add_fork(ChannelDraft& channel, Run& root, const Arrival& arrival, UploadTime born) {
  Run& fork = add_run(channel, arrival, forked_source(root, arrival.route));
  fork.parent = root.id;
  fork.barred = root.barred;
  fork.born = born;
  root.forks[arrival.route] = fork.id;
  return fork;
}

Run& choose_run(ChannelDraft& channel, const Arrival& arrival, const MediaPlaylist& playlist) {
  Run& root = root_of(channel, arrival);
  Run& run = branch_at(channel, root, arrival.route, arrival.times.latest);
  if (const RunId* fork = find_note(root.forks, arrival.route); fork != nullptr && *fork == kInDoubt)
    root.forks.erase(arrival.route);
  if (&run == &root && feed_that_returns(channel, root, arrival, playlist) != nullptr)
    return add_fork(channel, root, arrival, root.born);
  const Comparison comparison(channel, arrival, playlist, run);
  const GoingBack going_back(channel, arrival, playlist, run);
  const File* remade = going_back.remade_file();
  const auto [file, sequence] =
      remade != nullptr ? std::pair(remade, playlist.first) : comparison.first_difference();
  if (file == nullptr) {
    if (Feed* feed = find_note(run.feeds, playlist.path)) going_back.remember(*feed);
    return run;
  }
  const bool begins_again =
      remade != nullptr || comparison.begins_again(*file, sequence) || going_back.is_in_all_copies();
  // The other renditions' files came at about the same time.
  const UploadTime early = file->times.done - playlist.at(sequence).duration / 2;
  Run* fork = fork_with(channel, root, playlist.at(sequence).path, *file);
  if (begins_again && (fork == nullptr || remade != nullptr)) {
    const Duration before = duration_from(playlist, playlist.first) - duration_from(playlist, sequence);
    Run& next = add_run(channel, arrival, root.source);
    next.barred = root.barred;
    next.born = std::min(
        {std::max(early - before, last_progress(run) + 1us), file->times.done, arrival.times.latest});
    return next;
  }
  if (fork == nullptr) return add_fork(channel, root, arrival, std::min(early, arrival.times.latest));
  root.forks[arrival.route] = fork->id;
  return *fork;
}

// One rendition may begin again while the others count on. What those have listed is then the run before's.
Feed new_feed(const ChannelDraft& channel, const Run& run, const MediaPlaylist& playlist) {
  Feed feed{.unbroken_from = playlist.first};
  if (run.parent != 0 || !run.heard) return feed;
  for (const auto& [id, earlier] : channel.runs) {
    const Feed* before =
        id < run.id && earlier.label == run.label ? find_note(earlier.feeds, playlist.path) : nullptr;
    if (before == nullptr) continue;
    const Sequence next = before->high + before->shift + 1;
    // Within a segment or two, it may as well have begun again and lost its first playlist.
    feed.own_numbers = playlist.first <= next && next < playlist.next() && next > run.first_sequence + 2;
    feed.floor = feed.own_numbers ? next : kNoPosition;
  }
  return feed;
}

// An upload comes before the playlist that shows whose it is.
bool is_own(ChannelDraft& channel, const Place& place, const NameNote& name, const File& file) {
  const Run& run = place.run;
  Run* root = root_at(channel, run.label, file.times.done);
  const RunId owner = root == nullptr ? file.run : branch_at(channel, *root, file.route, file.times.done).id;
  // A copy that has diverged may still bring a segment from before it did.
  const bool is_parents =
      name.was_published(file.checksum()) && name.was_given_to(run.parent, file.checksum());
  return owner == run.id && !is_parents && !is_left_over(place, name, file) && !is_spent(place, name, file);
}

// The last that the playlist's route brought before it, or else the first.
const File* own_file(ChannelDraft& channel, const Place& place, const NameNote& name) {
  const File* best = nullptr;
  for (const File& file : name.files) {
    const bool is_meant =
        file.route == place.cell.route && file.times.latest <= place.cell.latest.value_or(kNever) + kTick &&
        (best == nullptr || best->route != file.route || best->times.latest <= file.times.latest);
    if ((best == nullptr || is_meant) && is_own(channel, place, name, file)) best = &file;
  }
  return best;
}

std::vector<const File*> shared_uploads(ChannelDraft& channel, const Place& place, std::string_view path) {
  std::vector<const File*> uploads;
  for (const auto& [id, run] : channel.runs) {
    const Feed* feed = run.label == place.run.label ? find_note(run.feeds, place.path) : nullptr;
    const File* used = feed == nullptr || id > place.run.id ? nullptr : find_note(feed->shared, path);
    if (used != nullptr && (run.parent == 0 || id == place.run.id)) uploads = {used};
  }
  if (const NameNote* name = channel.name(place.run.label, path)) {
    for (const File& file : name->files) uploads.push_back(&file);
  }
  // A copy that has lost the upload with which this life began still has the last life's.
  if (const Run* before = place.run.parent == 0 ? life_before(channel, place.run) : nullptr) {
    const UploadTime ended = last_progress(*before);
    const auto began_it = [&](const File* file) {
      return ended < file->times.latest && file->times.latest < place.run.first_listed;
    };
    const File* overtaken = path == place.cell.segment.init_path ? overtaken_init(channel, place) : nullptr;
    if (overtaken != nullptr)
      std::erase_if(uploads, [&](const File* file) { return file->times.latest < overtaken->times.latest; });
    if (std::ranges::any_of(uploads, began_it))
      std::erase_if(uploads, [&](const File* file) { return file->times.latest < ended; });
    // Processes in between may have died before their first segment.
    UploadTime last = kLongAgo;
    for (const File* file : uploads) {
      if (file->times.latest < place.run.born) last = std::max(last, file->times.latest);
    }
    if (!has_copies(*before, ended) && !has_copies(place.run, place.cell.sent))
      std::erase_if(uploads, [&](const File* file) { return file->times.latest < last; });
  }
  // A copy that has diverged may have its own.
  Run* root = place.run.parent == 0 ? &place.run : find_note(channel.runs, place.run.parent);
  const auto is_anothers = [&](const File* file) {
    if (root == nullptr) return false;
    // What a second encoder sent first may have been taken for the first one's.
    const bool is_stranger =
        root == &place.run && root->forks.contains(file->route) && !root->routes.contains(file->route);
    return is_stranger || (branch_at(channel, *root, file->route, kNever).id != place.run.id &&
                           file != find_note(place.feed.shared, path));
  };
  if (!std::ranges::all_of(uploads, is_anothers)) std::erase_if(uploads, is_anothers);
  return uploads;
}

}  // namespace

bool take_file(ChannelDraft& channel, const Arrival& arrival, const std::string& path, File file) {
  Run& run = branch_at(channel, root_of(channel, arrival), arrival.route, arrival.times.done);
  file.run = run.id;
  if (resumes_after_the_end(channel, run, path, file)) run.uploads_resumed = channel.now();
  return note_file(channel, arrival.label, path, file);
}

bool may_be_beginning_again(ChannelDraft& channel, const Arrival& arrival, const MediaPlaylist& playlist) {
  Run* root = root_at(channel, arrival.label, arrival.times.latest);
  if (root == nullptr) return false;
  const Run& run = branch_at(channel, *root, arrival.route, arrival.times.latest);
  const GoingBack going_back(channel, arrival, playlist, run);
  if (going_back.remade_file() != nullptr) return false;
  const Comparison comparison(channel, arrival, playlist, run);
  const auto [file, sequence] = comparison.first_difference();
  if (file != nullptr && (comparison.begins_again(*file, sequence) || going_back.is_in_all_copies()))
    return false;
  if (file == nullptr && comparison.awaits_proof()) return true;
  if (file == nullptr || !comparison.awaits_silence(*file)) return going_back.is_in_doubt();
  root->forks[arrival.route] = kInDoubt;
  return true;
}

Run& run_of(ChannelDraft& channel, const Arrival& arrival, const MediaPlaylist& playlist) {
  Run& run = choose_run(channel, arrival, playlist);
  if (run.feeds.contains(playlist.path)) return run;
  Feed& feed = run.feeds[playlist.path] = new_feed(channel, run, playlist);
  const Run* root = find_note(channel.runs, run.parent);
  if (const Feed* before = root == nullptr ? nullptr : feed_that_returns(channel, *root, arrival, playlist))
    feed.shared = before->shared;
  return run;
}

void bind(ChannelDraft& channel, const Place& place) {
  drop_written_over(channel, place);
  const NameNote* name = channel.name(place.run.label, place.cell.segment.path);
  if (name == nullptr) return;
  const File* file = own_file(channel, place, *name);
  if (file == nullptr) file = reused_file(place, *name);
  if (file == nullptr) return;
  Table<File> shared;
  for (const std::string_view path : shared_paths(place.cell.segment)) {
    const bool is_first_init =
        path == place.cell.segment.init_path && place.sequence() == place.run.first_sequence;
    const File* found = is_first_init ? overtaken_init(channel, place) : nullptr;
    if (found == nullptr)
      found = shared_file_of(channel, place, path, shared_uploads(channel, place, path), *file);
    if (found == nullptr) return;
    shared.emplace(path, *found);
  }
  if (!awaits_own_files(channel, place, *file, shared)) fill(channel, place, *file, shared);
}

}  // namespace tidewave::ingest::named
