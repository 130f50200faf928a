#include "node/join/edition_fetch.h"

#include "base/codec.h"
#include "node/join/enrolment.h"

namespace tidewave::node {
namespace {

constexpr Duration kBetweenProbes = 2s;
constexpr Duration kBetweenFetches = 10s;

}  // namespace

EditionFetch::EditionFetch(Ports ports) : ports_(std::move(ports)) {
  look_after(kBetweenProbes);
}

void EditionFetch::look_after(Duration pause) {
  next_ = ports_.loop.after(pause, [this] { probe(); });
}

// An edition is large, and a whole fleet is unready while its origins are down. So only one that is refused
// asks.
void EditionFetch::probe() {
  if (ports_.is_ready()) return look_after(kBetweenProbes);
  const config::NodeList shields = ports_.in_force.with_role(Role::kShield);
  const Address shield = shields[turn_++ % shields.size()]->address();
  next_ = ports_.shields.send(shield, {.target = "/", .timeout = kBetweenProbes},
                              [this, shield](const Result<http::Response>& reply) {
                                reply && reply->status == 401 ? fetch(shield) : look_after(kBetweenProbes);
                              });
}

void EditionFetch::fetch(const Address& shield) {
  const Call call{.target = kEnrolPath,
                  .headers = bearer_header(enrolment_proof(ports_.secret)),
                  .timeout = kBetweenFetches};
  next_ = ports_.shields.send(shield, call, [this](const Result<http::Response>& reply) {
    auto edition = http::body_of(reply).and_then(
        [](const Bytes& body) { return codec::decode<timeline::Edition>(body.view()); });
    if (edition) ports_.take(std::make_shared<timeline::Edition>(*std::move(edition)));
    look_after(kBetweenFetches);
  });
}

}  // namespace tidewave::node
