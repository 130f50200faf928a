// The files with which this machine takes part in the cluster's mutual TLS.
#pragma once

#include "config/secrets.h"
#include "net/tls/tls.h"

namespace tidewave::config {

inline net::TlsFiles machine_tls_files(const Cluster& cluster) {
  return {.certificate = secret_path(cluster, secret::kMachineCertificate),
          .key = secret_path(cluster, secret::kMachineKey),
          .authority = secret_path(cluster, secret::kAuthority),
          .is_revoked = [revoked = cluster.revoked](const std::string& serial) {
            return revoked.contains(serial);
          }};
}

// The file of the cluster's own authority, which signs the certificates that `init` makes. Empty: it has
// none.
inline std::string authority_if_any(const Cluster& cluster) {
  const std::filesystem::path file = secret_path(cluster, secret::kAuthority);
  return exists(file) ? file : "";
}

}  // namespace tidewave::config
