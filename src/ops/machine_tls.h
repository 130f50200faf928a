// The files with which this machine takes part in the cluster's mutual TLS.
#pragma once

#include "config/secrets.h"
#include "net/tls.h"

namespace tidewave::ops {

inline net::TlsFiles machine_tls_files(const config::Cluster& cluster) {
  return {.certificate = secret_path(cluster, config::secret::kMachineCertificate),
          .key = secret_path(cluster, config::secret::kMachineKey),
          .authority = secret_path(cluster, config::secret::kAuthority)};
}

}  // namespace tidewave::ops
