// Gets a snapshot of the timeline for a cache that is too far behind for entries, however long
// it takes. A parent keeps entries only for a time, so those that follow the snapshot are
// collected meanwhile. An edge gets a large one through a relay, or directly if none will do.
//
// Destroying it cancels all of that. Belongs to one loop.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <set>

#include "cache/replication/snapshot_download.h"
#include "timeline/state.h"

namespace tidewave::cache {

class CatchUp {
 public:
  // The entries collected may take this much more than has come of the snapshot. Then it fails.
  static constexpr std::size_t kMostExtraEntryBytes = 64 << 20;

  // The encoded entries that follow on the snapshot come with it. The callee may destroy this object.
  using Done = std::function<void(Result<timeline::State> snapshot, std::deque<Bytes> entries)>;

  // How an edge shares a large snapshot with its cell.
  struct Sharing {
    // The neighbours that answer now. All edges of a cell rank them alike.
    std::function<std::vector<Address>()> relays;
    // Given the reply that has the snapshot, before that is decoded.
    std::function<void(const http::Response&)> pass_on;
  };

  // Collects the entries after `from`.
  CatchUp(Scheduler& scheduler, Transport& transport, timeline::Position from, Done done,
          Sharing sharing = {})
      : scheduler_(scheduler),
        transport_(transport),
        collected_(from),
        done_(std::move(done)),
        sharing_(std::move(sharing)) {}

  // The newest entry collected.
  timeline::Position collected() const { return collected_; }
  // Takes what entries it lacks, and asks the sender for a snapshot unless enough others are sending one.
  // It fails only later, so it never destroys this object.
  void hear(const Update& update, const Address& sender);

 private:
  struct Relayed {
    Address relay;
    SnapshotOutline outline;
    Handle call;
  };

  std::vector<Address> usable_relays() const;
  void give_up();
  void on_download(const Result<http::Response>& response);
  void ask_relay(const SnapshotOutline& outline);
  void pass_over_relay(std::string_view reason);
  void decode(const Bytes& body);
  void check_relayed(const Result<http::Response>& response);
  void on_decoded(const Result<timeline::State>& snapshot);
  void finish(Result<timeline::State> snapshot);

  Scheduler& scheduler_;
  Transport& transport_;
  timeline::Position collected_;
  std::deque<Bytes> entries_;  // The last is at collected_.
  std::size_t entry_bytes_ = 0;
  std::size_t snapshot_bytes_ = 0;  // As outlined, or of the download that has got furthest.
  Done done_;
  Sharing sharing_;
  std::optional<SnapshotDownload> download_;
  std::optional<Relayed> relayed_;
  std::set<Address> failed_relays_;
  Instant relays_until_ = Instant::max();
  Handle failure_;
  std::shared_ptr<CatchUp*> decoding_;  // Set while a snapshot is checked or decoded off the loop.
};

}  // namespace tidewave::cache
