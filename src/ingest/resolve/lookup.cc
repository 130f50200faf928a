#include "ingest/resolve/lookup.h"

#include <algorithm>

#include "ingest/ledger/keeping.h"
#include "ingest/limits.h"
#include "ingest/paths.h"
#include "ingest/resolve/copies.h"
#include "ingest/resolve/key_trial.h"

namespace tidewave::ingest::resolve {
namespace {

using Outcome = Lookup::Outcome;

// The one content of a name. `missing` is the outcome if the origins do not have it.
tl::expected<const File*, Lookup> upload_of(const ChannelDraft& channel, const Place& place,
                                            std::string_view path, Outcome missing) {
  const auto fault = [&](Outcome outcome, StreamClock until = {}) {
    return tl::unexpected(Lookup{.outcome = outcome, .culprit = path, .until = until});
  };
  const NameNote& name = channel.name(place.run.label, path);
  const Vote vote = vote_on(place.run, name);
  if (vote.outcome == Vote::Outcome::kNoUpload) return fault(missing);
  if (vote.outcome == Vote::Outcome::kTied && channel.now() < place.entry.listed + kTimeout)
    return fault(Outcome::kInDoubt, place.entry.listed + kTimeout);
  if (vote.outcome != Vote::Outcome::kClear) return fault(Outcome::kTwoContents);
  if (!vote.is_confirmed && needs_two_copies(place.run) && channel.now() < vote.file->came + kDoubt)
    return fault(Outcome::kInDoubt, vote.file->came + kDoubt);
  for (const File& file : name.files) {
    if (file.is_like(*vote.file) && has_bytes_of(channel, name, file)) return &file;
  }
  return fault(missing);
}

bool was_listed_before(const NameNote& name, const Place& place) {
  return std::ranges::any_of(name.uses, [&, track = short_checksum(place.path)](const Use& use) {
    return use.run == place.run.id && use.track == track && use.sequence < place.sequence;
  });
}

// In a ring, a name that seems new may hold the file of a turn whose playlists were lost.
bool may_be_of_another_turn(const NameNote& name, const Place& place) {
  const auto is_stale = [&](const File& file) {
    return std::chrono::abs(file.times.done - place.entry.times.sent) > 2 * place.feed.usual;
  };
  return place.feed.is_ring && (name.uses.size() > 1 || std::ranges::any_of(name.files, is_stale));
}

// Whether only the start before the entry's can have uploaded this init segment or key.
bool is_of_an_earlier_list(const NameNote& name, const Place& place) {
  const UploadTime since = place.run.began_again;
  return place.entry.times.sent > since &&
         std::ranges::all_of(name.files, [&](const File& file) { return file.times.done < since; });
}

}  // namespace

Lookup look_up(const ChannelDraft& channel, const Place& place) {
  if (place.sequence < place.feed.refused_before) return {Outcome::kMissing};
  const WaitingEntry& entry = place.entry;
  const NameNote& name = channel.name(place.run.label, entry.segment.path);
  const bool is_again = was_listed_before(name, place);
  if (!entry.is_replay && (is_again || may_be_of_another_turn(name, place))) return {Outcome::kNameAgain};
  const auto segment = upload_of(channel, place, entry.segment.path, Outcome::kMissing);
  if (!segment) return segment.error();
  // A ring of names that closes at a discontinuity looks like a replay, until its upload comes.
  if (is_again && !place.run.has_replayed && channel.now() < entry.listed + kDoubt)
    return {.outcome = Outcome::kInDoubt, .until = entry.listed + kDoubt};

  Lookup lookup{.segment = **segment};
  for (const std::string_view path : shared_paths(entry.segment)) {
    auto shared = upload_of(channel, place, path, Outcome::kSharedMissing);
    if (!shared) return {shared.error().outcome, **segment, {}, path, shared.error().until};
    const Trial trial = try_key(entry.segment, path, (*segment)->sample, (*shared)->sample);
    if (trial == Trial::kFails) return {Outcome::kWrongKey, **segment, {}, path};
    if (trial != Trial::kOpens && is_of_an_earlier_list(channel.name(place.run.label, path), place))
      return {Outcome::kSharedMissing, **segment, {}, path};
    lookup.shared.push_back({path, **shared});
  }
  return lookup;
}

}  // namespace tidewave::ingest::resolve
