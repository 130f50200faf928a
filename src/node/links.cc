#include "node/links.h"

#include <fmt/format.h>

#include "base/admin_messages.h"
#include "base/log.h"
#include "config/folder.h"
#include "config/joined_edges.h"
#include "config/machine_tls.h"
#include "node/vitals.h"
#include "origin/consensus/messages.h"

namespace tidewave::node {
namespace {

constexpr std::string_view kNotListed = "revoked, or not in its cluster.toml";
constexpr std::string_view kOtherVersion = "of another version of Tidewave; upgrade as the changelog says";
constexpr Duration kRefusalShownFor = 30s;
constexpr std::size_t kMostRefusalsShown = 16;

// A join token's certificate says nothing of where its holder is, or of whether it may still join.
net::TlsServerOptions for_control_port(net::TlsServerOptions options) {
  options.files.refused_name = config::kJoinedCommonName;
  return options;
}

}  // namespace

Links::Links(net::Loop& loop, const Setup& setup, Credentials credentials)
    : loop_(loop),
      self_(setup.self),
      settings_(setup.settings<config::HostSettings>()),
      credentials_(std::move(credentials)),
      revoked_(setup.cluster.revoked) {}

Result<std::unique_ptr<Links>> Links::open(net::Loop& loop, const Setup& setup) {
  auto credentials = Credentials::read(setup.cluster, setup.self, {});
  if (!credentials) return fail(credentials.error());
  std::unique_ptr<Links> links(new Links(loop, setup, std::move(*credentials)));
  const auto tls = links->read_tls(setup.cluster);
  if (!tls) return fail(tls.error());
  if (*tls) {
    auto server = net::TlsServer::load((*tls)->server);
    if (!server) return fail(server.error());
    links->tls_server_ = std::move(*server);
    server = net::TlsServer::load(for_control_port((*tls)->server));
    if (!server) return fail(server.error());
    links->control_tls_ = std::move(*server);
    links->tls_client_ = (*tls)->client;
  }
  links->transport_ =
      std::make_unique<net::PooledTransport>(loop, "", net::ClientOptions{.tls = links->tls_client_.get()});
  links->calls_.emplace(*links->transport_).adopt(setup.cluster);
  links->to_joined_.emplace(loop, "",
                            net::ClientOptions{.tls = links->tls_client_.get(),
                                               .tls_name = config::joined_certificate_name(setup.self.site)});
  return links;
}

Handle Links::send(const Address& to, Call call, Done done) {
  // Only snapshots may be larger than usual.
  if (call.max_reply_size > Call().max_reply_size)
    call.max_reply_size = std::min(call.max_reply_size, Allotment::read().largest_snapshot());
  call.headers += credentials_.headers_for(to);
  if (credentials_.is_joined_edge(to)) return to_joined_->send(to, std::move(call), std::move(done));
  return calls_->send(to, std::move(call), std::move(done));
}

Result<> Links::reload(const Setup& setup, const std::function<Result<>()>& reload_role) {
  auto next = Credentials::read(setup.cluster, setup.self, credentials_);
  if (!next) return fail(next.error());
  const auto tls = read_tls(setup.cluster);
  if (!tls) return fail(tls.error());
  // The role may call new nodes while it reloads.
  Credentials earlier = std::exchange(credentials_, std::move(*next));
  if (auto reloaded = reload_role(); !reloaded) {
    credentials_ = std::move(earlier);
    return reloaded;
  }
  if (*tls) {
    if (auto renewed = tls_server_->reload((*tls)->server); !renewed) return renewed;
    if (auto renewed = control_tls_->reload(for_control_port((*tls)->server)); !renewed) return renewed;
    *tls_client_ = *(*tls)->client;
  }
  return adopt(setup.cluster, earlier);
}

Result<> Links::check(const Setup& setup) {
  if (auto next = Credentials::read(setup.cluster, setup.self, credentials_); !next)
    return fail(next.error());
  return read_tls(setup.cluster).map([](const auto&) {});
}

void Links::change_fleet(const Setup& setup) {
  const Credentials earlier = std::exchange(credentials_, credentials_.for_fleet(setup.cluster, setup.self));
  if (const auto adopted = adopt(setup.cluster, earlier); !adopted)
    log::error("cannot reopen the control port", {{"reason", adopted.error().message}});
}

Result<> Links::adopt(const config::Cluster& cluster, const Credentials& earlier) {
  // First, so that the handshakes that begin below go by it.
  const bool revocations_changed = revoked_ != cluster.revoked;
  if (revocations_changed) {
    const std::lock_guard lock(revoked_mutex_);
    revoked_ = cluster.revoked;
  }
  for (const Address& address : credentials_.vacated_since(earlier)) {
    transport_->retire_connections(address);
    to_joined_->retire_connections(address);
  }
  calls_->adopt(cluster);
  // A new node calls before the others have been told of it.
  std::erase_if(refused_, [&](const auto& refusal) {
    return credentials_.knows(refusal.first) && !earlier.knows(refusal.first);
  });

  // Reading the control port takes only a certificate, so its clients must show theirs again.
  if (!revocations_changed || control_server_ == nullptr) return {};
  control_server_->close_port(net::Unanswered::kFinish);
  return control_server_->reopen_port();
}

std::optional<http::Response> Links::screen(const http::Request& head) {
  return peer_handler_->screen(identified(head));
}

void Links::handle(const http::Request& request, http::Responder responder) {
  peer_handler_->handle(identified(request), std::move(responder));
}

http::Request Links::identified(http::Request request) {
  request.caller = credentials_.identify(request);
  if (request.caller == nullptr)
    note_refusal(Credentials::claimed_name(request),
                 Credentials::claims_a_shared_level(request) ? kNotListed : kOtherVersion);
  return request;
}

bool Links::is_revoked(const std::string& serial) {
  const std::lock_guard lock(revoked_mutex_);
  const auto found = revoked_.find(serial);
  if (found != revoked_.end()) loop_.post([this, name = found->second] { note_refusal(name, kNotListed); });
  return found != revoked_.end();
}

void Links::note_refusal(std::string_view name, std::string_view cause) {
  if (name.empty()) return;
  const Instant now = loop_.now();
  std::erase_if(refused_, [&](const auto& refusal) { return now - refusal.second.at > kRefusalShownFor; });
  if (const auto known = refused_.find(name); known != refused_.end()) {
    known->second = {now, cause};
  } else if (refused_.size() < kMostRefusalsShown) {
    refused_.emplace(name, Refusal{now, cause});
    log::warn("refused a node", {{"caller", name}, {"cause", cause}});
  }
}

void Links::add_problems(NodeStatus& status) {
  std::map<std::string_view, std::vector<std::string_view>> names_by_cause;
  for (const auto& [name, refusal] : refused_) {
    if (loop_.now() - refusal.at <= kRefusalShownFor) names_by_cause[refusal.cause].emplace_back(name);
  }
  for (const auto& [cause, names] : names_by_cause)
    status.problems.push_back({.text = fmt::format("refuses {}: {}", fmt::join(names, ", "), cause)});
}

Result<std::optional<Links::Tls>> Links::read_tls(const config::Cluster& cluster) {
  if (!cluster.mutual_tls) return std::nullopt;
  if (config::spans_machines(cluster) && !config::folder_host(cluster)) {
    return fail("the operator's folder has no certificate for {}; use the cluster.toml in {}", self_.name,
                (config::host_folders(cluster) / self_.host).string());
  }
  net::TlsFiles files = config::machine_tls_files(cluster);
  files.is_revoked = std::bind_front(&Links::is_revoked, this);
  return net::TlsClient::load(files).map([&](std::shared_ptr<net::TlsClient> client) {
    client->use_own_records();
    return std::optional(Tls{{.files = files, .http2 = false}, std::move(client)});
  });
}

Result<> Links::serve_peers(http::Handler& handler) {
  const bool is_shield = self_.role == config::Role::kShield;
  net::ServerOptions options{.address = {settings_.listen, is_shield ? self_.port : self_.peer_port},
                             .tls = tls_server_};
  const bool is_origin = self_.role == config::Role::kOrigin;
  options.limits.idle_time = 2 * net::PooledTransport::kKeptIdleFor;
  // Origins send each other whole segments.
  options.limits.body_size = is_origin ? Call().max_reply_size : std::size_t{4} << 20;
  // Votes must not wait behind copies of segments, or a busy leader is taken for a lost one.
  if (is_origin)
    options.is_urgent = [](std::string_view path) {
      return path == origin::kMessagePath || path == origin::kLogBatchPath;
    };
  peer_handler_ = &handler;
  return serve(is_shield ? "port" : "peer_port", *this, std::move(options));
}

Result<> Links::serve_admin(http::Handler& handler) {
  net::ServerOptions options{.address = {settings_.admin_listen, self_.admin_port}, .use_reserve = true};
  if (self_.role == config::Role::kOrigin) options.limits.body_size = kLargestOrderToAnOrigin;
  auto served =
      serve("admin_port", local_names_.emplace(handler, settings_.admin_listen, self_.host), options);
  if (!served || self_.control_port == 0) return served;
  options.address = {settings_.listen, self_.control_port};
  options.tls = control_tls_;
  return serve("control_port", handler, options).map([this] { control_server_ = servers_.back().get(); });
}

Result<> Links::serve(std::string_view setting, http::Handler& handler, net::ServerOptions options) {
  auto server = net::Server::listen(loop_, handler, std::move(options));
  if (!server) return fail("`{}` of {}: {}", setting, self_.name, server.error().message);
  servers_.push_back(std::move(*server));
  return {};
}

}  // namespace tidewave::node
