// A network namespace of the process's own, which ends with its last user. Nothing here changes the
// machine's own network or its settings.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "net/io/socket.h"

namespace tidewave::path {

// Closes any descriptor.
using Descriptor = net::Socket;

class Namespace {
 public:
  // While it lives, the calling thread is in the namespace. So are the sockets, threads and processes that
  // the thread makes meanwhile, for good.
  class Entered {
   public:
    explicit Entered(const Namespace& inside);
    Entered(const Entered&) = delete;
    ~Entered();

   private:
    Descriptor outside_;
  };

  // Needs root, or enter_private_network() first.
  static Result<Namespace> make();

  // Runs lines of commands for iproute2's `ip`.
  Result<> configure(std::string_view commands) const;
  // `name` is as sysctl(8) writes it, and begins with "net.".
  Result<> set_sysctl(std::string name, std::string_view value) const;
  // The file /sys/class/net/`path`.
  Descriptor open_device_attribute(const std::string& path, int flags) const;
  Result<> set_device_attribute(const std::string& path, std::string_view value) const;
  // A name by which `ip` finds it.
  std::string file() const;

 private:
  explicit Namespace(Descriptor descriptor) : descriptor_(std::move(descriptor)) {}

  Descriptor descriptor_;
};

// Moves this process for good into a new namespace that has only loopback, and makes it root there. Call
// before starting any thread.
Result<> enter_private_network();

// Runs "ip" or "tc" on lines of commands in the calling thread's namespace, and gives what it printed as
// JSON.
Result<std::string> run_iproute(const std::string& program, std::string_view commands);

}  // namespace tidewave::path
