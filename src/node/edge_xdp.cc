#include "node/edge_xdp.h"

#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "config/sites.h"
#include "edge/settings.h"

namespace tidewave::node {
namespace {

// The calling thread's.
struct Capabilities {
  Capabilities() { syscall(SYS_capget, &header, sets.data()); }

  bool has(int capability) const {
    return (sets[CAP_TO_INDEX(capability)].permitted & CAP_TO_MASK(capability)) != 0;
  }

  void give_up(int capability) {
    __user_cap_data_struct& set = sets[CAP_TO_INDEX(capability)];
    for (std::uint32_t* mask : {&set.effective, &set.permitted, &set.inheritable})
      *mask &= ~CAP_TO_MASK(capability);
    // Otherwise root regains it in a restart, on which the kernel cancels the signal for a parent's death.
    prctl(PR_CAPBSET_DROP, capability);
    syscall(SYS_capset, &header, sets.data());
  }

  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
};

Result<std::vector<net::Card>> cards_of(const Setup& setup) {
  const std::string names = setup.settings<edge::Settings>().network_cards;
  if (names != "auto") return net::find_cards(names == "none" ? "" : names);
  if (config::is_loopback_host(setup.self.host)) return std::vector<net::Card>();
  // Root has every capability whatever it runs, but an ambient one was granted to this service on purpose.
  if (prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_IS_SET, CAP_NET_ADMIN, 0, 0) != 1)
    return fail("it needs the capabilities that the package's unit grants, or root and `network_cards`");
  std::vector<net::Card> cards = net::physical_cards();
  if (cards.empty()) return fail("no physical network card is up, so name the device in `network_cards`");
  return cards;
}

}  // namespace

Result<net::Xdp> attach_edge_xdp(const Setup& setup) {
  const net::ViewerPorts ports{setup.self.port, setup.self.tls_port};
  const Result<std::vector<net::Card>> cards = cards_of(setup);
  std::optional<net::Xdp> inherited = net::Xdp::inherit(cards.value_or(std::vector<net::Card>()), ports);
  Result<net::Xdp> xdp = cards.and_then([&](const std::vector<net::Card>& found) -> Result<net::Xdp> {
    if (inherited) return *std::move(inherited);
    return net::Xdp::attach(found, ports);
  });
  // The direct transport needs two of them for each connection, and all for a restart.
  if (setup.settings<edge::Settings>().transport == "direct") return xdp;
  // With them, whoever took over the process could read the kernel's memory and the machine's traffic.
  for (const int capability : {CAP_BPF, CAP_PERFMON, CAP_NET_ADMIN, CAP_NET_RAW})
    Capabilities().give_up(capability);
  return xdp;
}

Result<> can_restart_with_transport(const Setup& setup) {
  if (setup.settings<edge::Settings>().transport != "direct") return {};
  if (!Capabilities().has(CAP_NET_RAW) || !Capabilities().has(CAP_NET_ADMIN)) {
    return fail(
        R"(transport = "direct" needs CAP_NET_RAW and CAP_NET_ADMIN, which this process lacks or has )"
        "given up; grant them, and restart the service");
  }
  const Result<std::vector<net::Card>> cards = cards_of(setup);
  if (cards && !cards->empty()) return {};
  return fail(R"(transport = "direct" cannot start: {})",
              cards ? "name a card in `network_cards`" : cards.error().message);
}

std::vector<int> descriptors_for_successor(const net::Xdp& xdp) {
  // One that still has the privileges loads its own.
  return Capabilities().has(CAP_BPF) ? std::vector<int>() : xdp.bequeath();
}

}  // namespace tidewave::node
