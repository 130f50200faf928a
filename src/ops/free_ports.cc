#include "ops/free_ports.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <random>

namespace tidewave::ops {
namespace {

// Above the ports that browsers refuse, and below those of outgoing connections.
constexpr int kLowest = 10100;
constexpr int kEnd = 32768;

bool is_free(int port) {
  const int probe = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const bool bound = bind(probe, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
  close(probe);
  return bound;
}

// A port looks free until its node starts, and again while that is down. So this user's processes share a
// cursor, which hands a run out again only after all the others.
int next_run(int count) {
  const int cursor = shm_open(fmt::format("/tidewave-ports-{}", getuid()).c_str(), O_RDWR | O_CREAT, 0600);
  flock(cursor, LOCK_EX);
  std::random_device random;
  int first = std::uniform_int_distribution(kLowest, kEnd)(random);
  std::ignore = pread(cursor, &first, sizeof first, 0);
  if (first < kLowest || first > kEnd - count) first = kLowest;
  const int next = first + count;
  std::ignore = pwrite(cursor, &next, sizeof next, 0);
  close(cursor);
  return first;
}

}  // namespace

Result<std::uint16_t> find_free_ports(int count) {
  for (int tried = 0; tried + count <= kEnd - kLowest; tried += count) {
    const int first = next_run(count);
    int free = 0;
    while (free < count && is_free(first + free)) ++free;
    if (free == count) return first;
  }
  return fail("found no {} free ports in a row from {} to {}; choose a base port", count, kLowest, kEnd - 1);
}

}  // namespace tidewave::ops
