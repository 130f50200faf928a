// Finds the new bytes that a listing names, and says where they belong.
//
// Bytes are a segment's identity, and only bytes change the course of a take. A listing describes them, and
// may be stale, repeated or ahead of them.
#pragma once

#include <optional>

#include "ingest/draft.h"
#include "ingest/runs.h"

namespace tidewave::ingest {

// Bytes for a listed segment, which no take has dealt with.
struct Arrival {
  Sequence sequence = 0;
  OriginIndex origin = 0;  // Where they came. The listing may have come elsewhere.
  Upload upload;
};

enum class Fate : std::uint8_t {
  kContinues,  // They fill a place in the take.
  kBegins,     // They begin the next take.
  kLate,       // Their place is gone.
  kDiverged,   // Another copy goes on with other bytes.
  kContested,  // They are taken if the other copies fall silent.
  kInDoubt,    // A request that is about to come may show where they belong.
  kNotMeant,   // The listing means other bytes under that name.
};

// One listing, as one origin received it at `heard`, against the track as it is at each call.
class Arrivals {
 public:
  Arrivals(const ChannelDraft& channel, const TrackNote& track, const Listing& listing, OriginIndex origin,
           StreamClock heard)
      : channel_(channel), track_(track), listing_(listing), origin_(origin), heard_(heard) {}

  // `replayed`: the packager has restarted on the same input, so known bytes count again.
  std::optional<Arrival> find(Sequence sequence, bool replayed = false) const;
  // `may_doubt`: there is time to wait for another request.
  Fate fate_of(const Arrival& arrival, bool may_doubt = true) const;
  StreamClock doubt_ends(const Arrival& arrival) const;
  // For bytes that begin a take, the run that other tracks have begun for them.
  std::optional<Run> run_of(const Arrival& arrival) const;

  // Whether the listing may be the take's own, judged without bytes.
  bool fits_take() const;
  // Whether the take has some listed segment under another date, or under an earlier one.
  bool is_redated() const { return dating() == Dating::kEarlier || is_dated_later(); }
  bool is_dated_later() const { return dating() == Dating::kLater; }
  bool went_back() const;

 private:
  enum class Dating : std::uint8_t { kUnknown, kSame, kEarlier, kLater };

  bool is_open(Sequence sequence) const;
  bool was_missed(Sequence sequence) const;
  bool could_stay(const Arrival& arrival) const;
  Sighting sighting(const Arrival& arrival) const;
  bool connects() const;
  bool is_out_of_reach(Sequence sequence) const;
  Dating dating() const;
  bool may_mean(const Arrival& arrival) const;
  bool may_open_a_restart(const Arrival& arrival) const;
  bool had_time_to_restart(const Arrival& arrival) const;
  Fate course_of(const Arrival& arrival) const;
  bool is_contested(const Arrival& arrival, Fate course) const;
  bool is_seconded(const Arrival& arrival) const;
  bool straggles(const Arrival& arrival) const;
  Fate contest(const Arrival& arrival) const;
  bool is_doubtful(const Arrival& arrival, Fate course) const;
  const FileNote& file_of(const Arrival& arrival) const;

  const ChannelDraft& channel_;
  const TrackNote& track_;
  const Listing& listing_;
  OriginIndex origin_;
  StreamClock heard_;
};

}  // namespace tidewave::ingest
