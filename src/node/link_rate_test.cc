#include "node/link_rate.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace tidewave::node {
namespace {

class Cards : public testing::Test {
 protected:
  Cards() { write("proc/cpuinfo", "flags : fpu aes\nbogomips : 5000"); }
  ~Cards() override { std::filesystem::remove_all(root); }

  void write(const std::filesystem::path& file, std::string_view text) const {
    std::filesystem::create_directories((root / file).parent_path());
    std::ofstream(root / file) << text << '\n';
  }
  void add(std::string_view name, std::string_view speed, bool is_physical, bool has_carrier = true) const {
    const std::filesystem::path card = std::filesystem::path("sys/class/net") / name;
    write(card / "speed", speed);
    write(card / "carrier", has_carrier ? "1" : "0");
    if (is_physical) write(card / "device/vendor", "0x8086");
  }

  const std::filesystem::path root = testing::TempDir() + "tidewave-cards-" + std::to_string(getpid());
};

TEST_F(Cards, ThatArePhysicalAndConnectedAreSummed) {
  add("veth0", "10000", false);
  add("tap0", "10", false);
  EXPECT_EQ(card_rate(root), std::nullopt);
  add("eth0", "25000", true);
  add("eth1", "25000", true);
  add("bond0", "50000", false);
  add("eth2", "-1", true, false);
  EXPECT_EQ(card_rate(root), 50e9);
}

TEST_F(Cards, SayNothingIfOneHasNoSpeed) {
  add("eth0", "100", true);
  add("wlan0", "", true);
  EXPECT_EQ(card_rate(root), std::nullopt);
}

TEST_F(Cards, OfAVirtualMachineAreNotBelieved) {
  write("proc/cpuinfo", "flags : fpu hypervisor aes\nbogomips : 5000");
  add("eth0", "1000", true);
  EXPECT_EQ(card_rate(root), std::nullopt);
}

}  // namespace
}  // namespace tidewave::node
