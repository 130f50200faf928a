#include "net/io/card.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

namespace tidewave::net {
namespace {

TEST(PhysicalCards, AreEthernetDevicesThatAreUp) {
  const std::filesystem::path root = testing::TempDir() + "tidewave-physical-" + std::to_string(getpid());
  int index = 0;
  const auto add = [&](const char* name, int type, const char* flags, bool is_physical) {
    create_directories(root / name / (is_physical ? "device" : "queues"));
    std::ofstream(root / name / "ifindex") << ++index << '\n';
    std::ofstream(root / name / "type") << type << '\n';
    std::ofstream(root / name / "flags") << flags << '\n';
  };
  add("lo", 772, "0x9", false);
  add("eth0", 1, "0x1003", true);
  create_symlink("../../bus/pci/drivers/ixgbe", root / "eth0/device/driver");
  add("eth1", 1, "0x1002", true);
  add("bond0", 1, "0x1403", false);
  add("ib0", 32, "0x1003", true);
  const std::vector<Card> cards = physical_cards(root);
  remove_all(root);

  ASSERT_EQ(cards.size(), 1);
  EXPECT_EQ(cards[0].name, "eth0");
  EXPECT_EQ(cards[0].index, 2);
  EXPECT_FALSE(cards[0].may_emulate);
  EXPECT_EQ(cards[0].driver, "ixgbe");
}

TEST(TriedCards, LeaveOutOtherDriversAndSayWhy) {
  const Card untried{.name = "eth0", .driver = "ixgbe"};
  EXPECT_THAT(tried_cards({untried, {.name = "eth1", .driver = "veth"}}).value(),
              testing::ElementsAre(testing::Field(&Card::name, "eth1")));
  EXPECT_THAT(tried_cards({untried}).error().message, testing::HasSubstr("ixgbe, the driver of eth0"));
  EXPECT_FALSE(tried_cards({}));
}

}  // namespace
}  // namespace tidewave::net
