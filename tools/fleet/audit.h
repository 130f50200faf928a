// Checks what the origins have acknowledged against what they keep.
#pragma once

#include <filesystem>
#include <span>

#include "rehearse/packager.h"
#include "timeline/state.h"

namespace tidewave::fleet {

// Fails unless `state` has each segment under its number and checksum, and two of the origins' data folders
// hold it. No folder may hold other bytes for it. Pages are not read, so only the files of a sealed segment
// are checked. Gives the bytes that it has compared.
Result<std::uint64_t> audit(const rehearse::Programme& programme,
                            std::span<const rehearse::Acknowledgement> segments, const timeline::State& state,
                            std::span<const std::filesystem::path> folders);

}  // namespace tidewave::fleet
