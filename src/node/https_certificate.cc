#include "node/https_certificate.h"

namespace tidewave::node {
namespace {

const metrics::GaugeDef kExpiry{"tidewave_tls_certificate_expiry_timestamp_seconds",
                                "When the certificate on `tls_port` expires, in Unix time."};

}  // namespace

Result<> HttpsCertificate::check_replacement(const Setup& setup, WallTime now) const {
  if (config::https_validity(setup.cluster, setup.self) == in_use_) return {};
  return config::check_https_dates(setup.cluster, setup.self, now);
}

void HttpsCertificate::adopt(const Setup& setup) {
  in_use_ = config::https_validity(setup.cluster, setup.self);
  revision_ = in_use_ ? config::revision_of(config::https_chain(setup.cluster, setup.self)) : "";
}

void HttpsCertificate::add_to(NodeReport& report, WallTime now) const {
  report.certificate = revision_;
  if (!in_use_ || now <= in_use_->until) return;
  report.status.problems.push_back(
      {Problem::Severity::kCritical,
       "its HTTPS certificate has expired; replace it with `tidewave certificate set`"});
}

void HttpsCertificate::collect_metrics(metrics::Registry& registry) const {
  if (in_use_) registry.gauge(kExpiry).Set(to_seconds(in_use_->until.time_since_epoch()));
}

}  // namespace tidewave::node
