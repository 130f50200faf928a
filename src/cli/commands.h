// How a file in this folder, or in tools/cli, adds its commands to its program:
//
//   void add_commands(CLI::App& app) { app.add_subcommand("name", "What it does")->callback(...); }
//   const Registration kRegistration{Section::kOperate, add_commands};
//
// A command that fails calls check(), or throws CLI::RuntimeError(exit_code).
#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <filesystem>
#include <source_location>
#include <string>
#include <vector>

#include "base/result.h"

namespace tidewave::cli {

// The order in --help. Within a section, commands go by the names of their files.
enum class Section : std::uint8_t { kSetUp, kRun, kOperate, kChange, kChannels, kRehearse, kLearn };

// Has static storage.
struct Registration {
  Registration(Section section, void (*add_commands)(CLI::App&),
               std::source_location where = std::source_location::current());
};

// Prints the error and ends the command with exit code 1.
[[noreturn]] void give_up(const Error& error);

template <class T>
T check(Result<T> result) {
  if (!result) give_up(result.error());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

// Adds --config.
void add_config_option(CLI::App& command, std::filesystem::path& file);

// The reference's section for each command below `parent`, in Markdown.
std::string command_sections(const CLI::App& parent, const std::string& prefix);

// Runs the registered command that the arguments name, and gives the exit code.
int run(int argc, char** argv);

// The commands that `tidewave` hands to the program tidewave-tools.
struct ToolCommand {
  const char* name;
  const char* description;
};
inline constexpr ToolCommand kRehearse{"rehearse",
                                       "Play a match with a simulated audience and faults. Exit 0: the "
                                       "promises held; 1: one broke; 2: no verdict"};
inline constexpr ToolCommand kBench{"bench",
                                    "Measure stall-free viewers per edge core, also beside other servers"};
inline constexpr ToolCommand kBenchFleet{
    "bench-fleet", "Measure what many far sites and channels cost the origins, a shield and an edge"};

// Runs tidewave-tools in place of this program.
[[noreturn]] void run_tools(std::vector<std::string> arguments);

}  // namespace tidewave::cli
