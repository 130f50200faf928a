// Finds the new bytes that a listing names.
//
// Bytes are a segment's identity, and only bytes change the course of a take. A listing describes them, and
// may be stale, repeated, ahead of them or at another origin.
#pragma once

#include <optional>

#include "ingest/claim.h"

namespace tidewave::ingest {

// Bytes for a listed segment, which no take has dealt with.
struct Arrival {
  Sequence sequence = 0;
  OriginIndex origin = 0;  // Where they came.
  Upload upload;

  StreamClock came() const { return upload.clock; }
};

// `replayed`: the packager has restarted on the same input, so known bytes count again.
std::optional<Arrival> find_arrival(const Claim& claim, Sequence sequence, bool replayed = false);

}  // namespace tidewave::ingest
