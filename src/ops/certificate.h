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
  std::filesystem::path authority;   // Trusted beside this machine's authorities, unless empty.
  std::vector<std::string> without;  // Public names that it need not cover.
};

// Changes nothing if a client would refuse it under any public name.
Result<> set_certificate(const config::Cluster& folder, const NewCertificate& wish);

}  // namespace tidewave::ops
