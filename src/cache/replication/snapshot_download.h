// Gets an encoded snapshot from whichever parent gives it first, for as long as its bytes keep coming.
//
// Destroying it cancels that. Belongs to one loop.
#pragma once

#include <functional>
#include <map>

#include "cache/replication/refresh.h"

namespace tidewave::cache {

class SnapshotDownload {
 public:
  // More than 1,000 channels of six renditions need for a day. The transport also keeps it to what fits in
  // this machine's memory.
  static constexpr std::size_t kLargest = std::size_t{64} << 30;

  // The status is 200 or kSnapshotIsLarge. The callee must destroy this object.
  using Done = std::function<void(const Result<http::Response>&)>;

  SnapshotDownload(Scheduler& scheduler, Transport& transport, Done done)
      : scheduler_(scheduler), transport_(transport), done_(std::move(done)) {}

  // Asks this parent, unless enough others are sending one.
  void offer(const Address& parent, std::string_view target = kSnapshotPath);
  // Of the download that has got furthest.
  std::size_t received() const { return received_; }

 private:
  struct Download {
    Handle call;
    Instant moved_at = Instant::min();
  };

  void download(const Address& parent, std::string_view target);
  void await_bytes();
  void on_response(const Address& parent, const Result<http::Response>& response);

  Scheduler& scheduler_;
  Transport& transport_;
  Done done_;
  std::map<Address, Download> downloads_;
  std::size_t received_ = 0;
  Handle silence_;
  Instant next_download_ = Instant::min();
};

}  // namespace tidewave::cache
