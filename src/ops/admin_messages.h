// The JSON bodies of the admin routes: GET /status, and POST /command.
#pragma once

#include <string>
#include <string_view>

#include "base/node.h"

namespace tidewave::ops {

inline constexpr const char* kStatusPath = "/status";
inline constexpr const char* kCommandPath = "/command";

struct NodeReport {
  std::string name;
  std::string cluster_id;
  std::string version;
  std::string revision;     // Of the configuration in force.
  std::string incarnation;  // Differs after each start.
  std::string waiting_for;  // Empty once the node is ready.
  NodeStatus status;
};

std::string_view to_string(Problem::Severity severity);

std::string encode_report(NodeReport report);
Result<NodeReport> decode_report(std::string_view json);

std::string encode_command(const Command& command);
Result<Command> decode_command(std::string_view json);

}  // namespace tidewave::ops
