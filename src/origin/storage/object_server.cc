#include "origin/storage/object_server.h"

#include "base/codec.h"
#include "cache/fetch/join_parts.h"
#include "timeline/parts.h"

namespace tidewave::origin {
namespace {

const metrics::CounterDef kShed{
    "tidewave_origin_reads_shed_total",
    "Reads for rewinds or repair that were refused because too many were waiting."};

constexpr std::size_t kBackgroundReads = 4;
constexpr std::size_t kMaxWaitingReads = 4096;

http::Response to_response(const std::optional<VerifiedBody>& body) {
  if (body) return {.body = body->bytes()};
  return http::text_response(404, "no good copy of this object was found");
}

}  // namespace

ObjectServer::ObjectServer(Scheduler& scheduler, ObjectStore& store, PeerFetcher& fetcher, Arrivals& arrivals,
                           const Replicator& replicator, metrics::Registry& registry)
    : store_(store),
      fetcher_(fetcher),
      arrivals_(arrivals),
      shed_(registry.counter(kShed)),
      background_(scheduler, [&replicator] { return replicator.is_busy(); }) {}

void ObjectServer::serve_shield(const std::string& caller, const cache::OriginFill& fill,
                                const http::Responder& responder) {
  const Found answer = [this, caller, fill, responder](const std::optional<VerifiedBody>& body) {
    reply(!fill.rewind, caller, responder, to_response(body));
  };
  const auto found = [this, fill, answer](const std::optional<VerifiedBody>& body) {
    body ? answer(body) : fetcher_.fetch(fill.digest, !fill.rewind, answer);
  };
  read(!fill.rewind, {fill.digest, responder, found});
}

void ObjectServer::serve_peer(const http::Request& request, const http::Responder& responder) {
  if (request.method == http::Method::kPut) return take_copies(request, responder);
  const auto digest = Digest::from_hex(request.path().substr(kCopyPath.size()));
  if (!digest) return responder.send(http::text_response(400, "an object's name is its SHA-256 in hex"));
  const bool urgent = request.query("urgent").has_value();
  // A peer takes a 404 for proof.
  const auto found = [this, urgent, caller = request.caller->name, digest = *digest,
                      responder](const std::optional<VerifiedBody>& body) {
    reply(urgent, caller, responder,
          body || store_.lacks(digest) ? to_response(body)
                                       : http::text_response(503, "this object cannot be read now"));
  };
  read(urgent, {*digest, responder, found});
}

void ObjectServer::serve_batch(const http::Request& request, const http::Responder& responder) {
  auto digests = codec::decode<std::vector<Digest>>(request.body.view());
  if (!digests || digests->size() > kBatchObjects) {
    return responder.send(
        http::text_response(400, fmt::format("a batch is a list of up to {} checksums", kBatchObjects)));
  }
  continue_batch(std::make_shared<Batch>(Batch{request.caller->name, std::move(*digests)}), responder);
}

void ObjectServer::continue_batch(const std::shared_ptr<Batch>& batch, const http::Responder& responder) {
  if (batch->parts.size() == batch->digests.size() || batch->size >= kBatchBytes)
    return reply(/*urgent=*/false, batch->caller, responder, {.body = Bytes(codec::encode(batch->parts))});
  const auto found = [this, batch, responder](const std::optional<VerifiedBody>& body) {
    batch->size += batch->parts.emplace_back(body ? body->bytes() : Bytes()).size();
    continue_batch(batch, responder);
  };
  read(/*urgent=*/false, {batch->digests[batch->parts.size()], responder, found});
}

void ObjectServer::take_copies(const http::Request& request, const http::Responder& responder) {
  const auto copies = read_copy_request(request);
  if (!copies) return responder.send(http::text_response(400, copies.error().message));
  struct Reply {
    Result<std::string> outcomes;
    std::size_t left = 0;
  };
  const auto reply = std::make_shared<Reply>(Reply{std::string(copies->size(), ' '), copies->size()});
  for (std::size_t nth = 0; nth < copies->size(); ++nth) {
    take_copy((*copies)[nth], terms_of_copies(request), [reply, nth, responder](const Result<char>& outcome) {
      Result<std::string>& outcomes = reply->outcomes;
      if (!outcome) outcomes = fail(outcome.error());
      if (outcomes) (*outcomes)[nth] = *outcome;
      if (--reply->left > 0) return;
      responder.send(outcomes ? http::Response{.body = Bytes(*outcomes)}
                              : http::text_response(507, outcomes.error().message));
    });
  }
}

void ObjectServer::take_copy(const ObjectCopy& copy, CopyTerms terms,
                             const std::function<void(Result<char>)>& done) {
  const Disk::Done stored = [done](const Result<>& result) { done(result.map([] { return kCopyStored; })); };
  if (store_.put_again(copy.digest, stored)) return;
  const Disk::Lane lane = lane_of_upload(terms.has_priority);
  if (terms.is_expected && !store_.holds(copy.digest)) {
    return arrivals_.await(copy.digest, [=, this](const std::optional<VerifiedBody>& body) {
      body ? store_.put(*body, lane, stored) : take_copy(copy, {terms.has_priority}, done);
    });
  }
  const Found put = [this, lane, done, stored](const std::optional<VerifiedBody>& body) {
    body ? store_.put(*body, lane, stored) : done(kCopyNeedsBytes);
  };
  if (copy.lists_parts) return join_stored(copy, lane, put);
  if (copy.bytes.empty()) return store_.get(copy.digest, lane, put);
  store_.verify(copy.bytes, copy.digest, [put, done](const std::optional<VerifiedBody>& body) {
    body ? put(body) : done(fail("the bytes do not match their checksum"));
  });
}

void ObjectServer::join_stored(const ObjectCopy& copy, Disk::Lane lane, const Found& found) {
  const auto parts = codec::decode<std::vector<Digest>>(copy.bytes.view());
  if (!parts || parts->empty() || parts->size() > timeline::kMaxParts) return found(std::nullopt);
  const auto get_part = [&](std::size_t index, const cache::GotBody& got) {
    store_.get((*parts)[index], lane, [got](const std::optional<VerifiedBody>& body) {
      body ? got(*body) : got(fail("the part is not here"));
    });
  };
  cache::join_parts(copy.digest, parts->size(), get_part, [found](const Result<VerifiedBody>& body) {
    found(body ? std::optional(*body) : std::nullopt);
  });
}

void ObjectServer::reply(bool urgent, const std::string& caller, const http::Responder& responder,
                         http::Response response) {
  if (!urgent) return background_.send(caller, responder, std::move(response));
  responder.send(std::move(response));
  background_.yield_to(responder);
}

void ObjectServer::read(bool urgent, Read read) {
  if (urgent || !store_.holds(read.digest) || store_.writing(read.digest))
    return start(Disk::Lane::kLiveRead, read);
  if (waiting_.size() >= kMaxWaitingReads) {
    shed_.Increment();
    return read.responder.send(http::text_response(503, "too many reads of old segments are waiting"));
  }
  waiting_.push_back(std::move(read));
  start_waiting_reads();
}

void ObjectServer::start(Disk::Lane lane, const Read& read) {
  store_.get(read.digest, lane, [this, lane, read](const std::optional<VerifiedBody>& body) {
    read.found(body);
    if (lane != Disk::Lane::kBackground) return;
    --background_reads_;
    start_waiting_reads();
  });
}

void ObjectServer::start_waiting_reads() {
  while (!waiting_.empty() && background_reads_ < kBackgroundReads) {
    const Read next = std::move(waiting_.front());
    waiting_.pop_front();
    if (next.responder.client_gone()) continue;
    ++background_reads_;
    start(Disk::Lane::kBackground, next);
  }
}

}  // namespace tidewave::origin
