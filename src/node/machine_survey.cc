#include "node/machine_survey.h"

#include <fmt/format.h>

#include "base/admin_messages.h"

namespace tidewave::node {

void MachineSurvey::configure(const Setup& setup) {
  admin_ports_.clear();
  for (const config::NodeConfig& node : setup.cluster.nodes) {
    if (node.host != setup.self.host) continue;
    const auto settings = config::settings_of<config::HostSettings>(setup.cluster, node);
    admin_ports_.push_back({settings.admin_ip().value_or("127.0.0.1"), node.admin_port});
  }
}

void MachineSurvey::run(Done done) {
  waiters_.push_back(std::move(done));
  if (waiters_.size() > 1) return;
  calls_.clear();
  unanswered_ = admin_ports_.size();
  for (const Address& address : admin_ports_) {
    calls_.push_back(transport_.send(address, {.target = kStatusPath, .timeout = kMachineSurveyTime},
                                     [this](const Result<http::Response>& reply) { take(reply); }));
  }
}

void MachineSurvey::take(const Result<http::Response>& reply) {
  if (const auto report = http::body_of(reply)) reports_.emplace_back(report->view());
  if (--unanswered_ > 0) return;
  const std::string json = fmt::format("[{}]", fmt::join(std::exchange(reports_, {}), ","));
  for (const Done& done : std::exchange(waiters_, {})) done(json);
}

}  // namespace tidewave::node
