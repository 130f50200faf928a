#include "ingest/resolve/resolve.h"

#include <fmt/format.h>

#include <algorithm>

#include "ingest/limits.h"
#include "ingest/paths.h"
#include "ingest/resolve/appliances.h"
#include "ingest/resolve/copies.h"
#include "ingest/resolve/dates.h"
#include "ingest/resolve/entries.h"
#include "ingest/resolve/runs.h"
#include "ingest/resolve/taken_down.h"

namespace tidewave::ingest::resolve {
namespace {

using Kind = IngestResult::Kind;

// Of one name, such as a thumbnail's that no playlist lists.
constexpr std::size_t kMostFiles = 24;

bool has_room_for_run(ChannelDraft& channel) {
  return channel.all<Run>().size() < kMostRuns;
}

bool has_room_for_feed(ChannelDraft& channel, const Run& run, std::string_view path) {
  if (channel.feed(run.id, path) != nullptr) return true;
  return channel.all<UploadedPlaylist>(feed_key(run.id, "")).size() < timeline::kMaxTracks &&
         (!run.is_admitted() || sequencer::has_room_for(channel.sequencer_state(), run.id, path));
}

File file_of(const ChannelDraft& channel, const Arrival& arrival, const Uploaded& uploaded) {
  File file{uploaded.object, uploaded.reading, uploaded.sample, arrival.times, arrival.stamp, channel.now()};
  if (channel.level() < kLevelThree) {
    for (media::Track& track : file.reading.tracks) {
      track.silent_frame.reset();
      track.stream.key_id.clear();
    }
  }
  return file;
}

// The newest run that has listed the name, or else the one that the label's number stands for. May be null.
const Run* run_of(const ChannelDraft& channel, const Label& label, const NameNote& name) {
  const std::vector<const Run*> runs = runs_of(channel, label);
  const auto found = std::find_if(runs.rbegin(), runs.rend(), [&](const Run* run) {
    return label.start || std::ranges::count(name.uses, run->id, &Use::run) > 0;
  });
  return found == runs.rend() ? nullptr : *found;
}

// False if it is there already.
bool add_file(ChannelDraft& channel, const Arrival& arrival, std::string_view path, File file) {
  const auto is_same = [&](const File& other) {
    return other.stamp.origin == file.stamp.origin && other.is_like(file);
  };
  for (const File& other : channel.name(arrival.label, path).files) {
    if (!is_same(other)) continue;
    if (!file.stamp.follows(other.stamp) || file.released) return false;
    if (other.object.digest == file.object.digest) file.kept_until = other.kept_until;
    // Uses are bound to the checksum that it has had.
    file.reading.content = other.checksum();
  }
  NameNote& name = channel.edit_name(name_key(arrival.label, path));
  std::erase_if(name.files, [&](const File& other) {
    return is_same(other) || (name.uses.empty() && other.came + kFileMemory < channel.now());
  });
  if (name.files.size() >= kMostFiles)
    name.files.erase(name.files.begin() + (name.uses.empty() ? 0 : kMostFiles / 2));
  name.files.push_back(std::move(file));
  if (const auto runs = runs_of(channel, arrival.label); !runs.empty() && !arrival.is_unique)
    count_copies(channel, *runs.back(), name);
  const Run* run = run_of(channel, arrival.label, name);
  if (run != nullptr && std::ranges::count(name.uses, run->id, &Use::run) > 0)
    check_contents(channel, run->id, path, true);
  return true;
}

// Of a file that was converted from release 0.2.0. Uses are bound to the checksum that it has had.
void complete_reading(ChannelDraft& channel, const Label& label, const Uploaded& uploaded) {
  const auto lacks_it = [&](const File& file) {
    return file.object.digest == uploaded.object.digest && file.checksum() == file.object.digest.prefix() &&
           file.reading.tracks.empty();
  };
  if (uploaded.reading.tracks.empty() ||
      std::ranges::none_of(channel.name(label, uploaded.path).files, lacks_it))
    return;
  media::Reading reading = uploaded.reading;
  reading.content = uploaded.object.digest.prefix();
  for (File& file : channel.edit_name(name_key(label, uploaded.path)).files) {
    if (lacks_it(file)) file.reading = reading;
  }
}

// What comes after an end marker may be the first of the next process, or show that a backup lives.
void put_off_end(ChannelDraft& channel, const Arrival& arrival) {
  const auto has_just_ended = [&](const auto& each) {
    if (!each.second->ended) return false;
    const Run& run = *channel.run(split_feed_key(each.first).first);
    // An origin that lags gets copies of this run, and of those before it, after the end marker.
    const bool is_copy = arrival.is_unique && arrival.label.start <= run.label.start;
    return run.source == arrival.label.source && channel.now() <= run.fed + kMostLag && !is_copy &&
           arrival.times.sent > run.made + kSlack;
  };
  if (std::ranges::any_of(channel.all<UploadedPlaylist>(), has_just_ended))
    channel.sequencer().note_upload(arrival.label.source);
  const auto is_anothers_marker = [&](const auto& each) {
    const Run& run = *channel.run(split_feed_key(each.first).first);
    return each.second->ended && run.source != arrival.label.source && channel.now() <= run.fed + kMostLag;
  };
  if (channel.event() != nullptr && std::ranges::any_of(channel.all<UploadedPlaylist>(), is_anothers_marker))
    channel.sequencer().note_sign_of_life(arrival.label);
}

tl::expected<Start, IngestResult> start_of(ChannelDraft& channel, const Arrival& arrival,
                                           const MediaPlaylist& playlist) {
  if (!arrival.label.start) return start_at_fixed_url(channel, arrival, playlist);
  const Run* run = run_of(channel, arrival.label, {});
  return Start{run == nullptr ? 0 : run->id};
}

// The lengths and tags of a copy that has diverged must not be taken either.
bool awaits_second_copy(const ChannelDraft& channel, const Run& run, const MediaPlaylist& playlist) {
  if (!needs_two_copies(run)) return false;
  const NameNote& name = channel.name(run.label, playlist.segments.back().path);
  return !name.files.empty() && !vote_on(run, name).is_confirmed &&
         channel.now() < name.files.front().came + kDoubt;
}

// A playlist with no segments says nothing but that it has ended.
IngestResult take_empty(ChannelDraft& channel, const Arrival& arrival, const MediaPlaylist& playlist) {
  const std::vector<const Run*> runs = runs_of(channel, arrival.label);
  if (runs.empty()) return {};
  const Run& run = *runs.back();
  if (auto refusal = refusal_of(channel, run, arrival.stamp.origin)) return *refusal;
  if (playlist.ended && (run.label.start || run.began <= arrival.times.sent) &&
      channel.feed(run.id, playlist.path) != nullptr) {
    channel.edit<UploadedPlaylist>(feed_key(run.id, playlist.path)).ended = true;
    channel.sequencer().add_listing(run.id, playlist.path, sequencer::listing_of(playlist));
  }
  return {};
}

IngestResult place(ChannelDraft& channel, Run& run, const Arrival& arrival, const MediaPlaylist& playlist,
                   Sequence floor) {
  if (!has_room_for_feed(channel, run, playlist.path)) {
    return {Kind::kOverLimit, fmt::format("a channel has at most {} media playlists, with those that have "
                                          "left its live event: `tidewave end` frees those",
                                          timeline::kMaxTracks)};
  }
  const UploadedPlaylist* feed = channel.feed(run.id, playlist.path);
  if (run.is_contested && (feed == nullptr || playlist.next() > feed->next))
    close_run(channel, run.id, "two encoders send to its URL at the same time");
  check_names(channel, run, arrival, playlist);
  const bool is_odd = run.odd_origin == arrival.stamp.origin;
  if (!is_odd && !run.is_closed()) {
    if (awaits_second_copy(channel, run, playlist))
      return {Kind::kUndecided, "it waits for another origin's copy"};
    if (awaits_old_list(channel, run, arrival, playlist)) {
      channel.edit<UploadedPlaylist>(feed_key(run.id, playlist.path)).origins.at(arrival.stamp.origin) = {
          playlist.next(), arrival.times.sent};
      return {Kind::kOutOfOrder, "it may be a second encoder's"};
    }
    const std::optional<WallTime> first = run.first_date;
    // After a restart, its segments would be passed while it waited.
    const auto is_later = [&](const auto& each) {
      return each.second->source == run.source && each.second->label.start > run.label.start;
    };
    if (!compare_clocks(channel, run, arrival, playlist) &&
        std::ranges::none_of(channel.all<Run>(), is_later) &&
        channel.upload_time() < arrival.times.done + kTimeout)
      return {Kind::kUndecided, "this copy's dates cannot yet be compared with the others'"};
    note_new_list(channel, run, arrival, playlist);
    if (feed == nullptr && !run.label.start) {
      const std::optional<WallTime> own = playlist.at(std::max(floor, playlist.first)).date;
      run.first_date = first ? std::min(first, own) : own;
    }
  }
  // A closed run's playlists are followed too, so that it stays closed for as long as they come.
  if (!is_odd) enter(channel, run, arrival, playlist, floor);
  return refusal_of(channel, run, arrival.stamp.origin)
      .value_or(IngestResult{.kind = Kind::kPlaced, .run = run.id, .clock = channel.now()});
}

// A start that goes on with the last one's playlists may be the first to list that one's last segments.
void take_read_back(ChannelDraft& channel, Arrival arrival, const MediaPlaylist& playlist) {
  const std::optional<ReadBack> earlier = unheard_read_back(channel, arrival, playlist);
  // The start that has sent them needs room too.
  if (!earlier || (earlier->start.run == 0 && channel.all<Run>().size() + 2 > kMostRuns)) return;
  arrival.times.sent -= playlist.duration_from(earlier->playlist.next());
  Run& run = earlier->start.run == 0 ? begin_run(channel, arrival, earlier->playlist, 0)
                                     : channel.edit<Run>(run_key(earlier->start.run));
  // They are no sign that it lives.
  const auto fed = run.fed;
  place(channel, run, arrival, earlier->playlist, earlier->start.floor);
  run.fed = fed;
}

}  // namespace

IngestResult take_file(ChannelDraft& channel, const Arrival& arrival, const Uploaded& uploaded) {
  const bool is_first = channel.name(arrival.label, uploaded.path).files.empty();
  if (!is_first) complete_reading(channel, arrival.label, uploaded);
  const bool is_added = add_file(channel, arrival, uploaded.path, file_of(channel, arrival, uploaded));
  channel.note.uploads_counted += is_added ? 1 : 0;
  const NameNote& name = channel.name(arrival.label, uploaded.path);
  if (const Run* run = run_of(channel, arrival.label, name); run != nullptr && run->is_closed()) {
    if (auto refusal = refusal_of(channel, *run, arrival.stamp.origin)) return *refusal;
  }
  if (is_first && name.uses.empty()) put_off_end(channel, arrival);
  if (!is_added || name.is_bound()) return {};
  auto& label = channel.edit<LabelNote>(text_of(arrival.label));
  label.active = channel.now();
  if (label.unclaimed++ == 0) {
    label.unclaimed_since = channel.now();
    label.unclaimed_path = uploaded.path;
  }
  return {};
}

IngestResult take_playlist(ChannelDraft& channel, const Arrival& arrival, const MediaPlaylist& playlist) {
  if (!has_room_for_run(channel)) forget_stale(channel);
  if (playlist.segments.empty()) return take_empty(channel, arrival, playlist);
  if (playlist.next() <= refused_before(channel, arrival.label, playlist))
    return {Kind::kTakenDown, "its segments were made while an operator had taken this channel down"};
  take_read_back(channel, arrival, playlist);
  const auto start = start_of(channel, arrival, playlist);
  if (!start) return start.error();
  if (start->run == 0 && !has_room_for_run(channel))
    return {Kind::kOverLimit, fmt::format("a channel has at most {} runs at a time", kMostRuns)};
  Run& run = start->run == 0 ? begin_run(channel, arrival, playlist, start->continues)
                             : channel.edit<Run>(run_key(start->run));
  return place(channel, run, arrival, playlist, start->floor);
}

IngestResult take_master(ChannelDraft& channel, const Arrival& arrival, const MasterPlaylist& master) {
  if (const Run* run = run_of(channel, arrival.label, {})) {
    if (auto refusal = refusal_of(channel, *run, arrival.stamp.origin)) return *refusal;
  }
  auto& label = channel.edit<LabelNote>(text_of(arrival.label));
  label.active = channel.now();
  label.first_master = std::min(label.first_master, arrival.times.done);
  if (arrival.times.sent < label.master_sent) return {};
  label.master_sent = arrival.times.sent;
  const auto came_here = [&](const auto& each) {
    return each.second->origins.at(arrival.stamp.origin).sent != kLongAgo;
  };
  const std::vector<const Run*> runs = runs_of(channel, arrival.label);
  channel.sequencer().add_master(
      arrival.label, master,
      runs.empty() ||
          std::ranges::any_of(channel.all<UploadedPlaylist>(feed_key(runs.back()->id, "")), came_here));
  return {};
}

void note_refused(ChannelDraft& channel, const Arrival& arrival, const Uploaded& uploaded) {
  const std::vector<File>& files = channel.name(arrival.label, uploaded.path).files;
  File file = file_of(channel, arrival, uploaded);
  file.released = true;
  if (!files.empty() && !files.back().is_like(file))
    add_file(channel, arrival, uploaded.path, std::move(file));
}

// Under any other label a master may be a stray's, and must not replace that of a run which goes on.
void note_refused(ChannelDraft& channel, const Arrival& arrival, const MasterPlaylist& master) {
  const auto is_its_sources = [&](const auto& each) {
    return each.second.label.source == arrival.label.source;
  };
  const auto& masters = channel.sequencer_state().masters;
  if (arrival.label.start && runs_of(channel, arrival.label).empty() && masters.size() < kMostRuns &&
      std::ranges::any_of(masters, is_its_sources))
    channel.sequencer().add_master(arrival.label, master, true);
}

void advance(ChannelDraft& channel) {
  for (const auto& [key, feed] : channel.all<UploadedPlaylist>()) {
    if (feed->waiting.empty()) continue;
    const auto [run, path] = split_feed_key(key);
    if (channel.run(run)->is_admitted()) bind_waiting(channel, run, std::string(path));
  }
}

void note_end(ChannelDraft& channel) {
  for (const auto& [key, label] : channel.all<LabelNote>()) {
    auto& note = channel.edit<LabelNote>(key);
    note.active_before_end = note.active;
  }
}

void drop_waiting(ChannelDraft& channel) {
  for (const auto& [key, feed] : channel.all<UploadedPlaylist>())
    channel.edit<UploadedPlaylist>(key).waiting.clear();
}

}  // namespace tidewave::ingest::resolve
