// Playlists that were sent beside their newest segment, and have overtaken it. They have no effect until that
// has come, so a link that fails in between leaves nothing listed without its file.
#pragma once

#include <map>

#include "base/http.h"
#include "base/ports.h"
#include "ingest/paths.h"

namespace tidewave::ingest {

class EarlyPlaylists {
 public:
  explicit EarlyPlaylists(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Calls `take` when that file comes. If it does not come soon, answers kTooEarly.
  void hold(const Location& file, std::size_t size, const http::Responder& responder,
            std::function<void()> take);
  void came(const Location& file);

 private:
  struct Held {
    std::function<void()> take;
    Handle timeout;
  };

  Scheduler& scheduler_;
  std::map<std::string, Held> held_;  // By the file.
};

}  // namespace tidewave::ingest
