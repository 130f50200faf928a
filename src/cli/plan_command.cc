// tidewave plan: what would run out at a given audience.
#include <fmt/core.h>

#include <memory>

#include "cli/commands.h"
#include "ops/control/stored.h"
#include "ops/status/plan.h"

namespace tidewave::cli {
namespace {

struct PlanArguments {
  std::filesystem::path config;
  std::int64_t viewers = 0;
  ops::PlanQuestion question;
  bool json = false;
};

void print_plan(PlanArguments arguments) {
  const auto cluster = check(config::load(arguments.config));
  const auto client = check(ops::AdminClient::open(cluster));
  arguments.question.viewers = static_cast<double>(arguments.viewers);
  const ops::Plan plan =
      check(make_plan(ops::as_running(cluster), ops::survey(*client, cluster), arguments.question));
  fmt::print("{}", arguments.json ? plan_json(plan) + "\n" : plan_text(plan));
  if (!plan.shortages.empty()) throw CLI::RuntimeError(1);
  if (plan.is_undecided()) throw CLI::RuntimeError(2);
}

void add_plan(CLI::App& app) {
  const auto arguments = std::make_shared<PlanArguments>();
  CLI::App& command = *app.add_subcommand(
      "plan", "Say what would run out at an audience. Exit 0: nothing; 1: something; 2: it is unknown");
  add_config_option(command, arguments->config);
  command.add_option("--viewers", arguments->viewers, "The audience")
      ->required()
      ->check(CLI::Range(1, 1'000'000'000).description(""))
      ->type_name("N");
  command.add_option("--lose", arguments->question.lose, "A site or a region to do without")
      ->type_name("NAME");
  command
      .add_option("--bitrate", arguments->question.bitrate,
                  "A viewer's mean bitrate, like 3.8M, for the links of edges that have few viewers now")
      ->transform(
          CLI::AsNumberWithUnit(std::map<std::string, double>{{"k", 1000}, {"m", 1'000'000}}).description(""))
      ->check(CLI::Range(1e3, 1e12).description(""))
      ->type_name("RATE");
  // Gives the figures in a form for programs. There is no figure to measure. Off, as a person needs
  // sentences. Give it in scripts. See journal/true-capacity.md.
  command.add_flag("--json", arguments->json, "Print it as JSON");
  command.callback([arguments] { print_plan(*arguments); });
}

const Registration kPlanRegistration{Section::kOperate, add_plan};

}  // namespace
}  // namespace tidewave::cli
