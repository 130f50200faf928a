#include "ops/push/pusher.h"

#include <boost/algorithm/string/replace.hpp>
#include <boost/url/parse.hpp>
#include <csignal>

#include "base/object_size.h"
#include "base/text.h"
#include "config/secrets.h"
#include "ops/progress.h"
#include "ops/push/socket_owner.h"
#include "ops/setup/init.h"

namespace tidewave::ops {
namespace {

constexpr Duration kLeastBetweenStarts = 1s;
// An encoder's last connections may still wait to be accepted when it exits.
constexpr Duration kQuietTime = 50ms;
constexpr Duration kLongestDrain = 5s;
// ffmpeg leaves a read that blocks only at a second signal, which also cuts its uploads. So an encoder that
// may have had push's own signal gets time to flush its frames first.
constexpr Duration kFlushTime = 3s;
constexpr Duration kSecondSignalAfter = 10s;
constexpr Duration kKillAfter = 5s;  // That signal.
// By timestamps. Which segment first shows that clocks have parted depends on their order.
constexpr Duration kSamePlace = 5s;

bool mentions(const std::vector<std::string>& command, std::string_view text) {
  return std::ranges::any_of(command,
                             [&](const std::string& word) { return word.find(text) != std::string::npos; });
}

}  // namespace

std::vector<std::string> ingest_urls(const config::Cluster& cluster) {
  std::vector<std::string> urls;
  for (const config::NodeConfig* origin : cluster.with_role(config::Role::kOrigin)) {
    const bool is_secure = origin->tls_port != 0 && origin->host != "127.0.0.1";
    urls.push_back(url_of(*origin, is_secure ? origin->tls_port : origin->port));
  }
  return urls;
}

Pusher::Pusher(net::Loop& loop, Options options)
    : loop_(loop), options_(std::move(options)), plain_(loop, "", {.reset_on_close = true}) {}

Result<> Pusher::check_options(const Options& options) {
  const auto where =
      ingest::Location::of_target(fmt::format("{}{}.1/file", ingest::kPathPrefix, options.stream));
  if (!where || options.stream != fmt::format("{}@{}", where->channel, where->label.source))
    return fail(
        "\"{}\" is not CHANNEL@SOURCE, such as match@main: each has 1 to 64 letters, digits, '-' and '_'",
        options.stream);
  if (!mentions(options.encoder.command, "{url}"))
    return fail("the encoder's command has no {{url}}: end it with an output such as {{url}}/video.m3u8");
  return {};
}

Result<std::unique_ptr<Pusher>> Pusher::start(net::Loop& loop, Options options) {
  if (const Result<> checked = check_options(options); !checked) return fail(checked.error());
  std::unique_ptr<Pusher> pusher(new Pusher(loop, std::move(options)));
  std::vector<push::Destination> origins;
  for (const std::string& url : pusher->options_.origins) {
    const auto origin = pusher->destination(url);
    if (!origin) return fail(origin.error());
    origins.push_back(*origin);
  }
  pusher->spool_ = std::make_unique<push::Spool>(loop, origins, pusher->options_.stream,
                                                 [](std::string_view line) { warn("{}", line); });
  if (pusher->options_.backlog != nullptr) pusher->spool_->resume(*pusher->options_.backlog);
  return pusher->start_encoder().map([&] {
    pusher->spool_->follow_earlier_runs();
    return std::move(pusher);
  });
}

Result<push::Destination> Pusher::destination(const std::string& url) {
  const auto parsed = boost::urls::parse_uri(url);
  if (parsed && parsed->has_userinfo()) return fail("an origin's URL takes no password: use --token-file");
  const bool is_secure = parsed && parsed->scheme() == "https";
  if (!parsed || (!is_secure && parsed->scheme() != "http") || parsed->encoded_host().empty() ||
      parsed->encoded_target().size() > 1 || (parsed->has_port() && parsed->port_number() == 0))
    return fail("\"{}\" is no origin's URL, such as https://origin-0.example.net:8443", url);
  const std::uint16_t usual_port = is_secure ? 443 : 80;
  const Address address{parsed->host_address(), parsed->has_port() ? parsed->port_number() : usual_port};
  const auto over = [&](Transport& transport) {
    return push::Destination{address,
                             &transports_.emplace_back(transport, options_.token, options_.read_token)};
  };
  if (!is_secure) return over(plain_);
  if (secure_) return over(*secure_);
  return net::TlsClient::load_public(options_.authority).map([&](std::shared_ptr<net::TlsClient> tls) {
    tls_ = std::move(tls);
    return over(secure_.emplace(loop_, "", net::ClientOptions{.tls = tls_.get(), .reset_on_close = true}));
  });
}

Result<> Pusher::move_origins(const std::vector<std::string>& origins) {
  for (std::size_t i = 0; i < origins.size(); ++i) {
    if (origins[i] == options_.origins.at(i)) continue;
    const auto moved = destination(origins[i]);
    if (!moved) return fail(moved.error());
    warn("The origin at {} has moved to {}.", std::exchange(options_.origins[i], origins[i]), origins[i]);
    spool_->move_origin(i, *moved);
  }
  return {};
}

// Other users can read the URL, secret and all, in the list of processes. So the kernel is asked whose each
// connection is. ffmpeg may have closed one by then, unless its URL has a user name, even an empty one: then
// it waits for "100 Continue".
Result<> Pusher::start_encoder() {
  started_at_ = loop_.now();
  Process::Options encoder = options_.encoder;
  auto run = std::make_unique<Run>();
  run->receiver =
      std::make_unique<push::Receiver>(loop_, *spool_, options_.stream.substr(options_.stream.find('@') + 1),
                                       config::make_secret().substr(0, 32), options_.ends_at);
  // ffmpeg opens an init segment's upload at its start, and may then wait long for its input.
  net::ServerOptions server{.address = {"127.0.0.1", 0},
                            .limits = {.body_size = kLargestObject, .body_silence = 24h, .idle_time = 24h}};
  server.on_refusal = [this](int /*status*/, std::string_view reason) {
    if (reason != net::kCutShort)
      spool_->report_rarely("unreadable", fmt::format("A request to the local URL was refused: {}", reason));
  };
  server.on_cut = std::bind_front(&push::Receiver::on_cut, run->receiver.get());
  server.admits = [this](int descriptor) { return admits(descriptor); };
  auto listening = net::Server::listen(loop_, *run->receiver, std::move(server));
  if (!listening) return fail(listening.error());
  run->server = std::move(*listening);

  const std::string url = fmt::format("http://{}127.0.0.1:{}{}", options_.has_plain_url ? "" : ":@",
                                      run->server->port(), run->receiver->base_path());
  for (std::string& word : encoder.command) boost::replace_all(word, "{url}", url);
  // ffmpeg and curl would send even these uploads to the machine's http_proxy.
  const char* direct = std::getenv("no_proxy");
  encoder.environment.push_back(direct == nullptr ? "no_proxy=127.0.0.1"
                                                  : fmt::format("no_proxy={},127.0.0.1", direct));
  return Process::start(encoder).map([&](Process process) {
    run->process = std::move(process);
    run_ = std::move(run);
  });
}

bool Pusher::admits(int descriptor) {
  const std::optional<uid_t> owner = owner_of_peer(descriptor);
  if (owner ? *owner == geteuid() || *owner == 0 : options_.has_plain_url) return true;
  spool_->report_rarely("stranger", fmt::format("A connection to the local URL was refused: {}.",
                                                owner ? fmt::format("it is from user {}", *owner)
                                                      : "the kernel does not say whose it is"));
  return false;
}

void Pusher::stop(bool may_be_signalled) {
  const bool was_ending = std::exchange(is_ending_, true);
  if (!run_) {
    if (was_ending) return;
    spool_->note_exit(push::Exit::kStopped);
    return report_missing_marker();
  }
  is_stopped_ |= !was_ending;
  run_->next_signal = loop_.after(may_be_signalled ? kFlushTime : 0s, [this] {
    run_->process->signal(SIGTERM);
    run_->next_signal = loop_.after(kSecondSignalAfter, [this] { insist(); });
  });
}

void Pusher::insist() {
  if (run_->exited) return;
  warn("{} has not ended, and gets a second SIGTERM. If it writes no end marker, use `tidewave end`.",
       options_.encoder.command.front());
  run_->process->signal(SIGTERM);
  run_->next_signal = loop_.after(kKillAfter, [this] {
    if (run_->exited) return;
    run_->process->signal(SIGKILL);
    ending_ = fail("{} ignored two signals, and was killed", options_.encoder.command.front());
  });
}

void Pusher::restart_if_parted(Run& run) {
  const std::optional<Duration> parted_at = run.receiver->parted_at();
  if (!parted_at) return;
  // An encoder that plays its input again, as from a file, would never get past that place.
  if (parted_at_ && std::chrono::abs(*parted_at - *parted_at_) <= kSamePlace) return;
  parted_at_ = parted_at;
  warn("The sound and the pictures of {} are on different clocks, so it is restarted.",
       options_.encoder.command.front());
  run.is_restarting = true;
  run.process->signal(SIGTERM);
  run.next_signal = loop_.after(kKillAfter, [&run] { run.process->signal(SIGKILL); });
}

void Pusher::watch(Run& run) {
  const std::optional<int> status = run.process ? run.process->exit_status() : std::nullopt;
  if (!status) {
    if (!is_ending_ && !run.is_restarting) restart_if_parted(run);
    return;
  }
  is_ending_ |= *status == 0 && !run.is_restarting;
  const bool was_meant = is_ending_ || run.is_restarting;
  if (!run.exited) run.exited = loop_.now();
  // A script's encoder may outlive it, to write its last segment. After a failure it would only hold its
  // input. A signal to all of them may end the script before push has read its own.
  const Duration waited = loop_.now() - *run.exited;
  const bool has_leftovers =
      kill(-run.process->pid(), waited < (was_meant ? kLongestDrain : kQuietTime) ? 0 : SIGKILL) == 0;
  const bool is_busy = (was_meant && has_leftovers) || run.server->stats().connections > 0;
  if (is_busy || !run.busy) run.busy = loop_.now();
  if (waited < std::min(kLongestDrain, *run.busy - *run.exited + kQuietTime)) return;
  using push::Exit;
  run.receiver->finish(is_stopped_ ? Exit::kStopped : is_ending_ ? Exit::kFinished : Exit::kFailed);
  lack_ = run.receiver->lack();
  run_.reset();
  if (is_ending_) return report_missing_marker();
  if (was_meant) return;
  ++failures_;
  warn("{} has failed, with exit code {}.", options_.encoder.command.front(), *status);
}

void Pusher::report_missing_marker() const {
  if (!spool_->lacks_end_marker()) return;
  warn(
      "The encoder wrote no end marker, and may have dropped its last segment. `tidewave end` ends the "
      "event.");
}

Result<> Pusher::outcome() const {
  Result<> delivered = spool_->outcome().and_then([&] { return ending_; });
  if (!delivered || spool_->has_published()) return delivered;
  return fail("nothing was published: {}", lack_.value_or("the encoder listed only gaps or empty segments"));
}

std::optional<Result<>> Pusher::poll() {
  if (run_) watch(*run_);
  if (run_) return std::nullopt;
  if (is_ending_ && !spool_->is_drained()) return std::nullopt;
  if (is_ending_) return outcome();
  if (loop_.now() < started_at_ + kLeastBetweenStarts || (options_.may_start && !options_.may_start()))
    return std::nullopt;
  warn("Starting it again.");
  if (const Result<> started = start_encoder(); !started) warn("{}", started.error().message);
  return std::nullopt;
}

}  // namespace tidewave::ops
