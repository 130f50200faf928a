#include "config/cdns.h"

#include <algorithm>

#include "config/sites.h"

namespace tidewave::config {
namespace {

// Each is asked by every edge.
constexpr std::size_t kMostCdns = 16;

}  // namespace

void read_cdns(TableReader& root, Cluster& cluster) {
  TableReader tables = root.table("cdns");
  double shares = 0;
  for (const std::string& name : tables.table_keys()) {
    if (!is_plain_name(name))
      tables.reject(name, "a CDN's name must be 1 to 64 letters, digits, dots, dashes or underscores");
    if (cluster.cdns.size() == kMostCdns)
      tables.reject(name, fmt::format("there may be at most {} CDNs", kMostCdns));
    TableReader table = tables.table(name);
    const auto key = TokenCheck::from_hex(table.text("key_sha256"));
    if (!key)
      table.reject("key_sha256", "`key_sha256` must be the SHA-256 of the CDN's key, as 64 hex digits");
    const edge::Cdn& cdn = cluster.cdns[name] = {read_url(table, "url"), key.value_or(TokenCheck{}),
                                                 table.real("share", {0, 1}, 0)};
    const auto is_empty_keys = [](const Digest& digest) {
      return digest == Digest::of("") || digest == Digest::of("\n");
    };
    if (is_empty_keys(cdn.key.digest) || std::ranges::any_of(cdn.key.others, is_empty_keys))
      table.reject("key_sha256",
                   "`key_sha256` is the checksum of an empty key; make one with `openssl rand -hex 32`");
    if (cdn.share > 0 && cdn.url.empty())
      table.reject("share", "`share` needs the `url` at which viewers reach this CDN");
    shares += cdn.share;
    if (shares > 1 + 1e-9) table.reject("share", "the CDNs' shares must not add up to more than 1");
    table.finish();
  }
  tables.finish();
}

std::string cdns_to_toml(const Cluster& cluster) {
  std::string text;
  for (const auto& [name, cdn] : cluster.cdns) {
    text += fmt::format("\n[cdns.\"{}\"]\nkey_sha256 = \"{}\"\n", name, cdn.key.hex());
    if (!cdn.url.empty()) text += fmt::format("url = \"{}\"\n", cdn.url);
    if (cdn.share > 0) text += fmt::format("share = {}\n", cdn.share);
  }
  return text;
}

}  // namespace tidewave::config
