// Clients that are no players. They are not judged: a rehearsal shows what they cost everybody else.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/fleet.h"
#include "base/result.h"

namespace tidewave::audience {

enum class Rudeness : std::uint8_t {
  kDownload,      // All at one edge share one session, and fetch its top rendition without a pause.
  kReadSlowly,    // Each has a session, and reads its top rendition at `bytes_per_second`.
  kStopReading,   // Each plays a few segments, and then reads no more.
  kRepeatMaster,  // Each asks for the master again and again on one connection.
};

struct RudePlan {
  Rudeness rudeness = Rudeness::kDownload;
  std::vector<Address> edges;
  std::size_t clients = 1;  // At each edge.
  std::size_t bytes_per_second = 0;
  std::string master_path;
  std::string tls_authority;  // As in Plan.
};

// Runs until `is_over`. Fails if some edge never answered what the clients are there to ask.
Result<> run_rude_clients(const RudePlan& plan, const std::function<bool()>& is_over);

}  // namespace tidewave::audience
