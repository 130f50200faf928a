#include "base/crash_trace.h"

#include <execinfo.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <tuple>

namespace tidewave {
namespace {

// Takes no memory from the heap, which may be what is broken.
void on_crash(int number, siginfo_t* info, void* /*context*/) {
  std::array<char, 128> line{};
  const auto written =
      fmt::format_to_n(line.data(), line.size(), "tidewave crashed: SIG{} at address {}. Backtrace:\n",
                       sigabbrev_np(number), info->si_code > 0 ? info->si_addr : nullptr);
  std::ignore = write(STDERR_FILENO, line.data(), written.size);
  std::array<void*, 64> frames{};
  backtrace_symbols_fd(frames.data(), backtrace(frames.data(), frames.size()), STDERR_FILENO);
  std::ignore = raise(number);
}

}  // namespace

void print_backtrace_on_crash() {
  // The first call loads the unwinder, which a signal handler must not do.
  void* frame = nullptr;
  backtrace(&frame, 1);
  struct sigaction action {};
  action.sa_sigaction = on_crash;
  action.sa_flags = static_cast<int>(SA_SIGINFO | SA_RESETHAND);
  for (const int number : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT}) sigaction(number, &action, nullptr);
}

}  // namespace tidewave
