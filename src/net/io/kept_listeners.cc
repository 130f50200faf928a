#include "net/io/kept_listeners.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <systemd/sd-daemon.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <mutex>
#include <string>

#include "base/text.h"

namespace tidewave::net {
namespace {

// A descriptor and its host for each, with a space after every word. The next release reads it too.
constexpr const char* kListenersVariable = "TIDEWAVE_LISTENERS";

struct KeptListeners {
  struct One {
    Address address;
    Socket socket;
  };

  std::mutex mutex;
  bool is_keeping = false;
  std::vector<One> all;
  std::map<std::pair<std::string, std::uint16_t>, std::weak_ptr<const std::vector<Socket>>> surplus;
};

KeptListeners& kept_listeners() {
  static KeptListeners kept;
  return kept;
}

}  // namespace

void keep_listeners() {
  KeptListeners& kept = kept_listeners();
  const std::lock_guard lock(kept.mutex);
  kept.is_keeping = true;
}

void release_listener(const Address& address, Socket listener) {
  KeptListeners& kept = kept_listeners();
  const std::lock_guard lock(kept.mutex);
  // A crowd may have shortened its queue.
  if (kept.is_keeping && listener.is_open() && listener.limit_queue(std::nullopt))
    kept.all.push_back({address, std::move(listener)});
}

std::vector<int> bequeath_listeners() {
  KeptListeners& kept = kept_listeners();
  const std::lock_guard lock(kept.mutex);
  std::vector<int> descriptors;
  std::string words;
  for (const auto& [address, socket] : kept.all) {
    descriptors.push_back(socket.descriptor());
    words += fmt::format("{} {} ", socket.descriptor(), address.host);
  }
  if (!words.empty()) setenv(kListenersVariable, words.c_str(), 1);
  return descriptors;
}

void inherit_listeners() {
  const char* variable = std::getenv(kListenersVariable);
  if (variable == nullptr) return;
  KeptListeners& kept = kept_listeners();
  const std::lock_guard lock(kept.mutex);
  for (std::string_view words = variable; !words.empty();) {
    const int descriptor = parse_number<int>(take_until(words, ' ')).value_or(-1);
    const std::string host(take_until(words, ' '));
    if (sd_is_socket_inet(descriptor, AF_UNSPEC, SOCK_STREAM, /*listening=*/1, 0) <= 0) continue;
    fcntl(descriptor, F_SETFD, FD_CLOEXEC);
    Socket socket(descriptor);
    kept.all.push_back({{host, socket.local_port()}, std::move(socket)});
  }
  unsetenv(kListenersVariable);
}

bool has_kept_listener(std::uint16_t port) {
  KeptListeners& kept = kept_listeners();
  const std::lock_guard lock(kept.mutex);
  return std::ranges::any_of(kept.all, [&](const auto& one) { return one.address.port == port; });
}

Result<Socket> open_listener(const Address& address, bool share_port) {
  KeptListeners& kept = kept_listeners();
  const std::lock_guard lock(kept.mutex);
  const auto same = std::ranges::find(kept.all, address, &KeptListeners::One::address);
  if (same != kept.all.end()) {
    Socket socket = std::move(same->socket);
    kept.all.erase(same);
    return socket;
  }
  // The port has moved to another address.
  std::erase_if(kept.all, [&](const auto& one) { return one.address.port == address.port; });
  return Socket::listen(address, share_port);
}

std::shared_ptr<const std::vector<Socket>> surplus_listeners(const Address& address, std::size_t loops) {
  KeptListeners& kept = kept_listeners();
  const std::lock_guard lock(kept.mutex);
  auto& known = kept.surplus[{address.host, address.port}];
  if (auto shared = known.lock()) return shared;
  const auto release = [address](std::vector<Socket>* sockets) {
    const std::unique_ptr<std::vector<Socket>> owned(sockets);
    for (Socket& socket : *owned) release_listener(address, std::move(socket));
  };
  const std::shared_ptr<std::vector<Socket>> surplus(new std::vector<Socket>, release);
  std::size_t seen = 0;
  for (KeptListeners::One& one : kept.all) {
    if (one.address == address && ++seen > loops) surplus->push_back(std::move(one.socket));
  }
  std::erase_if(kept.all, [](const auto& one) { return !one.socket.is_open(); });
  known = surplus;
  return surplus;
}

void close_kept_listeners() {
  KeptListeners& kept = kept_listeners();
  const std::lock_guard lock(kept.mutex);
  kept.is_keeping = false;
  kept.all.clear();
}

}  // namespace tidewave::net
