// Which event, and which part of it, a request for a master playlist leads to.
#pragma once

#include "base/http.h"
#include "edge/signals.h"
#include "timeline/clip.h"

namespace tidewave::edge {

// From `start` and `end` in the query. None if it has neither. Without `end`, the range's is WallTime::max().
Result<std::optional<timeline::TimeRange>> read_time_range(const http::Request& request);

// The event that newcomers join, if any.
const timeline::Event* open_event(const timeline::State& state, const PlaylistId& where);

// Fails if the range that a newcomer asked for has more of the open_event() than a playlist may list.
Result<> check_range(const timeline::Event& event, const PlaylistId& where);
// A comment for the master for each other event in that range, if it has an end.
std::string other_events(const timeline::State& state, const timeline::Event& event, const PlaylistId& where);
// Begins such a comment. The event's part of the range follows, as two numbers of seconds since 1970.
inline constexpr std::string_view kOtherEvent = "# Another event in this range: ";
// A shorter event is taken for a test of the encoder.
inline constexpr Duration kShortestProgram = 1min;

// Narrows the range that a newcomer asked for to what its session will list of the open_event(). Fails if
// nothing is left. One who saves it is faster than a player, and so also gets what will soon expire.
Result<> fit_range(const timeline::State& state, const timeline::Event& event, PlaylistId& where,
                   bool is_saved);
inline constexpr std::string_view kNothingFromThen = "this channel has nothing to play from that time";

// Comments for the master, by which `tidewave save` knows whether it gets all that it asked for.
std::string notes_for_saving(const timeline::State& state, const timeline::Event& event,
                             const timeline::TimeRange& asked, const timeline::TimeRange& fitted,
                             const timeline::Clip& clip);
// A media sequence number follows for each track.
inline constexpr std::string_view kFirstNumbers = "# The playlists begin at:";
// Seconds since 1970 follow.
inline constexpr std::string_view kExpiredUntil = "# The range has expired until: ";
inline constexpr std::string_view kExpiredEvent = "# Another event of the range may have expired";
// The start and the end of the range's other part follow.
inline constexpr std::string_view kSafeRange = "# No other event has expired within: ";
inline constexpr std::string_view kStillSettling = "# The range's end has not yet come in every rendition";

}  // namespace tidewave::edge
