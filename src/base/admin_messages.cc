#include "base/admin_messages.h"

#include <cmath>
#include <nlohmann/json.hpp>

namespace tidewave {

NLOHMANN_JSON_SERIALIZE_ENUM(Problem::Severity, {{Problem::Severity::kNotice, "notice"},
                                                 {Problem::Severity::kWarning, "warning"},
                                                 {Problem::Severity::kCritical, "critical"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Problem, severity, text)
NLOHMANN_JSON_SERIALIZE_ENUM(Hindrance::Kind, {{Hindrance::Kind::kUnknown, "unknown"},
                                               {Hindrance::Kind::kNoContact, "no_contact"},
                                               {Hindrance::Kind::kOtherHistory, "other_history"},
                                               {Hindrance::Kind::kCannotVote, "cannot_vote"},
                                               {Hindrance::Kind::kCannotStore, "cannot_store"},
                                               {Hindrance::Kind::kAwaitsPeer, "awaits_peer"},
                                               {Hindrance::Kind::kEmptyFolder, "empty_folder"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Hindrance, kind, peer)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NodeStatus, figures, channels, problems, hindrances)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Command, name, arguments)

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NodeReport, name, cluster_id, version, revision, incarnation,
                                                waiting_for, status, keys_revision, ticket, access_revision,
                                                role_port, reloads, reload_error, key_proof, level,
                                                newest_level, edition, edition_error, needs_restart,
                                                certificate)

void to_json(nlohmann::json& json, const SignedOrder& order) {
  json = order.command;
  json.update({{"incarnation", order.incarnation}, {"ticket", order.ticket}, {"waits_ms", order.waits_ms}});
}

void from_json(const nlohmann::json& json, SignedOrder& order) {
  order = {json.get<Command>(), json.at("incarnation"), json.at("ticket"), json.at("waits_ms")};
}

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

std::string order_message(std::string_view node, std::string_view encoded_order) {
  return fmt::format("tidewave order to {}: {}", node, encoded_order);
}

std::string encode_order(const SignedOrder& order) {
  return dump(order);
}

Result<SignedOrder> decode_order(std::string_view json) {
  return decode<SignedOrder>(json, "a command");
}

}  // namespace tidewave
