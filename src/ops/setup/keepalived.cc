#include "ops/setup/keepalived.h"

#include <algorithm>
#include <map>

#include "base/ip.h"
#include "config/host_settings.h"
#include "config/settings.h"

namespace tidewave::ops {
namespace {

using config::NodeConfig;
using config::NodeList;

constexpr std::size_t kHolders = 3;
constexpr std::size_t kOwnersPriority = 250;
constexpr std::size_t kPriorityStep = 50;
// Puts a node that is not ready behind every holder that is, and leaves its priority above 0.
constexpr std::size_t kUnreadyPenalty = (kHolders - 1) * kPriorityStep + kPriorityStep / 2;

// VRRP tells the addresses of one network apart by a number from 1 to 255. This is the address's last byte.
int router_id(const NodeConfig& node) {
  return IpAddress::parse(node.floating_address).value_or(IpAddress{}).bytes.back();
}

Result<> check_ring(const config::Cluster& cluster, const NodeList& ring, const NodeConfig& self) {
  std::map<int, const NodeConfig*> by_id;
  for (const NodeConfig* node : ring) {
    if (node != &self && node->host == self.host)
      return fail("{} and {} share a host; floating addresses need one on each", self.name, node->name);
    if (node->port != self.port || node->tls_port != self.tls_port)
      return fail("{} and {} must have the same ports, to stand in for each other", self.name, node->name);
    if (router_id(*node) == 0 || !by_id.emplace(router_id(*node), node).second)
      return fail("{}: floating addresses must differ in their last byte, which must not be 0", node->name);
  }
  const std::string listen = config::settings_of<config::HostSettings>(cluster, self).listen;
  if (listen != "::" && listen != "0.0.0.0")
    return fail(R"({} must listen on every address, to take over others; set listen = "::")", self.name);
  if (ring.size() < 2) return fail("no other {} could take over from {}", to_string(self.role), self.name);
  return {};
}

std::string instance(const NodeConfig& owner, std::size_t place, const std::string& interface) {
  return fmt::format(R"(
vrrp_instance {0} {{
  interface {1}
  virtual_router_id {2}
  priority {3}
  advert_int 0.2
  virtual_ipaddress {{
    {4} dev {1}
  }}
  track_script {{
    live
    ready
  }}
}}
)",
                     owner.name, interface, router_id(owner), kOwnersPriority - kPriorityStep * place,
                     owner.floating_address);
}

}  // namespace

Result<std::string> keepalived_configuration(const config::Cluster& cluster,
                                             const KeepalivedOptions& options) {
  const auto found = cluster.find(options.node);
  if (!found) return fail(found.error());
  const NodeConfig& self = **found;
  if (self.floating_address.empty()) return fail("{} has no `floating_address`; give it one", self.name);
  if (!config::is_plain_name(options.interface)) return fail("--interface must be a name like eth0");
  NodeList ring = cluster.with_role(self.role);
  std::erase_if(ring, [&](const NodeConfig* node) {
    return node->site != self.site || node->floating_address.empty();
  });
  if (const Result<> valid = check_ring(cluster, ring, self); !valid) return fail(valid.error());

  std::string addresses;
  std::string instances;
  const std::size_t own_index = std::ranges::find(ring, &self) - ring.begin();
  for (std::size_t place = 0; place < std::min(kHolders, ring.size()); ++place) {
    const NodeConfig& owner = *ring[(own_index + ring.size() - place) % ring.size()];
    addresses += " " + owner.floating_address;
    instances += instance(owner, place, options.interface);
  }
  const Address admin{
      config::settings_of<config::HostSettings>(cluster, self).admin_ip().value_or("127.0.0.1"),
      self.admin_port};
  const std::string ports =
      self.tls_port == 0 ? std::to_string(self.port) : fmt::format("{},{}", self.port, self.tls_port);
  const std::string curl =
      "/usr/bin/curl --silent --fail --noproxy * --max-time 1 --output /dev/null http://" +
      config::to_string(admin);
  return fmt::format(R"(# For the machine of {0}. Written by `tidewave keepalived`.
global_defs {{
  vrrp_version 3
  script_user root
  startup_script "{1} {2}{3}"
}}

# A node that hangs, or whose port is closed, holds an address only if all others that could are as badly off.
# Its machine then refuses connections, so that players go to a backup.
vrrp_script live {{
  script "{4}/livez"
  interval 1
  timeout 2
  weight -253
  init_fail
}}

# One that is stale or draining holds one only if no other is ready.
vrrp_script ready {{
  script "{4}/readyz"
  interval 1
  timeout 2
  rise 4
  weight -{6}
  init_fail
}}
{5})",
                     self.name, options.script.string(), ports, addresses, curl, instances, kUnreadyPenalty);
}

}  // namespace tidewave::ops
