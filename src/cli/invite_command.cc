// tidewave invite: tokens with which edges join a site by themselves, and listed hosts get their files.
#include "cli/commands.h"
#include "config/units.h"
#include "ops/control/invitations.h"

namespace tidewave::cli {
namespace {

struct InviteArguments {
  std::filesystem::path config;
  timeline::Invitation wish{.max_edges = 100};
  std::string expires = "24h";
  std::string lease = "2min";
  std::string role;
  std::string host;
  bool list = false;
  std::optional<std::string> revoke;
};

Duration duration_of(const char* option, const std::string& text, Range<Duration> range) {
  const auto given = config::parse_duration(text);
  if (given && range.least <= *given && *given <= range.most) return *given;
  throw CLI::ValidationError(
      option, fmt::format("must be a time in s, min or h, from {} to {}",
                          config::format_duration(range.least), config::format_duration(range.most)));
}

void invite(const InviteArguments& arguments) {
  timeline::Invitation wish = arguments.wish;
  wish.lease = duration_of("--lease", arguments.lease, {timeline::Membership::kShortestLease, 24h});
  wish.expires = std::chrono::floor<Duration>(std::chrono::system_clock::now()) +
                 duration_of("--expires", arguments.expires, {1s, 366 * 24h});
  const auto cluster = check(config::load(arguments.config));
  if (!arguments.role.empty())
    return fmt::print("{}\n",
                      check(ops::invite_host(cluster, *config::role_named(arguments.role), arguments.host)));
  if (arguments.list) return check(ops::list_invitations(cluster));
  if (arguments.revoke) return check(ops::revoke_invitation(cluster, *arguments.revoke));
  fmt::print("{}\n", check(ops::invite(cluster, std::move(wish))));
}

void add_invite(CLI::App& app) {
  const auto arguments = std::make_shared<InviteArguments>();
  CLI::App& command =
      *app.add_subcommand("invite", "Print a token with which edges join a site, or a host gets its files");
  add_config_option(command, arguments->config);
  CLI::App& what = *command.add_option_group("What")->require_option(1);
  CLI::Option* site =
      what.add_option("--site", arguments->wish.site, "The site, which must have a listed edge")
          ->type_name("SITE");
  CLI::Option* role =
      what.add_option("--role", arguments->role, "For the shield, router or edge of a host in cluster.toml")
          ->check(CLI::IsMember({"shield", "router", "edge"}).description(""))
          ->type_name("ROLE");
  command.add_option("--host", arguments->host, "That host, unless only one has the role and is not running")
      ->type_name("HOST")
      ->needs(role);
  what.add_flag("--list", arguments->list, "List the invitations, and how many edges each has");
  what.add_option("--revoke", arguments->revoke, "Revoke this invitation, and evict its edges")
      ->type_name("ID");

  const auto limit = [&](const char* name, auto& value, const char* type, const char* help) {
    return command.add_option(name, value, help)->type_name(type)->capture_default_str()->needs(site);
  };
  limit("--expires", arguments->expires, "TIME", "For how long edges can join. Those that have joined stay");
  limit("--max-edges", arguments->wish.max_edges, "N", "How many edges it may have at once")
      ->check(CLI::Range(std::size_t{1}, timeline::Membership::kMostEdges).description(""));
  limit("--networks", arguments->wish.networks, "LIST",
        "The addresses that they may have, like 203.0.113.0/24,2001:db8::/48. By default the /24 or /64 of "
        "each listed edge of the site");
  limit("--lease", arguments->lease, "TIME", "For how long a silent edge stays a member");
  limit("--public-url", arguments->wish.public_url, "PATTERN",
        "Where redirects to an edge point, with {host}, {dashed-host}, {port} and {tls_port} filled in. By "
        "default http://{host}:{port}");
  command.callback([arguments] { invite(*arguments); });
}

const Registration kInviteRegistration{Section::kChange, add_invite};

}  // namespace
}  // namespace tidewave::cli
