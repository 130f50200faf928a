#include "net/http/protocol.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <ctime>

#include "net/http/forwarding.h"

namespace tidewave::net {

Refusal Refusal::head_too_large(const ServerLimits& limits) {
  return {431, fmt::format("a request's head may have {} bytes and {} headers at most", limits.head_size,
                           limits.header_count)};
}

Refusal Refusal::body_too_large(const ServerLimits& limits) {
  return {413, fmt::format("a request's body may have {} bytes at most", limits.body_size)};
}

std::uint64_t Protocol::acknowledged() const {
  const std::uint64_t end = taken_ + output_.size();
  return end - std::min(end, socket_counters().backlog);
}

void Protocol::push_body(Bytes part, std::uint64_t reply, std::uint64_t receipt) {
  const std::size_t size = part.size();
  output_.push(std::move(part));
  if (receipt == 0 || size == 0) return;
  sent_.add(reply, receipt, size, taken_ + output_.size());
  if (sent_.is_worth_pruning()) sent_.forget_before(acknowledged());
}

void Protocol::report_cancelled(std::uint64_t reply) {
  if (has_receipts()) sent_.take_back(acknowledged(), reply, service_.handler);
}

void Protocol::report_cut_replies(std::size_t lost) {
  report_bodies_in_hand();
  sent_.take_back(taken_ - std::min<std::uint64_t>(taken_, lost), std::nullopt, service_.handler);
}

void Protocol::detach(std::size_t lost) {
  if (phase() == Phase::kBody) reply_to({400, kCutShort});
  if (state) service_.handler.on_closed(*state);
  report_cut_replies(lost);
  output_ = {};
  release();
  carrier_ = nullptr;
}

http::Method Protocol::method_named(std::string_view name) {
  using enum http::Method;
  for (const http::Method method : {kGet, kHead, kPut, kPost, kDelete, kOptions, kMkcol, kPropfind, kPatch}) {
    if (name == http::to_string(method)) return method;
  }
  return kOther;
}

std::string_view Protocol::date() {
  thread_local std::time_t written_at = 0;
  thread_local std::string text;
  if (const std::time_t now = std::time(nullptr); now != written_at) {
    written_at = now;
    text = fmt::format("{:%a, %d %b %Y %T} GMT", fmt::gmtime(now));
  }
  return text;
}

Protocol::Exchange Protocol::begin_exchange(http::Request& request) {
  const NetworkSet& proxies = service_.options.trusted_proxies;
  request.client = carrier_->peer();
  request.secure = service_.options.tls != nullptr;
  request.secure_at_proxy =
      !request.secure && (carrier_->balancer_ended_tls() || forwarded_https(request.headers));
  request.via_proxy = proxies.contains(request.client);
  if (request.via_proxy) request.client = forwarded_client(request.client, request.headers, proxies);
  is_urgent_ = service_.options.is_urgent && service_.options.is_urgent(request.path());
  ++service_.stats.requests;
  note_progress();
  Exchange exchange{.method = request.method};
  if (service_.options.on_access) {
    exchange.logged = std::make_unique<Exchange::Logged>(
        Exchange::Logged{request.client, std::string(request.target), service_.clock.now()});
  }
  return exchange;
}

Bytes Protocol::end_exchange(Exchange exchange, http::Response& response) {
  const bool has_body = exchange.method != http::Method::kHead && has_length(response.status);
  Bytes body = has_body ? std::move(response.body) : Bytes();
  if (exchange.logged) {
    service_.options.on_access({exchange.logged->client, exchange.method, exchange.logged->target,
                                response.status, body.size(), service_.clock.now() - exchange.logged->arrival,
                                response.log_note.view()});
  }
  carrier_->wake();
  return body;
}

http::Response Protocol::reply_to(const Refusal& refusal) {
  ++service_.stats.refused;
  if (service_.options.on_refusal) service_.options.on_refusal(refusal.status, refusal.reason);
  return http::text_response(refusal.status, refusal.reason, service_.options.error_headers);
}

}  // namespace tidewave::net
