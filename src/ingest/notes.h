// What ingest must remember beside the public timeline. Replicated and stored, so fields are only ever added
// at the end.
//
// Three words recur. A *track* is one media playlist of the packager. A *copy* is that track as one origin
// receives it. A track's *take* is an unbroken stretch of it: a restart begins the next take.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "ingest/fact.h"

namespace tidewave::ingest {

using timeline::Number;
using timeline::StreamClock;

// Unique within a channel. Zero: none.
using TakeId = std::uint64_t;

// The last bytes that one origin received under a name.
struct Upload {
  enum class Novelty : std::uint8_t {
    kNew,
    kEcho,    // They were published from another origin, or have come too late before.
    kRepeat,  // They were published, and this origin has had them before.
  };

  timeline::Object object;
  Stamp stamp;
  StreamClock clock{};  // When they came. For new bytes, when they first did, to any origin.
  Novelty novelty = Novelty::kNew;
  bool spent = false;        // Published, or known never to be.
  StreamClock repeated{};    // When new bytes came once more.
  StreamClock had_before{};  // When this origin last had them before. Zero: not lately.

  bool is_new() const { return novelty == Novelty::kNew; }
  StreamClock last_came() const { return std::max(clock, repeated); }
};

// Bytes that a take has accepted under a name.
struct Version {
  timeline::Object object;
  std::uint8_t received_by = 0;  // Bit i: origin i has had them from the packager.
  StreamClock accepted{};

  bool was_received_by(OriginIndex origin) const { return (received_by >> origin & 1) != 0; }
};

// Bytes that have come under a name, whatever became of them.
struct Seen {
  std::uint64_t checksum = 0;
  StreamClock first_came{};
  std::uint8_t came_at_once = 0;  // Bit i: they came to origin i at about that time.
  Sequence refused_at = 0;        // One past the end of the first listing that was refused for them.
  std::array<StreamClock, kOrigins> came_to{};  // When they last came to each origin. Zero: never.
  std::optional<timeline::Object> object;       // None only in the first release's notes.
  StreamClock refused{};                        // When that listing was refused.
};

// One of the packager's names.
struct FileNote {
  std::array<std::optional<Upload>, kOrigins> uploads;
  std::vector<Version> versions;  // The newest is last.
  bool shared = false;            // An init segment or a key.
  // Where a playlist last listed it.
  TakeId take = 0;
  Sequence sequence = 0;
  std::optional<WallTime> date;
  bool missed = false;              // It did not come in time for that place.
  std::optional<Digest> came_late;  // The bytes that came after all.
  StreamClock due{};                // When this note is forgotten.
  std::vector<Seen> seen;           // The oldest is first.
  // By origin, the last upload that other bytes replaced before it was spent.
  std::map<OriginIndex, Upload> displaced;
  bool rotates = false;  // A shared file whose bytes have changed with no break.

  bool is_at(TakeId in_take, Sequence place) const { return take == in_take && sequence == place; }
  const Seen* find_seen(const Digest& digest) const {
    const auto known = std::ranges::find(seen, digest.prefix(), &Seen::checksum);
    return known == seen.end() ? nullptr : &*known;
  }
  StreamClock first_came(const Upload& upload) const {
    const Seen* known = find_seen(upload.object.digest);
    return known == nullptr ? upload.clock : known->first_came;
  }
  bool has_version(std::uint64_t checksum) const {
    return std::ranges::any_of(versions,
                               [&](const Version& each) { return each.object.digest.prefix() == checksum; });
  }
  bool has_version(const Digest& digest) const { return has_version(digest.prefix()); }
  bool is_newest(const Digest& digest) const {
    return !versions.empty() && versions.back().object.digest == digest;
  }
};

// A segment that is listed, and is neither published nor given up.
struct Awaited {
  ListedSegment segment;
  OriginIndex origin = 0;
  StreamClock listed{};
  // Once it has these, it is given up only for want of an init or a key.
  std::optional<timeline::Object> bytes;
  // The init segment and keys that it had when other bytes came under their names, by path.
  std::map<std::string, timeline::Object> pinned;
  StreamClock came{};       // When `bytes` did. Zero: unknown.
  OriginIndex came_to = 0;  // Where they did.
};

struct Copy {
  enum class Standing : std::uint8_t {
    kTaken,
    kRefused,  // It has diverged.
    kTooLate,  // Only in the first release's notes.
  };

  struct Replay {
    StreamClock since{};
    Sequence next = 0;
  };

  TakeId take = 0;
  Sequence next = 0;  // Of its last listing that was not held.
  bool ended = false;
  bool whole = false;  // It gets every upload, not only those that a roaming packager happens to send it.
  Stamp stamp;         // Of its last listing.
  StreamClock heard{};
  std::optional<StreamClock> astray;  // Since when it has contradicted the take.
  StreamClock retired{};              // Unused. It keeps the numbers of the fields below.
  Standing standing = Standing::kTaken;
  std::optional<Listing> held;   // Its last listing, while bytes may yet come for it or are in doubt.
  std::optional<Replay> replay;  // It has gone back, and is sending the same bytes again.
  // Sorted checksums. Its last listing gets no 2xx unless a take has accepted all of these bytes.
  std::vector<std::uint64_t> meant;
  bool moved_here = false;  // It has had none of the segments of its last listing in the take.
};

struct TrackNote {
  std::string path;
  TakeId take = 0;
  StreamClock began{};   // Bytes that came earlier belong to another take.
  bool replays = false;  // The take has bytes that an earlier one had published.
  bool opening = true;   // The take has published nothing yet.
  std::array<Copy, kOrigins> copies{};

  // What the packager has said.
  Sequence unlisted = 0;  // The first that no listing has reached.
  Sequence slid_out = 0;  // Those below will not be listed again.
  StreamClock advanced{};
  Duration target_duration{};
  std::optional<StreamClock> ended;
  std::map<Sequence, Awaited> awaited;

  // Its place in the channel's event: `head` is to be published as `number`.
  Sequence head = 0;
  std::optional<Number> number;         // None: it has no place yet.
  std::optional<timeline::TrackId> id;  // None: it has published nothing in this event.
  Number reached = 0;                   // One past its last own segment.
  std::uint64_t run = 0;

  std::string family;  // As the master last gave them, for finding stand-ins.
  std::uint64_t bandwidth = 0;
  std::map<std::string, timeline::Object> shared_files;  // Those of its last segment, by path.
  std::vector<timeline::Marker> carried;                 // From segments that were given up.
  std::set<std::uint64_t> date_ranges;                   // Checksums of those already passed on.

  Sequence arrived = 0;          // One past the take's last segment whose bytes have come, in time or not.
  StreamClock fed{};             // When they came.
  StreamClock doubting_until{};  // Bytes are waiting for their place, so nothing is given up before this.
  Sequence cut_at = 0;           // The first that the take before had yet to get. Zero: it had no place here.

  // How long a healthy track may go without listing anything new.
  Duration silence() const { return target_duration + 1s; }
  // Requests that are no further apart than this came together.
  Duration moment() const { return target_duration / 2; }
  // Until when a restart at another origin waits for the take to go on: under a second past its due time.
  StreamClock contested_until() const { return advanced + target_duration + 800ms; }
  // Whether some copy's bytes are waiting for the others to fall silent.
  bool is_contested() const {
    return std::ranges::any_of(copies, [](const Copy& copy) {
      return copy.held && copy.astray && copy.standing != Copy::Standing::kRefused;
    });
  }
};

// The last master that one origin received.
struct OfferNote {
  Offering offering;
  Stamp stamp;
  StreamClock clock{};
};

// The takes that the tracks begin together. In it, number = sequence + offset.
struct Run {
  std::uint64_t id = 0;
  Number base = 0;  // The number from which `offset` holds.
  Number end = 0;   // One past its last.
  Sequence offset = 0;
  // Its first segment, when the bytes for that came, and its date.
  Sequence first = 0;
  StreamClock began{};
  std::optional<WallTime> date;
};

// How far an origin's copy was behind both others, when that was last seen. One such upload may be a retry,
// so it takes two from different times.
struct Lag {
  Duration behind{};
  StreamClock seen{};
  StreamClock since{};  // When the first of those uploads came to the others.
  bool is_sure = false;
};

struct ChannelNote {
  std::vector<std::string> tracks;  // Their paths.
  TakeId last_take = 0;
  timeline::Policy policy;
  bool operator_ends = false;
  bool taken_down = false;
  std::array<Stamp, kOrigins> last_orders;

  // The newest run, as in Run.
  std::uint64_t run = 0;
  std::optional<Sequence> offset;  // None: no track has a place.
  Number base = 0;

  StreamClock opened{};
  bool master_stale = false;
  StreamClock end_postponed{};
  StreamClock active{};  // When a packager last sent anything.
  StreamClock counting_since{};
  std::uint32_t uploads_counted = 0;
  std::optional<StreamClock> due;  // When time alone will change something.

  Sequence run_first = 0;
  StreamClock run_began{};
  std::optional<WallTime> run_date;
  std::vector<Run> earlier_runs;  // For tracks that lag. The oldest is first.
  std::array<Lag, kOrigins> lags{};
};

template <class Note>
using Table = std::map<std::string, Note, std::less<>>;

// Whole notes to replace, or to remove where they have no value.
struct NoteEdits {
  Table<std::optional<ChannelNote>> channels;
  Table<std::optional<TrackNote>> tracks;
  Table<std::optional<OfferNote>> offers;
  Table<std::optional<FileNote>> files;

  bool empty() const { return channels.empty() && tracks.empty() && offers.empty() && files.empty(); }
  void absorb(NoteEdits later);
};

struct Notes {
  using Schedule = std::set<std::pair<StreamClock, std::string>>;

  // Also forgets the files that are due at `clock`.
  void apply(NoteEdits edits, StreamClock clock);
  // The edits that make these notes from none.
  NoteEdits all() const;

  Table<ChannelNote> channels;  // By name.
  Table<TrackNote> tracks;      // By track_key().
  Table<OfferNote> offers;      // By offer_key().
  Table<FileNote> files;        // By file_key().
  Schedule channels_due;
  Schedule files_due;
};

std::string track_key(std::string_view channel, std::string_view path);
std::string offer_key(std::string_view channel, OriginIndex origin);
// A file's key begins with the key that it would have in any folder above.
std::string file_key(std::string_view channel, std::string_view path);

template <class Note>
const Note* find_note(const Table<Note>& table, std::string_view key) {
  const auto found = table.find(key);
  return found == table.end() ? nullptr : &found->second;
}

}  // namespace tidewave::ingest
