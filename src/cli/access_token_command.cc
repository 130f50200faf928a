// tidewave entry: makes an access token for a paid channel, as a web backend would.
#include <fmt/core.h>

#include <memory>

#include "cli/commands.h"
#include "config/files.h"
#include "config/secrets.h"
#include "config/settings.h"
#include "edge/auth/access_token.h"
#include "ops/control/stored.h"
#include "overload/admission/waiting_list.h"
#include "timeline/names.h"

namespace tidewave::cli {
namespace {

struct AccessTokenArguments {
  std::filesystem::path config;
  std::string channel;
  std::int64_t seconds = 600;
  std::string edge_url;
  std::filesystem::path private_key;
  std::string subject;
  std::string sid;
  int tier = 0;
};

edge::JwsKey signing_key(const AccessTokenArguments& options, const config::Cluster& cluster,
                         const edge::ChannelSettings& settings) {
  std::filesystem::path file = options.private_key;
  if (file.empty()) {
    if (!settings.takes_shared_keys()) give_up({"this channel has entry_public_keys: give --private-key"});
    const std::string line = check(config::read_secret(cluster, config::secret::kEntryKeys));
    if (!edge::JwsKey::is_public_line(line)) return edge::JwsKey::shared(line);
    file = config::secret_path(cluster, config::secret::kEntryPrivateKey);
  }
  const auto key = edge::JwsKey::read_private(check(config::read_file(file)));
  if (!key) give_up({fmt::format("{}: {}", file.string(), key.error().message)});
  return *key;
}

void print_token(const AccessTokenArguments& options) {
  if (!timeline::is_channel_name(options.channel)) {
    give_up({"a channel's name is 1 to 64 letters, digits, '-', '_' and '.'"});
  }
  if (std::max(options.subject.size(), options.sid.size()) > edge::AccessClaims::kLongestSubject)
    give_up(
        {fmt::format("--subject and --sid may have {} bytes at most", edge::AccessClaims::kLongestSubject)});
  const config::Cluster cluster = ops::as_running(check(config::load(options.config)));
  const auto settings = config::settings_of_channel<edge::ChannelSettings>(cluster, options.channel);
  const auto now = std::chrono::floor<Duration>(std::chrono::system_clock::now());
  const std::string token = edge::make_access_token(signing_key(options, cluster, settings),
                                                    {.channel = options.channel,
                                                     .expires = now + std::chrono::seconds(options.seconds),
                                                     .audience = settings.entry_audience,
                                                     .subject = options.subject,
                                                     .sid = options.sid,
                                                     .tier = options.tier});
  std::string_view edge_url = options.edge_url;
  if (edge_url.ends_with('/')) edge_url.remove_suffix(1);
  if (edge_url.empty()) {
    fmt::print("{}\n", token);
  } else {
    fmt::print("{}/live/{}/master.m3u8?entry={}\n", edge_url, options.channel, token);
  }
}

void add_access_token(CLI::App& app) {
  const auto options = std::make_shared<AccessTokenArguments>();
  CLI::App* command = app.add_subcommand("entry", "Print an access token for a paid channel");
  add_config_option(*command, options->config);
  command->add_option("channel", options->channel, "The channel")->required();
  command->add_option("--seconds", options->seconds, "For how long the token can start a session")
      ->check(CLI::Range(1, 366 * 24 * 3600))
      ->capture_default_str();
  command->add_option("--edge-url", options->edge_url, "Print the master playlist's whole URL on this edge");
  command
      ->add_option("--private-key", options->private_key,
                   "Sign with this P-256 or Ed25519 key in PEM, instead of the cluster's own")
      ->type_name("FILE");
  command->add_option("--subject", options->subject, "Who the viewer is, for the access log and `revoke`");
  command->add_option("--sid", options->sid, "A name for the one session that the token starts");
  command->add_option("--tier", options->tier, "While places are short, higher tiers get them first")
      ->check(CLI::Range(0, overload::kHighestTier));
  command->callback([options] { print_token(*options); });
}

const Registration kAccessRegistration{Section::kOperate, add_access_token};

}  // namespace
}  // namespace tidewave::cli
