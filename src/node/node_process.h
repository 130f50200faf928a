// The one implementation of Host: a node's process, from its start to its end.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "net/io/descriptor_limit.h"
#include "net/io/loop.h"
#include "node/admin_routes.h"
#include "node/edge_xdp.h"
#include "node/edition_follower.h"
#include "node/host.h"
#include "node/https_certificate.h"
#include "node/join/edition_fetch.h"
#include "node/join/joined_folder.h"
#include "node/links.h"
#include "node/machine_survey.h"
#include "node/order_gate.h"
#include "node/rekey_watch.h"
#include "node/shield_trial.h"
#include "timeline/state.h"

namespace tidewave::node {

// In the environment of a process that takes the place of a drained one.
inline constexpr const char* kWasDrained = "TIDEWAVE_WAS_DRAINED";

// A held SIGHUP waits, also through exec, for a loop that watches it. Otherwise it would end the process.
void hold_reloads(bool held);

class NodeProcess final : public Host, public Administered {
 public:
  using Role = config::Role;

  NodeProcess(Role role, const std::filesystem::path& file, std::string_view name);

  // Call before run().
  Result<> join(const JoinOptions& options);
  const std::string& name() const { return identity_.name; }

  Result<> run();

  // What to run in this process's place, if it was told to restart.
  std::optional<std::vector<std::string>> successor() const {
    return restarting_ ? std::optional(command_) : std::nullopt;
  }
  std::optional<EdgeBpf> take_bpf() { return std::move(bpf_); }
  void attach_xdp(const XdpPlan& plan) { bpf_ = attach_edge_xdp(plan); }

  Result<XdpPlan> read_xdp_plan();

  bool is_drained() { return figure(service_->node().status().figures, "draining") != 0; }

  net::Loop& loop() override { return loop_; }
  metrics::Registry& metrics() override { return metrics_; }
  const config::Cluster& cluster() const override { return cluster_; }
  Transport& transport() override { return *links_; }
  Result<> serve_peers(http::Handler& handler) override { return links_->serve_peers(handler); }
  bool awaits_settings() override;
  std::uint64_t descriptor_limit() const override { return descriptor_limit_; }
  const EdgeBpf& bpf() const override { return *bpf_; }

  bool is_signed(std::string_view encoded_order, std::string_view token) const override;
  Result<Duration> admit(const SignedOrder& order) override { return orders_.admit(order, loop_.now()); }
  Result<> ready() override;
  bool is_listening() override { return !stopping_ && service_->is_listening(); }

  std::string metrics_text() override;
  NodeReport report() override;
  const timeline::State* origins_state() override;

  void survey_machine(MachineSurvey::Done done) override { machine_survey_.run(std::move(done)); }

  void obey(const Command& command, Node::CommandDone done) override;

 private:
  using UseSetup = std::function<Result<>(const Setup&)>;

  // Starting and stopping: node_process.cc.
  static Result<config::Cluster> load_for(Role role, const std::filesystem::path& file);
  static std::vector<std::string> origin_names(const config::Cluster& cluster);
  Result<> fall_back(const Error& error);
  void note_good_file();
  Result<> with_setup(Result<config::Cluster>& loaded, const UseSetup& use);
  Result<> put_in_force(Result<config::Cluster> loaded, const UseSetup& use);
  Result<> start(const Setup& setup);
  void adopt(const Setup& setup);
  void stop();

  // The operator's orders: node_process_admin.cc.
  // After `deadline` the operator has been told that the order failed.
  void end_if_able(const Command& command, Instant deadline, const Node::CommandDone& done);
  void end_process(const Command& command, const Node::CommandDone& done);
  void try_shields(const Command& command, Node::CommandDone done);
  Result<> can_start_again(const Setup& setup);

  // Taking up a new configuration: node_process_reload.cc.
  Result<> is_same_cluster(const Setup& setup) const;
  void reload(Node::CommandDone done, const std::string& revision = "");
  enum class Purpose : std::uint8_t { kReload, kApply, kRestart };
  // Off the loop. `text` stands for the folder's cluster.toml. All that `use` needs has been read ahead.
  void load_file(Purpose purpose, std::optional<std::string> text,
                 std::function<void(Result<config::Cluster>)> use);
  void reload_files(Node::CommandDone done);
  void check_reload(const Command& command, Node::CommandDone done);
  Result<> can_change_to(const Setup& setup);
  std::string defer_to_restart(config::Cluster& cluster) const;
  Result<> apply(Result<config::Cluster> loaded, bool is_applied);
  void obey_edition(const Result<config::Cluster>& parsed, const timeline::Edition& edition);
  void put_rules_in_force();

  // Following the edges that join and leave: node_process_membership.cc.
  void follow_membership();
  void change_fleet();
  void keep_membership(const timeline::Membership& newest, bool is_listed);
  void give_up(const std::string& reason);

  Role role_;
  std::filesystem::path file_;
  NodeReport identity_;  // The fields that say who this is.
  OrderGate orders_{identity_.incarnation};
  std::vector<std::string> command_;
  std::map<std::string, std::string> fixed_;
  config::NodeConfig started_as_;
  std::vector<std::string> origins_;
  config::PublicKey admin_key_;
  std::string secret_;  // This node's own.
  HttpsCertificate https_;
  config::Cluster cluster_;
  std::shared_ptr<const timeline::Membership> membership_ =
      std::make_shared<timeline::Membership>();  // In it.
  Result<> last_reload_;
  Result<> end_;
  bool stopping_ = false;
  bool restarting_ = false;
  std::uint64_t descriptor_limit_ = net::raise_descriptor_limit();
  std::optional<EdgeBpf> bpf_;  // Only an edge has a value.

  metrics::Registry metrics_;
  net::Loop loop_;
  Instant started_at_ = loop_.now();
  Handle signals_;
  Handle membership_timer_;
  Handle keys_timer_;
  std::unique_ptr<JoinedFolder> joined_;  // Null for a node of the file.
  EditionFollower editions_{
      {loop_, cluster_, [this]() -> const timeline::State& { return service_->state(); },
       std::bind_front(&NodeProcess::apply, this), std::bind_front(&NodeProcess::obey_edition, this), role_}};
  RekeyWatch rekey_watch_{loop_, [this] { reload([](const auto&) {}); }};
  MachineSurvey machine_survey_{loop_};
  AdminRoutes routes_{loop_, *this};
  std::unique_ptr<Links> links_;
  ShieldTrials shield_trials_{loop_};
  std::optional<EditionFetch> edition_fetch_;
  std::unique_ptr<Service> service_;
};

}  // namespace tidewave::node
