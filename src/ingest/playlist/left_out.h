// Tags of a packager's playlist that viewers do not get. The stream goes on without them.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/metrics.h"
#include "base/node.h"
#include "base/time.h"

namespace tidewave::ingest {

// Those of one playlist.
struct LeftOut {
  // `why` is empty for a tag that is never carried.
  void add(std::string_view tag, std::string_view why = {});

  std::size_t count = 0;
  std::map<std::string, std::string, std::less<>> reasons;  // By tag. Only the first few.
};

// Shows them in a counter, the log and the node's status.
class LeftOutReport {
 public:
  explicit LeftOutReport(metrics::Registry& metrics);

  void note(const std::string& channel, const LeftOut& left_out, Instant now);
  void add_problems(NodeStatus& status, Instant now) const;

 private:
  struct LeftOutTag {
    std::string why;
    Instant last;
  };

  metrics::Counter& count_;
  std::map<std::string, std::map<std::string, LeftOutTag>> channels_;  // By name, then by tag.
};

}  // namespace tidewave::ingest
