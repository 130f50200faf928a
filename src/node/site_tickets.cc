#include "node/site_tickets.h"

#include <algorithm>

#include "base/codec.h"
#include "base/settings.h"
#include "cache/ranking.h"

namespace tidewave::node {
namespace {

constexpr std::string_view kPath = "/ticket-keys";
constexpr std::size_t kSources = 2;
constexpr Duration kPollPeriod = 30s;
constexpr Range<Duration> kRetries{100ms, 5s};
// By then the site's other edges have the key too.
constexpr Duration kUseAfter = 2 * kPollPeriod;

// Sent as it is: add fields only at the end.
struct Offer {
  struct Key {
    Digest value;
    Duration age{};
  };
  std::vector<Key> keys;  // Newest first.
};

}  // namespace

void TicketKeySource::handle(const http::Request& request, http::Responder responder) {
  if (request.path() != kPath) return shield_.handle(request, std::move(responder));
  const std::string_view site = request.query("site").value_or("");
  if (!request.is_from(Role::kEdge) || !request.caller->speaks_for(site))
    return responder.send(http::text_response(401, "only an edge of that site may have its ticket keys"));

  const Instant now = scheduler_.now();
  Offer offer;
  for (const auto& [secret, made] : secrets_.at(now))
    offer.keys.push_back({Digest::of(fmt::format("{} {}", site, secret.hex())), now - made});
  responder.send({.body = Bytes(codec::encode(offer))});
}

TicketKeyFollower::TicketKeyFollower(Scheduler& scheduler, Transport& transport, const Fleet& fleet,
                                     std::string site, net::TicketKeys& keys)
    : scheduler_(scheduler), transport_(transport), site_(std::move(site)), keys_(keys) {
  reconfigure(fleet);
}

void TicketKeyFollower::reconfigure(const Fleet& fleet) {
  const cache::Ranking ranking(fleet.shields);
  std::list<Source> earlier = std::exchange(sources_, {});
  for (const Member* shield : ranking.order(cache::hash_name(site_))) {
    if (sources_.size() == kSources) break;
    const auto kept = std::ranges::find(earlier, shield->address, &Source::address);
    if (kept != earlier.end())
      sources_.splice(sources_.end(), earlier, kept);
    else
      ask(sources_.emplace_back(Source{shield->address}));
  }
}

void TicketKeyFollower::ask(Source& source) {
  source.next = transport_.send(source.address,
                                {.target = fmt::format("{}?site={}", kPath, site_), .max_reply_size = 4096},
                                [this, &source](const auto& response) { hear(source, response); });
}

void TicketKeyFollower::hear(Source& source, const Result<http::Response>& response) {
  const auto offer =
      http::body_of(response).and_then([](const Bytes& body) { return codec::decode<Offer>(body.view()); });
  const Instant now = scheduler_.now();
  constexpr Duration kLife = net::RotatingSecrets::kLife;
  std::erase_if(known_, [&](const auto& key) { return key.second.until < now; });
  source.keys.clear();
  for (const auto& [value, age] : offer.value_or(Offer{}).keys) {
    source.keys.push_back(value);
    known_.try_emplace(value, Known{now, now + kLife - std::clamp<Duration>(age, 0s, kLife)});
  }
  std::vector<Digest> accepted;
  accepted.reserve(known_.size());
  for (const auto& [value, known] : known_) accepted.push_back(value);
  keys_.share(choose(), std::move(accepted));

  source.retry_after = offer ? 0s : std::clamp(2 * source.retry_after, kRetries.least, kRetries.most);
  const Duration longest = offer ? kPollPeriod : source.retry_after;
  const Duration wait = longest - Duration(scheduler_.random() % (longest.count() / 4));
  source.next = scheduler_.after(wait, [this, &source] { ask(source); });
}

std::optional<Digest> TicketKeyFollower::choose() const {
  std::optional<Digest> best_of_the_new;
  for (const Source& source : sources_) {
    for (const Digest& key : source.keys) {
      const auto known = known_.find(key);
      if (known != known_.end() && scheduler_.now() - known->second.since >= kUseAfter) return key;
      if (!best_of_the_new) best_of_the_new = key;
    }
  }
  return best_of_the_new;
}

}  // namespace tidewave::node
