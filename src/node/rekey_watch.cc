#include "node/rekey_watch.h"

#include "config/files.h"
#include "config/machine_tls.h"
#include "net/tls/certificates.h"

namespace tidewave::node {
namespace {

constexpr Duration kPeriod = 1s;

}  // namespace

struct RekeyWatch::Files {
  // Parses a large fleet's file once for each change.
  bool revoke_the_one_in_use() {
    if (config::read_file(certificate).value_or(in_use) == in_use) return false;
    std::error_code error;
    const auto changed = std::filesystem::last_write_time(configuration, error);
    if (changed == checked) return false;
    const auto cluster = config::load(configuration);
    if (cluster && cluster->revoked.contains(serial)) return true;
    if (cluster) checked = changed;
    return false;
  }

  std::filesystem::path configuration;
  std::filesystem::path certificate;
  std::string in_use;
  std::string serial;
  std::filesystem::file_time_type checked;
};

void RekeyWatch::adopt(const config::Cluster& cluster) {
  if (!cluster.mutual_tls) return;
  const net::TlsFiles tls = config::machine_tls_files(cluster);
  const std::string in_use = config::read_file(tls.certificate).value_or("");
  const auto serial = net::serial_of(in_use, config::read_file(tls.authority).value_or(""));
  const bool is_first = files_ == nullptr;
  files_ = std::make_shared<Files>(Files{cluster.file, tls.certificate, in_use, serial.value_or("")});
  if (is_first) look();
}

// A copy may be half way, so a reload that fails is tried again.
void RekeyWatch::look() {
  timer_ = loop_.after(kPeriod, [this] {
    loop_.offload(Scheduler::Lane::kDisk, [this, files = files_] {
      return [this, is_revoked = files->revoke_the_one_in_use()] {
        if (is_revoked) reload_();
        look();
      };
    });
  });
}

}  // namespace tidewave::node
