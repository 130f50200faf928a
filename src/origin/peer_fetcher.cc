#include "origin/peer_fetcher.h"

#include "cache/refresh.h"

namespace tidewave::origin {
namespace {

constexpr Duration kUrgentHedge = 150ms;
constexpr Duration kRepairHedge = 1s;

}  // namespace

void PeerFetcher::fetch(const Digest& digest, bool urgent, Found found) {
  const auto [at, is_new] = fetches_.try_emplace(digest, Fetch{.urgent = urgent, .order = peers_.others()});
  Fetch& fetch = at->second;
  fetch.waiters.push_back(std::move(found));
  if (!is_new) return;
  auto& [first, second] = fetch.order;
  if (digest.prefix() % 2 == 1) std::swap(first, second);
  if (!peers_.contact(first)) std::swap(first, second);
  fetch.hedge = scheduler_.after(urgent ? kUrgentHedge : kRepairHedge, [this, digest] { ask_next(digest); });
  ask_next(digest);
}

void PeerFetcher::ask_next(const Digest& digest) {
  Fetch& fetch = fetches_.at(digest);
  if (fetch.calls.size() == fetch.order.size()) return;
  Call call{.target = fmt::format("{}{}{}", kCopyPath, digest.hex(), fetch.urgent ? "?urgent" : "")};
  const Address& peer = peers_.member(fetch.order.at(fetch.calls.size())).address;
  fetch.calls.push_back(
      transport_.send(peer, std::move(call),
                      [this, digest](const Result<http::Response>& reply) { answered(digest, reply); }));
}

void PeerFetcher::answered(const Digest& digest, const Result<http::Response>& reply) {
  const auto bytes = cache::body_of(reply);
  const auto body = bytes ? VerifiedBody::check(*bytes, digest) : std::nullopt;
  Fetch& fetch = fetches_.at(digest);
  if (!body && ++fetch.failures < fetch.order.size()) return ask_next(digest);
  const auto finished = fetches_.extract(digest);
  for (const Found& waiter : finished.mapped().waiters) waiter(body);
}

}  // namespace tidewave::origin
