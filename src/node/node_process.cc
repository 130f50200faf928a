#include "node/node_process.h"

#include <malloc.h>
#include <pthread.h>
#include <systemd/sd-daemon.h>

#include <condition_variable>
#include <csignal>
#include <thread>

#include "base/log.h"
#include "base/log_file.h"
#include "base/program.h"
#include "config/access_rules.h"
#include "config/check.h"
#include "config/editions.h"
#include "config/files.h"
#include "config/folder.h"
#include "config/joined_edges.h"
#include "config/network_files.h"
#include "config/node_keys.h"
#include "config/schema.h"
#include "config/secrets.h"
#include "net/io/kept_listeners.h"
#include "net/io/memory_budget.h"
#include "net/io/signals.h"
#include "node/cache_memory.h"
#include "node/data_folder.h"
#include "node/last_good_file.h"
#include "node/vitals.h"

namespace tidewave::node {
namespace {

// In the environment of a process that could not start on its folder's cluster.toml. It holds the reason.
constexpr const char* kRefusedFile = "TIDEWAVE_REFUSED_FILE";

const metrics::GaugeDef kNodeInfo{"tidewave_node_info", "Always 1. Its labels are `node` and `version`."};

using Starter = Started (*)(Host&, const Setup&);
constexpr Starter kStarters[] = {start_origin, start_shield, start_edge, start_router};

// Every other thread holds it for good, as some outlive the watch.
void take_reloads(const std::stop_token& stop) {
  hold_reloads(false);
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait(lock, stop, [] { return false; });
}

// Stands in while a role starts. An origin runs the loop meanwhile, to open its disk.
class Starting final : public Service, public Node {
  Node& node() override { return *this; }
  Result<> reload(const Setup& /*setup*/) override { return ready(); }
  Result<> check(const Setup& /*setup*/) const override { return {}; }
  Result<> ready() const override { return fail("it is starting"); }
  bool is_listening() const override { return false; }
  NodeStatus status() const override { return {}; }
  void change_fleet(const Setup& /*setup*/) override {}
  const timeline::State& state() override { return empty_; }

  timeline::State empty_;
};

}  // namespace

void hold_reloads(bool held) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGHUP);
  pthread_sigmask(held ? SIG_BLOCK : SIG_UNBLOCK, &signals, nullptr);
}

// An origin is known to the others by its place among them.
std::vector<std::string> NodeProcess::origin_names(const config::Cluster& cluster) {
  std::vector<std::string> names;
  for (const config::NodeConfig* origin : cluster.with_role(Role::kOrigin)) names.push_back(origin->name);
  return names;
}

Result<config::Cluster> NodeProcess::load_for(Role role, const std::filesystem::path& file) {
  return config::load(file).and_then(
      [&](config::Cluster cluster) { return with_networks(std::move(cluster), role); });
}

NodeProcess::NodeProcess(Role role, const std::filesystem::path& file, std::string_view name)
    : role_(role),
      file_(std::filesystem::absolute(file)),
      identity_{
          .name = std::string(name), .version = kVersion, .incarnation = config::make_secret().substr(0, 16)},
      service_(std::make_unique<Starting>()) {}

Result<> NodeProcess::join(const JoinOptions& options) {
  return JoinedFolder::join(loop_, options, cluster_).map([this](std::unique_ptr<JoinedFolder> folder) {
    file_ = folder->file();
    identity_.name = folder->name();
    membership_ = folder->own_membership();
    joined_ = std::move(folder);
  });
}

Result<> NodeProcess::run() {
  signals_ = net::watch_signals(loop_, {SIGINT, SIGTERM, SIGHUP}, [this](int number) {
    if (number != SIGHUP) return stop();
    loop_.offload(Scheduler::Lane::kDisk, [] {
      reopen_log_file();
      return [] {};
    });
    reload([](const auto&) {});
  });
  // If this fails, the node may start on the older files, and then tries again and reports it.
  std::ignore = config::finish_edition(file_);
  const config::Cluster folder{.file = file_};
  std::uint64_t edition = is_operators_folder(folder) ? 0 : last_edition(folder).number;
  Result<config::Cluster> loaded = load_for(role_, file_);
  if (const char* reason = std::getenv(kRefusedFile)) {
    last_reload_ = fail("{}", reason);
    if (auto good = last_good_file(file_, identity_.name)) {
      // The channels' rules, which may be why it failed, come with the timeline, before any viewer is served.
      if (const auto refused = config::load(file_)) take_node_keys(*good, *refused, identity_.name);
      loaded = with_networks(*std::move(good), role_);
    }
    edition = 0;
    unsetenv(kRefusedFile);
  }
  if (loaded && joined_) loaded->sent_secrets = joined_->keys_in(service_->state());
  if (loaded && role_ == Role::kOrigin && stay_in_data_folder(*loaded, identity_.name))
    identity_.needs_restart = "`data_dir`";
  if (auto started = put_in_force(std::move(loaded), std::bind_front(&NodeProcess::start, this)); !started)
    return stopping_ ? Result<>() : fall_back(started.error());
  net::close_kept_listeners();
  note_good_file();
  if (role_ == Role::kOrigin) note_data_folder(cluster_, identity_.name);
  if (std::getenv(kWasDrained) != nullptr) service_->node().command({"drain"}, [](const auto&) {});
  log::info("started", {{"role", to_string(role_)}, {"version", identity_.version}});
  const std::jthread reloads(take_reloads);
  // Not ready(), which waits for other nodes: they may start in any order.
  sd_notify(0, "READY=1");
  follow_membership();
  editions_.start(file_, edition, name());
  // Without mutual TLS, anybody could read the proof and use it again.
  if (faces_viewers(role_) && !joined_ && cluster_.mutual_tls) {
    edition_fetch_.emplace(EditionFetch::Ports{loop_, *links_, cluster_, secret_,
                                               [this] { return ready().has_value(); },
                                               std::bind_front(&EditionFollower::offer, &editions_)});
  }
  loop_.run();
  // The successor keeps this process's id and environment, and says READY=1 again.
  if (restarting_) sd_notify(0, "RELOADING=1");
  if (restarting_ && role_ == Role::kOrigin) forget_data_folder(cluster_, identity_.name);
  log::info(restarting_ ? "restarting" : "stopped");
  return end_;
}

Result<XdpPlan> NodeProcess::read_xdp_plan() {
  XdpPlan plan;
  Result<config::Cluster> loaded = config::load(file_);
  const auto read = [&](const Setup& setup) {
    plan = XdpPlan::of(setup);
    return Result<>();
  };
  return with_setup(loaded, read).map([&] { return plan; });
}

// The next start is in a new process, as the one that failed may have got half way.
Result<> NodeProcess::fall_back(const Error& error) {
  const auto good = joined_ || !last_reload_ ? std::nullopt : last_good_file(file_, identity_.name);
  const auto self = good ? good->find(identity_.name).value_or(nullptr) : nullptr;
  if (self != nullptr && self->role == role_) {
    log::error("starting on the last cluster.toml that worked", {{"reason", error.message}});
    setenv(kRefusedFile, error.message.c_str(), 1);
    command_ = config::node_command(*good, *self);
    restarting_ = true;
  }
  return fail(error);
}

void NodeProcess::note_good_file() {
  if (joined_ || !identity_.needs_restart.empty()) return;
  loop_.offload(Scheduler::Lane::kDisk, [file = file_, name = identity_.name, text = cluster_.text] {
    keep_last_good_file(file, name, text.view());
    return [] {};
  });
}

Result<> NodeProcess::with_setup(Result<config::Cluster>& loaded, const UseSetup& use) {
  return loaded.and_then([&](config::Cluster& cluster) -> Result<> {
    if (joined_ && cluster.admin_key.hex() != joined_->admin_key())
      return fail("{}: this is not the cluster that the token is for", file_.string());
    set_joined_edges(cluster, *membership_);
    const auto self = cluster.find(identity_.name);
    if (!self) return fail(self.error());
    if ((*self)->role == role_) return use({cluster, **self});
    return fail(R"({0}: {1} has role = "{2}"; run it with `tidewave {2}`)", file_.string(), identity_.name,
                to_string((*self)->role));
  });
}

Result<> NodeProcess::put_in_force(Result<config::Cluster> loaded, const UseSetup& use) {
  Result<> outcome = with_setup(loaded, use);
  if (outcome) cluster_ = *std::move(loaded);
  // Parsing a large fleet's file leaves megabytes of freed memory.
  loaded = config::Cluster();
  malloc_trim(0);
  return outcome;
}

Result<> NodeProcess::start(const Setup& setup) {
  if (role_ == Role::kEdge && !bpf_) attach_xdp(XdpPlan::of(setup));
  log::start(identity_.name);  // The first thread.
  loop_.start_disk_lane();
  origins_ = origin_names(setup.cluster);
  identity_.role_port = setup.self.role_port();
  fixed_ = config::fixed_at_start(setup.cluster, setup.self);
  started_as_ = with_role_settings(setup.cluster, setup.self);
  net::limit_connection_memory(Allotment::read().memory_for_connections());
  command_ = joined_ ? joined_->command() : config::node_command(setup.cluster, setup.self);
  metrics_.gauge(kNodeInfo, {{"node", identity_.name}, {"version", identity_.version}}).Set(1);
  adopt(setup);
  // The admin port comes first: a second copy of this node then fails before it touches the first one's
  // data.
  return Links::open(loop_, setup)
      .and_then(
          [this](std::unique_ptr<Links> links) { return (links_ = std::move(links))->serve_admin(routes_); })
      .and_then([&] { return kStarters[static_cast<std::size_t>(role_)](*this, setup); })
      .map([this](std::unique_ptr<Service> service) { service_ = std::move(service); });
}

void NodeProcess::adopt(const Setup& setup) {
  identity_.cluster_id = setup.cluster.id;
  identity_.revision = setup.cluster.revision;
  identity_.keys_revision = keys_revision(setup.cluster, role_);
  identity_.access_revision = access_revision(setup.cluster);
  if (const auto secret = read_node_secret(setup.cluster, setup.self)) {
    secret_ = *secret;
    identity_.key_proof = config::sign(kKeyProof, secret_);
  }
  https_.adopt(setup);
  rekey_watch_.adopt(setup.cluster);
  machine_survey_.configure(setup);
  admin_key_ = setup.cluster.admin_key;
}

void NodeProcess::stop() {
  restarting_ = false;
  net::close_kept_listeners();
  if (std::exchange(stopping_, true)) return loop_.stop();
  loop_.post([this] { service_->stop([this] { loop_.stop(); }); });
}

}  // namespace tidewave::node
