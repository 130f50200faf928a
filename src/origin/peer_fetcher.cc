#include "origin/peer_fetcher.h"

#include "base/codec.h"

namespace tidewave::origin {
namespace {

constexpr Duration kUrgentHedge = 150ms;
constexpr Duration kRepairHedge = 1s;

}  // namespace

void PeerFetcher::fetch(const Digest& digest, bool urgent, Found found) {
  const auto [at, is_new] = fetches_.try_emplace(digest, Fetch{.urgent = urgent, .order = sources(digest)});
  Fetch& fetch = at->second;
  fetch.waiters.push_back(std::move(found));
  if (!is_new) return;
  fetch.hedge = scheduler_.after(urgent ? kUrgentHedge : kRepairHedge, [this, digest] { ask_next(digest); });
  ask_next(digest);
}

void PeerFetcher::fetch_batch(const std::vector<Digest>& digests, std::function<void(Bodies)> done) {
  const auto pending = batches_.emplace(batches_.end());
  const auto take = [this, pending, digests, done = std::move(done)](const Result<http::Response>& reply) {
    const Handle finished = std::move(*pending);
    batches_.erase(pending);
    const auto decode = [](const Bytes& body) { return codec::decode<std::vector<Bytes>>(body.view()); };
    const auto parts = http::body_of(reply).and_then(decode).value_or(std::vector<Bytes>());
    Bodies bodies(digests.size());
    for (std::size_t at = 0; at < std::min(parts.size(), digests.size()); ++at)
      bodies[at] = VerifiedBody::check(parts[at], digests[at]);
    done(std::move(bodies));
  };
  Call call{.method = http::Method::kPost,
            .target = std::string(kBatchPath),
            .body = Bytes(codec::encode(digests))};
  *pending = transport_.send(peers_.member(sources(digests.front())[0]).address, std::move(call), take);
}

std::array<std::size_t, 2> PeerFetcher::sources(const Digest& digest) const {
  auto [first, second] = peers_.others();
  if (digest.prefix() % 2 == 1) std::swap(first, second);
  if (!peers_.contact(first)) std::swap(first, second);
  return {first, second};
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
  const auto bytes = http::body_of(reply);
  const auto body = bytes ? VerifiedBody::check(*bytes, digest) : std::nullopt;
  Fetch& fetch = fetches_.at(digest);
  if (!body && ++fetch.failures < fetch.order.size()) return ask_next(digest);
  const auto finished = fetches_.extract(digest);
  for (const Found& waiter : finished.mapped().waiters) waiter(body);
}

}  // namespace tidewave::origin
