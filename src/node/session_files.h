// The session log on its disk. Beside it stand two hidden files, for the process that follows a crash: a
// draft of the records that are not in the log yet, and their number. It waits for the disk, and so belongs
// to the log's own thread.
#pragma once

#include <cstddef>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "edge/session_log.h"

namespace tidewave::node {

class SessionFiles {
 public:
  struct Work {
    std::string log;
    std::string edge;
    std::string site;
    std::vector<edge::SessionRecord> finished;
    bool tries_the_log = false;  // Now, and even with no record, so that a wrong path shows.
    bool is_last = false;
  };
  struct Counts {
    std::size_t written = 0;
    std::size_t dropped = 0;
    std::size_t recovered = 0;  // From an earlier process's draft.
  };

  // Call it every second. `open` has the minutes that are not over.
  Counts write(const Work& work, edge::SessionLog& open, Instant now);

  // The finished records that the log has not taken yet.
  std::size_t held() const { return held_; }
  bool has_draft() const { return has_draft_; }
  // Why the log took none at the last try, or empty.
  const std::string& error() const { return error_; }

 private:
  void move_beside(const Work& work, Counts& counts, Instant now);
  void append(const std::string& log, std::string_view open_lines, Counts& counts);
  // False if an older draft is still there.
  bool write_draft(std::string_view lines);
  void write_count(std::size_t records);

  std::string log_;
  std::string hidden_;  // How both hidden files' paths begin. Empty beside a link, a pipe or a device.
  std::string lines_;   // Those of `held_`.
  std::set<std::string> visited_;  // Each value that `hidden_` has had.
  std::set<std::string> stale_;    // Hidden files beside an earlier log, which its disk has yet to give up.
  std::size_t held_ = 0;
  std::size_t counted_ = 0;
  std::size_t lost_earlier_ = 0;  // Stays in the count for a while, as a second crash may follow at once.
  Instant lost_earlier_until_;
  bool has_draft_ = false;
  Instant next_draft_;
  std::string error_;
  bool opens_but_fails_ = false;
};

}  // namespace tidewave::node
