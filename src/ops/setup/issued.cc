#include "ops/setup/issued.h"

#include <algorithm>

#include "base/text.h"
#include "config/files.h"
#include "config/folder.h"
#include "config/host_settings.h"
#include "config/secrets.h"
#include "net/tls/certificates.h"

namespace tidewave::ops {
namespace {

namespace fs = std::filesystem;
namespace secret = config::secret;
using config::Cluster;

constexpr const char* kUnknown = "unknown";

IssuedCertificates found_in_host_folders(const Cluster& cluster) {
  IssuedCertificates issued;
  std::error_code no_folder;
  for (const auto& entry : fs::directory_iterator(host_folders(cluster), no_folder))
    issued.add_found(cluster, entry.path().filename());
  // The first releases made certificates, and no keys.
  const bool has_node_keys =
      std::ranges::any_of(cluster.nodes, [](const auto& node) { return node.public_key.has_value(); });
  for (const config::NodeConfig& node : cluster.nodes) {
    const bool was_exported = node.public_key || !has_node_keys;
    if (cluster.mutual_tls && was_exported &&
        !fs::exists(host_folders(cluster) / node.host / "secrets" / secret::kMachineCertificate))
      issued.add(kUnknown, node.host);
  }
  return issued;
}

}  // namespace

// The HTTPS certificate that `init` makes would pass between nodes too.
std::vector<fs::path> certificate_files(const fs::path& folder) {
  return {folder / "secrets" / secret::kMachineCertificate, folder / config::HttpsSettings().certificate};
}

std::optional<std::string> serial_in(const Cluster& cluster, const fs::path& certificate) {
  return net::serial_of(config::read_file(certificate).value_or(""),
                        config::read_file(secret_path(cluster, secret::kAuthority)).value_or(""));
}

Result<IssuedCertificates> IssuedCertificates::read(const Cluster& cluster) {
  const fs::path path = secret_path(cluster, secret::kIssuedCertificates);
  if (!fs::exists(path)) return found_in_host_folders(cluster);
  const auto text = config::read_file(path, 256);
  if (!text) return fail(text.error());
  IssuedCertificates issued;
  int number = 1;
  for (std::string_view rest = *text; !rest.empty(); ++number) {
    std::string_view line = trim(take_until(rest, '\n'));
    if (line.empty()) continue;
    const std::string serial(take_until(line, ' '));
    const bool is_serial = serial.find_first_not_of("0123456789ABCDEF") == std::string::npos;
    if ((!is_serial && serial != kUnknown) || !config::is_host_name(trim(line))) {
      return fail("{}:{}: must hold a serial number in upper-case hex, a space and a host", path.string(),
                  number);
    }
    issued.add(serial, std::string(trim(line)));
  }
  return issued;
}

Result<> IssuedCertificates::write(const Cluster& cluster) const {
  std::string text;
  for (const auto& [host, serials] : by_host_) {
    for (const std::string& serial : serials) text += fmt::format("{} {}\n", serial, host);
  }
  return write_file(secret_path(cluster, secret::kIssuedCertificates), text, config::Access::kOwner);
}

void IssuedCertificates::add_found(const Cluster& cluster, const std::string& host) {
  for (const fs::path& file : certificate_files(host_folders(cluster) / host)) {
    if (const auto serial = serial_in(cluster, file)) add(*serial, host);
  }
}

std::set<std::string> IssuedCertificates::hosts() const {
  std::set<std::string> all;
  for (const auto& [host, serials] : by_host_) all.insert(host);
  return all;
}

config::Revoked IssuedCertificates::of(const Cluster& cluster, const std::set<std::string>& hosts) const {
  config::Revoked found;
  for (const auto& [host, serials] : by_host_) {
    if (!hosts.contains(host)) continue;
    for (const std::string& serial : serials) {
      if (serial != kUnknown && !cluster.revoked.contains(serial)) found.emplace(serial, host);
    }
  }
  return found;
}

Result<> IssuedCertificates::knows_all_of(const Cluster& cluster, const std::set<std::string>& hosts) const {
  for (const auto& [host, serials] : by_host_) {
    if (!hosts.contains(host) || !serials.contains(kUnknown)) continue;
    return fail(
        R"(a certificate that an earlier release made for {0} was not in hosts/, so it is NOT revoked. In {1}, )"
        R"(put its number (`openssl x509 -serial`) in place of "unknown {0}" and run `tidewave export`, or )"
        R"(`rekey` if the host is still listed. Without the number, only `tidewave rotate everything` revokes it)",
        host, secret_path(cluster, secret::kIssuedCertificates).string());
  }
  return {};
}

}  // namespace tidewave::ops
