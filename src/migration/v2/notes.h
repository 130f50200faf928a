// Frozen: what ingest remembered beside the timeline in releases 5c03064 and 0.2.0.
//
// A *run* is what one process of an encoder sent. A *feed* is one media playlist of a run, and a *cell* one
// segment of that. A *family* is the tracks that are cut at the same times. Each of its *rows* gives one
// viewers' number to one position of one run. A *period* is the time between two discontinuities.
#pragma once

#include <array>
#include <boost/range/iterator_range_core.hpp>
#include <limits>
#include <set>

#include "migration/v2/timeline.h"

namespace tidewave::migration::v2::notes {

using OriginIndex = std::uint8_t;
using Sequence = std::int64_t;  // The packager's media sequence number.
using Position = std::int64_t;  // A sequence, less its feed's shift.
using RunId = std::uint32_t;
using FamilyId = std::uint32_t;
using PeriodId = std::uint64_t;
using RouteId = std::uint32_t;  // A checksum of the sender's address, and then two bits for the origin.
using UploadTime = Duration;

inline constexpr OriginIndex kOrigins = 3;
inline constexpr Position kNoPosition = std::numeric_limits<Position>::min() / 4;
inline constexpr StreamClock kLongAgo = StreamClock::min() / 4;
inline constexpr StreamClock kNever = StreamClock::max() / 4;

struct Stamp {
  OriginIndex origin = 0;
  std::uint64_t boot = 0;
  std::uint64_t serial = 0;
};

struct Times {
  UploadTime opened{};
  UploadTime sent{};
  UploadTime latest{};
  UploadTime done{};
};

struct Label {
  std::string source;
  std::optional<std::uint64_t> start;
  bool operator==(const Label&) const = default;
};

struct ListedKey {
  std::string attributes;
  std::string path;
};

struct Site {
  std::uint32_t host = 0;
  std::uint32_t folder = 0;
};

struct ListedSegment {
  std::string path;
  Format format = Format::kTs;
  Duration duration{};
  std::optional<WallTime> date;
  bool discontinuity = false;
  std::string init_path;
  std::vector<ListedKey> init_keys;
  std::vector<ListedKey> keys;
  std::vector<Marker> markers;
  bool gap = false;
  bool unreadable = false;
  std::optional<std::uint64_t> piece;
  Site site;
  std::string url_path;
  std::string init_url_path;
};

struct ListedRendition {
  std::string path;
  std::string attributes;
  std::uint64_t bandwidth = 0;
  std::string family;
  std::string group;
  std::string ladder;
  std::string url_path;
};

struct MasterPlaylist {
  std::vector<std::string> lines;
  std::vector<ListedRendition> alternatives;
  std::vector<ListedRendition> variants;
  bool grows = false;
};

struct File {
  Object object;
  RouteId route = 0;
  Times times;
  StreamClock came{};
  Stamp stamp;
  RunId run = 0;
  StreamClock kept_until{};
  bool released = false;
  bool is_locked = false;
  std::string sample;
};

struct Use {
  RunId run = 0;
  std::uint32_t track = 0;
  Sequence sequence = 0;
  std::optional<WallTime> date;
  std::uint64_t checksum = 0;
  bool published = false;
  UploadTime given{};
  std::optional<Duration> lead;
  std::optional<Site> site;
};

struct NameNote {
  std::vector<File> files;
  std::vector<Use> uses;
  bool shared = false;
  bool reusable = false;
  StreamClock due{};
  std::vector<std::uint64_t> replaced;
  bool at_break = false;
  std::optional<StreamClock> idle_since;
  bool is_filler = false;
  bool is_in_ring = false;
  bool is_between_breaks = false;
};

struct Cell {
  ListedSegment segment;
  Duration start{};
  UploadTime made{};
  UploadTime made_by{};
  StreamClock listed{};
  UploadTime sent{};
  RouteId route = 0;
  std::optional<Sequence> tag;
  bool last = false;
  std::optional<Object> bytes;
  Table<Object> shared;
  std::optional<StreamClock> whole;
  Stamp stamp;
  std::optional<UploadTime> latest;
  bool is_listed_late = false;
  bool needs_upload = false;
};

struct PlaylistSummary {
  Times times;
  Sequence next = 0;
  Stamp stamp;
  bool lags = false;
};

struct Onset {
  Stamp file;
  Sequence earliest = kNoPosition;
  Sequence latest = -kNoPosition;
};

struct EndMarker {
  UploadTime sent{};
  StreamClock came{};
};

struct FeedClock {
  Sequence sequence = 0;
  std::optional<WallTime> date;
  RouteId route = 0;
  std::map<RouteId, Duration> offsets;
  bool is_loose = false;
};

struct Replay {
  Sequence began = 0;
  Sequence last = 0;
  std::optional<UploadTime> live;
};

struct WentBack {
  UploadTime sent{};
  Sequence next = 0;
  bool in_copies = false;
};

struct Feed {
  Sequence shift = 0;
  std::map<Position, Cell> cells;
  Position floor = kNoPosition;
  Position high = kNoPosition;
  Duration end{};
  UploadTime made{};
  StreamClock fed{};
  Duration segment{};
  Duration target{};
  Duration lag{};
  bool estimated = true;
  bool own_numbers = false;
  std::optional<EndMarker> ended;
  std::vector<Marker> carried;
  std::set<std::uint64_t> date_ranges;
  Table<File> shared;
  Sequence low = 0;
  Sequence unbroken_from = 0;
  std::optional<Sequence> tag;
  std::map<RouteId, PlaylistSummary> newest;
  UploadTime first_file = kLongAgo;
  UploadTime fenced = kLongAgo;
  Position aired_from = kNoPosition;
  std::map<RouteId, PlaylistSummary> oldest;
  std::optional<WallTime> end_date;
  UploadTime copied = kLongAgo;
  Position published_from = kNoPosition;
  Position published_to = kNoPosition;
  FeedClock clock;
  bool by_arrival = false;
  bool doubted = false;
  UploadTime zero = kNever;
  std::uint32_t lagged = 0;
  Duration promised{};
  std::vector<Onset> onsets;
  bool is_sealed = false;
  UploadTime doubled = kLongAgo;
  bool has_proved_init = false;
  std::optional<Replay> replay;
  Duration lead{};
  std::optional<WentBack> went_back;
  std::optional<Sequence> ring;
};

struct Senders {
  bool are_one = false;
  StreamClock doubled = kLongAgo;
};

struct Lateness {
  StreamClock silent_at = kNever;
  StreamClock resumed = kLongAgo;
  Duration overdue{};
};

struct Run {
  RunId id = 0;
  Label label;
  std::string source;
  RunId parent = 0;
  UploadTime born{};
  UploadTime first{};
  UploadTime last{};
  UploadTime first_file = kNever;
  std::optional<StreamClock> heard;
  StreamClock active{};
  StreamClock supplied = kLongAgo;
  std::set<RouteId> routes;
  Sequence first_sequence = 0;
  bool tagged = false;
  bool ahead_of_real_time = false;
  bool repeats = false;
  bool barred = false;
  std::map<FamilyId, Position> next;
  Position resumed_at = kNoPosition;
  std::uint64_t turn = 0;
  std::map<RouteId, RunId> forks;
  Table<Feed> feeds;
  bool contradicts = false;
  UploadTime first_listed = kLongAgo;
  UploadTime began = kNever;
  UploadTime claimed = kNever;
  RunId continues = 0;
  bool via_proxy = false;
  std::map<OriginIndex, Senders> senders;
  StreamClock uploads_resumed = kLongAgo;
  RunId takes_up = 0;
  UploadTime owns_from = kNever;
  Lateness pictures;
  std::optional<Policy> policy;
};

struct Row {
  RunId run = 0;
  std::optional<Position> position;
  PeriodId period = 0;
  Duration start{};
  Duration duration{};
  StreamClock at{};
  bool estimated = false;
  bool last = false;
  std::optional<WallTime> date;
};

struct Family {
  FamilyId id = 0;
  Number first = 0;
  std::vector<Row> rows;
  PeriodId period = 0;
  Duration reach{};
  Duration usual{};
  std::optional<StreamClock> owing_since;
  Duration behind{};
  std::optional<Duration> broke_at;
};

struct Track {
  FamilyId family = 0;
  Number number = 0;
  std::optional<TrackId> id;
  PeriodId period = 0;
  bool is_alternative = false;
  std::string ladder;
  std::uint64_t bandwidth = 0;
};

struct Period {
  PeriodId id = 0;
  RunId run = 0;
  Duration from{};
  Duration reach{};
  StreamClock opened{};
  FamilyId family = 0;
  Position position = 0;
  std::optional<std::uint64_t> piece;
  bool tagged = false;
  bool estimated = false;
};

struct Route {
  Label label;
  RouteId id = 0;
  std::string source;
  RunId parent = 0;
  UploadTime forked = kLongAgo;
  StreamClock differed = kLongAgo;
  RunId run = 0;
  UploadTime listed = kLongAgo;
  UploadTime sent = kLongAgo;
  StreamClock came{};
  std::set<RunId> supplied;
  std::string home;
};

struct Fence {
  struct Post {
    RouteId route = 0;
    UploadTime sent{};
    std::uint64_t checksum = 0;
  };
  std::string path;
  Post earlier;
  Post later;
};

struct MasterNote {
  MasterPlaylist playlist;
  Stamp stamp;
  UploadTime sent{};
  Label label;
  StreamClock resized{};
};

struct ChannelNote {
  Policy policy;
  bool operator_ends = false;
  bool taken_down = false;
  std::array<Stamp, kOrigins> last_orders;
  RunId last_run = 0;
  FamilyId last_family = 0;
  RunId air = 0;
  std::vector<Period> periods;
  UploadTime made = kLongAgo;
  UploadTime made_by = kLongAgo;
  StreamClock silent_at = kLongAgo;
  std::optional<std::string> wanted;
  UploadTime operator_ended = kLongAgo;
  std::optional<std::string> reuses_names;
  StreamClock opened{};
  bool master_stale = false;
  StreamClock active{};
  StreamClock counting_since{};
  std::uint32_t uploads_counted = 0;
  std::optional<StreamClock> due;
  StreamClock advanced = kLongAgo;
  std::uint64_t weight_counted = 0;
  bool is_behind = false;
  UploadTime keeps_from = kNever;
  std::map<EventId, Duration> retentions;
  UploadTime cleared = kLongAgo;
  bool needs_place = false;
};

struct OrderNote {
  std::string id;
  v2::Position position = 0;
  StreamClock decided{};
  std::uint8_t verdict = 0;
  std::string message;
};

struct ClockNote {
  Duration lost{};
  StreamClock resumed{};
  std::array<std::optional<Duration>, kOrigins> wall_offsets;
};

// Every key but a channel's own and an order's begins with the channel's name and a slash.
template <template <class> class Of>
struct Tables {
  Of<ChannelNote> channels;
  Of<Run> runs;
  Of<Feed> feeds;
  Of<Track> tracks;
  Of<Family> families;
  Of<Route> routes;
  Of<std::vector<Fence>> fences;
  Of<MasterNote> masters;
  Of<NameNote> names;
  Of<OrderNote> orders;
};

inline std::string run_key(const std::string& channel, RunId run) {
  return channel + '/' + std::to_string(run);
}

inline std::string feed_key(const std::string& channel, RunId run, const std::string& path) {
  return run_key(channel, run) + '/' + path;
}

// The notes whose keys begin with `prefix` and a slash.
template <class Note>
auto with_prefix(const Table<Note>& table, const std::string& prefix) {
  return boost::make_iterator_range(table.lower_bound(prefix + '/'),
                                    table.lower_bound(prefix + char{'/' + 1}));
}

// Whole notes to replace, or to remove where they have no value.
template <class Note>
using Edits = Table<std::optional<Note>>;

template <class Note>
void apply_edits(Table<Note>& table, Edits<Note> edits) {
  for (auto& [key, note] : edits) {
    if (note) {
      table.insert_or_assign(key, std::move(*note));
    } else {
      table.erase(key);
    }
  }
}

// What the releases before those kept instead. Each note is still encoded.
template <template <class> class Of>
struct FirstTables {
  Of<std::string> channels;
  Of<std::string> tracks;
  Of<std::string> masters;
  Of<std::string> files;
};

// Each channel gets one unnamed run, which is on air.
Tables<Table> upgraded(const FirstTables<Table>& first, const State& state);

}  // namespace tidewave::migration::v2::notes
