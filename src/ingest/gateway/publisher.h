// What the gateway needs from its origin.
#pragma once

#include <cstdint>
#include <functional>

#include "base/digest.h"
#include "base/ports.h"
#include "base/result.h"
#include "ingest/ledger/ledger.h"
#include "ingest/request.h"

namespace tidewave::ingest {

// What may spare an origin from sending a body to the others. Neither is relied on.
struct CopyHints {
  std::vector<Digest> parts;    // Stored objects that make it up.
  bool is_sent_to_all = false;  // By its encoder, as that says.
};

// Each callback runs exactly once, within a few seconds, and never from inside the call. After a failure,
// which may still have had its effect, the gateway tries again.
class Publisher {
 public:
  // A fact may name bytes for this long after the call that stored them. Origins delete bytes that nothing
  // names, so then they must be stored again, which sends only their checksum.
  static constexpr Duration kSubmitWithin = 6s;

  virtual ~Publisher() = default;

  // Succeeds once two origins have synced the bytes. Gives timeline::Object::holders.
  virtual void store(std::string_view channel, VerifiedBody body, const CopyHints& hints,
                     std::function<void(Result<std::uint8_t>)> done) = 0;
  // A body has come, and may wait for its turn. While the handle lives, no other origin need send it here.
  [[nodiscard]] virtual Handle received(const VerifiedBody& /*body*/) { return nullptr; }
  // Caches may now fetch the upload from its object's holders.
  virtual void announce(const IngestRequest& /*upload*/) {}
  // Succeeds once the fact has been decided on, and the verdict holds.
  virtual void submit(IngestRequest fact, std::function<void(Result<IngestResult>)> done) = 0;
  // Succeeds once ledger() has all that was committed before the call.
  virtual void catch_up(std::function<void(Result<>)> done) = 0;
  // What a submission would now take on idle origins: a round trip and a sync. Zero with no quorum.
  virtual Duration least_commit_time() const = 0;
  // The same by their usual times, which uneven disks or a stuttering origin make far longer. A busy origin
  // counts by its least round trips, as fewer uploads would shorten the others.
  virtual Duration usual_commit_time() const { return least_commit_time(); }
  // How far apart a busy origin keeps its batches of submissions.
  virtual Duration batch_interval() const { return {}; }
  // The processor time that this origin's loop has used so far.
  virtual Duration time_running() const { return {}; }
  // What the upload clock showed at a past instant. None until this origin has been in touch since then.
  virtual std::optional<UploadTime> upload_time(Instant instant) const = 0;
  // What this origin knows to be committed. It may be behind.
  virtual const Ledger& ledger() const = 0;
};

}  // namespace tidewave::ingest
