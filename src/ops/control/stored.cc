#include "ops/control/stored.h"

#include "base/codec.h"
#include "config/joined_edges.h"
#include "config/stored_settings.h"
#include "ops/progress.h"

namespace tidewave::ops {
namespace {

constexpr Duration kStoredTimeout = 5s;

template <class Stored>
Result<Stored> read_from_origin(AdminClient& client, AdminClient::Nodes nodes,
                                std::span<const Result<NodeReport>> reports, const char* count,
                                const char* path) {
  std::optional<std::size_t> best;
  const auto rank = [&](std::size_t at) {
    return std::pair(reports[at]->waiting_for.empty(), figure(reports[at]->status.figures, "position"));
  };
  for (std::size_t at = 0; at < nodes.size(); ++at) {
    if (nodes[at]->role == Role::kOrigin && reports[at] && (!best || rank(at) > rank(*best))) best = at;
  }
  if (!best || !reports[*best]->status.figures.contains(count)) return Stored();
  const Result<std::string> reply = client.get(nodes.subspan(*best, 1), path, kStoredTimeout).front();
  if (!reply) return fail("cannot read {} from {}: {}", path, nodes[*best]->name, reply.error().message);
  return codec::decode<Stored>(*reply);
}

}  // namespace

Result<timeline::Membership> read_membership(AdminClient& client, AdminClient::Nodes nodes,
                                             std::span<const Result<NodeReport>> reports) {
  return read_from_origin<timeline::Membership>(client, nodes, reports, "invitations_max", kMembershipPath)
      .and_then([](timeline::Membership read) -> Result<timeline::Membership> {
        if (!read.well_formed()) return fail("an origin's list of joined edges contradicts itself");
        return read;
      });
}

Result<timeline::StoredSettings> read_stored_settings(AdminClient& client, AdminClient::Nodes nodes,
                                                      std::span<const Result<NodeReport>> reports) {
  return read_from_origin<timeline::StoredSettings>(client, nodes, reports, "stored_channels_max",
                                                    kStoredSettingsPath);
}

config::Cluster as_running(const config::Cluster& cluster) {
  // A backend's folder has no certificate with which to ask.
  const auto client = AdminClient::open(cluster);
  return client ? as_running(cluster, **client, cluster.with_role(Role::kOrigin)) : cluster;
}

config::Cluster as_running(config::Cluster cluster, AdminClient& client, AdminClient::Nodes origins) {
  const auto reports = ask_reports(client, cluster, origins, kSurveyTimeout);
  const auto settings = read_stored_settings(client, origins, reports);
  const auto membership = read_membership(client, origins, reports);
  if (settings) cluster.channels = channel_tables(cluster, *settings).channels;
  if (membership) set_joined_edges(cluster, *membership);
  if (!settings || !membership)
    warn("tidewave: {}", (settings ? membership.error() : settings.error()).message);
  return cluster;
}

}  // namespace tidewave::ops
