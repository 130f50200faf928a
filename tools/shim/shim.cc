// Preloaded into a node by a rehearsal, to give it a slow or full disk, a wrong clock and detours through the
// relay. The node itself has no switches for these, and any other program can be given the same faults.
#include <dlfcn.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <ctime>

#include "shim/controls.h"

namespace {

using tidewave::shim::Controls;

Controls no_faults;
const Controls* controls = &no_faults;

[[gnu::constructor]] void map_controls() {
  const char* path = std::getenv(tidewave::shim::kControlsVariable);
  const int file = path != nullptr ? open(path, O_RDONLY) : -1;
  if (file < 0) return;
  void* mapped = mmap(nullptr, sizeof(Controls), PROT_READ, MAP_SHARED, file, 0);
  if (mapped != MAP_FAILED) controls = static_cast<const Controls*>(mapped);
  close(file);
}

// The C library's function, which `replacement` hides.
template <auto replacement>
auto original(const char* name) {
  static const auto function = reinterpret_cast<decltype(replacement)>(dlsym(RTLD_NEXT, name));
  return function;
}

// The log is left writable, as if it were on another disk.
bool out_of_space(int file) {
  struct stat about {};
  if (!controls->disk_full || file <= STDERR_FILENO) return false;
  if (fstat(file, &about) != 0 || !S_ISREG(about.st_mode)) return false;
  errno = ENOSPC;
  return true;
}

void delay_sync() {
  const auto delay = controls->sync_delay_us.load();
  if (delay > 0 && arc4random() >= controls->share_of_prompt_syncs * UINT32_MAX) usleep(delay);
}

int bind_source(int socket) {
  const int on = 1;
  setsockopt(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &on, sizeof on);
  const sockaddr_in source{.sin_family = AF_INET, .sin_addr = {htonl(controls->source_address)}};
  return bind(socket, reinterpret_cast<const sockaddr*>(&source), sizeof source);
}

}  // namespace

extern "C" {

ssize_t write(int file, const void* data, size_t size) {
  return out_of_space(file) ? -1 : original<write>("write")(file, data, size);
}

ssize_t pwrite(int file, const void* data, size_t size, off_t offset) {
  return out_of_space(file) ? -1 : original<pwrite>("pwrite")(file, data, size, offset);
}

ssize_t pwrite64(int file, const void* data, size_t size, off64_t offset) {
  return pwrite(file, data, size, offset);
}

int fsync(int file) {
  delay_sync();
  return original<fsync>("fsync")(file);
}

int fdatasync(int file) {
  delay_sync();
  return original<fdatasync>("fdatasync")(file);
}

int clock_gettime(clockid_t clock, timespec* now) noexcept {
  const int result = original<clock_gettime>("clock_gettime")(clock, now);
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    now->tv_sec += controls->wall_clock_offset_s;
  }
  return result;
}

int connect(int socket, const sockaddr* address, socklen_t size) {
  sockaddr_in relay{};
  if (address->sa_family == AF_INET) {
    relay = *reinterpret_cast<const sockaddr_in*>(address);
    relay.sin_port = htons(controls->detours[ntohs(relay.sin_port)]);
  }
  if (relay.sin_port != 0) {
    if (bind_source(socket) != 0) return -1;
    address = reinterpret_cast<const sockaddr*>(&relay);
  }
  return original<connect>("connect")(socket, address, size);
}

}  // extern "C"
