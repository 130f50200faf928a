#include "node/join/joined_folder.h"

#include <fmt/format.h>

#include <boost/url/parse.hpp>

#include "base/program.h"
#include "base/text.h"
#include "config/editions.h"
#include "config/files.h"
#include "config/folder.h"
#include "config/host_settings.h"
#include "config/keys.h"
#include "config/machine_tls.h"
#include "config/sites.h"
#include "net/io/kept_listeners.h"
#include "net/io/loop.h"
#include "net/io/socket.h"

namespace tidewave::node {
namespace {

constexpr std::string_view kOwnKeyFile = "joined.key";
constexpr Duration kFirstJoinLimit = 60s;
// Within the time for which `tidewave reload` waits.
constexpr Duration kSyncLimit = 4s;
constexpr Duration kSyncWhenShutOut = 3s;
constexpr Duration kSyncWhenBehind = 500ms;
constexpr Duration kSyncPeriod = 30s;  // And up to as much again.

timeline::EdgePorts ports_from(const JoinOptions& options, const config::JoinToken& token) {
  const auto nth = [&](int offset, bool is_needed = true) {
    return static_cast<std::uint16_t>(is_needed ? options.base_port + offset : 0);
  };
  return {.port = options.viewer_port != 0 ? options.viewer_port : nth(0),
          .tls_port = options.viewer_tls_port != 0 ? options.viewer_tls_port : nth(4, token.https),
          .peer_port = nth(2),
          .admin_port = nth(1),
          .control_port = nth(3, !token.authority.empty())};
}

Result<> write_joined_secrets(const std::filesystem::path& dir, const config::JoinToken::Files& files) {
  for (const auto& [name, content] : files) {
    if (auto written = write_file(dir / "secrets" / name, content, config::Access::kOwner); !written)
      return written;
  }
  return {};
}

}  // namespace

Result<config::JoinToken> read_join_token(const std::filesystem::path& file) {
  return config::read_file(file, 1).and_then([&](const std::string& text) -> Result<config::JoinToken> {
    auto token = config::JoinToken::parse(text);
    if (!token) return fail("{}: {}", file.string(), token.error().message);
    return token;
  });
}

Result<std::vector<Address>> read_join_urls(const std::vector<std::string>& urls, bool has_tls) {
  const std::string scheme = has_tls ? "https" : "http";
  std::vector<Address> addresses;
  for (const std::string& text : urls) {
    const auto url = boost::urls::parse_absolute_uri(text);
    if (!url || url->scheme() != scheme || url->encoded_host().empty() || url->port_number() == 0)
      return fail(
          "--join needs a shield's host and `port`, like {}://shield1.example.net:9000, and not \"{}\"",
          scheme, text);
    addresses.push_back({url->host_address(), url->port_number()});
  }
  return addresses;
}

JoinedFolder::JoinedFolder(net::Loop& loop, JoinOptions options, config::JoinToken token,
                           const config::Cluster& cluster)
    : loop_(loop),
      options_(std::move(options)),
      token_(std::move(token)),
      cluster_(cluster),
      request_{token_.invitation, options_.host, ports_from(options_, token_), "", options_.max_viewers},
      period_(kSyncPeriod + Duration(loop.random() % kSyncPeriod.count())) {
  if (options_.dir.empty())
    options_.dir = fmt::format("tidewave-edge-{}{}{}", options_.host, options_.host.empty() ? "" : "-",
                               request_.ports.port);
  options_.dir = std::filesystem::absolute(options_.dir);
}

Result<std::unique_ptr<JoinedFolder>> JoinedFolder::join(net::Loop& loop, const JoinOptions& options,
                                                         const config::Cluster& cluster) {
  auto token = read_join_token(options.token_file);
  if (!token) return fail(token.error());
  if (!options.host.empty() && !config::is_ip_address(options.host))
    return fail("--host must be an IP address");
  if (options.viewer_tls_port != 0 && !token->https)
    return fail("--viewer-tls-port needs a token of a site that serves HTTPS");

  std::unique_ptr<JoinedFolder> folder(new JoinedFolder(loop, options, *std::move(token), cluster));
  const auto opened =
      read_join_urls(options.urls, !folder->token_.authority.empty())
          .map([&](std::vector<Address> shields) { folder->first_shields_ = std::move(shields); })
          .and_then([&] { return folder->check_ports(); })
          .and_then([&] { return folder->open_folder(); })
          .map([&] { folder->read_last_file(); })
          .and_then([&] { return folder->open_transport(); });
  if (!opened) return fail(opened.error());
  tl::expected<bool, JoinFailure> outcome = tl::unexpected(JoinFailure{"no shield answered"});
  folder->ask(kFirstJoinLimit, "", [&](const auto& synced) { outcome = synced; });
  // In a restart, viewers wait at the open port until the join is done.
  if (net::has_kept_listener(folder->request_.ports.port)) folder->client_->hurry();
  loop.run_until([&] { return !folder->client_->is_asking(); }, 2 * kFirstJoinLimit);
  if (!outcome) return fail("cannot join: {}", outcome.error().message);
  folder->taken_files_ = folder->welcome_.invitation.files;
  return folder;
}

// A second process at one address would take the first one's membership, and only then fail.
Result<> JoinedFolder::check_ports() const {
  const std::string ip = config::is_loopback_host(options_.host) ? options_.host : "0.0.0.0";
  for (const std::uint16_t port : request_.ports.all()) {
    if (net::has_kept_listener(port)) continue;
    if (const auto probe = net::Socket::listen({ip, port}, false); !probe)
      return fail("{}; --base-port chooses other ports", probe.error().message);
  }
  return {};
}

Result<> JoinedFolder::open_folder() {
  const std::filesystem::path key_file = options_.dir / kOwnKeyFile;
  std::error_code error;
  if (!exists(key_file, error)) {
    if (exists(file(), error) || exists(options_.dir / "secrets", error))
      return fail("{} has a cluster's files, which would be overwritten; choose another --dir",
                  options_.dir.string());
    if (auto made = write_file(key_file, config::make_secret() + "\n", config::Access::kOwner); !made)
      return made;
  }
  return config::read_file(key_file).map([this](const std::string& text) {
    secret_ = trim(text);
    request_.key = config::PublicKey::of(secret_).hex();
  });
}

// The shields of --join may be long gone.
void JoinedFolder::read_last_file() {
  const auto last = config::load(file());
  if (!last || last->admin_key.hex() != token_.admin_key) return config::forget_edition(file());
  first_revision_ = last->revision;
  first_revoked_ = last->revoked;
  for (const config::NodeConfig* shield : last->with_role(Role::kShield)) {
    if (!shield->drained && std::ranges::count(first_shields_, shield->address()) == 0)
      first_shields_.push_back(shield->address());
  }
}

Result<> JoinedFolder::open_transport() {
  namespace secret = config::secret;
  config::JoinToken::Files files;
  files.emplace(secret::kNodeKeys, fmt::format("{} {}\n", secret_, request_.key));
  if (!token_.authority.empty()) {
    files.emplace(secret::kAuthority, token_.authority);
    files.emplace(secret::kMachineCertificate, token_.certificate);
    files.emplace(secret::kMachineKey, token_.certificate_key);
  }
  if (auto written = write_joined_secrets(options_.dir, files); !written) return written;
  if (!token_.authority.empty()) {
    net::TlsFiles paths = config::machine_tls_files({.file = file()});
    paths.is_revoked = [this](const std::string& serial) {
      return (cluster_.nodes.empty() ? first_revoked_ : cluster_.revoked).contains(serial);
    };
    auto tls = net::TlsClient::load(paths);
    if (!tls) return fail(tls.error());
    tls_ = *std::move(tls);
  }
  client_.emplace(loop_, transport_.emplace(loop_, "", net::ClientOptions{.tls = tls_.get()}));
  client_->on_wait = [](const std::string& why) {
    fmt::print(stderr, "tidewave: cannot join yet: {}\n", why);
  };
  return {};
}

void JoinedFolder::sync(const std::string& revision, Synced done) {
  ask(kSyncLimit, revision, std::move(done));
}

bool JoinedFolder::is_due(const timeline::Membership& newest, bool is_served) const {
  const Duration usual = writes_ > 0 || has_files_of(newest) ? period_ : kSyncWhenBehind;
  return !client_->is_asking() &&
         loop_.now() - asked_at_ >= (is_served && !has_failed_ ? usual : kSyncWhenShutOut);
}

void JoinedFolder::ask(Duration limit, const std::string& revision, Synced done) {
  std::vector<Address> shields;
  for (const config::NodeConfig* shield : cluster_.with_role(Role::kShield)) {
    if (!shield->drained) shields.push_back(shield->address());
  }
  // A shield's certificate may have been revoked since, and is checked only in a handshake.
  if (std::exchange(revocations_, cluster_.revoked.size()) != cluster_.revoked.size()) {
    for (const Address& shield : shields) transport_->retire_connections(shield);
  }
  SignedJoin join = sign_join(request_, token_.secret, secret_);
  join.revision = cluster_.nodes.empty() ? first_revision_ : cluster_.revision;
  join.position = welcome_.position;
  client_->ask(
      shields.empty() ? first_shields_ : shields, join, limit,
      [this, done = std::move(done)](const tl::expected<Welcome, JoinFailure>& answer) {
        asked_at_ = loop_.now();
        has_failed_ = !answer;
        answer ? take(*answer, done) : done(tl::unexpected(answer.error()));
      },
      revision);
}

void JoinedFolder::take(const Welcome& welcome, const Synced& done) {
  const auto give_up = [done](const std::string& why) { done(tl::unexpected(JoinFailure{why})); };
  const timeline::SharedEdition& edition = welcome.edition;
  const auto admin_key = config::PublicKey::from_hex(token_.admin_key);
  if (edition && !(admin_key && config::is_signed_by(*edition, *admin_key)))
    return give_up("a shield sent a cluster.toml that the operator has not signed");
  welcome_.position = welcome.position;
  if (!edition && writes_ == 0 && welcome.invitation.files.view() == written_files_.view())
    return done(false);
  const auto files = token_.decrypt(welcome.invitation.files.view());
  if (!files) return give_up(files.error().message);
  welcome_ = {welcome.invitation, welcome.edge, welcome.position};
  request_.host = welcome.edge.host;

  const auto work = [dir = options_.dir, file = file(), files = *files, host = welcome.edge.host, edition] {
    auto written = write_joined_secrets(dir, files);
    if (written) written = config::write_file(dir / config::kHostFile, host + "\n");
    return written && edition ? config::install_edition(file, *edition) : written;
  };
  write(work, [this, done, give_up, sealed = welcome.invitation.files](const Result<>& written) {
    has_failed_ = !written;
    if (written) written_files_ = sealed;
    // It can start on the files that it last ran on. The timeline brings the newer settings and keys.
    const bool can_start = cluster_.nodes.empty() && !first_revision_.empty();
    written || can_start ? done(true) : give_up(written.error().message);
  });
}

// Before the node has started there is no viewer, and must be no thread.
void JoinedFolder::write(std::function<Result<>()> work, const std::function<void(const Result<>&)>& done) {
  constexpr std::size_t kMostWrites = 4;
  if (cluster_.nodes.empty()) return done(work());
  if (writes_ == kMostWrites) return done(fail("{}: the disk does not answer", options_.dir.string()));
  ++writes_;
  loop_.offload(Scheduler::Lane::kDisk, [this, work = std::move(work), done = done]() mutable {
    return [this, written = work(), done = std::move(done)] {
      --writes_;
      done(written);
    };
  });
}

std::shared_ptr<const timeline::Membership> JoinedFolder::own_membership() const {
  auto membership = std::make_shared<timeline::Membership>();
  membership->apply({welcome_.invitation});
  membership->apply({welcome_.edge});
  return membership;
}

bool JoinedFolder::is_listed_in(const timeline::Membership& membership) const {
  const timeline::JoinedEdge* listed = membership.edge(welcome_.invitation.site, name());
  return listed != nullptr && listed->key == request_.key && listed->invitation == token_.invitation &&
         listed->ports == request_.ports;
}

bool JoinedFolder::has_files_of(const timeline::Membership& membership) const {
  const timeline::Invitation* invitation = membership.invitation(token_.invitation);
  return invitation == nullptr || invitation->files.view() == written_files_.view();
}

const Bytes& JoinedFolder::newest_files(const timeline::State& state) const {
  const timeline::Invitation* invitation = state.membership()->invitation(token_.invitation);
  const bool is_later =
      invitation != nullptr && invitation->rotations >= welcome_.invitation.rotations &&
      (state.position() >= welcome_.position || invitation->rotations > welcome_.invitation.rotations);
  return is_later ? invitation->files : welcome_.invitation.files;
}

bool JoinedFolder::has_newer_keys(const timeline::State& state) const {
  return newest_files(state).view() != taken_files_.view();
}

decltype(config::Cluster::sent_secrets) JoinedFolder::keys_in(const timeline::State& state) const {
  const auto files = token_.decrypt(newest_files(state).view()).value_or(config::JoinToken::Files());
  return {files.begin(), files.end()};
}

bool JoinedFolder::has_withdrawn_certificate(const timeline::State& state) const {
  const std::string name = std::filesystem::path(config::HttpsSettings().certificate).filename();
  return token_.https && config::is_withdrawn_certificate(keys_in(state)[name], state.membership()->editions);
}

bool JoinedFolder::is_revoked_in(const timeline::Membership& membership) const {
  return membership.revoked->contains(token_.invitation);
}

Result<> JoinedFolder::can_start_again() const {
  return read_join_token(options_.token_file).and_then([this](const config::JoinToken& token) -> Result<> {
    if (token.admin_key == token_.admin_key) return {};
    return fail("{}: this token is for another cluster", options_.token_file.string());
  });
}

std::vector<std::string> JoinedFolder::command() const {
  std::vector<std::string> command{daemon_program(),
                                   "edge",
                                   fmt::format("--join={}", fmt::join(options_.urls, ",")),
                                   "--token-file=" + options_.token_file.string(),
                                   "--dir=" + options_.dir.string(),
                                   fmt::format("--base-port={}", options_.base_port),
                                   fmt::format("--viewer-port={}", options_.viewer_port),
                                   fmt::format("--viewer-tls-port={}", options_.viewer_tls_port),
                                   fmt::format("--max-viewers={}", options_.max_viewers)};
  if (!options_.host.empty()) command.push_back("--host=" + options_.host);
  return command;
}

}  // namespace tidewave::node
