#include "net/io/host_tuning.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

namespace tidewave::net {
namespace {

TEST(HostTuning, NamesTheSysctlsThatAHostLacks) {
  const std::filesystem::path root = testing::TempDir() + "sysctls" + std::to_string(getpid());
  std::filesystem::create_directories(root / "net/ipv4");
  EXPECT_THAT(missing_sysctls(root), testing::SizeIs(3));
  std::ofstream(root / "net/ipv4/tcp_mtu_probing") << "1\n";
  std::ofstream(root / "net/ipv4/tcp_congestion_control") << "bbr\n";
  std::ofstream(root / "net/ipv4/tcp_tso_rtt_log") << "9\n";
  EXPECT_THAT(missing_sysctls(root), testing::ElementsAre("net.ipv4.tcp_tso_rtt_log = 17"));
  std::ofstream(root / "net/ipv4/tcp_tso_rtt_log") << "20\n";
  EXPECT_THAT(missing_sysctls(root), testing::IsEmpty());
  std::filesystem::remove_all(root);
}

}  // namespace
}  // namespace tidewave::net
