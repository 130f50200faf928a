// The proposer's side of parts: finds the track of an upload that no playlist lists yet.
#pragma once

#include "base/node.h"
#include "ingest/ledger/draft.h"

namespace tidewave::ingest {

// kDone: all of them are in the timeline. kOutOfOrder: the segment before is yet to be listed. kStandby: the
// upload is of no track on air, so far. kLate: it will have no parts.
IngestResult::Kind take_parts(ChannelDraft& channel, const Label& label, OriginIndex origin,
                              const UploadedParts& upload);

// For each low-latency channel that gets no parts, why.
std::vector<Problem> missing_parts(const Ledger& ledger);

}  // namespace tidewave::ingest
