#include "base/admin_messages.h"

#include <cmath>
#include <nlohmann/json.hpp>

namespace tidewave {

NLOHMANN_JSON_SERIALIZE_ENUM(Problem::Severity, {{Problem::Severity::kNotice, "notice"},
                                                 {Problem::Severity::kWarning, "warning"},
                                                 {Problem::Severity::kCritical, "critical"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Problem, severity, text)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeStatus, figures, channels, problems)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Command, name, arguments)

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NodeReport, name, cluster_id, version, revision, incarnation,
                                                waiting_for, status, keys_revision)

namespace {

std::string dump(const nlohmann::json& json) {
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

template <class Message>
Result<Message> decode(std::string_view json, std::string_view what) {
  try {
    return nlohmann::json::parse(json).get<Message>();
  } catch (const nlohmann::json::exception& error) {
    return fail("not {}: {}", what, error.what());
  }
}

// JSON has no infinity.
void drop_unbounded(NodeStatus::Figures& figures) {
  std::erase_if(figures, [](const auto& figure) { return !std::isfinite(figure.second); });
}

}  // namespace

std::string to_string(Problem::Severity severity) {
  return nlohmann::json(severity);
}

std::string encode_report(NodeReport report) {
  drop_unbounded(report.status.figures);
  for (auto& [name, figures] : report.status.channels) drop_unbounded(figures);
  return dump(report);
}

Result<NodeReport> decode_report(std::string_view json) {
  return decode<NodeReport>(json, "a node's status");
}

Result<std::vector<NodeReport>> decode_reports(std::string_view json) {
  return decode<std::vector<NodeReport>>(json, "a machine's status");
}

std::string encode_command(const Command& command) {
  return dump(command);
}

Result<Command> decode_command(std::string_view json) {
  return decode<Command>(json, "a command");
}

}  // namespace tidewave
