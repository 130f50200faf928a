#include "node/workers.h"

#include <cmath>

#include "net/io/loop.h"
#include "net/io/workers.h"
#include "node/vitals.h"

namespace tidewave::node {

void start_workers(Host& host, const Setup& setup, std::int64_t loops) {
  // The loop could not keep more of them busy.
  constexpr double kMostByDefault = 8;
  const auto threads =
      loops != 0 ? static_cast<std::size_t>(loops)
                 : static_cast<std::size_t>(std::min(std::ceil(Allotment::read().cores), kMostByDefault));
  if (threads > 1) host.loop().workers().start(net::Workers::Lane::kTransfers, threads);
  if (setup.cluster.mutual_tls || setup.self.tls_port != 0)
    host.loop().workers().start(net::Workers::Lane::kHandshakes, threads);
}

}  // namespace tidewave::node
