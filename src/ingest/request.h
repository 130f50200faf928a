// What origins tell the proposer: what packagers sent, and what operators ordered.
//
// Facts travel between origins (base/codec.h), and parts of them are stored. A fact may be decided on any
// number of times, at any later time, with no further effect. Paths are relative to the channel.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/tags.h"
#include "media/reading.h"
#include "timeline/entry.h"

namespace tidewave::ingest {

using OriginIndex = std::uint8_t;
inline constexpr OriginIndex kOrigins = 3;
inline constexpr std::array<OriginIndex, kOrigins> kEveryOrigin{0, 1, 2};

// The packager's media sequence number. Viewers never see it.
using Sequence = std::int64_t;
// Unique within a channel. Zero: none.
using RunId = std::uint32_t;
// On the upload clock: see clocks.h.
using UploadTime = Duration;

// Which gateway made a fact, and in what order.
struct Stamp {
  OriginIndex origin = 0;
  std::uint64_t boot = 0;  // Random, for each start of the process.
  std::uint64_t serial = 0;

  // False for a fact that comes again, or comes after a later one.
  bool follows(const Stamp& last) const { return boot != last.boot || serial > last.serial; }
  bool operator==(const Stamp&) const = default;

  TIDEWAVE_TAGS(Stamp, (1, origin), (2, boot), (3, serial));
};

// When a request was made. A request that was held up keeps the times of its sending.
struct Times {
  UploadTime sent{};  // It was begun no later.
  UploadTime done{};  // Its last byte came.

  bool operator==(const Times&) const = default;

  TIDEWAVE_TAGS(Times, (3, sent), (4, done));
};

// The part of an ingest URL after the '@'.
struct Label {
  std::string source;                  // Empty: the URL names none, which only earlier releases took.
  std::optional<std::uint64_t> start;  // None: a fixed URL (resolve/appliances.h).

  bool operator==(const Label&) const = default;

  TIDEWAVE_TAGS(Label, (1, source), (2, start));
};

struct Sender {
  Label label;
  std::optional<Times> times;                 // None: from an earlier release.
  std::optional<std::uint32_t> max_channels;  // Its origin's setting. None likewise.
  bool is_unique = false;                     // It vouches that no other process uses its label.
  Duration age{};  // For how long it says that it had the upload before it sent it.

  TIDEWAVE_TAGS(Sender, (1, label), (2, times), (3, max_channels), (4, is_unique), (5, age));
};

// A segment, an init segment or a key is on two disks. Only a playlist can tell which it is.
struct Uploaded {
  std::string path;
  timeline::Object object;
  bool is_locked = false;  // No key that its origin had been sent makes MPEG-TS of it.
  std::string sample;      // See key_trial.h.
  media::Reading reading;

  TIDEWAVE_TAGS(Uploaded, (1, path), (2, object), (3, is_locked), (4, sample), (5, reading));
  static constexpr codec::Tag kAlternativeTag = 101;
};

struct UploadedPart {
  timeline::Object object;
  Digest running_digest;  // As in timeline::Part.
  std::vector<media::Samples> samples;
  bool independent = false;

  TIDEWAVE_TAGS(UploadedPart, (1, object), (2, running_digest), (3, samples), (4, independent));
};

// The start of an upload is on two disks, as parts. See parts/part_outbox.h.
struct UploadedParts {
  std::string path;
  std::vector<UploadedPart> parts;
  bool is_complete = false;

  TIDEWAVE_TAGS(UploadedParts, (1, path), (2, parts), (3, is_complete));
  static constexpr codec::Tag kAlternativeTag = 105;
};

struct ListedKey {
  std::string attributes;  // As in timeline::Key.
  std::string path;        // Empty: a key server has it.

  bool operator==(const ListedKey&) const = default;

  TIDEWAVE_TAGS(ListedKey, (1, attributes), (2, path));
};

// Checksums of where a URL on another host leads. Zero for any other URI.
struct Site {
  std::uint32_t host = 0;
  std::uint32_t folder = 0;

  auto operator<=>(const Site&) const = default;

  TIDEWAVE_TAGS(Site, (1, host), (2, folder));
};

struct ListedSegment {
  std::string path;
  timeline::Format format = timeline::Format::kTs;
  Duration duration{};
  std::optional<WallTime> date;
  bool discontinuity = false;
  std::string init_path;
  std::vector<ListedKey> init_keys;
  std::vector<ListedKey> keys;
  std::vector<timeline::Marker> markers;
  bool gap = false;         // Marked with EXT-X-GAP: a file under its name, if there is any, is not media.
  bool unreadable = false;  // Encrypted whole under a key server's key, and nobody vouches for its headers.
  // The packager's discontinuity sequence number, which some count only within each playlist. None: from an
  // earlier release.
  std::optional<std::uint64_t> piece;
  Site site;
  // The decoded paths of such URLs, until base_url.h has followed them.
  std::string url_path;
  std::string init_url_path;
  Duration after_hole{};  // From kAfterHoleTag.

  bool operator==(const ListedSegment&) const = default;

  TIDEWAVE_TAGS(ListedSegment, (1, path), (2, format), (3, duration), (4, date), (5, discontinuity),
                (6, init_path), (7, init_keys), (8, keys), (9, markers), (10, gap), (11, unreadable),
                (12, piece), (13, site), (14, url_path), (15, init_url_path), (16, after_hole));
};

// What a sender says of an encoder that has stopped listing. A later value overrules an earlier one.
enum class Outlook : std::uint8_t {
  kMayReturn = 1,  // It is being restarted, or has not exited. So its end marker may be false.
  kEnded,          // It has written an end marker, and no more is known.
  kFinished,       // It has then exited well, by itself.
};

// A media playlist, or its newer part. Empty only if it has ended.
struct MediaPlaylist {
  std::string path;
  Sequence first = 0;
  std::vector<ListedSegment> segments;
  bool ended = false;
  timeline::Policy policy;  // For an event that this playlist begins.
  bool operator_ends = false;
  Sequence dropped = 0;    // How many segments it lists before `first`.
  bool is_making = false;  // It also names a segment whose length is yet to come, which is not in `segments`.
  bool locked_encoders = false;
  std::vector<std::string> sources;
  Duration target_duration{};          // The packager's.
  std::uint64_t settings_version = 0;  // Of the channel's stored settings, as far as its origin had them.
  bool sender_has_more = false;        // It has kMoreTag.
  // Takes the place of `operator_ends`, which may be set too.
  bool all_sources_end = false;
  std::optional<Outlook> outlook;

  Sequence next() const { return first + std::ssize(segments); }
  const ListedSegment& at(Sequence sequence) const { return segments[sequence - first]; }
  Sequence window() const { return dropped + std::ssize(segments); }
  Duration duration_from(Sequence from) const {
    Duration sum{};
    for (; from < next(); ++from) sum += at(from).duration;
    return sum;
  }
  Duration longest_segment() const {
    Duration longest = 10ms;
    for (const ListedSegment& segment : segments) longest = std::max(longest, segment.duration);
    return longest;
  }

  TIDEWAVE_TAGS(MediaPlaylist, (1, path), (2, first), (3, segments), (4, ended), (5, policy),
                (6, operator_ends), (7, dropped), (8, is_making), (9, locked_encoders), (10, sources),
                (11, target_duration), (12, settings_version), (13, sender_has_more), (14, all_sources_end),
                (15, outlook));
  static constexpr codec::Tag kAlternativeTag = 102;
};

// An EXT-X-STREAM-INF or EXT-X-MEDIA line.
struct ListedRendition {
  std::string path;  // Empty: an EXT-X-MEDIA line with no URI.
  std::string attributes;
  std::uint64_t bandwidth = 0;  // Variants only.
  std::string family;           // Variants only. As in timeline::Variant.
  std::string group;            // Alternatives only. As a variant names it, such as AUDIO="main".
  std::string ladder;           // Variants only. As in timeline::Variant.
  std::string url_path;         // The decoded path of its URL, if that is on another host.

  bool operator==(const ListedRendition&) const = default;

  TIDEWAVE_TAGS(ListedRendition, (1, path), (2, attributes), (3, bandwidth), (4, family), (5, group),
                (6, ladder), (7, url_path));
};

// A master playlist.
struct MasterPlaylist {
  std::vector<std::string> lines;
  std::vector<ListedRendition> alternatives;
  std::vector<ListedRendition> variants;
  bool grows = false;  // Its packager names a stream only once that has a segment.

  bool operator==(const MasterPlaylist&) const = default;

  TIDEWAVE_TAGS(MasterPlaylist, (1, lines), (2, alternatives), (3, variants), (4, grows));
  static constexpr codec::Tag kAlternativeTag = 103;
};

enum class Order : std::uint8_t {
  kEnd,       // End the event now. Only a run that begins later can open another.
  kTakeDown,  // Forget the channel's events, and refuse its uploads.
  kAllow,     // Take its uploads again.
};

constexpr codec::Tag alternative_tag(Order /*any*/) {
  return 106;
}

// Put this source on air.
struct Switch {
  std::string source;

  TIDEWAVE_TAGS(Switch, (1, source));
  static constexpr codec::Tag kAlternativeTag = 104;
};

// Raise the cluster's level to this one, unless it is that high already.
struct RaiseLevel {
  Level level = 0;

  TIDEWAVE_TAGS(RaiseLevel, (1, level));
  static constexpr codec::Tag kAlternativeTag = 160;
};

// What tells an operator's order from its copies, and from the orders after it. See orders.h.
struct OrderMark {
  std::string id;
  timeline::Position seen = 0;  // The timeline had come this far when it was given.
  UploadTime lapses{};

  TIDEWAVE_TAGS(OrderMark, (1, id), (2, seen), (3, lapses));
};

// By channel, the version of the stored settings by which an origin has checked a request and read it.
using SettingsVersions = std::map<std::string, std::uint64_t>;

inline bool are_current(const SettingsVersions& versions, const timeline::StoredSettings& stored) {
  return std::ranges::all_of(versions,
                             [&](const auto& one) { return stored.version_of(one.first) == one.second; });
}

// How an origin has announced an upload to the caches (cache/replication/announcement.h).
struct AnnouncedAs {
  std::uint64_t serial = 0;
  timeline::TrackId track = 0;

  TIDEWAVE_TAGS(AnnouncedAs, (1, serial), (2, track));
};

struct IngestRequest {
  std::string channel;  // Empty for a ceiling or a release.
  std::variant<Uploaded, MediaPlaylist, MasterPlaylist, Order, timeline::SetCeiling, Switch,
               timeline::Release, timeline::Seal, timeline::Restrict, timeline::StoreSettings,
               timeline::ChangeMembership, UploadedParts, RaiseLevel>
      what;
  Stamp stamp;  // Those two need none.
  Sender sender;
  std::optional<OrderMark> order;           // None for uploads, and from an earlier release.
  SettingsVersions settings_versions;       // It has no effect unless these are still the newest.
  std::optional<Digest> key;                // Of the ingest key that an upload came with.
  std::vector<std::string> settings_given;  // The names of those that a StoreSettings sets or removes.
  // The number of the edition by which its key was checked. It has no effect unless that is still the last.
  std::optional<std::uint64_t> edition;
  std::optional<AnnouncedAs> announced;

  TIDEWAVE_TAGS(IngestRequest, (1, channel), (2, what), (3, stamp), (4, sender), (5, order),
                (6, settings_versions), (7, key), (8, settings_given), (9, edition), (20, announced));
};

// What became of a fact. It holds once the decision's record, and every record before it, is committed.
struct IngestResult {
  enum class Kind : std::uint8_t {
    kDone,
    kAwaitingBytes,  // Part of a playlist has not been uploaded yet. It is published when it has.
    kUndecided,      // Time will tell: ask again.
    kDiverged,
    kLate,
    kIncomplete,  // Listed files keep failing to come, so nothing can be published.
    kTakenDown,
    kOverLimit,
    kNoSuchEvent,
    kFailed,
    kPlaced,  // A playlist has its run. reply.h reads its reply from the ledger.
    kStandby,
    kClosed,  // Two starts share its run.
    kEnded,
    kOutOfOrder,  // As kUndecided, but later uploads to its path may go first.
    kInLine,      // Its segments wait for their turn, and may yet be published.
  };

  Kind kind = Kind::kDone;
  std::string message;
  RunId run = 0;  // For kPlaced, with the time of the decision.
  timeline::StreamClock clock{};

  TIDEWAVE_TAGS(IngestResult, (1, kind), (2, message), (3, run), (4, clock));
};

}  // namespace tidewave::ingest
