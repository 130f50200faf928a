// Wires a Router to its process.
#include "node/host.h"

namespace tidewave::node {

Started start_router(Host& /*host*/, const Setup& /*setup*/) {
  return fail("this build cannot run a router yet");
}

}  // namespace tidewave::node
