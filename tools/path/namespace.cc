#include "path/namespace.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "config/files.h"
#include "ops/process/process.h"

namespace tidewave::path {
namespace {

Descriptor current_namespace() {
  return Descriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
}

// Going on in the wrong namespace would configure the machine's own network.
void switch_to(const Descriptor& target) {
  if (setns(target.descriptor(), CLONE_NEWNET) != 0) std::abort();
}

Result<> write_setting(const Descriptor& file, const std::string& path, std::string_view value) {
  if (file.is_open() && write(file.descriptor(), value.data(), value.size()) == std::ssize(value)) return {};
  return fail("cannot set {} to {}: {}", path, value, std::strerror(errno));
}

Error refused() {
  return {fmt::format("this machine refuses a network namespace: {}", std::strerror(errno))};
}

}  // namespace

Namespace::Entered::Entered(const Namespace& inside) : outside_(current_namespace()) {
  switch_to(inside.descriptor_);
}

Namespace::Entered::~Entered() {
  switch_to(outside_);
}

Result<Namespace> Namespace::make() {
  const Descriptor outside = current_namespace();
  if (unshare(CLONE_NEWNET) != 0) return fail(refused());
  Namespace made(current_namespace());
  switch_to(outside);
  return made;
}

Result<> Namespace::configure(std::string_view commands) const {
  const Entered entered(*this);
  return run_iproute("ip", commands).map([](const std::string&) {});
}

Result<> Namespace::set_sysctl(std::string name, std::string_view value) const {
  if (!name.starts_with("net.")) return fail("{} is not a setting of a network namespace", name);
  std::ranges::replace(name, '.', '/');
  const Entered entered(*this);
  name.insert(0, "/proc/sys/");
  return write_setting(Descriptor(open(name.c_str(), O_WRONLY | O_CLOEXEC)), name, value);
}

// A sysfs shows the devices of the namespace that mounted it. This one is attached nowhere.
Descriptor Namespace::open_device_attribute(const std::string& path, int flags) const {
  const Entered entered(*this);
  const Descriptor context(fsopen("sysfs", FSOPEN_CLOEXEC));
  fsconfig(context.descriptor(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0);
  const Descriptor sysfs(fsmount(context.descriptor(), FSMOUNT_CLOEXEC, 0));
  return Descriptor(openat(sysfs.descriptor(), ("class/net/" + path).c_str(), flags | O_CLOEXEC));
}

Result<> Namespace::set_device_attribute(const std::string& path, std::string_view value) const {
  return write_setting(open_device_attribute(path, O_WRONLY), path, value);
}

std::string Namespace::file() const {
  return fmt::format("/proc/{}/fd/{}", getpid(), descriptor_.descriptor());
}

Result<> enter_private_network() {
  const uid_t user = geteuid();
  const gid_t group = getegid();
  if (unshare(CLONE_NEWNET | (user == 0 ? 0 : CLONE_NEWUSER)) != 0) return fail(refused());
  if (user != 0) {
    std::ofstream("/proc/self/uid_map") << "0 " << user << " 1";
    std::ofstream("/proc/self/setgroups") << "deny";
    std::ofstream("/proc/self/gid_map") << "0 " << group << " 1";
  }
  return run_iproute("ip", "link set lo up\n").map([](const std::string&) {});
}

Result<std::string> run_iproute(const std::string& program, std::string_view commands) {
  const Descriptor input(memfd_create("commands", MFD_CLOEXEC));
  const Descriptor output(memfd_create("output", MFD_CLOEXEC));
  const bool written =
      pwrite(input.descriptor(), commands.data(), commands.size(), 0) == std::ssize(commands);
  auto process = ops::Process::start({.command = {"/sbin/" + program, "-s", "-j", "-batch", "-"},
                                      .input = input.descriptor(),
                                      .output = output.descriptor()});
  if (!written || !process || process->wait() != 0)
    return fail("{} failed; this needs iproute2, and a kernel with tun, veth, htb and u32", program);
  return config::read_file(fmt::format("/proc/self/fd/{}", output.descriptor()));
}

}  // namespace tidewave::path
