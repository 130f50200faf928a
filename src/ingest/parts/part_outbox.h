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

  // While a channel has no room, its uploads are cut only once they are complete.
  using HasRoom = std::function<bool(const std::string& channel, bool is_standing_by)>;
  PartOutbox(Scheduler& scheduler, Publisher& publisher, const Settings& settings, HasRoom has_room)
      : scheduler_(scheduler), publisher_(publisher), settings_(settings), has_room_(std::move(has_room)) {}

  // Of the parts that are not yet listed, which are copies.
  std::size_t bytes() const { return *bytes_; }

  std::unique_ptr<http::BodyWatcher> watch(Start start);

  // The upload is complete. `watcher` is what watch() gave for it, or null. Calls `then`, perhaps at once,
  // when the segment's own fact can no longer overtake its parts. It gets their checksums if they are stored.
  using Then = std::function<void(std::vector<Digest>)>;
  void complete(Start start, http::BodyWatcher* watcher, std::string_view body, Then then);

 private:
  Scheduler& scheduler_;
  Publisher& publisher_;
  const Settings& settings_;
  HasRoom has_room_;
  std::shared_ptr<std::size_t> bytes_ = std::make_shared<std::size_t>();  // A request can outlive this.
  std::set<std::shared_ptr<Upload>> busy_;                                // These outlive their requests.
};

}  // namespace tidewave::ingest
