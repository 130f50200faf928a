// Stores the segments that were closed without a whole upload, as their encoder died. The timeline names each
// by the checksum of its parts in a row, and those are on two disks. Every origin joins them for itself.
#pragma once

#include <set>

#include "origin/storage/peer_fetcher.h"
#include "timeline/state.h"

namespace tidewave::origin {

class TornSegments {
 public:
  TornSegments(ObjectStore& store, PeerFetcher& fetcher) : store_(store), fetcher_(fetcher) {}

  // Call with each new state. What has failed is tried again then.
  void follow(const timeline::State& state);

 private:
  void join(const timeline::SegmentParts& segment);

  ObjectStore& store_;
  PeerFetcher& fetcher_;
  std::set<Digest> joining_;
  timeline::State seen_;  // Channels that have not changed since need no look.
};

}  // namespace tidewave::origin
