// Pins what nodes send each other. Once a level is released, its tags keep their types and meanings.
#include "base/level.h"
#include "cache/fetch/path_probe.h"
#include "cache/replication/refresh.h"
#include "config/join_token.h"
#include "node/join/request.h"
#include "node/site_tickets.h"
#include "origin/consensus/messages.h"
#include "support/schema.h"

namespace tidewave::node {
namespace {

TEST(TodaysMessages, HaveThePinnedTagsAndTypes) {
  Schema schema;
  schema.add<origin::Message>();
  schema.add<origin::LogBatch>();
  schema.add<ingest::IngestRequest>();
  schema.add<cache::Query>();
  schema.add<cache::Reply>();
  schema.add<cache::BareReply>();
  schema.add<cache::SnapshotOutline>();
  schema.add<cache::ProbeRequest>();
  schema.add<Address>();
  schema.add<overload::PlacesAnswer>();
  schema.add<SignedJoin>();
  schema.add<JoinRequest>();
  schema.add<Welcome>();
  schema.add<timeline::Editions>();
  schema.add<TicketKeyOffer>();
  schema.expect_pinned("message-format.txt", fmt::format("Level {}", kLevel));
}

}  // namespace
}  // namespace tidewave::node
