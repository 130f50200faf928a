// The network cards by which viewers' packets arrive, and the edge's XDP program on them (card.bpf.c).
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "net/io/bpf.h"
#include "net/io/socket.h"

namespace tidewave::net {

struct Card {
  std::string name;
  int index = 0;
  // Where the driver has no XDP, the kernel can emulate it, but that costs more than the filter saves.
  bool may_emulate = true;
  std::string driver;  // Only physical_cards() tells it.
};

// From names such as "eth0, eth1", in the calling thread's network namespace.
Result<std::vector<Card>> find_cards(std::string_view names);
// The Ethernet cards that are up. Bonds, bridges, VLANs and tunnels are not among them.
std::vector<Card> physical_cards(const std::filesystem::path& sys_class_net = "/sys/class/net");
// Those whose drivers the program has been tried on. Others may drop the link when it comes or goes. Fails if
// that leaves none.
Result<std::vector<Card>> tried_cards(std::vector<Card> physical = physical_cards());

using ViewerPorts = std::array<std::uint16_t, 2>;

// The program stays on the cards for as long as this lives, and goes when the process dies.
class Xdp {
 public:
  // Needs CAP_BPF, CAP_PERFMON, CAP_NET_ADMIN and a kernel with BTF. Attaches nothing.
  static Result<BpfObject> load();
  // To all the cards or none. Fails if one keeps another XDP program for longer than `patience`, and leaves
  // that there. No cards need no privileges.
  static Result<Xdp> attach(std::vector<Card> cards, ViewerPorts ports, Duration patience = {});

  // For a restart. Notes the descriptors in the environment, and gives them, to be kept open across exec.
  std::vector<int> bequeath() const;
  static bool was_bequeathed();
  // Takes those over if they are for these cards, and otherwise closes them.
  static std::optional<Xdp> inherit(std::vector<Card> cards, ViewerPorts ports);

  // The program stays for as long as any process has these open.
  std::vector<int> links() const;
  const std::vector<Card>& cards() const { return cards_; }
  // None if there are no cards, or if it was inherited or closed.
  const std::optional<BpfObject>& object() const { return object_; }
  // The program runs on, but its maps can no longer be reached from here.
  void close_object() { object_.reset(); }

 private:
  bool set_ports(ViewerPorts ports) const;

  std::vector<Card> cards_;
  std::optional<BpfObject> object_;
  Socket ports_;               // The map.
  std::vector<Socket> links_;  // One for each card.
};

}  // namespace tidewave::net
