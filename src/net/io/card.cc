#include "net/io/card.h"

#include <bpf/bpf.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <linux/if_link.h>
#include <net/if.h>
#include <net/if_arp.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <thread>

#include "base/text.h"

namespace tidewave {
std::string_view card_bpf();
}

namespace tidewave::net {
namespace {

// The descriptors of the links, and then that of the map of ports.
constexpr const char* kInheritedVariable = "TIDEWAVE_XDP";

// Add a driver only once the fault rehearsals have passed on it. See journal/direct-safety.md.
constexpr std::array<std::string_view, 1> kTriedDrivers{"veth"};
constexpr Duration kAttachPause = 20ms;

Result<Socket> link_to(const Card& card, int program, Duration patience) {
  bpf_link_create_opts options;
  std::memset(&options, 0, sizeof options);  // libbpf checks the padding too.
  options.sz = sizeof options;
  options.flags = card.may_emulate ? 0 : XDP_FLAGS_DRV_MODE;
  int link = 0;
  for (; (link = bpf_link_create(program, card.index, BPF_XDP, &options)) == -EBUSY && patience > 0s;
       patience -= kAttachPause)
    std::this_thread::sleep_for(kAttachPause);
  if (link >= 0) return Socket(link);
  if (link == -EBUSY || link == -EEXIST) return fail("{} has another XDP program", card.name);
  return fail("the driver of {} refuses XDP: {}", card.name, std::strerror(-link));
}

template <class Info>
Info bpf_info(int descriptor) {
  Info info;
  std::memset(&info, 0, sizeof info);
  std::uint32_t size = sizeof info;
  bpf_obj_get_info_by_fd(descriptor, &info, &size);
  return info;
}

}  // namespace

Result<std::vector<Card>> find_cards(std::string_view names) {
  std::vector<Card> cards;
  while (!names.empty()) {
    const std::string name(trim(take_until(names, ',')));
    const auto index = static_cast<int>(if_nametoindex(name.c_str()));
    if (index == 0) return fail(R"(this machine has no network card "{}")", name);
    if (std::ranges::count(cards, index, &Card::index) == 0) cards.push_back({name, index});
  }
  return cards;
}

std::vector<Card> physical_cards(const std::filesystem::path& sys_class_net) {
  std::vector<Card> cards;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(sys_class_net, error)) {
    Card card{.name = entry.path().filename(), .may_emulate = false};
    int type = 0;
    unsigned flags = 0;
    std::ifstream(entry.path() / "ifindex") >> card.index;
    std::ifstream(entry.path() / "type") >> type;
    std::ifstream(entry.path() / "flags") >> std::hex >> flags;
    card.driver = read_symlink(entry.path() / "device/driver", error).filename();
    if (type == ARPHRD_ETHER && (flags & IFF_UP) != 0 && exists(entry.path() / "device", error))
      cards.push_back(std::move(card));
  }
  std::ranges::sort(cards, {}, &Card::index);
  return cards;
}

Result<std::vector<Card>> tried_cards(std::vector<Card> physical) {
  if (physical.empty()) return fail("no physical network card is up, so name the device in `network_cards`");
  const Card first = physical.front();
  std::erase_if(physical,
                [](const Card& card) { return std::ranges::count(kTriedDrivers, card.driver) == 0; });
  if (!physical.empty()) return physical;
  return fail(
      "XDP has not been tried with {}, the driver of {}, and may interrupt its link; to try it, name the "
      "card "
      "in `network_cards`",
      first.driver, first.name);
}

Result<BpfObject> Xdp::load() {
  return BpfObject::load_with_btf(card_bpf(), "CAP_BPF, CAP_PERFMON and CAP_NET_ADMIN");
}

Result<Xdp> Xdp::attach(std::vector<Card> cards, ViewerPorts ports, Duration patience) {
  Xdp xdp;
  if (cards.empty()) return xdp;
  Result<BpfObject> object = load();
  if (!object) return fail(object.error());
  xdp.object_ = *std::move(object);
  xdp.ports_ = Socket(fcntl(xdp.object_->map("viewer_ports"), F_DUPFD_CLOEXEC, 0));
  if (!xdp.set_ports(ports)) return fail("cannot give XDP the viewers' ports: {}", std::strerror(errno));
  for (const Card& card : cards) {
    Result<Socket> link = link_to(card, xdp.object_->program("tidewave_edge"), patience);
    if (!link) return fail(link.error());
    xdp.links_.push_back(*std::move(link));
  }
  xdp.cards_ = std::move(cards);
  return xdp;
}

std::vector<int> Xdp::links() const {
  std::vector<int> descriptors(links_.size());
  std::ranges::transform(links_, descriptors.begin(), &Socket::descriptor);
  return descriptors;
}

std::vector<int> Xdp::bequeath() const {
  if (links_.empty()) return {};
  std::vector<int> descriptors = links();
  descriptors.push_back(ports_.descriptor());
  setenv(kInheritedVariable, fmt::format("{}", fmt::join(descriptors, " ")).c_str(), 1);
  return descriptors;
}

bool Xdp::was_bequeathed() {
  return std::getenv(kInheritedVariable) != nullptr;
}

std::optional<Xdp> Xdp::inherit(std::vector<Card> cards, ViewerPorts ports) {
  const char* variable = std::getenv(kInheritedVariable);
  if (variable == nullptr) return std::nullopt;
  Xdp xdp;
  std::vector<int> indexes;
  for (std::string_view words = variable; !words.empty();) {
    const int descriptor = parse_number<int>(take_until(words, ' ')).value_or(-1);
    if (words.empty()) {
      if (bpf_info<bpf_map_info>(descriptor).type == BPF_MAP_TYPE_ARRAY) xdp.ports_ = Socket(descriptor);
    } else if (const auto link = bpf_info<bpf_link_info>(descriptor); link.type == BPF_LINK_TYPE_XDP) {
      xdp.links_.emplace_back(descriptor);
      indexes.push_back(static_cast<int>(link.xdp.ifindex));
    }
  }
  unsetenv(kInheritedVariable);
  if (!std::ranges::equal(indexes, cards, {}, {}, &Card::index) || !xdp.set_ports(ports)) return std::nullopt;
  xdp.cards_ = std::move(cards);
  return xdp;
}

bool Xdp::set_ports(ViewerPorts ports) const {
  const std::uint32_t only = 0;
  return bpf_map_update_elem(ports_.descriptor(), &only, ports.data(), BPF_ANY) == 0;
}

}  // namespace tidewave::net
