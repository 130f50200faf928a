// Keeps a playlist from getting a 2xx for bytes that are not published.
//
// It goes by what has come under each name, where and when, and guesses only that a listing means other
// bytes.
#pragma once

#include <optional>
#include <string>

#include "ingest/claim.h"

namespace tidewave::ingest {

// The checksums of the bytes that a listing, which is about to be heard, may mean and no take has accepted.
std::vector<std::uint64_t> bytes_meant(const Claim& claim);

struct Unpublished {
  std::string path;
  bool may_be_claimed = false;  // Another listing may yet account for them, or is being held for them.
};

// The newest of those that the hearing has left unaccepted. None: the listing may have a 2xx.
std::optional<Unpublished> find_unpublished(const Claim& claim);

// Notes that the listing is refused, so that those which go further need not be, for the same bytes.
void note_refusal(ChannelDraft& channel, const Claim& claim);

}  // namespace tidewave::ingest
