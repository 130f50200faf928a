#include "ops/process/process.h"

#include <csignal>
#include <thread>

#include "ops/cluster_fixture.h"

namespace tidewave::ops {
namespace {

TEST(Process, PassesOnEnvironmentOutputAndExitCode) {
  const TemporaryFolder folder;
  const auto log = folder.path() / "logs/sh.log";
  auto process = must(Process::start(
      {.command = {"sh", "-c", "echo $HOME >&2; exit 3"}, .log = log, .environment = {"HOME=there"}}));
  EXPECT_EQ(process.wait(), 3);
  EXPECT_EQ(must(config::read_file(log)), "there\n");
}

TEST(Process, NamesAProgramThatDoesNotExist) {
  EXPECT_EQ(error_of(Process::start({.command = {"no-such-program"}})),
            "cannot start no-such-program: No such file or directory");
}

TEST(Process, StopsEvenWhenPaused) {
  auto process = must(Process::start({.command = {"sleep", "600"}}));
  process.signal(SIGSTOP);
  EXPECT_EQ(process.stop(60s), 128 + SIGTERM);
}

TEST(Process, DiesWithTheThreadThatStartedIt) {
  std::optional<Process> process;
  std::thread([&] { process = must(Process::start({.command = {"sleep", "600"}})); }).join();
  EXPECT_EQ(process->wait(), 128 + SIGKILL);
}

}  // namespace
}  // namespace tidewave::ops
