// Frozen: the step from the notes of releases up to 919eca0 to those of 0.2.0.
#include <algorithm>
#include <boost/crc.hpp>

#include "base/codec.h"
#include "migration/v2/notes.h"

namespace tidewave::migration::v2::notes {
namespace {

// The old notes, as far as they are read. `Skipped` stands for a field of any structure.
namespace old {

using Skipped = std::string;

struct Upload {
  Object object;
  Stamp stamp;
  StreamClock clock{};
  std::uint8_t novelty = 0;
  bool spent = false;
};

struct Version {
  Object object;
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
  std::optional<Object> bytes;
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
  std::optional<TrackId> id;
  Number reached = 0;
  std::uint64_t run = 0;
  std::string family;
  std::uint64_t bandwidth = 0;
  std::map<std::string, Object> shared_files;
  std::vector<Marker> carried;
};

struct ReceivedMaster {
  MasterPlaylist playlist;
  Stamp stamp;
  StreamClock clock{};
};

struct Channel {
  std::vector<std::string> tracks;
  std::uint64_t last_take = 0;
  Policy policy;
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
std::optional<Note> read(const Table<std::string>& table, std::string_view key) {
  const auto encoded = table.find(key);
  if (encoded == table.end()) return std::nullopt;
  auto note = codec::decode<Note>(encoded->second);
  return note ? std::optional(std::move(*note)) : std::nullopt;
}

}  // namespace old

constexpr RunId kRun = 1;
constexpr Duration kSilence = 800ms;

std::uint32_t short_checksum(std::string_view text) {
  boost::crc_32_type crc;
  crc.process_bytes(text.data(), text.size());
  return crc.checksum();
}

File file_of(const Object& object, OriginIndex origin, StreamClock came) {
  return {object, origin, {came, came, came, came}, came};
}

// A row for each number from the slowest track's last.
Family family_of(const Event& event, Sequence offset, Duration target) {
  Family family{.first = event.frontier(), .usual = target};
  for (const auto& track : event.tracks)
    family.first = std::min(family.first, std::max<Number>(track->next, 1) - 1);
  for (Number number = family.first; number < event.frontier(); ++number) {
    Row row{kRun, static_cast<Sequence>(number) - offset, 0, family.reach, target, kLongAgo, true};
    for (const auto& track : event.tracks) {
      if (track->has(number))
        std::tie(row.duration, row.at) = std::tuple(track->at(number).duration, track->at(number).added);
    }
    family.reach = row.start + row.duration;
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
  for (OriginIndex origin = 0; origin < kOrigins; ++origin)
    feed.newest[origin] = {{feed.made, feed.made, feed.made, feed.made}, feed.high + shift + 1};
  if (track.ended) feed.ended = {*track.ended, *track.ended};
  for (const auto& [path, object] : track.shared_files) feed.shared[path] = file_of(object, 0, track.began);
  for (const auto& [sequence, awaited] : track.awaited) {
    feed.cells[sequence - shift] = {awaited.segment, {}, awaited.listed, awaited.listed, awaited.listed,
                                    awaited.listed};
  }
  return feed;
}

// `event` is the live one, if any.
void add_run(Tables<Table>& notes, const std::string& channel, const Event* event,
             const std::vector<old::Track>& tracks) {
  // Numbers and sequences differ by the same offset in all tracks, unless the packager used append_list.
  const auto offset_of = [](const old::Track& track) {
    return static_cast<Sequence>(track.number.value_or(0)) - track.head;
  };
  const old::Track& lead = *std::ranges::max_element(tracks, {}, &old::Track::number);
  const Sequence offset = offset_of(lead);
  Run& run = notes.runs[run_key(channel, kRun)] = {
      .id = kRun, .born = lead.began, .first = lead.began, .heard = lead.began, .turn = 1};
  Family& family = notes.families[channel + "/0"] = {.usual = std::max<Duration>(lead.target_duration, 1s)};
  if (event != nullptr) family = family_of(*event, offset, family.usual);
  const Number next = family.first + family.rows.size();
  run.next[0] = event == nullptr ? lead.head : static_cast<Sequence>(next) - offset;
  for (const old::Track& track : tracks) {
    Feed& feed = notes.feeds[feed_key(channel, kRun, track.path)] =
        feed_of(track, track.number ? offset - offset_of(track) : 0);
    feed.end = family.reach + (feed.high + 1 - run.next[0]) * feed.segment;
    for (auto& [position, cell] : feed.cells)
      cell.start = family.reach + (position - run.next[0]) * feed.segment;
    const Number number = event != nullptr && track.id ? event->tracks.at(*track.id)->next : next;
    notes.tracks[channel + '/' + track.path] = {
        .number = number, .id = track.id, .ladder = track.family, .bandwidth = track.bandwidth};
    run.last = run.active = run.supplied = std::max(run.last, track.advanced);
  }
  ChannelNote& note = notes.channels.at(channel);
  note.air = note.last_run = kRun;
  note.last_family = 1;
  note.made = note.made_by = note.advanced = run.last;
  note.silent_at = run.last + family.usual + kSilence;
  if (event != nullptr) note.periods = {{.run = kRun, .reach = family.reach, .opened = note.opened}};
}

void add_name(Tables<Table>& notes, const std::string& channel, std::string_view name_and_folder,
              const old::File& file, const std::vector<old::Track>& tracks) {
  NameNote name{.shared = file.shared, .due = file.due};
  const auto track = std::ranges::find(tracks, file.take, &old::Track::take);
  const bool is_listed = file.take != 0 && track != tracks.end() && !file.shared;
  const bool is_awaited = is_listed && track->awaited.contains(file.sequence);
  const std::uint64_t given = file.versions.empty() ? 0 : file.versions.back().object.digest.prefix();
  if (is_listed) {
    const bool is_published = !is_awaited && !file.missed && given != 0;
    name.uses.push_back({kRun, short_checksum(track->path), file.sequence, file.date,
                         is_published ? given : 0, is_published});
    Sequence& low = notes.feeds.at(feed_key(channel, kRun, track->path)).low;
    low = std::min(low, file.sequence);
  }
  for (OriginIndex origin = 0; origin < kOrigins; ++origin) {
    const auto& upload = file.uploads.at(origin);
    if (upload && (!upload->spent || (upload->object.digest.prefix() == given && (is_listed || file.shared))))
      name.files.push_back(file_of(upload->object, origin, upload->clock));
  }
  if (!name.files.empty()) notes.names[fmt::format("{}//{}", channel, name_and_folder)] = std::move(name);
}

}  // namespace

Tables<Table> upgraded(const FirstTables<Table>& first, const State& state) {
  Tables<Table> notes;
  for (const auto& [name, encoded] : first.channels) {
    const old::Channel before = old::read<old::Channel>(first.channels, name).value_or(old::Channel{});
    notes.channels[name] = {.policy = before.policy,
                            .operator_ends = before.operator_ends,
                            .taken_down = before.taken_down,
                            .last_orders = before.last_orders,
                            .opened = before.opened,
                            .master_stale = true,
                            .active = before.active,
                            .due = state.clock};
    const std::string prefix = name + '/';
    std::vector<old::Track> tracks;
    for (const std::string& path : before.tracks) {
      auto track = old::read<old::Track>(first.tracks, prefix + path);
      if (track && track->take != 0) tracks.push_back(std::move(*track));
    }
    if (!tracks.empty()) add_run(notes, name, live_event(state, name), tracks);
    for (OriginIndex origin = 0; origin < kOrigins; ++origin) {
      if (const auto sent = old::read<old::ReceivedMaster>(first.masters, prefix + std::to_string(origin)))
        notes.masters[fmt::format("{}//{}", name, origin)] = {sent->playlist, sent->stamp, sent->clock};
    }
    for (const auto& [key, unread] : with_prefix(first.files, name)) {
      const auto file = old::read<old::File>(first.files, key);
      if (file && file->due > state.clock) add_name(notes, name, key.substr(prefix.size()), *file, tracks);
    }
  }
  return notes;
}

}  // namespace tidewave::migration::v2::notes
