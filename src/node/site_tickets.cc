#include "node/site_tickets.h"

#include <algorithm>

#include "base/codec.h"
#include "base/settings.h"
#include "cache/topology/cell.h"
#include "cache/topology/ranking.h"

namespace tidewave::node {
namespace {

constexpr std::string_view kPath = "/ticket-keys";
constexpr std::size_t kSources = 2;
constexpr Duration kPollPeriod = 30s;
constexpr Duration kNeighbourPollPeriod = 10s;
constexpr Range<Duration> kRetries{100ms, 5s};
// By then the site's other edges have the key too.
constexpr Duration kUseAfter = 2 * kPollPeriod;
// Many times what two shields make in a key's life.
constexpr std::size_t kMostKeys = 256;
constexpr Duration kLife = net::RotatingSecrets::kLife;

bool is_from_site(const http::Request& request, std::string_view site) {
  return request.is_from(Role::kEdge) && request.caller->speaks_for(site);
}

http::Response refusal() {
  return http::text_response(401, "only an edge of that site may have its ticket keys");
}

}  // namespace

void TicketKeySource::handle(const http::Request& request, http::Responder responder) {
  if (request.path() != kPath) return shield_.handle(request, std::move(responder));
  const std::string_view site = request.query("site").value_or("");
  if (!is_from_site(request, site)) return responder.send(refusal());

  const Instant now = scheduler_.now();
  TicketKeyOffer offer;
  for (const auto& [secret, made] : secrets_.at(now))
    offer.keys.push_back({Digest::of(fmt::format("{} {}", site, secret.hex())), now - made});
  responder.send({.body = Bytes(codec::encode(offer))});
}

TicketKeyFollower::TicketKeyFollower(Scheduler& scheduler, Transport& transport, http::Handler& edge,
                                     const Fleet& fleet, std::string name, std::string site,
                                     net::TicketKeys& keys)
    : scheduler_(scheduler),
      transport_(transport),
      edge_(edge),
      name_(std::move(name)),
      site_(std::move(site)),
      keys_(keys) {
  reconfigure(fleet);
}

void TicketKeyFollower::reconfigure(const Fleet& fleet) {
  cache::Cell cell = cache::Cell::of(fleet, name_);
  cell.candidates.resize(std::min(cell.rank, cell.candidates.size()));
  const bool same_cell = std::exchange(ahead_, cell.candidates) == cell.candidates;

  const cache::Ranking ranking(fleet.shields);
  std::list<Source> earlier = std::exchange(sources_, {});
  for (const Member* shield : ranking.order(cache::hash_name(site_))) {
    if (sources_.size() == kSources) break;
    const auto kept = std::ranges::find(earlier, *shield, &Source::shield);
    const bool is_new = kept == earlier.end();
    if (is_new)
      sources_.push_back({*shield});
    else
      sources_.splice(sources_.end(), earlier, kept);
    if (is_new || !same_cell) ask(sources_.back());
  }
}

void TicketKeyFollower::handle(const http::Request& request, http::Responder responder) {
  if (request.path() != kPath) return edge_.handle(request, std::move(responder));
  if (!is_from_site(request, site_)) return responder.send(refusal());
  const auto source = std::ranges::find_if(
      sources_, [&](const Source& one) { return one.shield.name == request.query("shield"); });
  if (source == sources_.end())
    return responder.send(http::text_response(404, "this edge follows other shields"));

  TicketKeyOffer offer;
  for (const Digest& key : source->keys) {
    if (const auto known = known_.find(key); known != known_.end())
      offer.keys.push_back({key, scheduler_.now() + kLife - known->second.until});
  }
  responder.send({.body = Bytes(codec::encode(offer))});
}

void TicketKeyFollower::ask(Source& source, std::size_t rank, std::size_t lacking) {
  // The shield is down or has yet to answer them, and a call from every edge would not help.
  if (lacking == cache::Cell::kRelays) return adopt(source, {}, kNeighbourPollPeriod);
  const bool direct = rank >= ahead_.size();
  source.next =
      transport_.send(direct ? source.shield.address : ahead_[rank].address,
                      {.target = fmt::format("{}?site={}&shield={}", kPath, site_, source.shield.name),
                       .max_reply_size = 4096},
                      [this, &source, rank, lacking, direct](const Result<http::Response>& response) {
                        const auto offer = http::body_of(response).and_then(
                            [](const Bytes& body) { return codec::decode<TicketKeyOffer>(body.view()); });
                        if (direct) return adopt(source, offer.value_or(TicketKeyOffer{}), kPollPeriod);
                        if (offer && !offer->keys.empty()) return adopt(source, *offer, kNeighbourPollPeriod);
                        ask(source, rank + 1, lacking + (offer ? 1 : 0));
                      });
}

void TicketKeyFollower::adopt(Source& source, const TicketKeyOffer& offer, Duration period) {
  const Instant now = scheduler_.now();
  std::erase_if(known_, [&](const auto& key) { return key.second.until < now; });
  source.keys.clear();
  for (const auto& [value, age] : offer.keys) {
    source.keys.push_back(value);
    known_.try_emplace(value, Known{now, now + kLife - std::clamp<Duration>(age, 0s, kLife)})
        .first->second.heard_at = now;
  }
  while (known_.size() > kMostKeys)
    known_.erase(std::ranges::min_element(known_, {}, [](const auto& key) { return key.second.heard_at; }));
  std::vector<Digest> accepted;
  accepted.reserve(known_.size());
  for (const auto& [value, known] : known_) accepted.push_back(value);
  keys_.share(choose(), std::move(accepted));

  const bool failed = offer.keys.empty();
  source.retry_after = failed ? std::clamp(2 * source.retry_after, kRetries.least, kRetries.most) : 0s;
  const Duration longest = failed ? source.retry_after : period;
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
