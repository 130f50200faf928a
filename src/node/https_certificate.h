// The dates and checksum of the certificate that a node serves on `tls_port`.
#pragma once

#include <optional>
#include <string>

#include "base/admin_messages.h"
#include "config/check.h"
#include "node/host.h"

namespace tidewave::node {

class HttpsCertificate {
 public:
  // Refuses a new one that is outside its dates. The one in use always passes, so that it holds up no reload.
  Result<> check_replacement(const Setup& setup, WallTime now) const;
  // Call it once the role has loaded the files. A start takes any, as the clock may be wrong.
  void adopt(const Setup& setup);

  void add_to(NodeReport& report, WallTime now) const;
  void collect_metrics(metrics::Registry& registry) const;

 private:
  std::optional<net::Validity> in_use_;
  std::string revision_;
};

}  // namespace tidewave::node
