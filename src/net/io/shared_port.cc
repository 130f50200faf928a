#include "net/io/shared_port.h"

#include <sys/socket.h>

#include <map>
#include <mutex>

#include "net/io/kept_listeners.h"

namespace tidewave::net {

Result<Socket> listen_on_shared_port(const Address& address, std::shared_ptr<void>& membership) {
  static std::mutex mutex;
  static std::map<std::pair<std::string, std::uint16_t>, std::weak_ptr<void>> ports;
  const std::lock_guard lock(mutex);
  std::shared_ptr<void> members = ports[{address.host, address.port}].lock();
  Result<Socket> socket = open_listener(address, members != nullptr);
  if (!socket) return socket;
  if (!members) {
    const int on = 1;
    setsockopt(socket->descriptor(), SOL_SOCKET, SO_REUSEPORT, &on, sizeof on);
    ports[{address.host, socket->local_port()}] = members = std::make_shared<bool>();
  }
  membership = std::move(members);
  return socket;
}

}  // namespace tidewave::net
