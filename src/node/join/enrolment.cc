#include "node/join/enrolment.h"

#include <fmt/ranges.h>

#include <thread>

#include "base/codec.h"
#include "base/text.h"
#include "config/check.h"
#include "config/editions.h"
#include "config/files.h"
#include "config/folder.h"
#include "config/machine_tls.h"
#include "config/node_keys.h"
#include "net/client/transport.h"
#include "net/io/loop.h"
#include "node/join/joined_folder.h"

namespace tidewave::node {
namespace {

namespace fs = std::filesystem;

// Has a line with the checksum of each token from which the folder has had keys.
constexpr std::string_view kEnrolledFile = "enrolled";
constexpr std::string_view kEnrolmentMessage = "tidewave: this node asks for its files";
constexpr Duration kEnrolmentLimit = 60s;
constexpr Duration kEnrolmentTimeout = 3s;

Result<std::string> choose_node(Role role, const config::JoinToken& token, const std::string& name) {
  if (token.role != to_string(role))
    return fail("this token is for `tidewave {}` on {}", token.role, token.host);
  if (name.empty() && token.nodes.size() == 1) return token.nodes.front();
  if (std::ranges::count(token.nodes, name) > 0) return name;
  return fail("give --name with one of this token's nodes: {}", fmt::join(token.nodes, ", "));
}

std::string lines_of_both(std::string_view first, std::string_view second) {
  std::string all;
  for (std::string_view rest : {first, second}) {
    while (!rest.empty()) {
      const std::string line = fmt::format("{}\n", trim(take_until(rest, '\n')));
      if (line != "\n" && all.find(line) == std::string::npos) all += line;
    }
  }
  return all;
}

// A token that was used before only adds what is missing, so that it brings back no keys that were replaced.
Result<> write_host_keys(const config::Cluster& folder, const config::JoinToken& token) {
  const std::string checksum = Digest::of(token.text()).hex() + "\n";
  std::string used = config::read_file(folder.resolve(kEnrolledFile)).value_or("");
  const bool is_new = used.find(checksum) == std::string::npos;
  if (is_new) used += checksum;
  std::error_code error;
  if (is_new && folder_host(folder).value_or(exists(folder.file, error) ? "" : token.host) != token.host) {
    return fail("{} has other files of a cluster, which would be overwritten; choose another --dir",
                folder.file.parent_path().string());
  }
  // The old keys may not have opened its parcel.
  if (is_new || !config::load(folder.file).and_then(config::check_secrets))
    config::forget_edition(folder.file);
  const std::string host = token.host + "\n";
  std::vector<config::NewFile> files{{folder.resolve(config::kHostFile), host}};
  std::string node_keys;  // The host may have nodes that are newer than the token.
  for (const auto& [name, content] : token.host_files) {
    if (name == config::secret::kNodeKeys) {
      const std::string held = text_of_secret(folder, name).value_or("");
      node_keys = is_new ? lines_of_both(content, held) : lines_of_both(held, content);
      files.push_back({secret_path(folder, name), node_keys, config::Access::kOwner});
    } else if (is_new || !exists(secret_path(folder, name), error)) {
      files.push_back({secret_path(folder, name), content, config::Access::kOwner});
    }
  }
  files.push_back({folder.resolve(kEnrolledFile), used});
  return write_files(files);
}

// Whether the node could start on what its folder has.
Result<> has_own_files(const config::Cluster& folder, const std::string& name) {
  return config::load(folder.file).and_then([&](const config::Cluster& cluster) {
    return cluster.find(name)
        .and_then([&](const config::NodeConfig* self) { return read_node_secret(cluster, *self); })
        .map([](const std::string&) {});
  });
}

// Any key of the host will do.
Result<std::string> proof_of_host(const config::Cluster& folder) {
  return read_secret(folder, config::secret::kNodeKeys).map([](std::string_view line) {
    return enrolment_proof(take_until(line, ' '));
  });
}

}  // namespace

std::string enrolment_proof(std::string_view secret) {
  return fmt::format("{}.{}", config::PublicKey::of(secret).hex(), config::sign(kEnrolmentMessage, secret));
}

http::Response answer_enrolment(const http::Request& request, const config::Cluster& cluster,
                                const timeline::Membership& membership) {
  std::string_view proof = bearer_token(request);
  const auto key = config::PublicKey::from_hex(take_until(proof, '.'));
  if (!key || std::ranges::count(cluster.nodes, key, &config::NodeConfig::public_key) == 0 ||
      !key->verifies(kEnrolmentMessage, proof))
    return http::text_response(
        403, "cluster.toml does not list this token's key; `tidewave invite` makes another");
  if (!membership.editions.last)
    return http::text_response(503, "the origins have no cluster.toml to give: run `tidewave apply`");
  return {.body = Bytes(codec::encode(*membership.editions.last))};
}

Result<Enrolled> enrol(Role role, const JoinOptions& options, const config::JoinToken& token,
                       std::string name) {
  const auto chosen = choose_node(role, token, name);
  if (!chosen) return fail(chosen.error());
  const bool has_tls = token.host_files.contains(std::string(config::secret::kMachineCertificate));
  const auto parents = read_join_urls(options.urls, has_tls);
  if (!parents) return fail(parents.error());
  const auto admin_key = config::PublicKey::from_hex(token.admin_key).value_or(config::PublicKey());
  const fs::path dir = options.dir.empty() ? fs::path("tidewave-" + token.host) : options.dir;
  const config::Cluster folder{.file = fs::absolute(dir / "cluster.toml")};
  const auto proof = write_host_keys(folder, token).and_then([&] { return proof_of_host(folder); });
  if (!proof) return fail(proof.error());
  const auto tls = has_tls ? net::TlsClient::load(machine_tls_files(folder)) : nullptr;
  if (!tls) return fail(tls.error());

  net::Loop loop;
  net::PooledTransport transport(loop, "", {.tls = tls->get()});
  std::size_t refusals = 0;
  const auto fetch_from = [&](const Address& parent) {
    std::optional<Result<http::Response>> reply;
    const Handle call = transport.send(
        parent, {.target = kEnrolPath, .headers = bearer_header(*proof), .timeout = kEnrolmentTimeout},
        [&](Result<http::Response> given) { reply = std::move(given); });
    loop.run_until([&] { return reply.has_value(); }, kEnrolmentLimit);
    const Result<http::Response> answer = reply.value_or(fail("no answer in time"));
    if (answer ? answer->status / 100 == 4 : answer.error().message.find("certificate") != std::string::npos)
      ++refusals;
    return http::body_of(answer)
        .and_then([](const Bytes& body) { return codec::decode<timeline::Edition>(body.view()); })
        .and_then([&](const timeline::Edition& edition) -> Result<> {
          if (!config::is_signed_by(edition, admin_key)) return fail("the operator has not signed its files");
          return config::install_edition(folder.file, edition);
        })
        .and_then([&] { return has_own_files(folder, *chosen); })
        .map_error(
            [&](const Error& error) { return Error{config::to_string(parent) + ": " + error.message}; });
  };

  // One parent may lag behind a new token.
  constexpr std::size_t kRefusingRounds = 3;
  const Instant deadline = loop.now() + kEnrolmentLimit;
  for (;; std::this_thread::sleep_for(1s)) {
    Result<> fetched;
    for (const Address& parent : *parents) {
      fetched = fetch_from(parent);
      if (fetched) break;
    }
    if (fetched || has_own_files(folder, *chosen)) return Enrolled{folder.file, *chosen};
    if (refusals >= kRefusingRounds * parents->size() || loop.now() >= deadline)
      return fail("cannot join: {}", fetched.error().message);
    fmt::print(stderr, "tidewave: cannot join yet: {}\n", fetched.error().message);
  }
}

}  // namespace tidewave::node
