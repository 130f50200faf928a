// The connections of one viewer with the client library, which it keeps and shares out as a browser does.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "audience/connection.h"
#include "audience/library/rules.h"
#include "audience/shared_state.h"

namespace tidewave::audience::library {

class Browser final : private Fetcher {
 public:
  struct Ports {
    std::function<Duration()> now;
    std::function<std::unique_ptr<ViewerConnection>(std::size_t edge)> dial;
    std::function<void()> wake;  // A request has ended, so a step is due. It may destroy the browser.
  };

  // `connection`, which may be null, brought the master playlist from `home`, with `backups` in its header.
  Browser(SharedState& shared, Ports ports, std::size_t home, std::string_view backups,
          std::unique_ptr<ViewerConnection> connection);
  ~Browser() override;

  Rules& rules() { return rules_; }
  void step(Duration now);
  Duration next_step();
  const std::string& last_failure() const { return last_failure_; }

 private:
  class Slot;

  void fetch(FetchId id, std::size_t edge, std::string_view target, std::size_t from) override;
  void abort(FetchId id) override;
  struct Fetch {
    FetchId id;
    std::string target;
    std::size_t from = 0;
    int redirects = 0;
  };
  void send(std::size_t edge, Fetch fetch);
  void close(const Slot& slot);

  SharedState& shared_;
  Ports ports_;
  std::size_t home_;
  std::vector<std::unique_ptr<Slot>> slots_;  // The longest unused first.
  Rules rules_;
  std::string last_failure_;
};

}  // namespace tidewave::audience::library
