// An origin: takes uploads, agrees on the timeline with the other two, and serves both to the shields.
//
//   gateway --store--> Replicator --> ObjectStore <-- ObjectServer <-- shields' fills
//      |                                  ^ Reconciler, Scrubber
//      +----submit---> Replica --> CommittedLog --> Feed <-- shields' refreshes
//
// Belongs to one loop, and knows the world only through its ports, which must outlive it.
#pragma once

#include <memory>
#include <optional>

#include "base/metrics.h"
#include "base/node.h"
#include "base/ports.h"
#include "origin/settings.h"
#include "timeline/state.h"

namespace tidewave::origin {

class Origin : public Node {
 public:
  struct Ports {
    Scheduler& scheduler;
    Transport& transport;
    Disk& disk;
    metrics::Registry& metrics;
    // For how long the loop has run, or waited for a core.
    std::function<Duration()> time_awake = [] { return Duration(); };
    // The part of that in which it has run.
    std::function<Duration()> time_running = [] { return Duration(); };
    // Whether state() has an edition whose keys and channels' settings have yet to come by reconfigure().
    std::function<bool()> awaits_settings = [] { return false; };
  };

  // `index` is its place in `fleet.origins`. It begins to read its disk at once.
  static std::unique_ptr<Origin> start(const Ports& ports, Fleet fleet, std::size_t index, Settings settings);

  // For the port that packagers call.
  virtual http::Handler& ingest_handler() = 0;
  // For its address in the fleet, which origins and shields call.
  virtual http::Handler& peer_handler() = 0;
  // Whether a packager's request for this path should be read before the others'.
  virtual bool has_priority(std::string_view path) const = 0;

  // The origins must keep their names and order, but may move.
  virtual Result<> reconfigure(Fleet fleet, Settings settings) = 0;
  // What it knows to be committed.
  virtual const timeline::State& state() const = 0;
  // Once `done` has a verdict, state() has the fact's effect, and all that was committed before this call.
  // That also holds with no fact, and the settings are then those of its edition too.
  using Decided = std::function<void(Result<ingest::IngestResult>)>;
  virtual void commit(const std::optional<ingest::IngestRequest>& fact, Decided done) = 0;

  // Stores no further entries, and gets the copies that the stored ones list, so that its folder is a whole
  // backup. `done` runs within a few seconds, whether or not they have come.
  virtual void stop(std::function<void()> done) = 0;

  // None until the data folder has been read. After a failure the origin leaves it untouched, and never gets
  // ready.
  virtual const std::optional<Result<>>& opened() const = 0;
};

}  // namespace tidewave::origin
