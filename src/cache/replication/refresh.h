// The messages by which the timeline flows from origins to shields, to edges, and on to their neighbours.
//
// A cache POSTs a Query to kRefreshPath and gets a Reply at once. If the reply's entries do not reach back to
// what it knows, it GETs kSnapshotPath. All tiers use the same messages (base/codec.h: add fields last).
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/ports.h"
#include "cache/replication/ready.h"
#include "overload/lowering/report.h"
#include "overload/routing/places.h"
#include "timeline/entry.h"

namespace tidewave::cache {

inline constexpr std::string_view kRefreshPath = "/refresh";
inline constexpr std::string_view kSnapshotPath = "/snapshot";
inline constexpr Duration kRefreshInterval = 50ms;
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
};

// What is committed, as far as the answering node knows.
struct Update {
  timeline::Position position = 0;
  Digest chain;
  // Encoded, from `known` + 1 or else `collected` + 1, to `position`. None if they are no longer kept.
  std::vector<Bytes> entries;
  // If they do not reach back to `known`: a snapshot that is asked for now is no older than this.
  timeline::Position oldest_snapshot = 0;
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
  // From an origin: the highest entry that it had synced, committed or not, after the query arrived.
  timeline::Position accepted = 0;
  // From a cache: the update holds everything that was committed this long before the reply was made.
  Duration age{};
  Uplink uplink = Uplink::kSilent;  // From an edge.
  Bytes places;                     // From overload::PlacesTable::answer().
};

Call to_call(const Query& query);
// Refuses a malformed query, or one from another cluster. Answer either with 400. Checks no token.
Result<Query> read_query(const http::Request& request, std::string_view cluster_id);

http::Response to_response(const Reply& reply);
Result<Reply> read_reply(const Result<http::Response>& response);

}  // namespace tidewave::cache
