// Gets a snapshot of the timeline for a cache that is too far behind for entries, however long
// it takes. A parent keeps entries only for a time, so those that follow the snapshot are
// collected meanwhile.
//
// Destroying it cancels all of that. Belongs to one loop.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "cache/replication/refresh.h"
#include "timeline/state.h"

namespace tidewave::cache {

class CatchUp {
 public:
  // More than 1,000 channels of six renditions need for a day. The transport also keeps it to what fits in
  // this machine's memory.
  static constexpr std::size_t kLargestSnapshot = std::size_t{64} << 30;
  // The entries collected may take this much more than has come of the snapshot. Then it fails.
  static constexpr std::size_t kMostExtraEntryBytes = 64 << 20;

  // The encoded entries that follow on the snapshot come with it. The callee may destroy this object.
  using Done = std::function<void(Result<timeline::State> snapshot, std::deque<Bytes> entries)>;

  // Collects the entries after `from`.
  CatchUp(Scheduler& scheduler, Transport& transport, timeline::Position from, Done done)
      : scheduler_(scheduler), transport_(transport), collected_(from), done_(std::move(done)) {}

  // The newest entry collected.
  timeline::Position collected() const { return collected_; }
  // Takes what entries it lacks, and asks the sender for a snapshot unless enough others are sending one.
  // It fails only later, so it never destroys this object.
  void hear(const Update& update, const Address& sender);

 private:
  struct Download {
    Handle call;
    Instant moved_at = Instant::min();
  };

  void give_up();
  void download(const Address& parent);
  void await_bytes();
  void on_response(const Address& parent, const Result<http::Response>& response);
  void finish(Result<timeline::State> snapshot);

  Scheduler& scheduler_;
  Transport& transport_;
  timeline::Position collected_;
  std::deque<Bytes> entries_;  // The last is at collected_.
  std::size_t entry_bytes_ = 0;
  std::size_t snapshot_bytes_ = 0;  // Of the download that has got furthest.
  Done done_;
  std::map<Address, Download> downloads_;
  Handle silence_;
  Instant next_download_ = Instant::min();
  std::shared_ptr<CatchUp*> decoding_;  // Set while a snapshot is decoded off the loop.
};

}  // namespace tidewave::cache
