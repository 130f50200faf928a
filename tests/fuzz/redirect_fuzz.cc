// What redirects take from outside: a viewer's grant, and other nodes' tables of free places.
#include <cassert>

#include "base/codec.h"
#include "edge/auth/grant.h"
#include "edge/auth/queue_ticket.h"
#include "overload/routing/dispatcher.h"

using namespace tidewave;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  static const std::vector<std::string> keys{"key"};
  const edge::Grant grant = edge::Grants(keys).read("match", input, {});
  assert(!grant.has_access && grant.hops.size() <= edge::kMostHops);
  assert(!edge::QueueTickets(keys).read("match", input, {}));

  const Instant now{1h};
  const Fleet fleet{
      .edges = {{.name = "0", .site = "a"}, {.name = "1", .site = "a"}, {.name = "2", .site = "b"}}};
  overload::PlacesTable table(fleet);
  table.hear(Bytes(std::string(input)), now);
  if (const auto query = codec::decode<overload::PlacesQuery>(input))
    table.hear(table.answer(*query, now), now);

  overload::Dispatcher dispatcher;
  const overload::Directory directory{{"a", {.edges = {{"0", "http://0"}, {"1", "http://1"}}}},
                                      {"b", {{"http://b"}}}};
  dispatcher.reconfigure(std::make_shared<const overload::Directory>(directory), {"0", "a"});
  dispatcher.update(table.live(), size, now);
  assert(dispatcher.place_newcomer({.constraints = {grant.hops}}, now).wait <= 1s);
  dispatcher.place_viewer({}, now);
  assert(dispatcher.backups({.lot = size}, 2).size() <= 1);
  return 0;
}
