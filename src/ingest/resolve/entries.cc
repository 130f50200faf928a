#include "ingest/resolve/entries.h"

#include <algorithm>

#include "ingest/ledger/keeping.h"
#include "ingest/limits.h"
#include "ingest/paths.h"
#include "ingest/playlist/attributes.h"
#include "ingest/resolve/appliances.h"
#include "ingest/resolve/copies.h"
#include "ingest/resolve/lookup.h"
#include "ingest/resolve/taken_down.h"

namespace tidewave::ingest::resolve {
namespace {

using timeline::Format;

// Of one name.
constexpr std::size_t kMostUses = 16;

Use& use_at(const ChannelDraft& channel, NameNote& name, RunId run, std::uint32_t track, Sequence sequence) {
  std::vector<Use>& uses = name.uses;
  if (const Use* known = name.use_at(run, track, sequence)) return uses[known - uses.data()];
  if (uses.size() >= kMostUses) {
    const auto spare = std::ranges::find_if(uses, [&](const Use& use) { return !channel.run(use.run); });
    uses.erase(spare == uses.end() ? uses.begin() : spare);
  }
  return uses.emplace_back(Use{run, track, sequence});
}

// Adds one playlist's entries to its feed.
class Listing {
 public:
  Listing(ChannelDraft& channel, const Run& run, UploadedPlaylist& feed, const Arrival& arrival,
          const MediaPlaylist& playlist)
      : channel_(channel),
        run_(run),
        feed_(feed),
        arrival_(arrival),
        playlist_(playlist),
        track_(short_checksum(playlist.path)) {}

  // False if it has none.
  bool add_new_entries() {
    bool has_new = false;
    for (Sequence sequence = std::max(playlist_.first, feed_.floor); sequence < playlist_.next();
         ++sequence) {
      if (sequence < feed_.next && !was_missed(sequence)) continue;
      add(sequence);
      has_new = true;
    }
    return has_new;
  }

 private:
  // Playlists may be lost, or overtake each other.
  bool was_missed(Sequence sequence) const {
    const ListedSegment& segment = playlist_.at(sequence);
    return sequence < feed_.unbroken_from && !segment.gap &&
           feed_.next - sequence <= Sequence{kMostMissing} &&
           channel_.name(run_.label, segment.path).use_at(run_.id, track_, sequence) == nullptr;
  }

  void add(Sequence sequence) {
    const ListedSegment& segment = playlist_.at(sequence);
    if (segment.discontinuity && sequence >= feed_.next) begin_piece(sequence);
    WaitingEntry entry{segment, arrival_.times, channel_.now()};
    if (!segment.gap) {
      NameNote& name = channel_.edit_name(name_key(run_.label, segment.path));
      feed_.is_replaying = is_replay(name);
      entry.is_replay = feed_.is_replaying || is_filler(name, sequence);
      Use& use = use_at(channel_, name, run_.id, track_, sequence);
      use.date = segment.date;
      use.origin = arrival_.stamp.origin;
      use.site = segment.site;
    }
    for (const std::string_view path : shared_paths(segment)) {
      if (channel_.name(run_.label, path).use_at(run_.id, 0, 0) != nullptr) continue;
      NameNote& name = channel_.edit_name(name_key(run_.label, path));
      name.shared = true;
      use_at(channel_, name, run_.id, 0, 0);
      check_contents(channel_, run_.id, path, true);
    }
    if (segment.gap && !run_.label.start) {
      NameNote& gaps = channel_.edit_name(name_key(run_.label, name_for_gaps(playlist_)));
      use_at(channel_, gaps, run_.id, track_, sequence).date = segment.date;
    }
    if (segment.gap) return;
    check_contents(channel_, run_.id, segment.path, true);
    // The sequencer has its tags.
    entry.segment.markers.clear();
    feed_.waiting.emplace(sequence, std::move(entry));
  }

  void begin_piece(Sequence sequence) {
    if (sequence == feed_.first) return;
    note_break(channel_, run_, feed_, playlist_, sequence);
    feed_.tag = sequence;
    feed_.is_replaying = true;
  }

  // Old names that follow a discontinuity are an ad or a slate, up to the first new one.
  bool is_replay(const NameNote& name) const {
    if (!feed_.tag || feed_.is_ring || !(feed_.is_replaying || name.at_break)) return false;
    bool was_listed = false;
    for (const Use& use : name.uses) {
      if (use.track != track_) continue;
      if (use.run == run_.id &&
          (use.sequence >= *feed_.tag || (use.sequence == feed_.first && !feed_.is_replaying)))
        return false;
      was_listed |= use.run == run_.id;
    }
    // An ad may have been uploaded beforehand, and joined in progress.
    const auto is_older = [&](const File& file) { return file.times.sent < feed_.first_upload; };
    return was_listed || (!name.files.empty() && std::ranges::all_of(name.files, is_older));
  }

  // One WebVTT file may stand for every segment that has no cues.
  bool is_filler(const NameNote& name, Sequence sequence) const {
    const ListedSegment& segment = playlist_.at(sequence);
    return segment.format == Format::kVtt &&
           (name.reusable || std::ranges::count(playlist_.segments, segment.path, &ListedSegment::path) > 1);
  }

  ChannelDraft& channel_;
  const Run& run_;
  UploadedPlaylist& feed_;
  const Arrival& arrival_;
  const MediaPlaylist& playlist_;
  const std::uint32_t track_;
};

// For a playlist that has a newer entry than its feed.
void move_on(const ChannelDraft& channel, Run& run, UploadedPlaylist& feed, const Times& times,
             const MediaPlaylist& playlist) {
  const ListedSegment& newest = playlist.segments.back();
  const UploadTime sent = times.sent;
  if (playlist.first > feed.next) feed.unbroken_from = playlist.first;
  const Duration added = playlist.duration_from(std::max(feed.next, playlist.first));
  feed.listed += added;
  feed.listed = std::min(feed.listed, kLongestPause);
  feed.next = playlist.next();
  feed.made = std::max(feed.made, sent);
  feed.window = playlist.window();
  feed.usual = playlist.longest_segment();
  if (playlist.policy.part_target > 0s) feed.previous_path = feed.newest_path;
  feed.newest_path = newest.gap ? "" : newest.path;
  feed.ended = false;

  // A first playlist that was held up makes the run seem younger than it is.
  if (feed.listed <= kMostLag) run.began = std::min(run.began, sent - feed.listed);
  run.made = std::max(run.made, sent);
  run.fed = channel.now();
  const Duration tag = std::chrono::seconds(playlist.policy.target_duration);
  run.target =
      std::min(std::max({run.target, feed.usual, tag <= 2 * feed.usual ? tag : 0s}), kLongestAwaited);
}

sequencer::Segment segment_of(const ListedSegment& listed, const File& file, const Lookup& lookup,
                              Level level) {
  const auto shared = [&](std::string_view path) -> const File& {
    return std::ranges::find(lookup.shared, path, &Lookup::Shared::path)->file;
  };
  const auto as = [](Format format, const File& each) {
    timeline::Object object = each.object;
    object.format = format;
    return object;
  };
  const auto keys_of = [&](const std::vector<ListedKey>& all) {
    std::vector<timeline::Key> keys;
    for (const ListedKey& key : all) {
      keys.push_back(with_attributes(timeline::Key{}, key.attributes));
      if (!key.path.empty()) keys.back().stored = as(Format::kKey, shared(key.path));
    }
    return keys;
  };
  sequencer::Segment segment{
      .object = as(listed.format, file),
      .decoding = {.init_keys = keys_of(listed.init_keys), .keys = keys_of(listed.keys)},
      .unreadable = listed.unreadable};
  const File* init = listed.init_path.empty() ? nullptr : &shared(listed.init_path);
  if (init != nullptr)
    segment.decoding.init = as(listed.format == Format::kMp4 ? Format::kInit : listed.format, *init);
  media::Description description = media::describe(file.reading, init == nullptr ? nullptr : &init->reading);
  segment.decoding.streams = std::move(description.streams);
  if (init != nullptr && init->reading.container == media::Container::kFmp4Init &&
      init->reading.tracks.size() == 1) {
    const media::Track& track = init->reading.tracks.front();
    if (track.stream.kind == media::Kind::kAudio && (!track.scheme || level >= kLevelThree)) {
      segment.decoding.movie_track = {track.id, track.timescale, track.edit_offset, track.silent_frame,
                                      track.scheme.has_value()};
    }
  }
  segment.timing = description.timing;
  segment.lengths = description.lengths;
  segment.edit_offset = description.edit_offset;
  return segment;
}

void take_segment(ChannelDraft& channel, const Place& place, const File& file) {
  const RunId id = place.run.id;
  const std::uint32_t track = short_checksum(place.path);
  const std::string key = name_key(place.run.label, place.entry.segment.path);
  const Use* known = channel.find<NameNote>(key)->use_at(id, track, place.sequence);
  if (known != nullptr && known->checksum != 0) return;
  NameNote& name = channel.edit_name(key);
  Run& run = channel.edit<Run>(run_key(id));
  const bool is_repeat = place.entry.is_replay && name.is_bound();
  name.reusable |= is_repeat;
  run.has_replayed |= is_repeat;
  run.has_segments = true;
  Use& use = use_at(channel, name, id, track, place.sequence);
  use.checksum = file.checksum();
  use.bound = channel.upload_time();
  keep_for_retention(channel, name, file.object.digest);
  auto& label = channel.edit<LabelNote>(text_of(run.label));
  label.unclaimed = 0;
  label.unclaimed_since = {};
  label.unclaimed_path.clear();
  if (channel.feed(id, place.path)->first_upload == kLongAgo && !place.entry.is_replay)
    channel.edit<UploadedPlaylist>(feed_key(id, place.path)).first_upload =
        std::min(file.times.done, place.entry.times.sent);
}

void take_shared(ChannelDraft& channel, const Run& run, const Lookup::Shared& shared) {
  const Use* known = channel.name(run.label, shared.path).use_at(run.id, 0, 0);
  if (known != nullptr && known->checksum != 0) return;
  Use& use = use_at(channel, channel.edit_name(name_key(run.label, shared.path)), run.id, 0, 0);
  use.checksum = shared.file.checksum();
  use.bound = channel.upload_time();
}

bool may_be_an_ad(const NameNote& name) {
  return name.at_break && (name.files.empty() ||
                           std::ranges::count(name.uses, name.files.back().checksum(), &Use::checksum) > 0);
}

// True if the entry is done with.
bool bind(ChannelDraft& channel, const Place& place) {
  const Lookup lookup = look_up(channel, place);
  if (lookup.outcome == Lookup::Outcome::kInDoubt) channel.reached(lookup.until);
  if (lookup.outcome == Lookup::Outcome::kTwoContents)
    check_contents(channel, place.run.id, lookup.culprit, false);
  if (lookup.outcome == Lookup::Outcome::kNameAgain && !place.feed.is_ring &&
      !may_be_an_ad(channel.name(place.run.label, place.entry.segment.path)))
    channel.edit<UploadedPlaylist>(feed_key(place.run.id, place.path)).is_ring = true;
  if (!lookup.segment) return false;
  take_segment(channel, place, *lookup.segment);
  const Run& run = *channel.run(place.run.id);
  if (lookup.outcome != Lookup::Outcome::kFound) return false;
  std::set<std::string> in_force;
  for (const Lookup::Shared& shared : lookup.shared) {
    take_shared(channel, run, shared);
    in_force.emplace(shared.path);
  }
  if (!in_force.empty() && in_force != place.feed.shared)
    channel.edit<UploadedPlaylist>(feed_key(run.id, place.path)).shared = std::move(in_force);
  channel.sequencer().add_segment(run.id, std::string(place.path), place.sequence,
                                  segment_of(place.entry.segment, *lookup.segment, lookup, channel.level()));
  return true;
}

}  // namespace

void enter(ChannelDraft& channel, Run& run, const Arrival& arrival, const MediaPlaylist& playlist,
           Sequence floor) {
  const bool is_new = channel.feed(run.id, playlist.path) == nullptr;
  UploadedPlaylist& feed = channel.edit<UploadedPlaylist>(feed_key(run.id, playlist.path));
  if (is_new) {
    feed.first = feed.unbroken_from = feed.next = playlist.first;
    feed.usual = playlist.longest_segment();
  }
  // The playlist that shows where the run begins may come after one that no longer reaches back so far.
  if (is_new || floor <= feed.first) feed.floor = std::max(feed.floor, floor);
  feed.refused_before = std::max(feed.refused_before, refused_before(channel, run.label, playlist));
  feed.first = std::max(std::min(feed.first, playlist.first), feed.floor);
  if (Progress& last = feed.origins.at(arrival.stamp.origin); playlist.next() > last.next)
    last = {playlist.next(), arrival.times.sent};
  const Duration correction = run.date_offsets.at(arrival.stamp.origin).value_or(0s);
  const bool has_new = Listing(channel, run, feed, arrival, playlist).add_new_entries();
  if (playlist.next() > feed.next) {
    const UploadTime began = run.began;
    move_on(channel, run, feed, arrival.times, playlist);
    const ListedSegment& newest = playlist.segments.back();
    if (newest.date) feed.end_date = *newest.date + correction + newest.duration;
    // Clocks are compared by these two, so they must stay one moment.
    if (newest.date && run.label.start && run.began + kDoubt < began)
      run.first_date = *feed.end_date - feed.listed;
  }
  if (run.is_closed()) return;
  const bool is_current = playlist.next() == feed.next;
  feed.ended |= is_current && playlist.ended;
  const auto* walked = channel.find<sequencer::Run>(run_key(run.id));
  if (is_current && !playlist.sender_has_more && walked != nullptr && walked->sender_has_more)
    channel.sequencer().expect_no_more(run.id, playlist.path);

  const auto has_markers = [](const ListedSegment& segment) { return !segment.markers.empty(); };
  const auto outlook = is_current && channel.level() >= kLevelThree ? playlist.outlook : std::nullopt;
  if (!has_new && !outlook &&
      !(is_current && (playlist.ended || std::ranges::any_of(playlist.segments, has_markers))))
    return;
  sequencer::Listing listing = sequencer::listing_of(playlist);
  const Sequence hidden = std::clamp<Sequence>(feed.floor - listing.first, 0, std::ssize(listing.entries));
  listing.entries.erase(listing.entries.begin(), listing.entries.begin() + hidden);
  listing.first += hidden;
  listing.ended &= is_current;
  listing.outlook = outlook;
  listing.own_numbers = feed.floor > 0;
  listing.came = channel.on_stream_clock(arrival.times.sent);
  listing.sender = {arrival.times.sent - arrival.age, arrival.age};
  listing.spooled = channel.on_stream_clock(listing.sender->had);
  for (sequencer::PlaylistEntry& entry : listing.entries) {
    if (entry.date) *entry.date += correction;
  }
  channel.sequencer().add_listing(run.id, playlist.path, listing);
}

void bind_waiting(ChannelDraft& channel, RunId run, const std::string& path) {
  std::vector<Sequence> done;
  std::vector<Sequence> missing;
  const auto* walked = channel.find<sequencer::InputPlaylist>(feed_key(run, path));
  const Sequence passed = walked != nullptr && walked->done ? walked->done->sequence : -1;
  for (const auto& [sequence, entry] : channel.feed(run, path)->waiting) {
    channel.count_work(2);
    const bool is_done = sequence <= passed || channel.run(run)->is_closed() ||
                         bind(channel, {*channel.run(run), path, *channel.feed(run, path), sequence, entry});
    (is_done || entry.listed + 2 * kMostLag < channel.now() ? done : missing).push_back(sequence);
  }
  if (missing.size() > kMostMissing) done.insert(done.end(), missing.begin(), missing.end() - kMostMissing);
  for (const Sequence sequence : done)
    channel.edit<UploadedPlaylist>(feed_key(run, path)).waiting.erase(sequence);
}

}  // namespace tidewave::ingest::resolve
