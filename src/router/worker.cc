#include "router/worker.h"

#include "edge/serve/web_origins.h"

namespace tidewave::router {
namespace {

using edge::Resource;

const metrics::CounterDef kRefused{"tidewave_router_refused_total",
                                   "Newcomers refused because no permitted site had room."};

constexpr Duration kQueueTick = 5ms;
constexpr std::uint64_t kLeastRetrySeconds = 2;
constexpr std::uint64_t kMostRetrySeconds = 15;
// Behind other requests of the same connection.
constexpr Duration kLongestWait = 6s;

// A connection holds one turn at a time, unless it is a trusted proxy's.
struct HeldTurn final : http::ConnectionState {
  static Instant& of(const http::Responder& responder) {
    std::unique_ptr<http::ConnectionState>& state = responder.connection_state();
    if (!state) state = std::make_unique<HeldTurn>();
    return static_cast<HeldTurn&>(*state).until;
  }

  Instant until;
};

}  // namespace

Worker::Worker(Scheduler& loop, edge::Balancer& balancer, metrics::Registry& registry,
               std::shared_ptr<const edge::Configuration> configuration)
    : loop_(loop),
      refused_(registry.counter(kRefused)),
      configuration_(std::move(configuration)),
      redirector_(loop, balancer, registry, configuration_),
      tokens_(configuration_->keys.session) {}

void Worker::reconfigure(std::shared_ptr<const edge::Configuration> configuration) {
  configuration_ = std::move(configuration);
  redirector_.reconfigure(configuration_);
  tokens_ = edge::SessionTokens(configuration_->keys.session);
  settle_denials(Instant::min());
}

double Worker::refused(metrics::Registry& registry) {
  return registry.counter(kRefused).Value();
}

void Worker::handle(const http::Request& request, http::Responder responder) {
  const edge::Route route = edge::parse_route(request.path());
  Exchange exchange{std::move(responder), redirector_.cors_headers_for(request, route)};
  if (auto reply = edge::reply_unless_reading(request)) return answer(exchange, *std::move(reply));
  if (route.resource != Resource::kUnknown && !route.token.empty())
    return answer(exchange, session_reply(request, route));
  if (route.resource != Resource::kMaster || route.is_pull)
    return answer(exchange, fixed_reply(request, route));

  Result<edge::Join> join = redirector_.read_join(request, route.channel);
  if (!join && !configuration_->follows_rules())
    return answer(exchange, edge::error_reply(403, join.error().message));
  exchange.via_proxy = request.via_proxy;
  exchange.arrived = loop_.now();
  if (join) {
    exchange.join = std::move(*join);
    return place(std::move(exchange));
  }
  // A player gives up after a 403, and this router may have been cut off a moment ago.
  exchange.join = redirector_.read_unchecked_join(request, route.channel);
  denials_.push_back(
      {exchange.arrived, configuration_, join.error().message, http::Parked(std::move(exchange))});
}

void Worker::settle_denials(Instant current_at) {
  const bool is_cut_off = configuration_->leaves_entry_to_edges;
  while (!denials_.empty() && (is_cut_off || denials_.front().arrived <= current_at)) {
    Denial denial = std::move(denials_.front());
    denials_.pop_front();
    const auto exchange = denial.exchange.get();
    if (!exchange) continue;
    if (is_cut_off || denial.judged_by != configuration_) {
      if (const Result<> allowed = redirector_.check_entry(exchange->join); !allowed) {
        denial.reason = allowed.error().message;
      } else {
        place(std::move(*exchange));
        continue;
      }
    }
    answer(*exchange, edge::error_reply(403, denial.reason));
  }
}

// For a player that resolves the master's lines against the URL that it first asked. The edge checks the rest
// of the token.
http::Response Worker::session_reply(const http::Request& request, const edge::Route& route) const {
  const auto session = tokens_.read(route.channel, route.token);
  if (!session)
    return edge::error_reply(403, "this is not a session of this channel: start from master.m3u8");
  if (auto redirect = redirector_.send_home(request, route.channel, *session)) return *std::move(redirect);
  return edge::error_reply(503, "this router knows of no live edge", "Retry-After: 1\r\n");
}

http::Response Worker::fixed_reply(const http::Request& request, const edge::Route& route) {
  edge::RequestOptions options;
  if (const Result<> read = read_options(request, options); !read)
    return edge::error_reply(400, read.error().message);
  if (route.resource == Resource::kWatchPage) return watch_page_.page(options);
  if (route.resource == Resource::kAsset) return watch_page_.script(route.asset, options);
  return edge::error_reply(404, fmt::format("this is a router: {}", edge::kWhereToBegin));
}

void Worker::place(Exchange exchange) {
  const Instant now = loop_.now();
  Instant& held_until = HeldTurn::of(exchange.responder);
  if (!exchange.join.turn_at && now < held_until) {
    if (held_until > exchange.arrived + kLongestWait) return refuse(exchange);
    return wait(held_until, std::move(exchange));
  }
  using enum edge::Queue::Standing;
  const edge::Queue::Standing standing = redirector_.queue().standing_of(exchange.join);
  if (standing == kBehind) {
    exchange.join.turn_at.reset();
  } else if (auto redirect = redirector_.send_elsewhere(exchange.join, now, standing == kMayWait)) {
    return answer(exchange, *std::move(redirect));
  }
  const std::optional<Instant> turn = exchange.join.turn_at;
  if (!turn) {
    auto overflow = redirector_.send_to_overflow(exchange.join);
    return overflow ? answer(exchange, *std::move(overflow)) : refuse(exchange);
  }
  if (!exchange.via_proxy) held_until = *turn;
  redirector_.queue().hold(exchange.join);
  wait(*turn, std::move(exchange));
}

void Worker::wait(Instant until, Exchange exchange) {
  if (waiting_.empty()) timer_ = loop_.after(kQueueTick, [this] { place_those_due(); });
  waiting_.emplace(until, std::move(exchange));
}

void Worker::refuse(const Exchange& exchange) {
  refused_.Increment();
  const std::uint64_t retry_after =
      kLeastRetrySeconds + loop_.random() % (kMostRetrySeconds - kLeastRetrySeconds + 1);
  answer(exchange,
         edge::error_reply(503, "no edge has room for a new viewer now",
                           redirector_.queue().refuse(exchange.join, std::chrono::seconds(retry_after))));
}

void Worker::place_those_due() {
  const Instant now = loop_.now();
  while (!waiting_.empty() && waiting_.begin()->first <= now) {
    if (const auto exchange = waiting_.extract(waiting_.begin()).mapped().get()) place(std::move(*exchange));
  }
  if (!waiting_.empty()) timer_ = loop_.after(kQueueTick, [this] { place_those_due(); });
}

void Worker::answer(const Exchange& exchange, http::Response response) const {
  if (!exchange.cors_headers.empty()) edge::replace_cors_headers(response, exchange.cors_headers);
  if (configuration_->settings.access_log)
    response.log_note = Bytes(" " + exchange.join.claims.value_or(edge::AccessClaims()).subject);
  exchange.responder.send(std::move(response));
}

}  // namespace tidewave::router
