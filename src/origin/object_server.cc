#include "origin/object_server.h"

namespace tidewave::origin {
namespace {

const metrics::CounterDef kShed{
    "tidewave_origin_reads_shed_total",
    "Reads for rewinds or repair that were refused because too many were waiting."};

constexpr std::size_t kBackgroundReads = 4;
constexpr std::size_t kMaxWaiting = 4096;

http::Response to_response(const std::optional<VerifiedBody>& body) {
  if (body) return {.body = body->bytes()};
  return http::text_response(404, "no good copy of this object was found");
}

}  // namespace

ObjectServer::ObjectServer(ObjectStore& store, PeerFetcher& fetcher, metrics::Registry& registry)
    : store_(store), fetcher_(fetcher), shed_(registry.counter(kShed)) {}

void ObjectServer::serve_shield(const cache::OriginFill& fill, const http::Responder& responder) {
  const auto ask_peers = [this, fill, responder] {
    fetcher_.fetch(fill.digest, !fill.rewind, [responder](const std::optional<VerifiedBody>& body) {
      responder.send(to_response(body));
    });
  };
  read(!fill.rewind, {fill.digest, responder, ask_peers});
}

void ObjectServer::serve_peer(const http::Request& request, const http::Responder& responder) {
  const auto digest = Digest::from_hex(request.path().substr(kCopyPath.size()));
  if (!digest) return responder.send(http::text_response(400, "an object's name is its SHA-256 in hex"));
  if (request.method == http::Method::kPut) return take_copy(*digest, request.body, responder);
  read(request.query("urgent").has_value(),
       {*digest, responder, [responder] { responder.send(to_response(std::nullopt)); }});
}

void ObjectServer::take_copy(const Digest& digest, const Bytes& bytes, const http::Responder& responder) {
  const auto body = VerifiedBody::check(bytes, digest);
  if (!body) return responder.send(http::text_response(400, "the bytes do not match their checksum"));
  store_.put(*body, Disk::Lane::kPublish, [responder](const Result<>& stored) {
    responder.send(stored ? http::Response{} : http::text_response(507, stored.error().message));
  });
}

void ObjectServer::read(bool urgent, Read read) {
  if (urgent || !store_.holds(read.digest) || store_.writing(read.digest))
    return start(Disk::Lane::kLiveRead, read);
  if (waiting_.size() >= kMaxWaiting) {
    shed_.Increment();
    return read.responder.send(http::text_response(503, "too many reads of old segments are waiting"));
  }
  waiting_.push_back(std::move(read));
  start_waiting_reads();
}

void ObjectServer::start(Disk::Lane lane, const Read& read) {
  store_.get(read.digest, lane, [this, lane, read](const std::optional<VerifiedBody>& body) {
    body ? read.responder.send(to_response(body)) : read.if_missing();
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
