#include "node/credentials.h"

#include <algorithm>
#include <array>

#include "base/level.h"
#include "base/text.h"
#include "config/node_keys.h"

namespace tidewave::node {
namespace {

using config::NodeConfig;

constexpr std::string_view kHeader = "Tidewave-Caller";  // The caller's name, a space and its token.

constexpr std::string_view kLevelHeader = "Tidewave-Level";

bool calls(const NodeConfig& from, const NodeConfig& to) {
  switch (to.role) {
    case Role::kOrigin:
      return from.role == Role::kOrigin || from.role == Role::kShield;
    case Role::kShield:
      return from.role != Role::kOrigin;
    case Role::kEdge:
      return from.role == Role::kEdge && from.site == to.site;
    case Role::kRouter:
      break;
  }
  return false;
}

// A program signs for the older of its two levels, so a node needs no timeline to be let in.
Level signed_level() {
  return oldest_level_beside(kLevel);
}

// Whether a program that signs for `level` has one in common with this one.
bool is_neighbouring(Level level) {
  return level >= oldest_level_beside(signed_level()) && level <= kLevel;
}

std::optional<Level> claimed_level(const http::Request& request) {
  const auto level = parse_number<Level>(request.header(kLevelHeader));
  return level && is_neighbouring(*level) ? level : std::nullopt;
}

std::string message_for(const config::PublicKey& receiver, Level level) {
  return fmt::format("tidewave level {} call to {}", level, receiver.hex());
}

// No such signature can pass for a call's token.
std::string statement_of(std::string_view message, Level level) {
  return fmt::format("tidewave level {} says {}", level, message);
}

bool is_statement_by(const config::PublicKey& key, std::string_view message, std::string_view signature) {
  return std::ranges::any_of(
      std::array{signed_level(), signed_level() + 1, signed_level() - 1}, [&](Level level) {
        return is_neighbouring(level) && key.verifies(statement_of(message, level), signature);
      });
}

}  // namespace

Result<Credentials> Credentials::read(const config::Cluster& cluster, const NodeConfig& self,
                                      const Credentials& earlier) {
  return read_node_secret(cluster, self).map([&](std::string secret) {
    return make(cluster, self, std::move(secret), earlier);
  });
}

Credentials Credentials::for_fleet(const config::Cluster& cluster, const NodeConfig& self) const {
  return make(cluster, self, secret_, *this);
}

Credentials Credentials::make(const config::Cluster& cluster, const NodeConfig& self, std::string secret,
                              const Credentials& earlier) {
  Credentials made;
  made.name_ = self.name;
  made.key_ = self.public_key;
  made.secret_ = std::move(secret);
  for (const NodeConfig& node : cluster.nodes) {
    if (calls(node, self)) made.add_peer(node, earlier);
    if (!calls(self, node)) continue;
    if (!calls(node, self) && node.public_key)
      made.parents_.emplace(node.name, Peer{{node.name, node.role, node.site}, *node.public_key});
    made.add_receiver(node.address(), node, earlier);
    if (node.role == Role::kEdge && node.peer_port != 0)
      made.add_receiver({node.host, node.peer_port}, node, earlier);
  }
  return made;
}

void Credentials::add_peer(const NodeConfig& node, const Credentials& earlier) {
  if (!node.public_key) return;
  Peer peer{{node.name, node.role, node.site}, *node.public_key};
  const auto known = earlier.peers_.find(node.name);
  if (known != earlier.peers_.end() && known->second.key == peer.key && earlier.key_ == key_)
    peer.token = known->second.token;
  peers_.emplace(node.name, std::move(peer));
}

void Credentials::add_receiver(const Address& address, const NodeConfig& node, const Credentials& earlier) {
  const auto known = earlier.receivers_.find(address);
  const bool same =
      known != earlier.receivers_.end() && known->second.key == node.public_key && earlier.key_ == key_;
  receivers_.emplace(address, same ? known->second : Receiver{node.public_key, node.joined_cell.has_value()});
}

bool Credentials::is_joined_edge(const Address& address) const {
  const auto found = receivers_.find(address);
  return found != receivers_.end() && found->second.has_joined;
}

std::string Credentials::headers_for(const Address& to) {
  const auto found = receivers_.find(to);
  if (found == receivers_.end()) return "";
  auto& [key, has_joined, header] = found->second;
  if (header.empty() && key && key_)
    header =
        fmt::format("{}: {} {}\r\n{}: {}\r\n", kHeader, name_,
                    config::sign(message_for(*key, signed_level()), secret_), kLevelHeader, signed_level());
  return header;
}

const Caller* Credentials::identify(const http::Request& request) {
  std::string_view token = request.header(kHeader);
  if (const auto found = peers_.find(take_until(token, ' ')); found != peers_.end() && key_) {
    Peer& peer = found->second;
    const Digest checksum = Digest::of(token);
    if (peer.token != checksum) {
      const auto level = claimed_level(request);
      if (level && peer.key.verifies(message_for(*key_, *level), token)) peer.token = checksum;
    }
    if (peer.token == checksum) return &peer.caller;
  }
  return nullptr;
}

std::string_view Credentials::claimed_name(const http::Request& request) {
  std::string_view header = request.header(kHeader);
  const std::string_view name = take_until(header, ' ');
  return config::is_plain_name(name) ? name : "";
}

bool Credentials::claims_a_shared_level(const http::Request& request) {
  return claimed_level(request).has_value();
}

std::string Credentials::sign(std::string_view message) const {
  return key_ ? fmt::format("{} {}", name_, config::sign(statement_of(message, signed_level()), secret_))
              : "";
}

std::optional<Caller> Credentials::signer_of(std::string_view message, std::string_view signature) const {
  const std::string_view name = take_until(signature, ' ');
  const auto& nodes = peers_.contains(name) ? peers_ : parents_;
  const auto found = nodes.find(name);
  if (found == nodes.end() || !is_statement_by(found->second.key, message, signature)) return std::nullopt;
  return found->second.caller;
}

std::vector<Address> Credentials::vacated_since(const Credentials& earlier) const {
  std::vector<Address> vacated;
  for (const auto& [address, before] : earlier.receivers_) {
    const auto now = receivers_.find(address);
    if (now == receivers_.end() || (before.key && before.key != now->second.key)) vacated.push_back(address);
  }
  return vacated;
}

}  // namespace tidewave::node
