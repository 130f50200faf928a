#include "ingest/upgrade.h"

#include <algorithm>

#include "base/codec.h"
#include "ingest/draft.h"
#include "ingest/limits.h"

namespace tidewave::ingest {
namespace {

// The old notes, as far as they are read. `Skipped` stands for a field of any structure.
namespace old {

using Skipped = std::string;

struct Upload {
  timeline::Object object;
  Stamp stamp;
  StreamClock clock{};
  std::uint8_t novelty = 0;
  bool spent = false;
};

struct Version {
  timeline::Object object;
};

struct File {
  std::array<std::optional<Upload>, kOrigins> uploads;
  std::vector<Version> versions;
  bool shared = false;
  std::uint64_t take = 0;
  Sequence sequence = 0;
  std::optional<WallTime> date;
  bool missed = false;
  Skipped came_late;
  StreamClock due{};
};

struct Awaited {
  ListedSegment segment;
  OriginIndex origin = 0;
  StreamClock listed{};
  std::optional<timeline::Object> bytes;
};

struct Track {
  std::string path;
  std::uint64_t take = 0;
  StreamClock began{};
  bool replays = false;
  bool opening = false;
  Skipped copies;
  Sequence unlisted = 0;
  Sequence slid_out = 0;
  StreamClock advanced{};
  Duration target_duration{};
  std::optional<StreamClock> ended;
  std::map<Sequence, Awaited> awaited;
  Sequence head = 0;
  std::optional<Number> number;
  std::optional<timeline::TrackId> id;
  Number reached = 0;
  std::uint64_t run = 0;
  std::string family;
  std::uint64_t bandwidth = 0;
  std::map<std::string, timeline::Object> shared_files;
  std::vector<timeline::Marker> carried;
};

struct ReceivedMaster {
  MasterPlaylist playlist;
  Stamp stamp;
  StreamClock clock{};
};

struct Channel {
  std::vector<std::string> tracks;
  std::uint64_t last_take = 0;
  timeline::Policy policy;
  bool operator_ends = false;
  bool taken_down = false;
  std::array<Stamp, kOrigins> last_orders;
  std::uint64_t run = 0;
  std::optional<Sequence> offset;
  Number base = 0;
  StreamClock opened{};
  bool master_stale = false;
  StreamClock end_postponed{};
  StreamClock active{};
};

template <class Note>
std::optional<Note> read(const Edits<std::string>& table, std::string_view key) {
  const auto* encoded = find_note(table, key);
  auto note = codec::decode<Note>(encoded == nullptr ? "" : encoded->value_or(""));
  return encoded != nullptr && note ? std::optional(std::move(*note)) : std::nullopt;
}

}  // namespace old

constexpr RunId kRun = 1;

File file_of(const timeline::Object& object, OriginIndex origin, StreamClock came) {
  return {object, route_of(origin, 0), {came, came, came, came}, came};
}

// A row for each number from the slowest track's last.
Family family_of(const timeline::Event& event, Sequence offset, Duration target) {
  Family family{.first = event.frontier(), .usual = target};
  for (const auto& track : event.tracks)
    family.first = std::min(family.first, std::max<Number>(track->next, 1) - 1);
  for (Number number = family.first; number < event.frontier(); ++number) {
    Row row{kRun, static_cast<Sequence>(number) - offset, 0, family.reach, target, kLongAgo, true};
    for (const auto& track : event.tracks) {
      if (track->has(number))
        std::tie(row.duration, row.at) = std::tuple(track->at(number).duration, track->at(number).added);
    }
    family.reach = row.end();
    family.rows.push_back(row);
  }
  return family;
}

Feed feed_of(const old::Track& track, Sequence shift) {
  const Duration target = std::max<Duration>(track.target_duration, 1s);
  Feed feed{.shift = shift,
            .floor = track.head - shift,
            .high = std::max(track.head, track.unlisted) - 1 - shift,
            .made = track.advanced,
            .fed = track.advanced,
            .segment = target,
            .target = target,
            .carried = track.carried,
            .low = track.slid_out,
            .unbroken_from = track.unlisted};
  // The old notes do not say which followed a discontinuity, so any may have.
  feed.tag = feed.high + shift;
  // So that a restart shows, even on the same input.
  for (const OriginIndex origin : kEveryOrigin)
    feed.newest[route_of(origin, 0)] = {{feed.made, feed.made, feed.made, feed.made}, feed.high + shift + 1};
  if (track.ended) feed.ended = {*track.ended, *track.ended};
  for (const auto& [path, object] : track.shared_files) feed.shared[path] = file_of(object, 0, track.began);
  for (const auto& [sequence, awaited] : track.awaited) {
    feed.cells[sequence - shift] = {awaited.segment, {}, awaited.listed, awaited.listed, awaited.listed,
                                    awaited.listed};
  }
  return feed;
}

void add_run(ChannelDraft& channel, const std::vector<old::Track>& tracks) {
  const timeline::Event* event = channel.event();
  // Numbers and sequences differ by the same offset in all tracks, unless the packager used append_list.
  const auto offset_of = [](const old::Track& track) {
    return static_cast<Sequence>(track.number.value_or(0)) - track.head;
  };
  const old::Track& lead = *std::ranges::max_element(tracks, {}, &old::Track::number);
  const Sequence offset = offset_of(lead);
  Run& run = channel.runs[kRun] = {
      .id = kRun, .born = lead.began, .first = lead.began, .heard = lead.began, .turn = 1};
  Family& family = channel.families[0] = {.usual = std::max<Duration>(lead.target_duration, 1s)};
  if (event != nullptr) family = family_of(*event, offset, family.usual);
  run.next[0] = event == nullptr ? lead.head : static_cast<Sequence>(family.next()) - offset;
  for (const old::Track& track : tracks) {
    Feed& feed = run.feeds[track.path] = feed_of(track, track.number ? offset - offset_of(track) : 0);
    feed.end = family.reach + (feed.high + 1 - run.next[0]) * feed.segment;
    for (auto& [position, cell] : feed.cells)
      cell.start = family.reach + (position - run.next[0]) * feed.segment;
    const Number number = event != nullptr && track.id ? event->tracks.at(*track.id)->next : family.next();
    channel.tracks[track.path] = {
        .number = number, .id = track.id, .ladder = track.family, .bandwidth = track.bandwidth};
    run.last = run.active = run.supplied = std::max(run.last, track.advanced);
  }
  ChannelNote& note = channel.note;
  note.air = note.last_run = kRun;
  note.last_family = 1;
  note.made = note.made_by = note.advanced = run.last;
  note.silent_at = run.last + family.usual + kSilence;
  if (event != nullptr) note.periods = {{.run = kRun, .reach = family.reach, .opened = note.opened}};
}

void add_name(ChannelDraft& channel, const std::string& path, const old::File& file,
              const std::vector<old::Track>& tracks) {
  NameNote name{.shared = file.shared, .due = file.due};
  const auto track = std::ranges::find(tracks, file.take, &old::Track::take);
  const bool is_listed = file.take != 0 && track != tracks.end() && !file.shared;
  const bool is_awaited = is_listed && track->awaited.contains(file.sequence);
  const std::uint64_t given = file.versions.empty() ? 0 : file.versions.back().object.digest.prefix();
  if (is_listed) {
    const bool is_published = !is_awaited && !file.missed && given != 0;
    name.uses.push_back({kRun, short_checksum(track->path), file.sequence, file.date,
                         is_published ? given : 0, is_published});
    Sequence& low = channel.runs.at(kRun).feeds.at(track->path).low;
    low = std::min(low, file.sequence);
  }
  for (const OriginIndex origin : kEveryOrigin) {
    const auto& upload = file.uploads.at(origin);
    if (upload && (!upload->spent || (upload->object.digest.prefix() == given && (is_listed || file.shared))))
      name.files.push_back(file_of(upload->object, origin, upload->clock));
  }
  if (!name.files.empty()) channel.edit_name({}, path) = std::move(name);
}

}  // namespace

bool OldNotes::empty() const {
  return tables_.channels.empty();
}

Result<> OldNotes::apply(std::string_view encoded_edits) {
  return codec::decode<Tables>(encoded_edits).map([&](Tables edits) {
    for (const auto table : {&Tables::channels, &Tables::tracks, &Tables::masters, &Tables::files}) {
      for (auto& [key, note] : edits.*table) {
        if (note) {
          (tables_.*table)[key] = std::move(note);
        } else {
          (tables_.*table).erase(key);
        }
      }
    }
  });
}

std::string OldNotes::encoded() const {
  return codec::encode(tables_);
}

NoteEdits OldNotes::upgraded(const timeline::State& state) const {
  const Notes none;
  Draft draft{none, state.clock(), state};
  for (const auto& [name, encoded] : tables_.channels) {
    const old::Channel before = old::read<old::Channel>(tables_.channels, name).value_or(old::Channel{});
    ChannelDraft channel(draft, name);
    channel.note = {.policy = before.policy,
                    .operator_ends = before.operator_ends,
                    .taken_down = before.taken_down,
                    .last_orders = before.last_orders,
                    .opened = before.opened,
                    .master_stale = true,
                    .active = before.active,
                    .due = state.clock()};
    const std::string prefix = name + '/';
    std::vector<old::Track> tracks;
    for (const std::string& path : before.tracks) {
      auto track = old::read<old::Track>(tables_.tracks, prefix + path);
      if (track && track->take != 0) tracks.push_back(std::move(*track));
    }
    if (!tracks.empty()) add_run(channel, tracks);
    for (const OriginIndex origin : kEveryOrigin) {
      if (const auto sent = old::read<old::ReceivedMaster>(tables_.masters, prefix + std::to_string(origin)))
        channel.set_master(origin, {sent->playlist, sent->stamp, sent->clock});
    }
    // A file's key is the channel, its name and its folder.
    for (auto at = tables_.files.lower_bound(prefix);
         at != tables_.files.end() && at->first.starts_with(prefix); ++at) {
      const std::string key = at->first.substr(prefix.size());
      const auto file = old::read<old::File>(tables_.files, at->first);
      if (file && file->due > state.clock())
        add_name(channel, key.substr(key.find('/') + 1) + key.substr(0, key.find('/')), *file, tracks);
    }
    channel.commit();
  }
  return std::move(draft.edits);
}

}  // namespace tidewave::ingest
