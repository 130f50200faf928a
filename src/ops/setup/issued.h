// secrets/certificates.issued in the operator's folder: the serial number and host of every certificate that
// was made for hosts/, a line each. Revoking a host thus needs neither its folder nor its newest certificate.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "config/cluster.h"

namespace tidewave::ops {

// Those of a folder's files that the cluster's authority may have signed.
std::vector<std::filesystem::path> certificate_files(const std::filesystem::path& folder);
// None if there is no such file, or the cluster's authority did not sign it.
std::optional<std::string> serial_in(const config::Cluster& cluster,
                                     const std::filesystem::path& certificate);

class IssuedCertificates {
 public:
  // Without the file, as in a folder of an earlier release, they are those in hosts/. A running host that has
  // none there then counts as having one whose number is unknown.
  static Result<IssuedCertificates> read(const config::Cluster& cluster);
  Result<> write(const config::Cluster& cluster) const;

  void add(const std::string& serial, const std::string& host) { by_host_[host].insert(serial); }
  // Also those in the host's folder now.
  void add_found(const config::Cluster& cluster, const std::string& host);

  std::set<std::string> hosts() const;
  // Those that `cluster` has not revoked yet.
  config::Revoked of(const config::Cluster& cluster, const std::set<std::string>& hosts) const;
  // Fails, with the cure, if one of these hosts has a certificate whose number is unknown.
  Result<> knows_all_of(const config::Cluster& cluster, const std::set<std::string>& hosts) const;

 private:
  std::map<std::string, std::set<std::string>> by_host_;
};

}  // namespace tidewave::ops
