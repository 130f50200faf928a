// The body of a backend's request to revoke.
#include <cassert>

#include "ingest/access/revocation_api.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidewave;
  const auto revoke = ingest::read_revocations({reinterpret_cast<const char*>(data), size}, "match", 1h);
  if (!revoke) return 0;
  timeline::Restrictions restrictions;
  const Result<> applied = restrictions.apply("match", {*revoke}, 0s);
  assert(applied && restrictions.count_revocations(0s) == revoke->durations.size());
  return 0;
}
