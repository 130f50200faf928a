#include "ops/ports.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <random>

namespace tidewave::ops {

bool port_is_free(int port) {
  const int probe = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const bool bound = bind(probe, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
  close(probe);
  return bound;
}

Result<std::uint16_t> find_free_ports(int count) {
  // Above the ports that browsers refuse. The start is random, so that clusters made at once seldom meet.
  constexpr int kLowest = 10100;
  constexpr int kEnd = 32768;
  constexpr int kAttempts = 200;
  std::random_device random;
  for (int attempt = 0; attempt < kAttempts && count < kEnd - kLowest; ++attempt) {
    const int first = std::uniform_int_distribution(kLowest, kEnd - count)(random);
    int free = 0;
    while (free < count && port_is_free(first + free)) ++free;
    if (free == count) return first;
  }
  return fail("found no {} free ports in a row from {} to {}; choose a base port", count, kLowest, kEnd - 1);
}

}  // namespace tidewave::ops
