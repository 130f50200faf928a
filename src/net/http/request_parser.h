// Reads one HTTP/1.1 request with Beast's parser, and applies the server's limits to it.
#pragma once

#include <boost/beast/http/basic_parser.hpp>
#include <boost/container/small_vector.hpp>
#include <forward_list>
#include <string>
#include <string_view>

#include "base/body_buffer.h"
#include "net/http/protocol.h"

namespace tidewave::net {

class RequestParser final : private boost::beast::http::basic_parser<true> {
 public:
  // How many bytes were taken.
  using Taken = tl::expected<std::size_t, Refusal>;

  explicit RequestParser(const ServerLimits& limits);

  // Call once. Takes nothing unless `input` holds the whole head, which request() then points into.
  Taken read_head(std::string_view input);
  Taken read_body(std::string_view input);
  // Lowers the limit, and refuses a head that states more. Call it before read_body().
  std::optional<Refusal> limit_body(std::size_t size);
  // Makes read_body() keep nothing.
  void discard_body() { discarding_ = true; }

  std::string_view method() const { return method_; }
  std::string_view target() const { return target_; }
  std::span<const http::Header> headers() const { return {headers_.data(), headers_.size()}; }
  std::string_view body() const { return body_.view(); }
  // If that is chunked, what has come so far.
  std::uint64_t body_size() const { return content_length().value_or(body_.size()); }
  void hash_body() { body_.hash(); }
  Bytes take_body() { return body_.take(); }
  std::size_t body_memory() const { return body_.memory() + normalized_target_.size(); }
  bool expects_continue() const { return expects_continue_; }
  bool is_http10() const { return http10_; }
  using basic_parser::chunked;
  using basic_parser::is_done;
  // HTTP/1.0 has no chunks, so a proxy on the way may have seen another end of the body (RFC 9112,
  // section 6.1).
  bool keep_alive() const { return basic_parser::keep_alive() && !(http10_ && chunked()); }

 private:
  using Text = boost::beast::string_view;
  using Code = boost::beast::error_code;

  Refusal refusal_for(const Code& error) const;
  void refuse(Refusal refusal, Code& error);
  void on_trailer(Text name, Text value, Code& error);

  void on_request_impl(boost::beast::http::verb, Text method, Text target, int version, Code& error) override;
  void on_field_impl(boost::beast::http::field field, Text name, Text value, Code& error) override;
  void on_header_impl(Code& error) override;
  std::size_t on_body_impl(Text bytes, Code&) override;
  std::size_t on_chunk_body_impl(std::uint64_t, Text bytes, Code& error) override;
  void on_response_impl(int, Text, int, Code&) override {}
  void on_body_init_impl(const boost::optional<std::uint64_t>&, Code&) override {}
  void on_chunk_header_impl(std::uint64_t, Text, Code&) override {}
  void on_finish_impl(Code&) override {}

  const ServerLimits& limits_;
  std::size_t largest_body_ = limits_.body_size;
  std::string_view head_input_;  // Only while the head is being read.
  std::string_view method_;
  std::string_view target_;
  std::string normalized_target_;  // Holds `target_` if that differs from what was sent.
  boost::container::small_vector<http::Header, 24> headers_;
  std::forward_list<std::string> trailers_;
  BodyBuffer body_;
  std::optional<Refusal> refusal_;
  int hosts_ = 0;
  bool http10_ = false;
  bool expects_continue_ = false;
  bool discarding_ = false;
};

}  // namespace tidewave::net
