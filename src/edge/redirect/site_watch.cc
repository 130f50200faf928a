#include "edge/redirect/site_watch.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/url/parse.hpp>

#include "edge/auth/signer.h"
#include "edge/serve/replies.h"
#include "edge/serve/route.h"

namespace tidewave::edge {
namespace {

constexpr std::size_t kMostPeers = 15;
constexpr Duration kAskingPeriod = 1s;
constexpr Duration kAnswerLife = 2500ms;
constexpr Duration kPublicTimeout = 1500ms;  // Enough for TCP and TLS across the world.

constexpr std::string_view kPurpose = "standing";
constexpr std::string_view kQuestion = "question";
constexpr std::string_view kSteady = "steady";

// The question is added to the target that `call` has.
Handle send_question(Scheduler& loop, Transport& transport, const Address& edge,
                     std::span<const std::string> keys, Call call,
                     std::function<void(std::optional<bool>)> done) {
  const std::string nonce = fmt::format("{:016x}", loop.random());
  const Signer signer(keys, kPurpose);
  call.target +=
      fmt::format("{}?nonce={}&signature={}", kSiteHealthPath, nonce, signer.sign(kQuestion, nonce));
  call.max_reply_size = 1024;
  return transport.send(edge, std::move(call),
                        [signer, nonce, done = std::move(done)](const Result<http::Response>& reply) {
                          if (!reply || reply->status != 200) return done(std::nullopt);
                          done(signer.verifies(kSteady, nonce, reply->body.view()));
                        });
}

}  // namespace

void Freshness::add(Instant began, Instant received) {
  received_at_ = received;
  newest_began_ = std::max(began, newest_began_.value_or(began));
}

void Freshness::update(Instant now) {
  const bool fresh = newest_began_ && now - *newest_began_ <= kFreshWithin;
  if (!since_ || fresh != fresh_) since_ = now;
  fresh_ = fresh;
}

void SiteWatch::reconfigure(const Fleet& fleet, std::string_view name, std::string_view site,
                            std::vector<std::string> keys) {
  keys_ = std::move(keys);
  std::vector<const Member*> others;
  for (const Member& edge : fleet.edges) {
    if (edge.site == site && edge.name != name) others.push_back(&edge);
  }
  edges_in_site_ = others.size() + 1;
  std::vector<Peer> sample(std::min(others.size(), kMostPeers));
  for (std::size_t i = 0; i < sample.size(); ++i) {
    sample[i].address = others[i * others.size() / sample.size()]->address;
    const auto known = std::ranges::find(peers_, sample[i].address, &Peer::address);
    if (known == peers_.end()) continue;
    sample[i].answered_at = known->answered_at;
    sample[i].is_steady = known->is_steady;
  }
  peers_ = std::move(sample);
  asked_at_.reset();
}

CloseReason SiteWatch::update(CloseReason reason, bool hears_parent) {
  if (reason == CloseReason::kNone || peers_.empty()) {
    asking_since_.reset();
    return CloseReason::kNone;
  }
  const Instant now = loop_.now();
  if (!asked_at_ || now - *asked_at_ >= kAskingPeriod) {
    // A pause of this process is not the others' silence.
    if (!asking_since_ || now - asked_at_.value_or(now) > kAnswerLife) asking_since_ = now;
    asked_at_ = now;
    for (Peer& peer : peers_) ask(peer);
  }
  std::size_t answering = 0;
  std::size_t steady = 0;
  for (const Peer& peer : peers_) {
    if (now > peer.answered_at + kAnswerLife) continue;
    ++answering;
    steady += peer.is_steady ? 1 : 0;
  }
  if (reason == CloseReason::kDrained) return steady > 0 ? reason : CloseReason::kNone;
  const bool all_had_time = now - asking_since_.value_or(now) >= kAskingPeriod;
  const bool is_isolated = all_had_time && answering == 0 && !hears_parent;
  return is_isolated || 2 * steady > (all_had_time ? answering : peers_.size()) ? reason : CloseReason::kNone;
}

void SiteWatch::ask(Peer& peer) {
  peer.call = ask_if_steady(loop_, transport_, peer.address, keys_, Call().timeout,
                            [this, &peer](std::optional<bool> steady) {
                              peer.answered_at = steady ? loop_.now() : Instant::min();
                              peer.is_steady = steady.value_or(false);
                            });
}

Handle ask_if_steady(Scheduler& loop, Transport& transport, const Address& edge,
                     std::span<const std::string> keys, Duration timeout,
                     std::function<void(std::optional<bool>)> done) {
  return send_question(loop, transport, edge, keys, {.timeout = timeout}, std::move(done));
}

Handle ask_if_steady(Scheduler& loop, PublicNetwork network, std::string_view url,
                     std::span<const std::string> keys, std::function<void(std::optional<bool>)> done) {
  const auto parsed = boost::urls::parse_absolute_uri(url);
  if (!parsed) return loop.after(0s, [done = std::move(done)] { done(std::nullopt); });
  const bool secure = overload::is_https(url);
  const std::uint16_t usual_port = secure ? 443 : 80;
  return send_question(loop, secure ? network.https : network.http,
                       {parsed->host_address(), parsed->has_port() ? parsed->port_number() : usual_port},
                       keys,
                       {.target = std::string(parsed->encoded_path()),
                        .headers = "Connection: close\r\n",
                        .timeout = kPublicTimeout},
                       std::move(done));
}

std::string url_of(const Address& edge) {
  const bool is_ipv6 = edge.host.find(':') != std::string::npos;
  return fmt::format("http://{}:{}", is_ipv6 ? "[" + edge.host + "]" : edge.host, edge.port);
}

std::string url_of(const overload::Destination& to) {
  if (to.edge == nullptr) return to.site->settings.url;
  return to.edge->url.empty() ? url_of(Address{to.edge->host, to.edge->port}) : to.edge->url;
}

http::Response site_health_reply(const http::Request& request, std::span<const std::string> keys,
                                 bool steady) {
  const Signer signer(keys, kPurpose);
  const std::string_view nonce = request.query("nonce").value_or("");
  if (!signer.verifies(kQuestion, nonce, request.query("signature").value_or(""))) {
    return error_reply(403, "only the cluster's edges may ask this");
  }
  return private_reply("text/plain", steady ? signer.sign(kSteady, nonce) : "", false);
}

}  // namespace tidewave::edge
