// Appends an edge's session records to a file, on a thread of its own. No loop ever waits for the disk.
// Belongs to the first loop.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/metrics.h"
#include "base/node.h"
#include "base/ports.h"
#include "edge/session_log.h"

namespace tidewave::node {

class SessionLogFile {
 public:
  SessionLogFile(Scheduler& loop, metrics::Registry& registry);
  SessionLogFile(const SessionLogFile&) = delete;
  SessionLogFile& operator=(const SessionLogFile&) = delete;
  // Writes the minutes that are still open too, if the disk takes them within two seconds.
  ~SessionLogFile();

  edge::SessionLog& sums() { return *sums_; }
  void reconfigure(const edge::Configuration& configuration);
  void add_to(NodeStatus& status);

 private:
  class Writer;

  void tick();

  Scheduler& loop_;
  metrics::Registry& registry_;
  std::shared_ptr<edge::SessionLog> sums_ = std::make_shared<edge::SessionLog>();
  std::string file_;  // The last that was set.
  bool is_on_ = false;
  std::optional<Instant> dropped_at_;
  std::size_t recovered_ = 0;
  std::optional<Instant> recovered_at_;
  std::shared_ptr<Writer> writer_;  // Its thread shares it, as that may hang for ever.
  Handle timer_;
};

}  // namespace tidewave::node
