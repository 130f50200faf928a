// The ticket to a paid channel: a JSON Web Token, signed with HS256, with the claims "channel" and "exp".
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/time.h"

namespace tidewave::edge {

std::string make_entry(std::string_view key, std::string_view channel, WallTime expires);

// Succeeds if one of the keys signed the entry, for this channel, and it is good at `now`.
Result<> check_entry(std::span<const std::string> keys, std::string_view entry, std::string_view channel,
                     WallTime now);

}  // namespace tidewave::edge
