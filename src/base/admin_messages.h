// The JSON bodies of the admin routes.
#pragma once

#include <string>
#include <string_view>

#include "base/node.h"
#include "base/time.h"

namespace tidewave {

inline constexpr const char* kStatusPath = "/status";
inline constexpr const char* kCommandPath = "/command";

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
  std::string keys_revision;  // Of the shared keys in force. Empty from a release that has no node keys.
};

std::string to_string(Problem::Severity severity);

std::string encode_report(NodeReport report);
Result<NodeReport> decode_report(std::string_view json);
Result<std::vector<NodeReport>> decode_reports(std::string_view json);

std::string encode_command(const Command& command);
Result<Command> decode_command(std::string_view json);

}  // namespace tidewave
