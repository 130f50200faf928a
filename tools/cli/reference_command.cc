// This program's part of `tidewave reference commands`.
#include "cli/commands.h"

namespace tidewave::cli {
namespace {

void add_reference(CLI::App& app) {
  app.add_subcommand("reference")->group("")->callback([&app] {
    fmt::print("{}", command_sections(app, app.get_name()));
  });
}

const Registration kReferenceRegistration{Section::kLearn, add_reference};

}  // namespace
}  // namespace tidewave::cli
