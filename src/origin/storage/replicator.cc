#include "origin/storage/replicator.h"

#include <algorithm>
#include <bit>

#include "base/codec.h"
#include "origin/consensus/messages.h"
#include "origin/storage/copy_request.h"

namespace tidewave::origin {
namespace {

const metrics::CounterDef kCopyBytesSent{"tidewave_origin_copy_bytes_sent_total",
                                         "Bytes of uploads that this origin sent to the others. It hardly "
                                         "rises while `tidewave push` reaches all three."};

constexpr Duration kRetry = 200ms;
constexpr std::size_t kMaxCalls = 256;
// Each waits for Arrivals::kLongestWait, and all must be over before the peer begins to repair.
constexpr int kMostOffers = 4;
// A call that is not full waits this long for each that is under way. So an idle link adds no delay, and one
// with a round trip of 100 ms has about 20 calls under way, and adds 5 ms.
constexpr Duration kGatherPerCall = 250us;
// From a put until peers are told of it. The rest of kOldestCopy is for the way.
constexpr Duration kOldestNews = 200ms;

// For a usual segment this ends before the gateway must reply, so that the packager is told the cause.
Duration time_allowed(std::size_t size) {
  constexpr double kSlowestLink = 4e6;  // Bytes a second.
  return 3s + from_seconds(static_cast<double>(size) / kSlowestLink);
}

}  // namespace

Replicator::Replicator(Scheduler& scheduler, Transport& transport, const Fleet& fleet, std::size_t self,
                       ObjectStore& store, metrics::Registry& registry)
    : scheduler_(scheduler),
      transport_(transport),
      fleet_(fleet),
      self_(self),
      store_(store),
      bytes_sent_(registry.counter(kCopyBytesSent)) {}

void Replicator::replicate(VerifiedBody body, bool has_priority, Done done, const ingest::CopyHints& hints) {
  const Duration allowed = time_allowed(body.bytes().size());
  const Digest digest = body.digest();
  const auto upload = std::make_shared<Upload>(
      Upload{++uploads_, digest, std::move(body), has_priority, scheduler_.now() + allowed, std::move(done)});
  if (!hints.parts.empty()) upload->list_of_parts = Bytes(codec::encode(hints.parts));
  upload->is_sent_to_all = hints.is_sent_to_all;
  upload->may_hold.fill(hints.is_sent_to_all || !hints.parts.empty() || store_.holds(digest) ||
                        store_.writing(digest));
  unfinished_[{digest, upload->number}] = upload;
  upload->timeout =
      scheduler_.after(allowed, [this, weak = std::weak_ptr(upload)] { time_out(weak.lock()); });
  for (std::size_t origin = 0; origin < kOrigins; ++origin) copy_to(origin, upload);
  for (std::size_t peer = 0; peer < kOrigins; ++peer) {
    const auto told = told_[peer].find(digest);
    if (told != told_[peer].end() && scheduler_.now() <= told->second) copied(peer, upload, {});
  }
}

void Replicator::spread_news(const Digest& digest, Instant put_at) {
  const std::bitset<kOrigins> listeners = on_synced();
  for (std::size_t peer = 0; peer < kOrigins; ++peer) {
    if (listeners[peer]) untold_[peer].emplace_back(digest, put_at);
  }
}

std::vector<Digest> Replicator::take_news_for(std::size_t peer) {
  std::vector<Digest> synced;
  for (const auto& [digest, put_at] : std::exchange(untold_[peer], {})) {
    if (scheduler_.now() - put_at <= kOldestNews) synced.push_back(digest);
  }
  return synced;
}

void Replicator::hear_news(std::size_t peer, std::span<const Digest> synced, Instant sent_after) {
  const Instant now = scheduler_.now();
  if (now - swept_at_ > kOldestCopy) {
    swept_at_ = now;
    for (auto& told : told_) std::erase_if(told, [&](const auto& each) { return each.second < now; });
  }
  const Instant until = sent_after - kOldestNews + kOldestCopy;
  if (now > until) return;
  for (const Digest& digest : synced) {
    told_[peer][digest] = until;
    for (auto next = unfinished_.lower_bound({digest, 0});
         next != unfinished_.end() && next->first.first == digest;) {
      const Shared upload = next++->second;
      copied(peer, upload, {});
    }
  }
}

void Replicator::resend(std::size_t peer) {
  for (Queue& queue : queues_[peer]) {
    for (const auto& [number, transfer] : std::exchange(queue.transfers, {})) {
      for (const Shared& upload : transfer.uploads) {
        if (upload->done) copy_to(peer, upload);
      }
    }
    pump(peer, queue);
  }
}

void Replicator::copy_to(std::size_t origin, const Shared& upload) {
  if (!upload->body) return;
  if (origin == self_) {
    return store_.put(*upload->body, lane_of_upload(upload->has_priority),
                      [this, upload, put_at = scheduler_.now()](const Result<>& result) {
                        if (result) spread_news(upload->digest, put_at);
                        copied(self_, upload, result);
                      });
  }
  Queue& queue = queues_[origin][(upload->has_priority ? 1 : 0) + (upload->is_expected_by(origin) ? 2 : 0)];
  queue.waiting_bytes += queue.waiting.emplace_back(upload, upload->bytes_for(origin).size()).second;
  pump(origin, queue);
}

void Replicator::pump(std::size_t peer, Queue& queue) {
  const auto fills_a_call = [&] {
    return queue.waiting.size() >= kBatchObjects || queue.waiting_bytes >= kBatchBytes;
  };
  while (queue.transfers.size() < kMaxCalls && fills_a_call()) send(peer, queue);
  if (queue.waiting.empty() || queue.transfers.size() == kMaxCalls) return queue.gathering.reset();
  if (queue.gathering) return;
  queue.gathering = scheduler_.after(kGatherPerCall * std::ssize(queue.transfers), [this, peer, &queue] {
    const Handle ended = std::move(queue.gathering);
    send(peer, queue);
    pump(peer, queue);
  });
}

// A large object goes alone, which saves copying it.
void Replicator::send(std::size_t peer, Queue& queue) {
  Transfer transfer;
  std::vector<ObjectCopy> copies;
  std::size_t size = 0;
  Duration time_left{};
  for (; !queue.waiting.empty() && copies.size() < kBatchObjects; queue.waiting.pop_front()) {
    const auto& [upload, added] = queue.waiting.front();
    if (!copies.empty() && size + added > kBatchBytes) break;
    queue.waiting_bytes -= added;
    const Duration left = upload->deadline - scheduler_.now();
    if (left <= 0s || !upload->body) continue;  // Repair makes this copy.
    const Bytes bytes = upload->bytes_for(peer);
    time_left = std::max(time_left, left);
    size += bytes.size();
    copies.push_back({upload->body->digest(), bytes, upload->may_hold[peer] && !bytes.empty()});
    transfer.uploads.push_back(upload);
    upload->carried_by[peer] = {&queue, transfer.uploads.front()->number};
  }
  if (copies.empty()) return;

  transfer.has_bytes = size > 0;
  const Upload& first = *transfer.uploads.front();
  Call call = copy_request(copies, {first.has_priority, first.is_expected_by(peer)});
  bytes_sent_.Increment(static_cast<double>(size));
  call.timeout = time_left;
  const auto on_reply = [this, peer, &queue, key = first.number](const Result<http::Response>& reply) {
    const auto finished = queue.transfers.extract(key);
    answered(peer, finished.mapped(), reply);
    pump(peer, queue);
  };
  transfer.call = transport_.send(fleet_.origins[peer].address, std::move(call), on_reply);
  queue.transfers.emplace(first.number, std::move(transfer));
}

void Replicator::answered(std::size_t peer, const Transfer& transfer, const Result<http::Response>& reply) {
  const Result<Bytes> outcomes = http::body_of(reply).and_then([&](const Bytes& body) -> Result<Bytes> {
    if (body.size() == transfer.uploads.size()) return body;
    return fail("its reply is not about the objects that it was sent");
  });
  for (std::size_t nth = 0; nth < transfer.uploads.size(); ++nth) {
    const Shared& upload = transfer.uploads[nth];
    if (outcomes && outcomes->view()[nth] != kCopyStored) {
      hear_of_lack(peer, upload);
    } else {
      upload->may_hold[peer] = false;
      copied(peer, upload, outcomes.map([](const Bytes&) {}));
    }
  }
}

// A peer that lacks only the third copy of what the other two were sent is probably just late, and the bytes
// from both would treble its load. So it is asked again, and the origin after it is the first to give up.
void Replicator::hear_of_lack(std::size_t peer, const Shared& upload) {
  const bool is_late = upload->is_expected_by(peer) && !upload->done && !upload->has_sent_bytes;
  const int most_offers = kMostOffers + ((peer + 1) % kOrigins == self_ ? 0 : 1);
  if (!is_late || ++upload->offers_missed == most_offers) {
    upload->may_hold[peer] = false;
    upload->has_sent_bytes = true;
  }
  copy_to(peer, upload);
}

void Replicator::copied(std::size_t origin, const Shared& upload, const Result<>& result) {
  if (!upload->done) return;
  if (!result) {
    upload->troubles[origin] = result.error().message;
    upload->retries[origin] = scheduler_.after(
        kRetry, [this, origin, weak = std::weak_ptr(upload)] { copy_to(origin, weak.lock()); });
    return;
  }
  upload->holders |= 1U << origin;
  if (static_cast<std::size_t>(std::popcount(upload->holders)) >= kQuorum) finish(*upload, upload->holders);
}

void Replicator::time_out(const Shared& upload) {
  std::string causes;
  for (std::size_t origin = 0; origin < kOrigins; ++origin) {
    if ((upload->holders >> origin & 1U) != 0) continue;
    const std::string& trouble = upload->troubles[origin];
    causes += fmt::format("; {}: {}", fleet_.origins[origin].name, trouble.empty() ? "no answer" : trouble);
  }
  finish(*upload, fail("no two origins could store the upload{}", causes));
}

void Replicator::finish(Upload& upload, Result<std::uint8_t> result) {
  scheduler_.post([done = std::exchange(upload.done, nullptr), result = std::move(result)] { done(result); });
  upload.timeout.reset();
  upload.retries = {};
  bound_third_copy(upload);
  unfinished_.erase({upload.digest, upload.number});
}

// The newest gives way, so that a slow peer still gets the copies that it has begun to receive.
void Replicator::bound_third_copy(Upload& upload) {
  const std::size_t size = upload.body.value().bytes().size();
  if (third_copies_.bytes() + size <= store_.write_limit() / 4) {
    upload.charge = third_copies_.charge(size);
  } else {
    upload.body.reset();
  }
  // A call has the bytes too. It ends once no upload waits for it.
  for (std::size_t peer = 0; peer < kOrigins; ++peer) {
    const auto [queue, key] = upload.carried_by[peer];
    if (queue == nullptr || !queue->transfers.contains(key)) continue;
    const auto& [uploads, has_bytes, call] = queue->transfers.at(key);
    if (!has_bytes || std::ranges::any_of(uploads, [](const Shared& one) { return one->done != nullptr; }) ||
        std::ranges::all_of(uploads, [](const Shared& one) { return one->body.has_value(); })) {
      continue;
    }
    queue->transfers.erase(key);
    pump(peer, *queue);
  }
}

}  // namespace tidewave::origin
