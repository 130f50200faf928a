// Seals each event's old slots into pages (timeline/page.h), while this origin leads.
//
// A page goes the way of a segment: it is synced to two disks, and only then named by an entry. A seal that
// is lost, comes twice or is overtaken changes nothing, and the reconciler deletes its page.
#pragma once

#include <set>

#include "origin/consensus/replica.h"
#include "origin/storage/replicator.h"
#include "timeline/page.h"

namespace tidewave::origin {

class Archiver {
 public:
  struct Context {
    Scheduler& scheduler;
    const ingest::Ledger& ledger;
    Replica& replica;
    Replicator& replicator;
    const timeline::SealRule& rule;
    metrics::Registry& registry;
  };

  explicit Archiver(const Context& context);

 private:
  void tick();
  void seal_next(const std::string& channel);
  void store(const std::string& channel, const timeline::Event& event, timeline::PageRef page);

  Context context_;
  metrics::Counter& sealed_;
  std::string last_channel_;       // They take turns.
  std::set<std::string> sealing_;  // Channels with a page under way.
  Handle tick_;
};

}  // namespace tidewave::origin
