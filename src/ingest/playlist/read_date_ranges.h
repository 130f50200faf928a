// Reads a playlist's EXT-X-DATERANGE tags, and works out how long viewers' playlists keep each.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/result.h"
#include "hls/attributes.h"
#include "ingest/paths.h"
#include "ingest/playlist/left_out.h"
#include "timeline/entry.h"

namespace tidewave::ingest {

class DateRangeReader {
 public:
  // The marker's `until` is yet to be set.
  Result<timeline::Marker> read(hls::Attributes tag, const Source& source, LeftOut& left_out);

  // Once all tags are read, for a playlist whose last segment ends at `live_end`. A range that has no known
  // end, or that is played before or after the programme, lasts for as long as the packager lists it.
  WallTime until(const std::string& id, WallTime live_end) const;

 private:
  // What all the tags of one ID say.
  struct Range {
    std::optional<WallTime> start;
    std::optional<WallTime> end;
    std::optional<Duration> duration;
    std::optional<Duration> planned;
    bool is_over = false;  // It is a SCTE-35 splice-in or command.
    bool is_pre_or_post_roll = false;
  };

  std::map<std::string, Range, std::less<>> ranges_;
};

}  // namespace tidewave::ingest
