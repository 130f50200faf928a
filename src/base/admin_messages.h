// The JSON bodies of the admin routes.
#pragma once

#include <string>
#include <string_view>

#include "base/level.h"
#include "base/node.h"
#include "base/time.h"

namespace tidewave {

inline constexpr const char* kStatusPath = "/status";
inline constexpr const char* kCommandPath = "/command";
// An origin gives these parts of its timeline, encoded. See ops/control/stored.h.
inline constexpr const char* kMembershipPath = "/membership";
inline constexpr const char* kStoredSettingsPath = "/stored-settings";

// An origin takes orders of up to this size, as one may hold an edition.
inline constexpr std::size_t kLargestOrderToAnOrigin = 12 << 20;

// Gives the reports of all nodes on the machine that answer within this time.
inline constexpr const char* kMachineStatusPath = "/machine-status";
inline constexpr Duration kMachineSurveyTime = 500ms;

struct NodeReport {
  std::string name;
  std::string cluster_id;
  std::string version;
  std::string revision;     // Of the configuration in force.
  std::string incarnation;  // Differs after each start.
  std::string waiting_for;  // Empty once the node is ready.
  NodeStatus status;
  std::string keys_revision;    // Of the shared keys in force. Empty from a release that has no node keys.
  std::int64_t ticket = 0;      // For a SignedOrder. Zero from a release that takes none.
  std::string access_revision;  // Of the rules of access in force. Empty from such a release too.
  std::uint16_t role_port = 0;  // Which it opened at its start. Zero from an earlier release.
  std::uint64_t reloads = 0;    // That this process has finished, with or without success.
  std::string reload_error;     // Why the last of them failed, if it did.
  std::string key_proof;        // Its key's signature of kKeyProof. Empty from an earlier release.
  Level level = 0;              // That of its timeline. Zero if it has none yet.
  Level newest_level = 0;       // That its program speaks. Zero from a release before 0.5.0.
  std::uint64_t edition = 0;    // The number of the settings in force. See timeline/edition.h.
  std::string edition_error;    // Why it does not run on the log's newer edition, if it has tried.
  std::string needs_restart;    // The applied settings that it takes up only at its next start.
  std::string certificate;      // A checksum of the chain on `tls_port`, if it has one.
};
inline constexpr std::string_view kKeyProof = "tidewave: this node holds its key";

// A command for one process, good once. A node answers with kOrderLapsed if it was overtaken or came late.
struct SignedOrder {
  Command command;
  std::string incarnation;  // These two are from a report of the node.
  std::int64_t ticket = 0;
  std::int64_t waits_ms = 0;  // From the report until the operator gives up.
};
inline constexpr int kOrderLapsed = 412;

// What the admin token signs.
std::string order_message(std::string_view node, std::string_view encoded_order);

std::string to_string(Problem::Severity severity);

std::string encode_report(NodeReport report);
Result<NodeReport> decode_report(std::string_view json);
Result<std::vector<NodeReport>> decode_reports(std::string_view json);

std::string encode_order(const SignedOrder& order);
Result<SignedOrder> decode_order(std::string_view json);

}  // namespace tidewave
