#include "cache/replication/refresh.h"

#include "base/codec.h"

namespace tidewave::cache {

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

http::Response to_response(const Reply& reply) {
  return {.body = Bytes(codec::encode(reply))};
}

Result<Reply> read_reply(const Result<http::Response>& response) {
  constexpr Duration kOldest = std::chrono::years(100);
  const auto body = http::body_of(response);
  if (!body) return fail(body.error());
  if (body->empty()) return fail("the refresh reply is empty");
  auto reply = codec::decode<Reply>(body->view());
  if (!reply) return reply;
  if (reply->age < 0us || reply->age > kOldest || reply->update.entries.size() > reply->update.position) {
    return fail("the refresh reply contradicts itself");
  }
  return reply;
}

}  // namespace tidewave::cache
