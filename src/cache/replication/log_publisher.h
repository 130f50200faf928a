// The committed timeline as a parent offers it to the tier below: the newest entries for caches
// that keep up, and a snapshot for those that do not. Belongs to one loop.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "cache/replication/refresh.h"
#include "timeline/state.h"

namespace tidewave::cache {

class LogPublisher {
 public:
  // Entries are kept for long enough that a pause of a minute needs no snapshot, within kMaxBytes.
  static constexpr Duration kKeptFor = 90s;
  static constexpr std::size_t kMaxBytes = std::size_t{32} << 20;
  // This many are kept however old they are. A cache that starts empty replays no more than this.
  static constexpr std::size_t kFewEntries = 1024;
  // What a cache may have been sent and not have acknowledged, and the size of a frame. One entry more fits.
  static constexpr std::size_t kWindow = 256 << 10;
  static constexpr std::size_t kFrameSize = 16 << 10;
  // A cell shares one download of a larger snapshot.
  static constexpr std::size_t kSmallSnapshot = 256 << 10;

  // How far one cache has been served.
  class Cursor {
   public:
    void acknowledge(const Query& query);

   private:
    friend class LogPublisher;

    timeline::Position known_ = 0;  // This and the next three are as in the last Query.
    timeline::Position collected_ = 0;
    bool wants_backlog_ = false;
    std::uint64_t epoch_ = 0;
    timeline::Position sent_ = 0;
    bool keeps_up_ = false;  // The last update held nothing back.
  };

  const timeline::State& state() const { return state_; }

  // Starts again from `state`, with no entries before it.
  void reset(timeline::State state);
  // `after` is what applying the encoded public entry to state() gave.
  void append(Bytes encoded_entry, timeline::State after);

  // A shield signs the last entry of each frame. An edge cannot, so it ends its frames where shields did.
  // `signer` must outlive this. It signs large snapshots too.
  void sign_with(const Transport& signer) { signer_ = &signer; }
  // The entry may be appended later.
  void add_signature(timeline::Position position, std::string signature);

  // The next frame's worth for a cache, which then counts as sent.
  Update next(Cursor& cursor) const;
  // The same for one that has been sent nothing yet.
  Update since(const Query& query) const;
  // Answers a GET of kSnapshotPath. The snapshot may be a little old: next() leads on from it. It is encoded
  // off the loop, as hundreds of channels take a second.
  void send_snapshot(Scheduler& scheduler, http::Responder responder, bool if_small = false);

 private:
  struct Snapshot {
    timeline::Position position = 0;
    SnapshotOutline outline;
    std::optional<http::Response> whole;
    std::vector<std::pair<http::Responder, bool>> waiting;  // Until it is whole. With `if_small`.

    void send(http::Responder responder, bool if_small);
  };

  struct Kept {
    Bytes entry;
    timeline::StreamClock clock{};
    std::uint64_t offset = 0;  // The bytes of all entries before it.
  };

  timeline::Position oldest_snapshot() const;
  void drop_old_snapshot();
  timeline::Position kept_after() const { return state_.position() - entries_.size(); }
  std::uint64_t bytes_after(timeline::Position position) const;
  void end_with_signature(Update& update, timeline::Position& sent) const;

  timeline::State state_;
  std::deque<Kept> entries_;    // The last is at state_'s position.
  std::uint64_t appended_ = 0;  // In bytes.
  std::shared_ptr<Snapshot> snapshot_;
  const Transport* signer_ = nullptr;
  mutable std::map<timeline::Position, std::string> signatures_;  // A shield makes each on first use.
};

}  // namespace tidewave::cache
