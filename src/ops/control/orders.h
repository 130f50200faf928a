// Commands to a running cluster that do not change cluster.toml. They block, and print their progress.
#pragma once

#include <chrono>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/admin_messages.h"
#include "ops/control/admin_client.h"
#include "ops/control/spare.h"
#include "timeline/membership.h"
#include "timeline/stored_settings.h"

namespace tidewave::ops {

using config::NodeList;

// Each name is that of a node, a role, a site or a host. No names at all select every node.
Result<NodeList> select_nodes(const config::Cluster& cluster, const std::vector<std::string>& names);

std::string names_of(const NodeList& nodes);

// Those that take connections on their role's ports, as one does if only its admin port has been edited.
NodeList listening_among(const NodeList& nodes);

class Orders {
 public:
  using Condition = std::function<Result<>(const Result<NodeReport>&)>;

  static constexpr Duration kReportTimeout = 3s;

  // Fails without the admin credential. `cluster` must outlive the result.
  static Result<Orders> open(const config::Cluster& cluster);
  Orders(const config::Cluster& cluster, std::unique_ptr<AdminClient> client)
      : cluster_(cluster), client_(std::move(client)) {}

  // Fails, naming them, if any of the nodes did not obey.
  Result<> order(const NodeList& nodes, const Command& command);
  // For what any origin can commit. Tries each in turn, and the order takes effect once at most.
  Result<std::string> order_an_origin(Command command);
  // Orders are taken for a name that no channel has yet, so a typing mistake must not look like success.
  void warn_if_unknown(const std::string& channel);

  // All three as those origins tell it. See ops/control/stored.h.
  Result<timeline::Membership> membership(const NodeList& origins);
  Result<timeline::StoredSettings> stored_settings(const NodeList& origins);
  config::Cluster as_running(const NodeList& origins);
  // Of the channel's `lease` and the earlier ones that an edge may still keep. None if no origin says.
  std::optional<Duration> longest_lease(const NodeList& origins, const std::string& channel);
  // They stay valid for as long as this does.
  NodeList joined_edges(const timeline::Membership& membership);
  // Makes this folder's keys and cluster.toml those that joined edges get. See ops/control/invitations.h.
  Result<> supply_joined_edges(const NodeList& origins);

  // What becomes of the others if a node would refuse its files.
  enum class Refusal : std::uint8_t { kStopsAll, kStopsOne };
  // With all the listed edges, it also reloads the joined ones.
  // Origins first and edges last. Nodes that are stopped are left out: they read the files when they start.
  // Fails, once the rest have reloaded, if any but `excused` is silent, and at once if a new port waits for a
  // restart.
  Result<> reload(NodeList nodes, const NodeList& excused = {}, Refusal refusal = Refusal::kStopsOne);
  // Call before a change that ends in a reload, as an edit by hand may make nodes refuse that. On one machine
  // it reloads those that run on another file than this. On many, the operator gives the reload.
  Result<> try_reload(const NodeList& excused = {});
  // Fails if any of them says that it would refuse this cluster.toml, other than until a restart, or if
  // they run another program than this and none of those says that it can read it.
  Result<> can_apply(NodeList nodes);
  // Those that run, but not yet on the port at which the file has others call them.
  NodeList moved_among(const NodeList& nodes);
  void name_waiting_settings(const NodeList& origins);
  // One origin or shield, or one edge of each site, at a time. Stops at the first that does not come back.
  // What was draining is drained again. An origin or shield with a new port goes first.
  Result<> restart_in_turn(const NodeList& nodes);
  // Returns once their ports have closed.
  Result<> stop(const NodeList& nodes);
  // Likewise, unless another process has taken this one's place.
  Result<> stop_process(const config::NodeConfig& node, const std::string& incarnation);

  // The nodes that are in neither list are stopped, or revoked.
  struct Roll {
    NodeList answering;
    NodeList silent;  // Hung, out of reach or on another admin port, so they may be running.
  };
  Roll call_roll(const NodeList& nodes);
  NodeList running(const NodeList& nodes);
  NodeList those_that(const NodeList& nodes, const std::function<bool(const NodeReport&)>& are);
  std::vector<Result<NodeReport>> reports(const NodeList& nodes);
  // An origin that only lacks copies gets `limit` again, for as long as it lacks fewer each time.
  Result<> await(const NodeList& nodes, Duration limit, const Condition& condition);

  // As in ops/control/spare.h.
  Result<> await_other_origins(const config::NodeConfig& spared, OriginRule rule);
  // Also fails if an edge or router reaches no shields but those that are leaving.
  Result<> can_do_without(const NodeList& leaving, config::Role role);

 private:
  static constexpr Duration kOrderTimeout = 10s;
  static constexpr Duration kTrialTimeout = 5s;
  static constexpr Duration kRecoveryLimit = 90s;

  // Names the nodes that failed, with the first one's reason.
  static Result<> all_succeeded(const NodeList& nodes, const AdminClient::Replies& replies);
  static Result<> none_objects(const NodeList& asked, AdminClient::Replies objections);
  static Result<> keep_trying(Duration limit, const std::function<Result<>()>& attempt);

  // Until `judge` accepts their reports.
  Result<> keep_asking(const NodeList& nodes, Duration limit, const std::function<Result<>(Reports)>& judge);
  void await_whole_segments(const config::NodeConfig& origin);
  void await_uploads_begun_before(std::chrono::steady_clock::time_point back);
  // Fails if any of them says that it would refuse its files.
  Result<> can_reload(const NodeList& nodes);
  Result<> reload_answering(const NodeList& nodes, const std::function<void()>& before_edges = {});
  // `callers` are reloaded once the nodes have been told.
  Result<> restart_together(const NodeList& nodes, const NodeList& callers = {});
  Result<> none_has_moved(const NodeList& nodes);
  Result<const config::NodeConfig*> find_moved(const NodeList& restarting);
  Result<> restart_moved(const config::NodeConfig& node);
  Result<> none_depends_on(const NodeList& leaving, const NodeList& staying, const NodeList& excused);
  Result<> can_restart(const NodeList& round);
  Result<> restart_remaining(NodeList round, Roll& roll);
  Result<> restart_an_origin(NodeList& waiting);

  const config::Cluster& cluster_;
  std::unique_ptr<AdminClient> client_;
  std::list<config::NodeConfig> joined_;
  std::chrono::steady_clock::time_point rested_at_;  // After the last restart.
};

}  // namespace tidewave::ops
