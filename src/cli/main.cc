#include "base/crash_trace.h"
#include "cli/commands.h"

int main(int argc, char** argv) {
  tidewave::print_backtrace_on_crash();
  return tidewave::cli::run(argc, argv);
}
