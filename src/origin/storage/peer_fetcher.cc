#include "origin/storage/peer_fetcher.h"

#include "base/codec.h"

namespace tidewave::origin {
namespace {

constexpr Duration kUrgentHedge = 150ms;
// Repair asks the other peer too once the first is this far behind a slow pace.
constexpr Duration kRepairHedge = 1s;
constexpr double kSlowPace = 50e3;  // Bytes a second, for each of the fetches that share a link.
// A call ends when no bytes come, or at last.
constexpr Duration kFetchIdleTimeout = 5s;
constexpr Duration kFetchTimeout = 10min;

}  // namespace

void PeerFetcher::fetch(const Digest& digest, bool urgent, Found found) {
  add_waiter(digest, urgent, [found = std::move(found)](const auto& body, bool) { found(body); });
}

void PeerFetcher::add_waiter(const Digest& digest, bool urgent, Sought sought) {
  const auto [at, is_new] =
      fetches_.try_emplace(digest, Fetch{.order = sources(digest), .begun = scheduler_.now()});
  Fetch& fetch = at->second;
  fetch.waiters.push_back(std::move(sought));
  const bool becomes_urgent = urgent && !fetch.urgent;
  if (becomes_urgent) {
    // The peers hold back their replies to the calls that are under way.
    fetch = {.urgent = true, .order = sources(digest), .waiters = std::move(fetch.waiters)};
    hedge_after(digest, kUrgentHedge);
  }
  if (is_new || becomes_urgent) ask_next(digest);
}

void PeerFetcher::hedge_after(const Digest& digest, Duration wait) {
  fetches_.at(digest).hedge = scheduler_.after(wait, [this, digest] { ask_next(digest); });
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
            .target = std::string(kObjectBatchPath),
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
  if (fetch.asked == fetch.order.size()) return;
  const std::size_t turn = fetch.asked++;
  Call call{.target = fmt::format("{}{}{}", kCopyPath, digest.hex(), fetch.urgent ? "?urgent" : ""),
            .timeout = kFetchTimeout,
            .on_progress = [this, digest, turn](std::size_t received) { progressed(digest, turn, received); },
            .expects_object = true};
  fetch.calls.at(turn) = transport_.send(
      peers_.member(fetch.order.at(turn)).address, std::move(call),
      [this, digest, turn](const Result<http::Response>& reply) { answered(digest, turn, reply); });
  progressed(digest, turn, 0);
}

void PeerFetcher::progressed(const Digest& digest, std::size_t turn, std::size_t received) {
  Fetch& fetch = fetches_.at(digest);
  fetch.silences.at(turn) =
      scheduler_.after(kFetchIdleTimeout, [this, digest, turn] { answered(digest, turn, fail("silent")); });
  if (fetch.urgent || fetch.asked == fetch.order.size()) return;
  const Duration earned = from_seconds(static_cast<double>(received) / kSlowPace);
  hedge_after(digest, fetch.begun + kRepairHedge + earned - scheduler_.now());
}

void PeerFetcher::answered(const Digest& digest, std::size_t turn, const Result<http::Response>& reply) {
  const auto bytes = http::body_of(reply);
  const auto body = bytes ? VerifiedBody::check(*bytes, digest) : std::nullopt;
  Fetch& fetch = fetches_.at(digest);
  const std::array ended{std::move(fetch.calls.at(turn)), std::move(fetch.silences.at(turn))};
  if (reply && reply->status == 404) ++fetch.denials;
  if (!body && ++fetch.failures < fetch.order.size()) return ask_next(digest);
  const bool both_lack_it = fetch.denials == fetch.order.size();
  const auto finished = fetches_.extract(digest);
  for (const Sought& waiter : finished.mapped().waiters) waiter(body, both_lack_it);
}

}  // namespace tidewave::origin
