// What origins send each other, and what their log holds.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/digest.h"
#include "base/tags.h"
#include "base/time.h"
#include "ingest/ledger/delays.h"
#include "ingest/ledger/ledger.h"
#include "ingest/request.h"
#include "origin/consensus/ledger_patch.h"
#include "origin/consensus/upload_clock.h"
#include "origin/consensus/vote.h"

namespace tidewave::origin {

inline constexpr std::string_view kMessagePath = "/peer/message";     // POST a Message.
inline constexpr std::string_view kLogBatchPath = "/peer/log-batch";  // POST a LogBatch.
// GET the ledger, as a journal file.
inline constexpr std::string_view kSnapshotPath = "/peer/snapshot";
inline constexpr std::string_view kCopyPath = "/peer/objects/";  // GET or PUT, with the SHA-256 in hex.
// POST a list of checksums, for a list of the objects' bytes. The reply ends early once it holds kBatchBytes,
// and has nothing in the place of an object with no good copy.
inline constexpr std::string_view kObjectBatchPath = "/peer/batch";
inline constexpr std::size_t kBatchObjects = 128;
inline constexpr std::size_t kBatchBytes = 512 << 10;

// A fact that waits for the leader's decision.
struct Submission {
  std::uint64_t serial = 0;   // Rises within one incarnation.
  std::optional<Bytes> fact;  // Encoded. None: it only waits for an entry.

  TIDEWAVE_TAGS(Submission, (1, serial), (2, fact));
};

// Tells the submitter, and any later leader, that a submission has been decided.
struct Receipt {
  std::uint8_t origin = 0;
  Incarnation incarnation = 0;
  std::uint64_t serial = 0;
  ingest::IngestResult verdict;

  TIDEWAVE_TAGS(Receipt, (1, origin), (2, incarnation), (3, serial), (4, verdict));
};

struct LogEntry {
  ingest::Record record;
  std::vector<Receipt> receipts;
  std::vector<timeline::Object>
      uploaded;                      // By its facts, so that each origin can look for its copies at once.
  Incarnation leader = 0;            // Zero in entries that were stored before 0.2.0.
  std::optional<LedgerPatch> patch;  // In place of the record.
  std::optional<Seats> seats;        // If it changes them.

  TIDEWAVE_TAGS(LogEntry, (1, record), (2, receipts), (3, uploaded), (4, leader), (5, patch), (6, seats));
};

// Names one message. The time is its sender's own, and only its sender compares it with a clock.
struct Stamp {
  Incarnation incarnation = 0;
  Instant sent;

  TIDEWAVE_TAGS(Stamp, (1, incarnation), (2, sent));
};

struct Envelope {
  std::uint8_t from = 0;
  Stamp stamp;
  Stamp echo;          // The last message from the run of the addressee that the sender listens to.
  Stamp other_run;     // The last from any other run, which needs to see it echoed before it is listened to.
  bool hears = false;  // Whether the run that is listened to has been heard lately.

  TIDEWAVE_TAGS(Envelope, (1, from), (2, stamp), (3, echo), (4, other_run), (5, hears));
};

struct LogEnd {
  Position position = 0;
  Incarnation leader = 0;  // Of the entry there.

  TIDEWAVE_TAGS(LogEnd, (1, position), (2, leader));
};

// Says all that the addressee needs, but for what is in batches. So it replaces every earlier message and has
// no reply.
struct Message {
  Envelope envelope;
  PeerState peer_state;
  Digest chain;             // The timeline's, at `peer_state.committed`.
  bool leaderless = false;  // The sender reaches its ballot's owner badly or not at all.

  // Committed entries that the addressee lacked when last heard, or else a hint to fetch a snapshot.
  Position first_entry = 0;
  std::vector<Bytes> entries;
  bool too_far_behind = false;

  std::vector<Submission> submissions;  // The sender's oldest, if the addressee is its leader.

  Duration
      clock_gain{};  // How far the sender's stream clock has run since the entry at `peer_state.committed`.

  UploadClock::Reading upload_clock;

  // Unless it is zero, the submissions are those of the sender's last batch, from this serial on.
  std::uint64_t batched_from = 0;

  Incarnation leader = 0;            // Of the entry at `peer_state.committed`. Zero: not known.
  bool rules_out_addressee = false;  // The sender knows that the addressee has another history.
  bool began_with_entries = false;   // The sender did not start on an empty folder.

  std::optional<ingest::Delays> delays;  // Once in a heartbeat.
  Duration sync_time{};                  // The least that the sender now needs to store a vote.
  Duration usual_sync_time{};
  bool is_busy = false;  // As LoopLoad::is_busy().

  LogEnd began_at;                       // Where the sender's log ended when it started.
  bool parts_from_both_folders = false;  // Its log continues neither of those with which its peers started.
  bool doubts_history = false;           // As Replica::doubts_history().
  std::optional<timeline::HistoryId> final_name;  // As LateWitness::final_name().

  bool has_lost_third = false;           // As SeatKeeper::has_lost(), for the origin that is not addressed.
  bool may_set_addressee_aside = false;  // As SeatKeeper::may_yet_set_aside().

  std::vector<Digest> synced_uploads;  // As Replicator::take_news_for().

  TIDEWAVE_TAGS(Message, (1, envelope), (2, peer_state), (3, chain), (4, leaderless), (5, first_entry),
                (6, entries), (7, too_far_behind), (8, submissions), (9, clock_gain), (10, upload_clock),
                (11, batched_from), (12, leader), (13, rules_out_addressee), (14, began_with_entries),
                (15, delays), (16, sync_time), (17, usual_sync_time), (18, is_busy), (19, began_at),
                (20, parts_from_both_folders), (21, doubts_history), (22, final_name), (23, has_lost_third),
                (24, may_set_addressee_aside), (25, synced_uploads));
};

// What is too large for a message. It may come before or after the messages that leave it out.
struct LogBatch {
  std::uint8_t from = 0;
  Incarnation incarnation = 0;

  Position first_entry = 0;
  std::vector<Bytes> entries;

  // A ballot proposes only one entry for a position, so a vote names it.
  Vote vote;
  Bytes proposal;

  std::vector<Submission> submissions;

  TIDEWAVE_TAGS(LogBatch, (1, from), (2, incarnation), (3, first_entry), (4, entries), (5, vote),
                (6, proposal), (7, submissions));
};

}  // namespace tidewave::origin
