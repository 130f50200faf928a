// Compares what a listing says with the take, without looking for new bytes.
#pragma once

#include "ingest/draft.h"
#include "ingest/runs.h"

namespace tidewave::ingest {

// One listing, as one origin received it at `heard`. Each answer is about the track as it is at the call.
struct Claim {
  enum class Dating : std::uint8_t { kUnknown, kSame, kEarlier, kLater };

  const FileNote* file(Sequence sequence) const { return channel.file(listing.at(sequence).path); }
  Sequence newest() const { return listing.next() - 1; }

  // Whether the take still has a place for bytes of this number.
  bool is_open(Sequence sequence) const;
  // Whether the take has gone past the place, and no bytes have come for it.
  bool was_missed(Sequence sequence) const;
  // Whether a live take cannot have got this far yet, and an earlier take had.
  bool is_out_of_reach(Sequence sequence) const;
  // Whether the listing begins no later than the take, or the other tracks, have got to.
  bool connects() const;
  // Whether it lists less than this origin's last listing in the take.
  bool went_back() const;
  // How its dates compare with the take's.
  Dating dating() const;
  bool is_redated() const;
  // Whether the listing may be the take's own.
  bool fits_take() const;

  const ChannelDraft& channel;
  const TrackNote& track;
  const Listing& listing;
  OriginIndex origin = 0;
  StreamClock heard{};
};

}  // namespace tidewave::ingest
