#include "node/former_ports.h"

#include <algorithm>

namespace tidewave::node {
namespace {

struct Attempt : Pending {
  Handle call;
};

}  // namespace

void FormerPorts::adopt(const config::Cluster& cluster) {
  const auto known = std::exchange(known_, {});
  const auto former = std::exchange(former_, {});
  for (const config::NodeConfig& node : cluster.nodes) {
    if (faces_viewers(node.role)) continue;
    const Known& now = known_[node.name] = {node.address(), node.public_key};
    const auto before = known.find(node.name);
    // With another key or host it is another node, and the old one must get no more calls.
    if (before == known.end() || before->second.key != now.key ||
        before->second.address.host != now.address.host)
      continue;
    const auto unproved = former.find(before->second.address);
    former_[now.address] = unproved == former.end() ? before->second.address : unproved->second;
  }
  std::erase_if(former_, [&](const auto& move) {
    return std::ranges::any_of(known_, [&](const auto& node) { return node.second.address == move.second; });
  });
}

Handle FormerPorts::send(const Address& to, Call call, Done done) {
  if (!former_.contains(to)) return transport_.send(to, std::move(call), std::move(done));
  auto attempt = std::make_unique<Attempt>();
  Call first = call;
  if (call.on_open) {
    first.on_open = [this, to, on_open = call.on_open](Call::Writer writer) {
      former_.erase(to);
      on_open(std::move(writer));
    };
  }
  attempt->call = transport_.send(to, std::move(first),
                                  [this, &attempt = *attempt, to, call, done](Result<http::Response> reply) {
                                    if (reply) former_.erase(to);
                                    const auto former = former_.find(to);
                                    if (former == former_.end()) return done(std::move(reply));
                                    attempt.call = transport_.send(former->second, call, done);
                                  });
  return attempt;
}

}  // namespace tidewave::node
