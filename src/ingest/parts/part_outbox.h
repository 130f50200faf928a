// Publishes the parts of uploads as they arrive: each is stored on two disks, and then the proposer is told.
//
// Each fact has all of its upload's parts so far, so it makes up for any that failed or came early. Nobody is
// answered for a part. Belongs to one event loop.
#pragma once

#include <set>

#include "base/ports.h"
#include "ingest/gateway/publisher.h"
#include "ingest/settings.h"

namespace tidewave::ingest {

class PartOutbox {
 public:
  class Upload;

  struct Start {
    IngestRequest fact;  // Says whose upload it is, and holds UploadedParts with only a path.
    std::string credential;
    bool is_sent_to_all = false;
  };

  PartOutbox(Scheduler& scheduler, Publisher& publisher, const Settings& settings)
      : scheduler_(scheduler), publisher_(publisher), settings_(settings) {}

  std::unique_ptr<http::BodyWatcher> watch(Start start);

  // The upload is complete. `watcher` is what watch() gave for it, or null. Calls `then`, perhaps at once,
  // when the segment's own fact can no longer overtake its parts. It gets their checksums if they are stored.
  using Then = std::function<void(std::vector<Digest>)>;
  void complete(Start start, http::BodyWatcher* watcher, std::string_view body, Then then);

 private:
  Scheduler& scheduler_;
  Publisher& publisher_;
  const Settings& settings_;
  std::set<std::shared_ptr<Upload>> busy_;  // These outlive their requests.
};

}  // namespace tidewave::ingest
