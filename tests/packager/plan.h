// What a random broadcast is made from. A plan fixes every request.
#pragma once

#include <array>
#include <bitset>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "support/dice.h"

namespace tidewave::packager {

// How ingest can tell one start of an encoder from the next.
enum class Naming : std::uint8_t {
  kNumbered,     // Each start has a new number in its URL.
  kPush,         // As `tidewave push` sends: a new number, new names, and retries that outlive the encoder.
  kNewNames,     // An appliance's: no number, but a source, dates, and the time in its names.
  kReusedNames,  // No source, no number, and the same names. All of it must be refused.
  kFixedNumber,  // The same number, and the same names. Only the first start may be listed.
};
inline constexpr std::array<std::string_view, 5> kNamings = {"numbered", "push", "new_names", "reused_names",
                                                             "fixed_number"};

enum Feature : std::uint8_t {
  // The media.
  kVariants,     // Two or three, and not one.
  kAudio,        // A group, cut at the frame nearest to the video's cut.
  kLanguages,    // It has two members.
  kAudioCuts,    // Its segments have a length of their own.
  kSubtitles,    // With a length of their own.
  kLengths,      // Video segments last 1 to 6 s, and not 2 s.
  kRunLengths,   // Each run has segment lengths of its own.
  kUneven,       // The video's lengths vary, alike in all variants.
  kAds,          // Between discontinuities.
  kShortPieces,  // An ad may cut a video segment short.
  kReplays,      // Every ad is the same one, under the same names.
  kFmp4,         // An ad has its own init segment.
  kReadable,     // Real containers with timestamps, and not opaque bytes.
  kSameInput,    // A restart makes the same bytes again.
  kKeys,         // They rotate, and ads are clear.
  kGaps,         // EXT-X-GAP.
  kDates,        // And a date range for each ad.
  // The renditions.
  kDelays,      // Each comes up to 1.5 s after its media.
  kLag,         // One falls behind little by little, by up to 10 s.
  kJoin,        // One begins late.
  kOwnNumbers,  // It numbers from 0, or from where the run began to.
  kLeave,       // One stops early.
  kReturn,      // It comes back.
  kLoss,        // A few segments of the last one are never uploaded.
  // The runs.
  kRestarts,  // After 8 to 45 s.
  kCrashes,   // After up to 12 segments, or none, often in the middle of sending one.
  kEnds,      // A run may end with EXT-X-ENDLIST.
  kBackup,
  kSwitches,  // By an operator.
  kNoSource,  // Has no effect. It is drawn so that each seed keeps its other features.
  kEpoch,     // Numbers come from the clock.
  kAppend,    // A run begins with a discontinuity, as with ffmpeg's append_list.
  kReadBack,  // And goes on with the last run's playlists.
  // The requests.
  kCopies,   // To all three origins.
  kPrft,     // Each copy of a fragment has its own `prft` box.
  kRoaming,  // Each to any origin.
  kPool,     // From any of several addresses.
  kRetries,
  kPersistent,
  kJitter,      // Of up to 30 ms, and 250 ms for a long body.
  kOvertaking,  // A playlist may be sent just before its segment.
  kLateFiles,   // Or up to 0.9 s before.
  kEarlyFiles,  // Segments are uploaded up to three ahead of their playlists.
  // The origins.
  kReloads,  // The ledger is saved and restored between requests.
  kCeiling,
  kExpiry,  // The windows are short, so segments expire.
  kNoRetention,
  kOperatorEnds,
  // Breaches of the contract.
  kDivergence,   // One copy goes back in its numbers, with other bytes.
  kRing,         // Segment names go round.
  kReplacement,  // Keys and init segments are replaced under one name.
  kIntruder,     // A second encoder has the same URL and address.
  // Later ones. A feature's number seeds its choices, so they come last.
  kLadders,   // A run may lack the top variant, in its master too.
  kRareCues,  // Subtitles pause for up to 50 s, and then come in a backlog.
  kClocks,    // The backup's clock is up to 1.5 s off.
  kHoles,     // The encoder's input loses up to 50 s, or its timestamps leap. Only for one run.
  kFeatureCount
};
using Features = std::bitset<kFeatureCount>;

// The order and form of a packager's requests, as recorded from the real ones.
struct Manner {
  enum class Init : std::uint8_t { kWithSegment, kAtStart, kOpenFromStart };
  enum class Master : std::uint8_t { kFirst, kEveryFifth, kEveryTime, kNone };

  std::string_view name;
  int first_number = 0;
  Init init = Init::kWithSegment;
  Master master = Master::kFirst;
  bool streams = false;       // It opens a segment's upload when the segment begins.
  bool repeats = false;       // It sends its last playlist again before the next.
  bool begins_empty = false;  // Its first playlist lists nothing.
  bool has_folders = false;   // One for each rendition.
  bool ends_apart = false;    // It sends its last playlist without the end marker first.
  bool counts_discontinuities = false;
  std::vector<Feature> always, never;
};

// What goes wrong between a packager and the origins.
struct Network {
  enum class Fault : std::uint8_t { kNone, kFreeze, kLink, kStall, kOutage, kRestart, kUplink };
  enum class Proxy : std::uint8_t { kNone, kDeclared, kHidden };

  // Of one origin, but a stall and an outage are of all. The main's uplink is cut, and then carries its
  // backlog at twice real time.
  Fault fault = Fault::kNone;
  int loss = 0;                // In percent of requests.
  int hold = 0;                // Likewise, those that are held up for seconds.
  bool lags = false;           // One copy may be sent seconds late.
  bool closes_late = false;    // A dead process's close follows its held request by a round trip.
  Proxy proxy = Proxy::kNone;  // Behind one, origins see only when a request arrives.
  bool gives_ages = false;     // Push says for how long it has had each upload.

  bool is_healthy() const { return fault == Fault::kNone && loss == 0 && hold == 0; }
};

// A kind of broadcast. Each seed draws some of the features in `sometimes`.
struct Setting {
  enum class Topic : std::uint8_t { kMedia, kFaults, kBreaches };

  std::string_view name;
  std::vector<Feature> always, sometimes;
  Network network;
  Duration length{};
  Topic topic = Topic::kMedia;
};
std::span<const Setting> settings();
// Throws if there is none.
const Setting& setting_named(std::string_view name);

struct Plan {
  Plan(std::uint64_t seed, Naming naming, const Setting& setting);

  bool has(Feature feature) const {
    return features[feature] || (feature == kDates && naming == Naming::kNewNames) ||
           (feature == kReadable && features[kHoles]);
  }
  bool is_numbered() const { return naming == Naming::kNumbered || naming == Naming::kPush; }
  bool has_new_names() const { return naming == Naming::kNewNames || naming == Naming::kPush; }
  // Faults and crashes stop then, so that every broadcast can recover.
  Duration calm() const { return length * 3 / 4; }
  int weak_origin() const { return dice("weak").below(3); }
  Dice dice(std::string_view purpose, std::size_t run = 0, std::size_t part = 0) const;
  std::string text() const;

  std::uint64_t seed;
  Naming naming;
  const Manner* manner;
  Features features;
  Network network;
  Duration length;
};

// Whether an encoder with this naming can have all that the setting always has.
bool suits(Naming naming, const Setting& setting);

}  // namespace tidewave::packager
