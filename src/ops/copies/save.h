// `tidewave save`: copies a range of a channel from the edges into a folder, as plain HLS.
//
// Each file is checked against the checksum in its name. The master playlist is written last, so a folder
// that has one is whole. A second try takes up where the first stopped.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "timeline/time_range.h"

namespace tidewave::ops {

struct SaveProgress {
  std::size_t files = 0;
  std::size_t saved = 0;
  std::uint64_t bytes = 0;  // Fetched by this try.
  Duration length{};        // Of the longest rendition.
  bool has_keys = false;
  // If another event of the range may have expired, the part of the range in which none has.
  std::optional<timeline::TimeRange> safe_range;
  std::vector<timeline::TimeRange> left_out;  // The parts of the range that belong to other events.
  std::optional<WallTime> expired_until;      // If the range's beginning was gone.
  std::map<std::string, Duration> media;      // By playlist, without its gaps.
};

struct SaveOptions {
  std::vector<std::string> servers;  // The base URLs of edges or routers. When one fails, the next is asked.
  std::string authority;             // A file with one that is trusted beside the system's. Empty: none.
  std::string channel;
  timeline::TimeRange range;
  std::string access_token;  // Empty: none.
  std::filesystem::path folder;
  std::function<void(const SaveProgress&)> on_progress = [](const SaveProgress&) {};
};

// Blocks until it has ended.
Result<SaveProgress> save(const SaveOptions& options);

}  // namespace tidewave::ops
