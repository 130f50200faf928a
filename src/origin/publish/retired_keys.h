// The ingest keys that reloads have retired at this origin. Another origin may have submitted an upload with
// one before that, in a message that comes late. A key that is merely unknown here may be new, and is let be.
#pragma once

#include <deque>

#include "ingest/request.h"
#include "ingest/settings.h"

namespace tidewave::origin {

class RetiredKeys {
 public:
  // `current` must outlive this.
  explicit RetiredKeys(const ingest::Settings& current) : current_(current) {}

  // True if it changed any key.
  bool note_reload(ingest::Settings before);
  bool include_that_of(const ingest::IngestRequest& fact) const;

 private:
  const ingest::Settings& current_;
  std::deque<ingest::Settings> earlier_;
};

}  // namespace tidewave::origin
