// Settings that nodes of every role have.
#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "base/settings.h"

namespace tidewave::config {

struct HostSettings {
  std::string listen = "127.0.0.1";
  std::string admin_listen = "127.0.0.1";

  void describe(SettingVisitor& visit) {
    visit.text("listen", listen,
               "The IP address on which all ports but `admin_port` listen. A change needs a restart.");
    visit.text("admin_listen", admin_listen,
               "The IP address on which `admin_port` listens. A change needs a restart.");
  }
  Result<> check() const;
  // The one address on which `admin_port` listens. None if it listens on all.
  std::optional<std::string> admin_ip() const;
};

// For the `tls_port` of an edge or an origin. Give the paths to Cluster::resolve().
struct HttpsSettings {
  std::string certificate = "secrets/https.pem";
  std::string key = "secrets/https.key";

  void describe(SettingVisitor& visit) {
    visit.text("tls_certificate", certificate,
               "The PEM certificate chain for `tls_port`, or an ECDSA chain and then an RSA one. A reload "
               "rereads it.");
    visit.text("tls_key", key, "The PEM private key of each chain.");
  }
};

}  // namespace tidewave::config
