#include "config/secrets.h"

#include <openssl/rand.h>

#include <algorithm>
#include <array>
#include <stdexcept>

#include "base/text.h"
#include "config/files.h"
#include "edge/auth/jws.h"

namespace tidewave::config {

Result<std::string> text_of_secret(const Cluster& cluster, std::string_view name) {
  const auto sent = cluster.sent_secrets.find(name);
  return sent == cluster.sent_secrets.end() ? read_file(secret_path(cluster, name)) : sent->second;
}

std::filesystem::path secret_path(const Cluster& cluster, std::string_view name) {
  return cluster.resolve("secrets") / name;
}

Result<std::vector<std::string>> read_keys(const Cluster& cluster, std::string_view name) {
  constexpr std::size_t kShortestKey = 32;
  const auto path = secret_path(cluster, name);
  const auto text = text_of_secret(cluster, name);
  if (!text) return fail("{}; copy it from the folder that `tidewave init` wrote", text.error().message);

  std::vector<std::string> keys;
  for (std::string_view rest = *text; !rest.empty();) {
    const std::string_view line = trim(take_until(rest, '\n'));
    if (!line.empty() && !line.starts_with('#')) keys.emplace_back(line);
  }
  if (keys.empty() || std::ranges::any_of(keys, [](const auto& key) { return key.size() < kShortestKey; })) {
    return fail("{}: needs a key of at least {} characters on each line; `openssl rand -hex 32` makes one",
                path.string(), kShortestKey);
  }
  if (!std::ranges::all_of(keys, [](const auto& key) { return edge::JwsKey::read_line(key).has_value(); }))
    return fail(R"({}: "public:" must be followed by a P-256 or Ed25519 key's DER, in base64)",
                path.string());
  return keys;
}

// A comment to read_keys(), which would take any other line for a shared secret.
constexpr std::string_view kRetiredMark = "# Retired at ";

edge::RetiredKeys read_retired_keys(const Cluster& cluster, std::string_view name) {
  const std::string text = text_of_secret(cluster, name).value_or("");
  edge::RetiredKeys retired;
  for (std::string_view rest = text; !rest.empty();) {
    std::string_view line = trim(take_until(rest, '\n'));
    if (!take_prefix(line, kRetiredMark)) continue;
    const auto seconds = parse_number<std::uint32_t>(take_until(line, ' '));
    if (seconds && edge::JwsKey::is_public_line(line))
      retired.emplace_back(line, WallTime(std::chrono::seconds(*seconds)));
  }
  return retired;
}

std::string retired_key_lines(const edge::RetiredKeys& keys) {
  std::string lines;
  for (const auto& [key, at] : keys)
    lines += fmt::format("{}{} {}\n", kRetiredMark, at.time_since_epoch() / 1s, key);
  return lines;
}

Result<std::string> read_secret(const Cluster& cluster, std::string_view name) {
  return read_keys(cluster, name).map([](const std::vector<std::string>& keys) { return keys.front(); });
}

std::string make_secret() {
  std::array<unsigned char, 32> bytes{};
  if (RAND_bytes(bytes.data(), bytes.size()) != 1)
    throw std::runtime_error("the system has no random numbers");
  return to_hex({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

}  // namespace tidewave::config
