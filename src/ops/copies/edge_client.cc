#include "ops/copies/edge_client.h"

#include <boost/url/parse.hpp>

#include "base/text.h"
#include "net/io/loop.h"

namespace tidewave::ops {
namespace {

constexpr Duration kEdgeTimeout = 10s;
constexpr Duration kEdgesTriedFor = 30s;
constexpr Duration kEdgeRetryDelay = 250ms;

std::optional<boost::urls::url> web_url(std::string_view text) {
  const auto url = boost::urls::parse_uri(text);
  if (!url || (url->scheme() != "http" && url->scheme() != "https") || url->encoded_host().empty())
    return std::nullopt;
  return *url;
}

}  // namespace

Result<std::unique_ptr<EdgeClient>> EdgeClient::open(net::Loop& loop, const std::vector<std::string>& servers,
                                                     const std::string& authority) {
  std::vector<boost::urls::url> urls;
  for (const std::string& server : servers) {
    const auto url = web_url(server);
    if (!url || url->encoded_target().size() > 1)
      return fail("\"{}\" is no edge's or router's URL, such as https://live.example.net", server);
    urls.push_back(*url);
  }
  if (urls.empty()) return fail("there is no edge to ask: give --url");
  return net::TlsClient::load_public(authority).map([&](std::shared_ptr<net::TlsClient> tls) {
    return std::unique_ptr<EdgeClient>(new EdgeClient(loop, std::move(tls), std::move(urls)));
  });
}

EdgeClient::EdgeClient(net::Loop& loop, std::shared_ptr<net::TlsClient> tls,
                       std::vector<boost::urls::url> servers)
    : loop_(loop),
      tls_(std::move(tls)),
      plain_(loop, ""),
      secure_(loop, "", {.tls = tls_.get()}),
      servers_(std::move(servers)),
      server_(servers_.front()) {}

void EdgeClient::get(std::string target, Check check, Done done) {
  const auto request = requests_.insert(
      requests_.end(), {std::move(target), std::move(check), std::move(done), loop_.now() + kEdgesTriedFor});
  send(request, request->target);
}

// Only silence times out, so that a narrow link is slow but gets there.
void EdgeClient::send(Place request, const std::string& target) {
  const bool is_secure = server_.scheme() == "https";
  const std::uint16_t usual_port = is_secure ? 443 : 80;
  const auto done = [this, request, server = server_](const Result<http::Response>& reply) {
    on_reply(request, boost::urls::url(server), reply);
  };
  const auto watch = [this, request, done](std::size_t /*received*/) {
    request->timer = loop_.after(kEdgeTimeout, [done] { done(fail("no answer in time")); });
  };
  watch(0);
  request->call = (is_secure ? secure_ : plain_)
                      .send({server_.host_address(), server_.has_port() ? server_.port_number() : usual_port},
                            {.target = target, .timeout = 1h, .on_progress = watch}, done);
}

void EdgeClient::on_reply(Place request, const boost::urls::url& server,
                          const Result<http::Response>& reply) {
  const Handle ended = std::move(request->call);
  const int kind = reply ? reply->status / 100 : 0;
  if (!reply && ++request->unanswered < servers_.size()) request->deadline = loop_.now() + kEdgesTriedFor;
  const bool has_time = loop_.now() < request->deadline;
  if (const auto moved = kind == 3 && has_time ? web_url(reply->header("Location")) : std::nullopt) {
    if (server.scheme() == "https" && moved->scheme() != "https")
      return on_reply(request, server, fail("it redirects to plain HTTP"));
    server_ = *moved;
    return send(request, std::string(moved->encoded_target()));
  }
  const Result<Bytes> body = http::body_of(reply).and_then(
      [&](const Bytes& bytes) { return request->check(bytes.view()).map([&] { return bytes; }); });
  if (!body && kind != 4 && has_time) {
    if (server == server_) server_ = servers_[++failures_ % servers_.size()];
    request->timer = loop_.after(kEdgeRetryDelay, [this, request] { send(request, request->target); });
    return;
  }
  const Done done = std::move(request->done);
  requests_.erase(request);
  if (body) return done(body);
  done(fail("{}: {}", std::string(server.encoded_origin()), trim(body.error().message)));
}

}  // namespace tidewave::ops
