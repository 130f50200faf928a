// How this node proves who it is to the nodes that it calls, and recognises those that call it.
//
// A call's token is the caller's signature of the receiver's public key, so it is good at that receiver only.
// It also covers a level: programs with no level in common cannot read each other's
// messages. Each is made or verified once, on first use, and afterwards only compared.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/http.h"
#include "config/cluster.h"

namespace tidewave::node {

class Credentials {
 public:
  // Takes over the tokens of `earlier` that still hold, so that a reload costs no signatures.
  static Result<Credentials> read(const config::Cluster& cluster, const config::NodeConfig& self,
                                  const Credentials& earlier);
  // With the same key, for another list of nodes.
  Credentials for_fleet(const config::Cluster& cluster, const config::NodeConfig& self) const;

  bool is_joined_edge(const Address& address) const;
  // The header lines for a call to `to`.
  std::string headers_for(const Address& to);
  // Null unless a listed node that may call this one made the request.
  const Caller* identify(const http::Request& request);
  // Who the request says it is from. Empty if that is not a node's name.
  static std::string_view claimed_name(const http::Request& request);
  static bool claims_a_shared_level(const http::Request& request);

  // As in Transport.
  std::string sign(std::string_view message) const;
  std::optional<Caller> signer_of(std::string_view message, std::string_view signature) const;

  // The addresses at which `earlier` expected a node that is no longer there.
  std::vector<Address> vacated_since(const Credentials& earlier) const;
  bool knows(std::string_view name) const { return peers_.contains(name); }

 private:
  struct Peer {
    Caller caller;
    config::PublicKey key;
    std::optional<Digest> token;  // Its checksum, once it has been verified.
  };
  struct Receiver {
    std::optional<config::PublicKey> key;
    bool has_joined = false;
    std::string header;  // Once it has been made.
  };

  static Credentials make(const config::Cluster& cluster, const config::NodeConfig& self, std::string secret,
                          const Credentials& earlier);
  void add_peer(const config::NodeConfig& node, const Credentials& earlier);
  void add_receiver(const Address& address, const config::NodeConfig& node, const Credentials& earlier);

  std::string name_;
  std::optional<config::PublicKey> key_;
  std::string secret_;
  std::map<std::string, Peer, std::less<>> peers_;
  std::map<std::string, Peer, std::less<>> parents_;  // Those that it calls, and that do not call it.
  std::map<Address, Receiver> receivers_;
};

}  // namespace tidewave::node
