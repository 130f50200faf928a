#include "config/operator_tokens.h"

#include <algorithm>

#include "config/files.h"
#include "config/secrets.h"

namespace tidewave::config {
namespace {

using Tokens = std::vector<std::string>;

bool can_read(const Cluster& cluster, std::string_view name) {
  return read_file(secret_path(cluster, name)).has_value();
}

}  // namespace

std::string_view ingest_token_list(const Cluster& cluster) {
  const Tokens listed = read_keys(cluster, secret::kIngestTokens).value_or(Tokens());
  const Tokens given = read_keys(cluster, secret::kIngestToken).value_or(Tokens{""});
  const auto is_listed = [&](const std::string& token) { return std::ranges::count(listed, token) > 0; };
  return std::ranges::all_of(given, is_listed) ? secret::kIngestTokens : secret::kIngestToken;
}

Result<Tokens> read_ingest_tokens(const Cluster& cluster) {
  const auto in_use = read_secret(cluster, secret::kIngestToken);
  if (!in_use) return fail(in_use.error());
  return read_keys(cluster, ingest_token_list(cluster)).map([&](Tokens tokens) {
    std::stable_partition(tokens.begin(), tokens.end(),
                          [&](const std::string& token) { return token == *in_use; });
    return tokens;
  });
}

Result<> check_admin_token(const Cluster& cluster) {
  if (!can_read(cluster, secret::kAdminToken)) return {};
  return read_secret(cluster, secret::kAdminToken).and_then([&](const std::string& token) -> Result<> {
    if (PublicKey::of(token) == cluster.admin_key) return {};
    return fail(
        "{} does not match `admin_public_key` in {}; put it back, or run `tidewave rotate everything`",
        secret_path(cluster, secret::kAdminToken).string(), cluster.file.string());
  });
}

Result<> check_ingest_tokens(const Cluster& cluster) {
  if (!can_read(cluster, secret::kIngestToken)) return {};
  return read_ingest_tokens(cluster).and_then([&](const Tokens& tokens) -> Result<> {
    const auto all_of = [](TokenCheck check) {
      check.others.push_back(check.digest);
      return check.others;
    };
    if (std::ranges::is_permutation(all_of(TokenCheck::of(tokens)), all_of(cluster.ingest_token))) return {};
    return fail(
        "{} does not match [token_checksums] in {}, so origins take other tokens; run `tidewave export`",
        secret_path(cluster, ingest_token_list(cluster)).string(), cluster.file.string());
  });
}

}  // namespace tidewave::config
