// How a file in this folder adds its commands to the program:
//
//   void add_commands(CLI::App& app) { app.add_subcommand("name", "What it does")->callback(...); }
//   const Registration kRegistration{Section::kOperate, add_commands};
//
// A command that fails calls check(), or throws CLI::RuntimeError(exit_code).
#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <filesystem>

#include "base/result.h"

namespace tidewave::cli {

// The order in --help.
enum class Section : std::uint8_t { kSetUp, kRun, kOperate, kChange, kChannels, kRehearse, kLearn };

// Has static storage.
struct Registration {
  Registration(Section section, void (*add_commands)(CLI::App&));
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

}  // namespace tidewave::cli
