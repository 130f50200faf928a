#include "ops/setup/free_ports.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <random>

namespace tidewave::ops {
namespace {

// Above the ports that browsers refuse.
constexpr PortRange kUsable{10100, 65536};

PortRange ephemeral_ports() {
  PortRange range;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> range.first >> range.end;
  return {range.first, range.end + 1};
}

// A port looks free until its node starts, and again while that is down. So this user's processes share a
// cursor, which hands a run out again only after all the others. Each range has its own, because a network
// namespace may have another.
int next_run(PortRange range, int count) {
  const std::string name = fmt::format("/tidewave-ports-{}-{}", getuid(), range.first);
  const int cursor = shm_open(name.c_str(), O_RDWR | O_CREAT, 0600);
  flock(cursor, LOCK_EX);
  std::random_device random;
  int first = std::uniform_int_distribution(range.first, range.end)(random);
  std::ignore = pread(cursor, &first, sizeof first, 0);
  if (first < range.first || first > range.end - count) first = range.first;
  const int next = first + count;
  std::ignore = pwrite(cursor, &next, sizeof next, 0);
  close(cursor);
  return first;
}

}  // namespace

bool is_free_port(int port) {
  const int probe = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const int on = 1;  // As a node does, so that connections which have just closed do not count.
  setsockopt(probe, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const bool bound = bind(probe, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
  close(probe);
  return bound;
}

PortRange ports_to_search(PortRange ephemeral, int count) {
  const PortRange below{kUsable.first, ephemeral.first};
  const PortRange above{std::max(ephemeral.end, kUsable.first), kUsable.end};
  const PortRange larger = std::ranges::max(below, above, {}, &PortRange::size);
  return larger.size() >= count ? larger : kUsable;
}

Result<std::uint16_t> find_free_ports(int count) {
  const PortRange range = ports_to_search(ephemeral_ports(), count);
  for (int tried = 0; tried + count <= range.size(); tried += count) {
    const int first = next_run(range, count);
    int free = 0;
    while (free < count && is_free_port(first + free)) ++free;
    if (free == count) return first;
  }
  return fail("found no {} free ports in a row from {} to {}; choose a base port", count, range.first,
              range.end - 1);
}

}  // namespace tidewave::ops
