// The rehearsal and the benchmarks, whose code is a second program so that no node carries it.
#include "cli/commands.h"
#include "ops/process/process.h"

namespace tidewave::cli {
namespace {

void add_tool_commands(CLI::App& app) {
  for (const ToolCommand& tool : {kBench, kBenchFleet, kRehearse}) {
    CLI::App& command = *app.add_subcommand(tool.name, tool.description)->prefix_command();
    command.set_help_flag();
    command.callback([&command] {
      std::vector<std::string> arguments = command.remaining();
      arguments.insert(arguments.begin(), command.get_name());
      run_tools(std::move(arguments));
    });
  }
}

const Registration kToolRegistration{Section::kRehearse, add_tool_commands};

}  // namespace

void run_tools(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), tools_program());
  std::fflush(stdout);
  fmt::print(stderr, "tidewave: {}\n", replace_this_process(arguments).message);
  throw CLI::RuntimeError(2);
}

}  // namespace tidewave::cli
