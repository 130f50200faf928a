// What may vary between broadcasts, and the dice that vary it.
#pragma once

#include <array>
#include <bitset>
#include <random>
#include <string_view>

#include "support/dice.h"

namespace tidewave::ingest::varied {

enum Feature {
  kVariants,     // Two or three, and not one.
  kAudio,        // A group, cut at the frame nearest to the video's cut.
  kLanguages,    // It has two members.
  kAudioCuts,    // Its segments have a length of their own.
  kSubtitles,    // With a length of their own.
  kUneven,       // The video's lengths vary, alike in all variants.
  kBreaks,       // Ads, between discontinuities.
  kShortPieces,  // An ad may cut a video segment short.
  kInits,        // fMP4. An ad has its own init segment.
  kKeys,         // They rotate, and ads are clear.
  kGaps,         // EXT-X-GAP.
  kDates,        // And a date range for each ad.
  kDelays,       // Each rendition comes up to 1.5 s after its media.
  kLag,          // One rendition falls behind little by little, by up to 10 s.
  kJoin,         // One rendition begins late.
  kLeave,        // One rendition stops early.
  kLoss,         // A few uploads of the last rendition are lost.
  kRestarts,
  kBackup,
  kSwitches,  // By an operator.
  kEnds,      // A run ends with EXT-X-ENDLIST.
  kNumbers,   // They come from the clock.
  kCopies,    // To all three origins.
  kReloads,   // The ledger is saved and restored between requests.
  kCeiling,
  kSettings,    // Each run has segment lengths of its own.
  kReturn,      // The rendition that left comes back.
  kExpiry,      // The windows are short, so segments expire.
  kOwnNumbers,  // The rendition that begins late numbers from 0, or from where the run began to.
  kFeatureCount
};
inline constexpr std::array<std::string_view, kFeatureCount> kFeatureNames = {
    "variants", "audio",    "languages", "audio-cuts", "subtitles",  "uneven",  "breaks", "short-pieces",
    "inits",    "keys",     "gaps",      "dates",      "delays",     "lag",     "join",   "leave",
    "loss",     "restarts", "backup",    "switches",   "ends",       "numbers", "copies", "reloads",
    "ceiling",  "settings", "return",    "expiry",     "own-numbers"};
using Features = std::bitset<kFeatureCount>;

using tidewave::Dice;

}  // namespace tidewave::ingest::varied
