// tidewave certificate set: checks the certificate that viewers get, and sends it out as `apply` does. It
// blocks, and prints its progress. See journal/certificates.md.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "config/cluster.h"

namespace tidewave::ops {

struct NewCertificate {
  // A chain and its key, and perhaps another pair with the other type of key.
  std::vector<std::filesystem::path> files;
  // Trusted beside this machine's authorities, so that a private one's chain is taken. Empty, as viewers
  // would refuse such a chain. Give it if they all trust that authority.
  std::filesystem::path authority;
  // Public names that it need not cover, so that one can be given up. Empty, as viewers who use such a name
  // fail. Give those that are no longer used. Neither has a figure to measure. See journal/certificates.md.
  std::vector<std::string> without;
};

// Changes nothing if a client would refuse it under any public name.
Result<> set_certificate(const config::Cluster& folder, const NewCertificate& wish);

}  // namespace tidewave::ops
