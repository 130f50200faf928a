// Release 0.2.0 did not note the tracks of an init segment, and an encoder sends that file only once. Without
// them its segments have no codec or timestamps. So an origin that finds such a file in use reads it, and
// submits the fact of its upload again, with the reading.
#pragma once

#include "origin/consensus/replica.h"
#include "origin/storage/peer_fetcher.h"

namespace tidewave::origin {

class UnreadInits {
 public:
  UnreadInits(Scheduler& scheduler, const ingest::Ledger& ledger, Replica& replica, ObjectStore& store,
              PeerFetcher& fetcher)
      : scheduler_(scheduler), ledger_(ledger), replica_(replica), store_(store), fetcher_(fetcher) {}

  // Call once. It tries again until none is left.
  void read_all();

 private:
  void read(const ingest::IngestRequest& upload);
  void submit(ingest::IngestRequest upload, const std::optional<VerifiedBody>& body);

  Scheduler& scheduler_;
  const ingest::Ledger& ledger_;
  Replica& replica_;
  ObjectStore& store_;
  PeerFetcher& fetcher_;
  std::set<Digest> without_tracks_;  // Keys, and what is encrypted.
  Handle timer_;
};

}  // namespace tidewave::origin
