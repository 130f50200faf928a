#include "path/device.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <cstring>

namespace tidewave::path {
namespace {

ifreq request_for(std::string_view device) {
  ifreq request{};
  device.copy(request.ifr_name, IFNAMSIZ - 1);
  return request;
}

}  // namespace

Result<Descriptor> open_tun(const Namespace& where, std::string_view device, int flags) {
  const Namespace::Entered entered(where);
  Descriptor tun(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  ifreq request = request_for(device);
  request.ifr_flags = static_cast<short>(flags);
  if (ioctl(tun.descriptor(), TUNSETIFF, &request) == 0) return tun;
  return fail("cannot use /dev/net/tun: {}", std::strerror(errno));
}

Result<> set_feature(const Namespace& where, const std::string& device, ethtool_value setting) {
  const Namespace::Entered entered(where);
  const Descriptor any(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request = request_for(device);
  request.ifr_data = reinterpret_cast<char*>(&setting);
  if (ioctl(any.descriptor(), SIOCETHTOOL, &request) == 0) return {};
  return fail("cannot set the offloads of {}: {}", device, std::strerror(errno));
}

void pin_thread_to(int core) {
  cpu_set_t set{};
  CPU_SET(core, &set);
  sched_setaffinity(0, sizeof set, &set);
}

}  // namespace tidewave::path
