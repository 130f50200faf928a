#include "ingest/repeats.h"

#include <algorithm>

#include "ingest/limits.h"

namespace tidewave::ingest {
namespace {

bool has_one_content(const NameNote& name) {
  return std::ranges::all_of(
      name.files, [&](const File& file) { return file.checksum() == name.files.back().checksum(); });
}

// The last number below this one at which the run has listed the name.
std::optional<Sequence> last_turn(const NameNote& name, const Run& run, Sequence sequence) {
  std::optional<Sequence> last;
  for (const Use& use : name.uses) {
    if (use.run == run.id && use.sequence < sequence) last = std::max(last, std::optional(use.sequence));
  }
  return last;
}

// How far ahead of its playlist the name was last uploaded, or else the feed's last segment.
Duration lead_of(const NameNote& name, const Run& run, const Feed& feed, Sequence sequence) {
  Duration lead = feed.lead;
  for (const Use& use : name.uses) {
    if (use.run == run.id && use.sequence < sequence) lead = use.lead.value_or(lead);
  }
  return lead;
}

// It came as the segment was finished, after its bytes were last used, and not from a copy that lags.
bool is_uploaded_again(const Place& place, const NameNote& name, const File& file) {
  const Cell& cell = place.cell;
  const auto is_later = [&](const Use& use) {
    return use.checksum == file.checksum() && use.run == place.run.id && use.given >= file.times.done;
  };
  return file.times.done > cell.made - cell.segment.duration * 3 / 4 &&
         file.times.done < cell.made + kPatience && is_spent(place, name, file) &&
         (file.route == cell.route || place.feed.doubled + kMostLag < cell.sent) &&
         std::ranges::none_of(name.uses, is_later);
}

}  // namespace

ReplayFinder::ReplayFinder(ChannelDraft& channel, const Run& run, Feed& feed, const MediaPlaylist& playlist)
    : channel_(channel), run_(run), feed_(feed), playlist_(playlist) {
  if (!feed.replay || playlist.first <= feed.replay->began) return;
  // Playlists that were lost may have ended it, and then a name that has had other bytes is a ring's.
  const NameNote* name = name_at(playlist.first);
  if (playlist.first <= feed.replay->last + 1 ||
      (feed.replay->last == feed.high + feed.shift && name != nullptr && has_one_content(*name)))
    tag_ = began_ = feed.replay->began;
  if (playlist.first > feed.replay->last) live_ = feed.replay->live;
}

std::optional<Sequence> ReplayFinder::next(Sequence sequence, UploadTime made) {
  note_filler(sequence);
  const Cell* cell = find_note(feed_.cells, sequence - feed_.shift);
  if (playlist_.at(sequence).discontinuity) {
    tag_ = sequence;
    const bool is_replay = cell != nullptr ? !cell->needs_upload : !is_in_ring(sequence, made);
    began_ = is_replay ? std::optional(sequence) : std::nullopt;
  } else if (began_ && !goes_on(sequence, made)) {
    began_.reset();
  }
  if (!began_ && tag_ && tag_ != sequence && sequence > playlist_.first && joins_an_ad(sequence))
    began_ = tag_;
  if (!began_) return std::nullopt;
  live_ = live_upload(sequence, made);
  if (!feed_.replay || feed_.replay->last < sequence) feed_.replay = {*began_, sequence, live_};
  return began_;
}

const NameNote* ReplayFinder::name_at(Sequence sequence) const {
  return channel_.name(run_.label, playlist_.at(sequence).path);
}

// When the segment's upload came, if that is new and was sent just in time. Subtitles are often the same
// again.
std::optional<UploadTime> ReplayFinder::live_upload(Sequence sequence, UploadTime made) const {
  const NameNote* name = name_at(sequence);
  if (name == nullptr || name->files.empty()) return std::nullopt;
  const ListedSegment& segment = playlist_.at(sequence);
  const File& file = name->files.back();
  const auto had_it = [&](const Use& use) {
    return use.checksum == file.checksum() && use.sequence != sequence;
  };
  const bool is_new = segment.format == timeline::Format::kVtt || std::ranges::none_of(name->uses, had_it);
  if (!is_new || file.times.done < run_.born ||
      file.times.done <
          made - lead_of(*name, run_, feed_, sequence) - 2 * std::max(feed_.segment, segment.duration))
    return std::nullopt;
  return file.times.done;
}

bool ReplayFinder::goes_on(Sequence sequence, UploadTime made) const {
  // A gap shows nothing.
  if (sequence > playlist_.first && playlist_.at(sequence - 1).gap && !may_be_an_ads(sequence)) return false;
  if (!live_) return true;
  // An ad's files may be replaced all at once.
  const NameNote* name = name_at(sequence);
  if (name == nullptr || name->files.empty() || !last_turn(*name, run_, sequence)) return false;
  const UploadTime done = name->files.back().times.done;
  const Duration length = playlist_.at(sequence).duration;
  return done > *live_ - length && done < made - length / 2;
}

// Once names are known to go round, only those that have stood at a discontinuity can be told from them.
bool ReplayFinder::may_be_an_ads(Sequence sequence) const {
  const NameNote* name = name_at(sequence);
  if (name == nullptr || !last_turn(*name, run_, sequence)) return true;
  return !name->is_in_ring && (!feed_.ring || name->at_break || name->reusable);
}

// New names lead up to one at which an ad was once joined. No ring does that but to its first.
bool ReplayFinder::joins_an_ad(Sequence sequence) const {
  const NameNote* name = name_at(sequence);
  const NameNote* before = name_at(sequence - 1);
  if (name == nullptr || before == nullptr || feed_.ring || !name->at_break || !has_one_content(*name))
    return false;
  const std::optional<Sequence> turn = last_turn(*name, run_, sequence);
  return turn && *turn > run_.first_sequence + 1 && !last_turn(*before, run_, sequence - 1);
}

// Whether the name is a ring's, or comes round behind the same one as last time, and that has new bytes.
bool ReplayFinder::is_in_ring(Sequence sequence, UploadTime made) const {
  if (!may_be_an_ads(sequence)) return true;
  const NameNote* name = name_at(sequence);
  if (sequence == playlist_.first || name == nullptr ||
      (name->at_break && (name->reusable || has_one_content(*name))) ||
      !live_upload(sequence - 1, made - playlist_.at(sequence).duration))
    return false;
  const std::optional<Sequence> turn = last_turn(*name, run_, sequence);
  return turn && last_turn(*name_at(sequence - 1), run_, sequence - 1) == *turn - 1;
}

// No ring is shorter than its playlist.
void ReplayFinder::note_filler(Sequence sequence) {
  const ListedSegment& segment = playlist_.at(sequence);
  if (segment.discontinuity) subtitles_.clear();
  if (segment.format != timeline::Format::kVtt || segment.gap || subtitles_.insert(segment.path).second)
    return;
  if (const NameNote* name = name_at(sequence); name != nullptr && !name->is_filler)
    channel_.edit_name(run_.label, segment.path).is_filler = true;
}

void note_turn(const Place& place, NameNote& name, const File& file, Use& use) {
  Feed& feed = place.feed;
  if (file.times.done <= place.cell.made) use.lead = feed.lead = place.cell.made - file.times.done;
  const std::optional<Sequence> turn = last_turn(name, place.run, place.sequence());
  if (!turn || !place.cell.needs_upload || name.is_filler) return;
  name.is_in_ring = true;
  const Sequence ring = std::min<Sequence>(place.sequence() - *turn, kMostAwaited);
  feed.ring = std::min(feed.ring.value_or(ring), ring);
}

bool is_left_over(const Place& place, const NameNote& name, const File& file) {
  const Feed& feed = place.feed;
  const UploadTime due = place.cell.made - lead_of(name, place.run, feed, place.sequence());
  const Duration half = feed.segment / 2;
  if (feed.ring && file.times.done > std::max(due + *feed.ring * feed.segment - half, place.cell.made + half))
    return true;
  const std::optional<Sequence> turn = last_turn(name, place.run, place.sequence());
  if (!turn || (place.cell.tag && !place.cell.needs_upload)) return false;
  const bool was_missed = std::ranges::any_of(name.uses, [&](const Use& use) {
    return use.run == place.run.id && use.sequence == turn && use.checksum == 0;
  });
  return file.times.done < due - (was_missed ? 1 : 2) * feed.segment;
}

bool is_written_over(const Place& place, const NameNote& name, const File& file) {
  return std::ranges::any_of(name.files, [&](const File& later) {
    return later.checksum() != file.checksum() && later.times.sent > file.times.done + place.feed.segment &&
           later.times.sent <= place.cell.sent + kSlack &&
           address_of(later.route) == address_of(file.route) &&
           (later.route == file.route || !comes_in_copies(place.feed, place.cell.sent));
  });
}

bool awaits_upload(ChannelDraft& channel, const Place& place, const File& file) {
  if (!place.cell.segment.discontinuity) return false;
  const NameNote* name = channel.name(place.run.label, place.cell.segment.path);
  if (name == nullptr || name->reusable || !is_spent(place, *name, file) ||
      is_uploaded_again(place, *name, file) || file.times.sent < place.run.alive_from())
    return false;
  // The renditions wait together, as a packager may send one request at a time.
  StreamClock listed = place.cell.listed;
  for (const auto& [path, feed] : place.run.feeds) {
    if (feed.replay && feed.replay->began == feed.high + feed.shift) listed = std::min(listed, feed.fed);
  }
  return !channel.reached(listed + kDoubt);
}

const File* reused_file(const Place& place, const NameNote& name) {
  for (const File& file : name.files) {
    if (is_uploaded_again(place, name, file)) return &file;
  }
  if (name.files.empty()) return nullptr;
  const File& file = name.files.back();
  const Cell& cell = place.cell;
  const auto is_repeated = [&](const Use& use) {
    if (use.checksum != file.checksum() || use.sequence == place.sequence()) return false;
    if (name.is_filler && use.run == place.run.id) return true;
    return cell.tag && !cell.needs_upload && (use.run != place.run.id || use.sequence < cell.tag);
  };
  return std::ranges::any_of(name.uses, is_repeated) ? &file : nullptr;
}

}  // namespace tidewave::ingest
