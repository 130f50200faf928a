#include "cache/replication/refresh.h"

#include "base/codec.h"

namespace tidewave::cache {
namespace {

Result<Reply> decode_frame(std::string_view frame) {
  if (frame.front() != '\0') return codec::decode<Reply>(frame);
  return codec::decode<BareReply>(frame.substr(1)).map([](const BareReply& bare) {
    return Reply{.accepted = bare.accepted,
                 .age = bare.age,
                 .uplink = bare.uplink,
                 .probe = bare.probe,
                 .held = bare.held,
                 .is_bare = true,
                 .made = bare.made,
                 .proof_age = bare.proof_age};
  });
}

}  // namespace

Call to_call(const Query& query) {
  return {.method = http::Method::kPost,
          .target = std::string(kRefreshPath),
          .body = Bytes(codec::encode(query))};
}

Result<Query> read_query(const http::Request& request, std::string_view cluster_id) {
  auto query = codec::decode<Query>(request.body.view());
  if (query && query->cluster_id != cluster_id) {
    return fail("this node belongs to cluster {}: check the addresses in the caller's cluster.toml",
                cluster_id);
  }
  return query;
}

Bytes to_frame(const Reply& reply) {
  if (!reply.is_bare) return Bytes(codec::encode(reply));
  return Bytes('\0' + codec::encode(BareReply{reply.accepted, reply.age, reply.uplink, reply.probe,
                                              reply.held, reply.made, reply.proof_age}));
}

Result<Reply> read_frame(const Bytes& frame) {
  if (frame.empty()) return fail("the refresh reply is empty");
  auto reply = decode_frame(frame.view());
  if (!reply) return reply;
  const auto is_sane = [](Duration span) { return 0us <= span && span <= std::chrono::years(100); };
  const Update& update = reply->update;
  if (!is_sane(reply->age) || !is_sane(reply->held) || !is_sane(reply->made) || !is_sane(reply->proof_age) ||
      std::max(update.unsent, update.kept) > update.position || update.entries.size() > update.last()) {
    return fail("the refresh reply contradicts itself");
  }
  return reply;
}

http::Response to_response(const Reply& reply) {
  return {.body = to_frame(reply)};
}

Result<Reply> read_reply(const Result<http::Response>& response) {
  Result<Reply> reply = http::body_of(response).and_then(read_frame);
  if (reply && reply->is_bare) return fail("the refresh reply has no position");
  return reply;
}

}  // namespace tidewave::cache
