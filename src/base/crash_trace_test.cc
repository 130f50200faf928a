#include "base/crash_trace.h"

#include <gtest/gtest.h>

#include <csignal>
#include <thread>

namespace tidewave {
namespace {

void crash_in_a_thread(int number) {
  print_backtrace_on_crash();
  std::thread(raise, number).join();
}

TEST(CrashTraceDeathTest, PrintsTheStackAndDiesOfTheSameSignal) {
  EXPECT_EXIT(crash_in_a_thread(SIGSEGV), testing::KilledBySignal(SIGSEGV),
              "crashed: SIGSEGV.*Backtrace:\n.*base_test\\(\\+0x");
  EXPECT_EXIT(crash_in_a_thread(SIGABRT), testing::KilledBySignal(SIGABRT), "crashed: SIGABRT");
}

}  // namespace
}  // namespace tidewave
