// tidewave save: writes a range of a channel as plain HLS.
#include <algorithm>

#include "cli/commands.h"
#include "config/cluster.h"
#include "config/machine_tls.h"
#include "hls/date.h"
#include "ops/copies/save.h"
#include "ops/progress.h"
#include "timeline/names.h"

namespace tidewave::cli {
namespace {

// Whole renditions differ in length by a segment at each end.
constexpr Duration kUnequalCuts = 12s;

struct SaveArguments {
  ops::SaveOptions options;
  std::filesystem::path config;
  std::string start;
  std::string end;
};

WallTime time_of(std::string_view option, const std::string& text) {
  const Result<WallTime> time = hls::parse_time(text);
  if (!time) give_up({fmt::format("{} {}", option, time.error().message)});
  return *time;
}

// Its HTTPS URL if it has one.
std::string url_of(const config::Cluster& cluster, const config::NodeConfig& edge) {
  if (overload::is_https(edge.public_url)) return edge.public_url;
  const auto site = cluster.sites.find(edge.site);
  if (site != cluster.sites.end() && overload::is_https(site->second.url)) return site->second.url;
  if (edge.tls_port != 0) return "https://" + config::to_string(Address{edge.host, edge.tls_port});
  return edge.public_url.empty() ? "http://" + config::to_string(edge.address()) : edge.public_url;
}

// An access token and its session must not travel in the clear, so only HTTPS is used if there is any.
std::vector<std::string> edge_urls(const config::Cluster& cluster) {
  std::vector<std::string> urls;
  for (const config::NodeConfig* edge : cluster.with_role(Role::kEdge)) {
    std::string url = url_of(cluster, *edge);
    if (std::ranges::count(urls, url) == 0) urls.push_back(std::move(url));
  }
  if (std::ranges::any_of(urls, overload::is_https)) std::erase_if(urls, std::not_fn(overload::is_https));
  return urls;
}

// A terminal gets a bar, and a log a line for each tenth.
void show(const ops::SaveProgress& progress) {
  constexpr std::size_t kWidth = 40;
  const bool is_terminal = isatty(STDERR_FILENO) != 0;
  const std::size_t steps = is_terminal ? 1000 : 10;
  if (progress.saved * steps / progress.files == (progress.saved - 1) * steps / progress.files) return;
  const std::string figures =
      fmt::format("{} of {} files, {} MB", progress.saved, progress.files, progress.bytes / 1'000'000);
  if (!is_terminal) return ops::warn("{}", figures);
  fmt::print(stderr, "\r[{:{}}] {}{}", std::string(progress.saved * kWidth / progress.files, '#'), kWidth,
             figures, progress.saved == progress.files ? "\n" : "");
}

void save(SaveArguments arguments) {
  ops::SaveOptions& options = arguments.options;
  if (!timeline::is_channel_name(options.channel))
    give_up({"a channel's name is 1 to 64 letters, digits, '-', '_' and '.'"});
  if (std::ranges::any_of(options.access_token, [](unsigned char c) { return c <= ' '; }))
    give_up({"--entry takes one access token, as `tidewave entry` prints it"});
  options.range = {time_of("--start", arguments.start), time_of("--end", arguments.end)};
  if (options.servers.empty()) {
    const config::Cluster cluster = check(config::load(arguments.config));
    options.servers = edge_urls(cluster);
    options.authority = config::authority_if_any(cluster);
  }
  options.on_progress = show;
  const ops::SaveProgress saved = check(ops::save(options));
  ops::say("Saved {:.0f} s of {} as {}", to_seconds(saved.length), options.channel,
           (options.folder / "master.m3u8").string());
  if (saved.has_keys) ops::warn("The .key files decrypt it. Serve them only to those who may watch.");
  for (const auto& [playlist, length] : saved.media) {
    if (length + kUnequalCuts < saved.length)
      ops::warn("{} has only {:.0f} s, as no more of that rendition was broadcast", playlist,
                to_seconds(length));
  }
  Duration left_out{};
  for (const timeline::TimeRange& other : saved.left_out) {
    ops::warn("Another event is left out. Save it to a folder of its own with --start {:.3f} --end {:.3f}",
              to_seconds(other.start.time_since_epoch()), to_seconds(other.end.time_since_epoch()));
    left_out += other.end - other.start;
  }
  if (saved.expired_until) {
    give_up({fmt::format("the range's beginning is not saved, as all before {:.3f} has expired",
                         to_seconds(saved.expired_until->time_since_epoch()))});
  }
  if (saved.safe_range) {
    give_up(
        {fmt::format("the range reaches into a time that has expired, so any event from then is not saved: "
                     "if there was none, give a narrower range, such as --start {:.3f} --end {:.3f}",
                     to_seconds(saved.safe_range->start.time_since_epoch()),
                     to_seconds(saved.safe_range->end.time_since_epoch()))});
  }
  if (!saved.left_out.empty())
    give_up({fmt::format("{:.0f} s of the range are not saved", to_seconds(left_out))});
}

void add_save(CLI::App& app) {
  const auto arguments = std::make_shared<SaveArguments>();
  ops::SaveOptions& options = arguments->options;
  CLI::App& command = *app.add_subcommand(
      "save",
      "Write a range of a channel to a folder as plain HLS, which any web server or object store can serve");
  command.add_option("channel", options.channel, "The channel")->required();
  command.add_option("--start", arguments->start, "Like 2027-05-22T16:00:00Z, or seconds since 1970")
      ->type_name("TIME")
      ->required();
  command.add_option("--end", arguments->end, "At most 24 hours later")->type_name("TIME")->required();
  command.add_option("--out", options.folder, "Gets master.m3u8, and all that it leads to")
      ->type_name("DIR")
      ->required();
  add_config_option(command, arguments->config);
  command.add_option("--url", options.servers, "Edges or routers to ask, in place of --config")
      ->type_name("URL,...")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--entry", options.access_token, "An access token, for a paid channel")
      ->type_name("JWT");
  command.callback([arguments] { save(*arguments); });
}

const Registration kSaveRegistration{Section::kChannels, add_save};

}  // namespace
}  // namespace tidewave::cli
