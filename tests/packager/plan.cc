#include "packager/plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

namespace tidewave::packager {
namespace {

using Fault = Network::Fault;
using Init = Manner::Init;
using List = std::vector<Feature>;
using Master = Manner::Master;
using Proxy = Network::Proxy;

constexpr auto kFeatureNames = std::to_array<std::string_view>(
    {"variants",    "audio",      "languages",   "audio-cuts",   "subtitles",    "lengths",
     "run-lengths", "uneven",     "ads",         "short-pieces", "replays",      "fmp4",
     "readable",    "same-input", "keys",        "gaps",         "dates",        "delays",
     "lag",         "join",       "own-numbers", "leave",        "return",       "loss",
     "restarts",    "crashes",    "ends",        "backup",       "switches",     "no-source",
     "epoch",       "append",     "read-back",   "copies",       "prft",         "roaming",
     "pool",        "retries",    "persistent",  "jitter",       "overtaking",   "late-files",
     "early-files", "reloads",    "ceiling",     "expiry",       "no-retention", "operator-ends",
     "divergence",  "ring",       "replacement", "intruder",     "ladders",      "rare-cues",
     "clocks",      "holes"});
static_assert(kFeatureNames.size() == kFeatureCount);

std::span<const Manner> manners() {
  static const List lone = {kVariants, kAudio, kSubtitles, kFmp4, kJoin, kLeave};
  static const std::vector<Manner> all = {
      {.name = "medialive", .first_number = 1, .counts_discontinuities = true},
      {.name = "script", .counts_discontinuities = true},
      {.name = "ffmpeg-hls", .init = Init::kOpenFromStart, .master = Master::kEveryFifth},
      {.name = "ffmpeg-dash",
       .first_number = 1,
       .init = Init::kAtStart,
       .master = Master::kEveryFifth,
       .streams = true,
       .repeats = true,
       .ends_apart = true,
       .always = {kFmp4, kOvertaking}},
      {.name = "shaka",
       .init = Init::kAtStart,
       .master = Master::kEveryTime,
       .begins_empty = true,
       .has_folders = true,
       .counts_discontinuities = true,
       .never = {kEnds, kOvertaking}},
      {.name = "gstreamer", .master = Master::kNone, .streams = true, .ends_apart = true, .never = lone},
      {.name = "obs", .master = Master::kNone, .always = {kPersistent}, .never = lone},
  };
  return all;
}

List operator+(List some, const List& more) {
  some.insert(some.end(), more.begin(), more.end());
  return some;
}

// Ninety seconds of varied media, on a healthy network.
Setting varied(std::string_view name, const List& always, const List& sometimes) {
  const List any = {kVariants, kAudio, kLanguages, kLengths, kFmp4,    kReadable, kKeys,
                    kDates,    kEpoch, kCopies,    kReloads, kCeiling, kExpiry};
  return {name, always, any + sometimes, {}, 90s};
}

// Forty seconds of an encoder that keeps crashing.
Setting rough(std::string_view name, const Network& network, const List& always = {},
              const List& sometimes = {}) {
  const List any = {kVariants, kVariants, kAudio,   kFmp4,       kReadable,  kKeys,
                    kDates,    kEnds,     kEnds,    kNoSource,   kEpoch,     kAppend,
                    kCopies,   kRoaming,  kRetries, kPersistent, kOvertaking};
  return {name, always + List{kCrashes, kJitter}, any + sometimes, network, 40s, Setting::Topic::kFaults};
}

Setting with_ages(Setting setting) {
  setting.network.gives_ages = true;
  return setting;
}

Setting over_narrow_uplink(Setting setting) {
  setting.network.fault = Fault::kUplink;
  return setting;
}

Setting breach(Setting setting) {
  setting.topic = Setting::Topic::kBreaches;
  return setting;
}

// In percent, each time that a setting lists it.
int chance_of(Feature feature) {
  const auto rarer = {kKeys, kNoSource, kEpoch, kAppend, kCopies, kSameInput};
  return std::ranges::count(rarer, feature) > 0 ? 35 : 60;
}

List impossible_with(Naming naming) {
  switch (naming) {
    case Naming::kNumbered:
      return {kNoSource, kReadBack};
    case Naming::kPush:
      return {kNoSource,   kReadBack, kPrft,        kOvertaking, kLateFiles,
              kDivergence, kRing,     kReplacement, kIntruder};
    case Naming::kReusedNames:
      return {kEarlyFiles};
    case Naming::kNewNames:
    case Naming::kFixedNumber:
      return {kEarlyFiles, kNoSource};
  }
  return {};
}

bool overlap(const List& some, const List& others) {
  return std::ranges::find_first_of(some, others) != some.end();
}

}  // namespace

std::span<const Setting> settings() {
  constexpr Network kFlaky{.fault = Fault::kFreeze, .loss = 2, .hold = 2};
  const auto bad_link = [](Proxy proxy) {
    return Network{.fault = Fault::kLink, .loss = 5, .hold = 4, .lags = true, .proxy = proxy};
  };
  static const List cuts = {kAudioCuts, kSubtitles};
  static const std::vector<Setting> all = {
      varied("one_cut", {}, {kAds, kShortPieces, kUneven, kGaps, kRestarts, kEnds, kBackup, kSwitches}),
      varied("own_cuts", cuts, {kAds, kShortPieces, kUneven, kGaps}),
      varied("delays", {kAds, kDelays}, cuts + List{kShortPieces, kUneven, kLag}),
      varied("restarts", {kRestarts}, cuts + List{kAds, kShortPieces, kEnds}),
      varied("backup", {kBackup}, cuts + List{kAds, kRestarts, kSwitches, kEnds}),
      varied("run_lengths", {kRestarts, kLengths, kRunLengths}, cuts + List{kBackup, kEnds}),
      varied("joiners", {kJoin}, cuts + List{kAds, kUneven, kDelays}),
      varied("own_numbers", {kJoin, kOwnNumbers}, cuts + List{kAds, kUneven, kDelays}),
      varied("lapses", {}, {kAds, kGaps, kLoss, kLeave, kReturn, kLag}),
      varied("replays", {kAds, kReplays}, {kSubtitles, kLoss, kRoaming, kLateFiles, kEarlyFiles}),
      varied("same_input", {kRestarts, kSameInput}, {kEnds, kRoaming, kJitter, kPersistent, kOvertaking}),
      varied("prft", {kCopies, kPrft, kFmp4, kReadable}, {kRestarts, kEnds, kJitter}),
      varied("all_at_once", {kDates},
             cuts + List{kUneven, kAds, kShortPieces, kGaps, kDelays, kLag, kJoin, kLeave, kLoss, kRestarts,
                         kBackup, kSwitches, kEnds, kRunLengths, kReturn, kOwnNumbers}),
      varied("ladders", {kVariants, kRestarts, kLadders}, cuts + List{kAds, kBackup, kSwitches, kClocks}),
      varied("rare_cues", {kSubtitles, kRareCues}, {kAudioCuts, kUneven, kDelays}),
      varied("holes", {kHoles, kReadable}, {kAudio, kAudioCuts, kUneven, kDelays}),
      over_narrow_uplink(varied("uplink", {}, cuts + List{kDelays, kAds, kUneven, kBackup, kClocks})),
      with_ages(over_narrow_uplink(varied("aged_uplink", {kBackup}, cuts + List{kDelays, kAds, kUneven}))),
      with_ages(varied("aged_switches", {kBackup}, cuts + List{kDelays, kUneven, kRestarts, kSwitches})),
      rough("crashes", {}),
      rough("read_back", {}, {kReadBack}),
      rough("frozen", {.fault = Fault::kFreeze, .loss = 5, .lags = true}),
      rough("bad_link", bad_link(Proxy::kNone)),
      rough("stall", {.fault = Fault::kStall, .loss = 2, .hold = 2}),
      rough("outage", {.fault = Fault::kOutage, .loss = 2}),
      rough("origin_restart", {.fault = Fault::kRestart, .loss = 2, .hold = 4}),
      rough("late_close", {.fault = Fault::kLink, .loss = 2, .hold = 4, .closes_late = true}),
      rough("proxy", bad_link(Proxy::kDeclared)),
      rough("hidden_proxy", bad_link(Proxy::kHidden)),
      rough("takeovers", kFlaky, {kBackup}),
      rough("storm", bad_link(Proxy::kNone), {},
            cuts + List{kAds, kUneven, kSameInput, kReadBack, kPool, kReloads}),
      breach(rough("divergence", kFlaky, {kDivergence, kCopies}, {kPool})),
      breach(varied("ring", {kRing}, {kAds, kLoss, kRoaming, kLateFiles})),
      breach(varied("replacement", {kReplacement, kKeys}, {kAds, kRoaming, kJitter})),
      breach(varied("intruder", {kIntruder}, {kNoSource, kRoaming, kJitter, kPersistent})),
  };
  return all;
}

const Setting& setting_named(std::string_view name) {
  const auto found = std::ranges::find(settings(), name, &Setting::name);
  if (found == settings().end()) throw std::invalid_argument(fmt::format("there is no setting \"{}\"", name));
  return *found;
}

bool suits(Naming naming, const Setting& setting) {
  // Only push keeps a backlog.
  return !overlap(setting.always, impossible_with(naming)) &&
         ((setting.network.fault != Fault::kUplink && !setting.network.gives_ages) ||
          naming == Naming::kPush);
}

Plan::Plan(std::uint64_t seed, Naming naming, const Setting& setting)
    : seed(seed), naming(naming), network(setting.network), length(setting.length) {
  Dice roll = dice(setting.name);
  do {
    manner = &manners()[roll.below(manners().size())];
  } while (overlap(setting.always, manner->never));
  for (const Feature feature : setting.sometimes)
    features[feature] = roll.percent(chance_of(feature)) || has(feature);
  for (const Feature feature : setting.always + manner->always) features.set(feature);
  for (const Feature feature : manner->never + impossible_with(naming)) features.reset(feature);
  if (naming == Naming::kPush) features.set(kRetries);
  if (has(kCopies)) features.reset(kRoaming);
  if (has(kRoaming)) features.reset(kPersistent);
  if (has(kPool)) features.reset(kNoSource);
  if (has(kReadBack)) features.set(kAppend);
  if (has(kAppend)) features.reset(kEpoch);
}

Dice Plan::dice(std::string_view purpose, std::size_t run, std::size_t part) const {
  return {seed ^ (run << 56) ^ (part << 48), purpose};
}

std::string Plan::text() const {
  std::string text =
      fmt::format("{} {}, {} s:", kNamings.at(static_cast<int>(naming)), manner->name, length / 1s);
  for (std::size_t feature = 0; feature < kFeatureCount; ++feature) {
    if (features[feature]) text += fmt::format(" {}", kFeatureNames[feature]);
  }
  return text;
}

}  // namespace tidewave::packager
