#include <csignal>

#include "base/digest.h"
#include "base/text.h"
#include "cli/commands.h"
#include "config/files.h"
#include "config/machine_tls.h"
#include "net/io/signals.h"
#include "ops/progress.h"
#include "ops/push/background_backlog.h"
#include "ops/push/masked_log.h"
#include "ops/push/origins_watch.h"
#include "ops/push/pusher.h"
#include "ops/push/spool_folder.h"

namespace tidewave::cli {
namespace {

struct PushArguments {
  ops::Pusher::Options options;
  std::filesystem::path config;
  std::filesystem::path token_file;
  std::filesystem::path spool;
};

// Its first line that is neither blank nor a comment.
Result<std::string> read_token(const std::filesystem::path& file) {
  const auto text = config::read_file(file);
  if (!text) return fail(text.error());
  for (std::string_view rest = *text; !rest.empty();) {
    const std::string_view line = trim(take_until(rest, '\n'));
    if (std::ranges::any_of(line, [](unsigned char c) { return c < ' '; })) break;
    if (!line.empty() && !line.starts_with('#')) return std::string(line);
  }
  return fail("{} needs the ingest token, or the channel's own key, as a line of text", file.string());
}

// Null if the usual folder cannot be used: that must not keep a stream off the air.
std::unique_ptr<ops::SpoolFolder> open_spool(const PushArguments& arguments,
                                             const std::string& cluster_name) {
  const Digest cluster = Digest::of(
      fmt::format("{} {}", cluster_name, absolute(arguments.token_file).lexically_normal().string()));
  auto folder = ops::SpoolFolder::open(arguments.spool,
                                       fmt::format("{}.{:016x}", arguments.options.stream, cluster.prefix()));
  if (folder || !arguments.spool.empty()) return check(std::move(folder));
  ops::warn("Uploads are kept only in memory, and are lost if push is killed: {}", folder.error().message);
  return nullptr;
}

void push(PushArguments arguments) {
  ops::Pusher::Options& options = arguments.options;
  std::optional<config::Cluster> cluster;
  if (options.origins.empty()) {
    cluster = check(config::load(arguments.config));
    options.origins = ops::ingest_urls(*cluster);
    options.authority = config::authority_if_any(*cluster);
    if (arguments.token_file.empty())
      arguments.token_file = secret_path(*cluster, config::secret::kIngestToken);
  }
  options.token = check(read_token(arguments.token_file));
  // A pipe can be read only once.
  if (std::error_code unused; is_regular_file(arguments.token_file, unused))
    options.read_token = std::bind_front(read_token, arguments.token_file);
  // The encoder runs in the background, where reading the terminal would stop it.
  if (isatty(STDIN_FILENO) == 0) options.encoder.input = STDIN_FILENO;
  check(ops::Pusher::check_options(options));
  const std::unique_ptr<ops::SpoolFolder> spool =
      open_spool(arguments, cluster ? cluster->id : fmt::to_string(fmt::join(options.origins, " ")));
  std::optional<ops::BackgroundBacklog> backlog;
  if (spool) options.backlog = &backlog.emplace(*spool);

  const std::unique_ptr<ops::MaskedLog> log = check(ops::MaskedLog::attach(options.encoder));

  net::Loop loop;
  std::unique_ptr<ops::Pusher> pusher;
  std::optional<ops::OriginsWatch> watch;
  if (cluster) {
    watch.emplace(loop, *cluster, [&](const std::vector<std::string>& urls) {
      if (const Result<> moved = pusher->move_origins(urls); !moved) ops::warn("{}", moved.error().message);
    });
  }
  bool is_stopping = false;
  const Handle signals = net::watch_signals(loop, {SIGINT, SIGTERM}, [&](int number) {
    if (std::exchange(is_stopping, true)) return loop.stop();
    ops::warn("Stopping the encoder, and delivering what is left. A second signal gives that up.");
    // Ctrl-C does not reach the encoder.
    pusher->stop(number != SIGINT || isatty(STDIN_FILENO) == 0);
  });
  pusher = check(ops::Pusher::start(loop, options));
  std::optional<Result<>> outcome;
  Handle timer;
  const std::function<void()> poll = [&] {
    outcome = pusher->poll();
    if (outcome) return loop.stop();
    timer = loop.after(50ms, poll);
  };
  poll();
  loop.run();
  backlog.reset();
  if (spool) spool->discard();
  check(outcome.value_or(fail("stopped before all was delivered")));
}

void add_push(CLI::App& app) {
  const auto arguments = std::make_shared<PushArguments>();
  CLI::App& command = *app.add_subcommand("push",
                                          "Run an encoder, again if it fails, and deliver its uploads to all "
                                          "origins. Exit 0: it ended well, and all was published");
  command.add_option("stream", arguments->options.stream, "Such as match@main")
      ->type_name("CHANNEL@SOURCE")
      ->required();
  command
      .add_option("command", arguments->options.encoder.command,
                  "After --, the encoder and its arguments. It uploads HLS below {url}")
      ->type_name("WORD")
      ->required();
  add_config_option(command, arguments->config);
  CLI::Option* token = command
                           .add_option("--token-file", arguments->token_file,
                                       "Holds the ingest token or the channel's own key; by default "
                                       "secrets/ingest.token beside the configuration")
                           ->type_name("FILE");
  command.add_option("--origins", arguments->options.origins, "The origins' URLs, in place of --config")
      ->type_name("URL,...")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->needs(token);
  command
      .add_option(
          "--spool", arguments->spool,
          "Where undelivered uploads outlive a push that is killed; by default ~/.local/state/tidewave/push")
      ->type_name("DIR");
  command.add_flag_callback(
      "--ends-at-marker", [arguments] { arguments->options.ends_at = push::EndsAt::kMarker; },
      "Pass on EXT-X-ENDLIST at once, for an encoder that keeps running after an event. Without this, it "
      "waits for exit code 0");
  command.add_flag("--insecure-plain-url", arguments->options.has_plain_url,
                   "Leave the empty user name out of {url}, for HTTP libraries that refuse it. Other users "
                   "of this machine may then be able to upload");
  command.callback([arguments] { push(*arguments); });
}

const Registration kPushRegistration{Section::kRun, add_push};

}  // namespace
}  // namespace tidewave::cli
