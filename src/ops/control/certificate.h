// tidewave certificate set: checks the certificate that viewers get, and sends it out as `apply` does. It
// blocks, and prints its progress. See journal/certificates.md.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "config/cluster.h"
#include "timeline/edition.h"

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

// For a folder that has missed editions: gives it the certificate that is in force, unless its own is later.
Result<> take_certificate_in_force(const config::Cluster& folder, const timeline::Editions& editions);
// Fails if the folder's certificate is not the one in force, and clients would refuse it for its dates.
Result<> check_new_certificate(const config::Cluster& folder, const timeline::Editions& editions);
// Fails if it lacks a public name that `after` has, and `before` had not.
Result<> covers_new_names(const config::Cluster& before, const config::Cluster& after);

}  // namespace tidewave::ops
