#include "net/http/request_parser.h"

#include <nghttp2/nghttp2.h>

#include "base/text.h"
#include "net/http/beast_guard.h"
#include "net/http/target.h"

namespace tidewave::net {

namespace beast_http = boost::beast::http;

RequestParser::RequestParser(const ServerLimits& limits) : limits_(limits) {
  header_limit(limits.head_size);
  body_limit(limits.body_size);
}

RequestParser::Taken RequestParser::read_head(std::string_view input) {
  head_input_ = input.substr(0, limits_.head_size);
  Code error;
  const std::size_t taken = put(boost::asio::buffer(head_input_), error);
  const bool at_limit = std::exchange(head_input_, {}).size() == limits_.head_size;
  if (!error) return taken;
  if (error != beast_http::error::need_more) return tl::unexpected(refusal_for(error));
  if (at_limit) return tl::unexpected(refusal_for(beast_http::error::header_limit));
  return 0;
}

RequestParser::Taken RequestParser::read_body(std::string_view input) {
  if (chunked() && may_be_cut_last_chunk(input)) return 0;
  eager(true);
  Code error;
  const std::size_t taken = put(boost::asio::buffer(input), error);
  if (!error) return taken;
  if (error != beast_http::error::need_more) return tl::unexpected(refusal_for(error));
  if (input.size() - taken <= limits_.head_size) return taken;
  return tl::unexpected(Refusal{400, "a chunk's header or the trailers are too long"});
}

std::optional<Refusal> RequestParser::limit_body(std::size_t size) {
  largest_body_ = std::min(largest_body_, size);
  body_limit(largest_body_);
  if (content_length().value_or(0) <= largest_body_) return std::nullopt;
  return refusal_for(beast_http::error::body_limit);
}

Refusal RequestParser::refusal_for(const Code& error) const {
  if (refusal_) return *refusal_;
  if (error == beast_http::error::body_limit) return Refusal::body_too_large({.body_size = largest_body_});
  if (error != beast_http::error::header_limit) return {400, "malformed request: " + error.message()};
  if (!method_.empty()) return Refusal::head_too_large(limits_);
  return {414, fmt::format("a request line may have {} bytes at most", limits_.head_size)};
}

void RequestParser::refuse(Refusal refusal, Code& error) {
  refusal_ = std::move(refusal);
  error = beast_http::error::bad_value;
}

void RequestParser::on_request_impl(beast_http::verb, Text method, Text target, int version, Code& error) {
  method_ = method;
  target_ = target;
  http10_ = version == 10;
  // The absolute form, which a server must accept although only proxies are sent it.
  for (const std::string_view scheme : {"http://", "https://"}) {
    if (!equal_ignoring_case(target_.substr(0, scheme.size()), scheme)) continue;
    const std::size_t path = target_.find('/', scheme.size());
    target_ = path == std::string_view::npos ? "/" : target_.substr(path);
  }
  if (auto normalized = normalized_target(target_)) target_ = normalized_target_ = *std::move(normalized);
  if (!target_.starts_with('/') && target_ != "*") refuse({400, "the target must begin with /"}, error);
}

// Digests count as headers, and other trailers are dropped. Their bytes are gone before the request is
// delivered.
void RequestParser::on_trailer(Text name, Text value, Code& error) {
  if (!equal_ignoring_case(name, "Content-Digest") && !equal_ignoring_case(name, "Repr-Digest")) return;
  if (headers_.size() == limits_.header_count) return refuse(Refusal::head_too_large(limits_), error);
  const std::string_view kept = trailers_.emplace_front(std::string(name).append(value));
  headers_.push_back({kept.substr(0, name.size()), kept.substr(name.size())});
}

void RequestParser::on_field_impl(beast_http::field field, Text name, Text value, Code& error) {
  if (head_input_.empty()) return on_trailer(name, value, error);
  // Beast joins a folded value in a buffer of its own.
  const bool folded = std::less()(value.data(), head_input_.data()) ||
                      std::greater()(value.data(), head_input_.data() + head_input_.size());
  if (folded && !value.empty()) return refuse({400, "a header may not continue on another line"}, error);
  if (headers_.size() == limits_.header_count) return refuse(Refusal::head_too_large(limits_), error);
  headers_.push_back({name, value});

  if (field == beast_http::field::host) {
    ++hosts_;
    if (nghttp2_check_authority(reinterpret_cast<const std::uint8_t*>(value.data()), value.size()) == 0 ||
        value.find('@') != Text::npos)
      refuse({400, "the Host header must be a host, and perhaps a port"}, error);
  } else if (field == beast_http::field::expect) {
    expects_continue_ = !http10_ && equal_ignoring_case(value, "100-continue");
  } else if (field == beast_http::field::transfer_encoding && !equal_ignoring_case(value, "chunked")) {
    refuse({501, "the only transfer coding supported is chunked"}, error);
  }
}

void RequestParser::on_header_impl(Code& error) {
  if (hosts_ > 1 || (hosts_ == 0 && !http10_)) refuse({400, "a request must have one Host header"}, error);
}

std::size_t RequestParser::on_body_impl(Text bytes, Code&) {
  if (discarding_) return bytes.size();
  // A length is only a claim, so it reserves no more than a large segment needs.
  constexpr std::uint64_t kLargestReserve = 4 << 20;
  if (body_.size() == 0) body_.reserve(std::min(content_length().value_or(0), kLargestReserve));
  body_.append({bytes.data(), bytes.size()});
  return bytes.size();
}

std::size_t RequestParser::on_chunk_body_impl(std::uint64_t, Text bytes, Code& error) {
  return on_body_impl(bytes, error);
}

}  // namespace tidewave::net
