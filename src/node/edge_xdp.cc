#include "node/edge_xdp.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "base/text.h"
#include "config/sites.h"
#include "edge/settings.h"
#include "net/io/host_tuning.h"

namespace tidewave::node {
namespace {

// With them, whoever took over the process could read the kernel's memory and the machine's traffic.
constexpr std::array kXdpCapabilities{CAP_BPF, CAP_PERFMON, CAP_NET_ADMIN, CAP_NET_RAW};
// The ResetGuard of an edge that has just died keeps its cards until it has sent each viewer a reset.
constexpr Duration kPredecessorsResets = 2s;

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

void give_up_xdp_privileges() {
  for (const int capability : kXdpCapabilities) Capabilities().give_up(capability);
}

Result<std::vector<net::Card>> cards_of(const std::string& names) {
  if (names != "auto") return net::find_cards(names == "none" ? "" : names);
  // Root has every capability whatever it runs, but an ambient one was granted to this service on purpose.
  // A restart has given that up, and shows the grant by its program.
  if (!net::Xdp::was_bequeathed() && prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_IS_SET, CAP_NET_ADMIN, 0, 0) != 1)
    return fail("it needs the capabilities that the package's unit grants, or root and `network_cards`");
  return net::tried_cards();
}

Result<net::Xdp> inherit_or_attach(const XdpPlan& plan) {
  const Result<std::vector<net::Card>> cards = cards_of(plan.network_cards);
  std::optional<net::Xdp> inherited = net::Xdp::inherit(cards.value_or(std::vector<net::Card>()), plan.ports);
  if (!cards) return fail(cards.error());
  if (!inherited) return net::Xdp::attach(*cards, plan.ports, plan.is_direct ? kPredecessorsResets : 0s);
  return *std::move(inherited);
}

Result<net::direct::Broker> inherit_or_start_broker(const XdpPlan& plan, const Result<net::Xdp>& xdp) {
  std::optional<net::direct::Broker> inherited = net::direct::Broker::inherit();
  if (!plan.is_direct) return fail("it is not wanted");
  if (!xdp) return fail(xdp.error());
  if (xdp->cards().empty()) return fail("it needs a network card, so name one in `network_cards`");
  if (const std::optional<net::BpfObject>& program = xdp->object())
    return net::direct::Broker::start(*program);
  if (inherited) return *std::move(inherited);
  return fail("it has given up CAP_NET_ADMIN and CAP_NET_RAW, so restart the service");
}

template <class Value>
Result<> outcome_of(const Result<Value>& result) {
  return result.map([](const Value&) {});
}

std::string plan_text(const XdpPlan& plan) {
  return fmt::format("{} {} {} {}", plan.ports[0], plan.ports[1], plan.is_direct, plan.network_cards);
}

XdpPlan parse_plan(std::string_view text) {
  XdpPlan plan;
  for (std::uint16_t& port : plan.ports)
    port = parse_number<std::uint16_t>(take_until(text, ' ')).value_or(0);
  plan.is_direct = take_until(text, ' ') == "true";
  plan.network_cards = text;
  return plan;
}

}  // namespace

XdpPlan XdpPlan::of(const Setup& setup) {
  const auto settings = setup.settings<edge::Settings>();
  const bool needs_none = settings.network_cards == "auto" && config::is_loopback_host(setup.self.host);
  return {.ports = {setup.self.port, setup.self.tls_port},
          .is_direct = settings.transport == "direct",
          .network_cards = needs_none ? "none" : settings.network_cards};
}

std::optional<int> EdgeBpf::filter() const {
  if (!socket_filter || (xdp && !xdp->cards().empty())) return std::nullopt;
  return socket_filter->program();
}

std::vector<std::string> EdgeBpf::missing_tuning() const {
  return net::missing_tuning(outcome_of(xdp), outcome_of(socket_filter));
}

std::vector<int> EdgeBpf::bequeath() const {
  std::vector<int> kept = xdp ? xdp->bequeath() : std::vector<int>();
  if (socket_filter) kept.push_back(socket_filter->bequeath());
  if (broker) kept.push_back(broker->bequeath());
  return kept;
}

EdgeBpf attach_edge_xdp(const XdpPlan& plan) {
  // The filter is loaded beside XDP too, as a restart may lose that.
  EdgeBpf bpf{.xdp = inherit_or_attach(plan), .socket_filter = net::SocketFilter::load()};
  bpf.broker = inherit_or_start_broker(plan, bpf.xdp);
  if (bpf.xdp) bpf.xdp->close_object();
  give_up_xdp_privileges();
  return bpf;
}

bool has_xdp_privileges() {
  return std::ranges::any_of(kXdpCapabilities, [](int capability) { return Capabilities().has(capability); });
}

Result<XdpPlan> learn_without_privileges(const std::function<Result<XdpPlan>()>& learn) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return fail("cannot make a pipe: {}", std::strerror(errno));
  const net::Socket reading(ends[0]);
  net::Socket writing(ends[1]);
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) return fail("cannot start a process: {}", std::strerror(errno));
  if (child == 0) {
    give_up_xdp_privileges();
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != parent) _exit(1);
    const Result<XdpPlan> plan = learn();
    const std::string text = plan ? "+" + plan_text(*plan) : "-" + plan.error().message;
    _exit(write(writing.descriptor(), text.data(), text.size()) < 0 ? 1 : 0);
  }
  writing = net::Socket();
  std::string text;
  std::array<char, 4096> buffer{};
  for (ssize_t size = 0; (size = read(reading.descriptor(), buffer.data(), buffer.size())) > 0;)
    text.append(buffer.data(), size);
  waitpid(child, nullptr, 0);
  std::string_view rest = text;
  if (take_prefix(rest, "+")) return parse_plan(rest);
  return fail("{}", take_prefix(rest, "-") ? rest : "the process that was to join has ended");
}

std::vector<std::string> foresee_missing_tuning(const config::Cluster& cluster) {
  const bool is_left_to_auto =
      std::ranges::any_of(cluster.with_role(config::Role::kEdge), [&](const auto* edge) {
        return XdpPlan::of({cluster, *edge}).network_cards == "auto";
      });
  const Result<> tried = is_left_to_auto ? outcome_of(net::tried_cards()) : Result<>();
  return net::missing_tuning(tried.and_then([] { return outcome_of(net::Xdp::load()); }),
                             outcome_of(net::SocketFilter::load()));
}

}  // namespace tidewave::node
