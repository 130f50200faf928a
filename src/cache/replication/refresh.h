// The messages by which the timeline flows from origins to shields, to edges, and on to their neighbours.
//
// A cache keeps a stream to kRefreshPath at each parent that it follows. Probes (Query) go up it at a steady
// rate, and at once when there is news. Frames (Reply) come down whenever the parent has new entries or a
// fresher mark. A mark says how late the parent's timeline was complete. Clocks of two nodes cannot be
// compared, so it is dated relative to the newest probe. A cache that the kept entries do not reach GETs
// kSnapshotPath. All tiers use the same messages (base/codec.h: add fields last).
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ports.h"
#include "base/tags.h"
#include "cache/replication/ready.h"
#include "overload/lowering/report.h"
#include "overload/routing/places.h"
#include "timeline/entry.h"

namespace tidewave::cache {

inline constexpr std::string_view kRefreshPath = "/refresh";
inline constexpr std::string_view kSnapshotPath = "/snapshot";
// For an edge that would get a large one through a relay. That is answered with a SnapshotOutline.
inline constexpr std::string_view kSnapshotIfSmall = "/snapshot?if-small=1";
inline constexpr int kSnapshotIsLarge = 412;
inline constexpr std::string_view kSnapshotSignature = "Tidewave-Snapshot-Signature";
// Between an edge's probes.
inline constexpr Duration kRefreshInterval = 50ms;
// Between a shield's probes, each of which makes a mark for all below it.
inline constexpr Duration kMarkInterval = 25ms;
// The least time between probes that are sent early, for news.
inline constexpr Duration kNewsInterval = 10ms;
// A cache whose newest refresh is older than this cannot do its job.
inline constexpr Duration kCutOffAge = 1500ms;

struct Query {
  std::string cluster_id;
  std::string from;              // The asking node's name.
  timeline::Position known = 0;  // It has seen this much committed.
  Digest chain;                  // Its chain at that position.
  std::vector<overload::Report> reports;
  overload::PlacesQuery places;
  // While it waits for a snapshot: it wants the entries after this one, if it cannot have those after
  // `known`.
  timeline::Position collected = 0;
  ReadySites ready;
  std::uint64_t probe = 0;  // Its number, set by the Subscription.
  // This parent is to send all that the cache lacks. The others send only what is small or new.
  bool wants_backlog = false;
  // Changes when the cache lacks entries that it was sent, so that the parent sends them again.
  std::uint64_t epoch = 0;
  bool awaits_proof = false;  // Viewers wait until this probe is confirmed, so a relay sends its own early.
  ChannelMask wants_announced = 0;

  TIDEWAVE_TAGS(Query, (1, cluster_id), (2, from), (3, known), (4, chain), (5, reports), (6, places),
                (7, collected), (8, ready), (9, probe), (10, wants_backlog), (11, epoch), (12, awaits_proof),
                (13, wants_announced));
};

// What is committed, as far as the answering node knows.
struct Update {
  timeline::Position position = 0;
  Digest chain;
  // Encoded. They follow those of the last frame, or `known`, or else `collected`, and end at last().
  std::vector<Bytes> entries;
  // If `kept` does not reach back to `known`: a snapshot that is asked for now is no older than this.
  timeline::Position oldest_snapshot = 0;
  std::uint64_t unsent = 0;  // The newest entries, which flow control holds back.
  std::uint64_t kept = 0;    // How far a cache may be behind, and not need a snapshot.
  std::string signature;     // A shield's, of the last of `entries`. See entry_signatures.h.

  timeline::Position last() const { return position - unsent; }
  // Those of `entries` that follow `known`. None if there would be a gap.
  std::span<const Bytes> after(timeline::Position known) const {
    const bool follows = known < last() && last() - known <= entries.size();
    return std::span(entries).last(follows ? last() - known : 0);
  }

  TIDEWAVE_TAGS(Update, (1, position), (2, chain), (3, entries), (4, oldest_snapshot), (5, unsent), (6, kept),
                (7, signature));
};

// How an edge finds its own way to the shields.
enum class Uplink : std::uint8_t {
  kSilent,  // It has not lately heard one that follows the origins.
  kClear,
  kCongested,  // As Filler::congested().
  kLate,       // As Filler::late(), and no neighbour has a better way.
  kStarved,    // It has handed over (cache/topology/handover.h). Its neighbours turn to the next relay.
};

struct Reply {
  Update update;
  // From an origin: the highest entry that it had synced, committed or not, at the time of the mark.
  timeline::Position accepted = 0;
  // Of the mark, when the frame was made. From a cache: nothing beyond the update's position was committed
  // before the mark.
  Duration age{};
  Uplink uplink = Uplink::kSilent;  // From an edge.
  Bytes places;                     // From overload::PlacesTable::answer().
  std::uint64_t probe = 0;          // The newest that the parent has had from this cache.
  Duration held{};                  // From its arrival until the frame was made.
  // It has no entries, places or announcements, and its update is otherwise that of the stream's last frame,
  // and is not sent. Most frames are such, and take a quarter of the bytes.
  bool is_bare = false;
  // These two give an order of events at the parent, which holds even if its clock has stood still.
  Duration made{};       // Its clock when the frame was made.
  Duration proof_age{};  // Before that, of FreshnessMark::proven.
  std::vector<Announced> announced;

  TIDEWAVE_TAGS(Reply, (1, update), (2, accepted), (3, age), (4, uplink), (5, places), (6, probe), (7, held),
                (8, is_bare), (9, made), (10, proof_age), (11, announced));
};

// It follows a zero byte, with which no encoded Reply begins.
struct BareReply {
  timeline::Position accepted = 0;
  Duration age{};
  Uplink uplink = Uplink::kSilent;
  std::uint64_t probe = 0;
  Duration held{};
  Duration made{};
  Duration proof_age{};

  TIDEWAVE_TAGS(BareReply, (1, accepted), (2, age), (3, uplink), (4, probe), (5, held), (6, made),
                (7, proof_age));
};

Call to_call(const Query& query);
// Refuses a malformed query, or one from another cluster. Answer either with 400. Checks no token.
Result<Query> read_query(const http::Request& request, std::string_view cluster_id);

Bytes to_frame(const Reply& reply);
Result<Reply> read_frame(const Bytes& frame);
// For a probe that is a call of its own.
http::Response to_response(const Reply& reply);
Result<Reply> read_reply(const Result<http::Response>& response);

// What a shield says of a large snapshot, by which an edge judges the one that a relay passes on.
struct SnapshotOutline {
  std::uint64_t size = 0;
  timeline::HistoryId history = 0;
  timeline::Position oldest = 0;  // The shield's entries lead on from any that is at least here.

  TIDEWAVE_TAGS(SnapshotOutline, (1, size), (2, history), (3, oldest));
};

inline Bytes signature_line(std::string_view signature) {
  return Bytes(fmt::format("{}: {}\r\n", kSnapshotSignature, signature));
}

}  // namespace tidewave::cache
