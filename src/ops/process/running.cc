#include "ops/process/running.h"

#include <set>

#include "base/codec.h"
#include "config/files.h"
#include "config/folder.h"
#include "config/joined_edges.h"
#include "migration/migrate.h"
#include "ops/control/orders.h"
#include "ops/status/survey.h"
#include "origin/consensus/committed_log.h"
#include "origin/storage/journal_format.h"

namespace tidewave::ops {
namespace {

// As far as the journal can be read. One that cannot is why a cluster is restored.
std::vector<config::NodeConfig> edges_in_journal(const config::Cluster& cluster,
                                                 const std::filesystem::path& folder,
                                                 std::set<std::string>& former) {
  constexpr std::size_t kMostMib = 4096;
  const std::string stored = config::read_file(folder / origin::kJournalPath, kMostMib).value_or("");
  std::string_view frames = stored;
  const auto content = codec::decode<origin::JournalHeader>(origin::take_frame(frames).value_or(""))
                           .and_then([&](const auto& header) {
                             return migration::migrated_journal(stored, header)
                                 .and_then([&](const std::optional<Bytes>& migrated) {
                                   return origin::decode_journal(
                                       migrated ? migrated->view() : std::string_view(stored), header);
                                 });
                           });
  if (!content) return {};
  origin::CommittedLog log(0);
  std::ignore = log.load(*content);
  // The last entries may have been acknowledged, though no journal has them as committed.
  log.append_accepted(content->hard_state);
  config::Cluster joined{.admin_key = cluster.admin_key};
  set_joined_edges(joined, *log.state().membership());
  const std::size_t members = joined.nodes.size();
  add_former_edges(joined, *log.state().membership(), Duration::min());
  for (const config::NodeConfig& edge : std::span(joined.nodes).subspan(members)) former.insert(edge.name);
  return std::move(joined.nodes);
}

// A joined edge's address may be another server's by now. Only with a damaged certificate can nobody tell.
// What takes connections and answers nothing may be a paused edge, and is added to `hung`.
NodeList without_strangers(const config::Cluster& cluster, const std::vector<config::NodeConfig>& edges,
                           NodeList& hung) {
  NodeList asked;
  for (const config::NodeConfig& edge : edges) asked.push_back(&edge);
  const auto client = AdminClient::open(cluster);
  if (!client || asked.empty()) return asked;
  const auto reports = ask_reports(**client, cluster, asked, 3s);
  for (std::size_t i = 0; i < edges.size(); ++i) {
    if (!reports[i] && reports[i].error().message == kNoAnswer) hung.push_back(&edges[i]);
  }
  hung = listening_among(hung);
  // A firewall may reject the control port. Any web server has a viewers' port, so that proves nothing.
  std::vector<config::NodeConfig> by_own_ports = edges;
  NodeList refusing;
  for (std::size_t i = 0; i < edges.size(); ++i) {
    by_own_ports[i].port = edges[i].admin_port;
    if (!reports[i] && is_stopped(reports[i].error())) refusing.push_back(&by_own_ports[i]);
  }
  for (const config::NodeConfig* edge : listening_among(refusing))
    hung.push_back(&edges[edge - by_own_ports.data()]);
  std::erase_if(asked, [&](const config::NodeConfig* edge) { return !reports[edge - edges.data()]; });
  return asked;
}

}  // namespace

// Needs neither the admin token nor a certificate, which a command that was cut short leaves damaged.
// Whatever takes a connection counts, unless it says that it is of another cluster.
std::string still_running(const config::Cluster& cluster, std::vector<std::filesystem::path> backups) {
  config::Cluster plain = cluster;
  plain.mutual_tls = false;
  for (const config::NodeConfig* origin : cluster.with_role(Role::kOrigin))
    backups.push_back(cluster.resolve(origin->data_dir));
  std::set<std::string> joined;
  std::set<std::string> former;
  std::vector<config::NodeConfig> edges;
  for (const std::filesystem::path& folder : backups) {
    for (config::NodeConfig& edge : edges_in_journal(cluster, folder, former)) {
      if (joined.insert(edge.name).second) edges.push_back(std::move(edge));
    }
  }
  NodeList hung;
  for (const config::NodeConfig* edge : without_strangers(cluster, edges, hung)) plain.nodes.push_back(*edge);
  NodeList nodes = plain.all();
  const auto replies = AdminClient::open(plain).value()->get(nodes, kStatusPath, 3s);
  const bool may_be_off = spans_machines(cluster);
  NodeList silent;
  std::erase_if(nodes, [&](const config::NodeConfig* node) {
    const auto& reply = replies[node - plain.nodes.data()];
    // A firewall may drop or reject the control port alone.
    if (!reply && (is_stopped(reply.error()) ||
                   ((may_be_off || node->joined_cell) && is_out_of_reach(reply.error())))) {
      if (!former.contains(node->name)) silent.push_back(node);
      return true;
    }
    if (!reply) return false;
    const auto report = decode_report(*reply);
    return report && report->cluster_id != cluster.id;
  });
  std::ranges::copy(listening_among(silent), std::back_inserter(nodes));
  std::ranges::copy_if(hung, std::back_inserter(nodes),
                       [&](const config::NodeConfig* edge) { return !former.contains(edge->name); });
  return nodes.empty() ? "" : names_of(nodes);
}

}  // namespace tidewave::ops
