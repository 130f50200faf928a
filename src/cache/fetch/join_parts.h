// Makes a segment of its parts, so that their bytes need not cross a link again.
#pragma once

#include <functional>

#include "base/digest.h"
#include "base/result.h"

namespace tidewave::cache {

using GotBody = std::function<void(Result<VerifiedBody>)>;

// Asks for all `count` parts at once, of which there must be some. Calls `done` when the last has been
// answered, with their bytes in a row if those have the checksum `whole`.
void join_parts(const Digest& whole, std::size_t count,
                const std::function<void(std::size_t index, GotBody)>& get_part, GotBody done);

}  // namespace tidewave::cache
