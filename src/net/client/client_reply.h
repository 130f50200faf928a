// Parses one HTTP/1.1 reply from bytes as they come, and hands its parts to a ReplyReader.
#pragma once

#include <boost/beast/http/basic_parser.hpp>

#include "base/body_buffer.h"
#include "net/client/client.h"
#include "net/http/message_stream.h"

namespace tidewave::net {

class ReplyParser final : public boost::beast::http::basic_parser<false> {
 public:
  explicit ReplyParser(http::Method method);

  // Parses the head or one piece of the body from the front of `input`, and removes it. Returns false if it
  // needs more input first. The reader is called last, so it may do anything.
  Result<bool> advance(std::string_view& input, ReplyReader& reader);

  // A 1xx, which the reader is not told of. Another reply follows it.
  bool is_interim() const { return status_ / 100 == 1; }
  bool switches_protocol() const { return status_ == 101; }

 private:
  using Text = boost::beast::string_view;
  using ErrorCode = boost::beast::error_code;

  void on_response_impl(int status, Text, int, ErrorCode&) override { status_ = status; }
  std::size_t on_body_impl(Text piece, ErrorCode&) override;
  std::size_t on_chunk_body_impl(std::uint64_t, Text piece, ErrorCode& error) override {
    return on_body_impl(piece, error);
  }
  void on_request_impl(boost::beast::http::verb, Text, Text, int, ErrorCode&) override {}
  void on_field_impl(boost::beast::http::field, Text, Text, ErrorCode&) override {}
  void on_header_impl(ErrorCode&) override {}
  void on_body_init_impl(const boost::optional<std::uint64_t>&, ErrorCode&) override {}
  void on_chunk_header_impl(std::uint64_t, Text, ErrorCode&) override {}
  void on_finish_impl(ErrorCode&) override {}

  int status_ = 0;
  std::string_view piece_;
};

// Keeps a whole reply for ClientConnection::Done, or hands on a stream's messages.
class ReplyKeeper final : public ReplyReader {
 public:
  // `abort` is asked to fail the exchange if the reply is too long.
  ReplyKeeper(Call call, ClientConnection::Done done, std::function<void(std::string)> abort);

  void on_head(const ReplyHead& head) override;
  void on_body(std::string_view piece) override;
  void on_complete() override;
  void on_failure(const ClientFailure& failure) override;

  bool is_urgent() const { return call_.is_urgent; }
  // Between these two, on_body() may be called on another thread. The second reports what came.
  void lend_body() { is_lent_ = true; }
  void take_body_back();

  bool offers_stream() const { return call_.on_message != nullptr; }
  bool is_streaming() const { return is_streaming_; }
  void open_stream(Call::Writer writer);
  // Removes up to one message from the front of `input`.
  void on_stream(std::string_view& input);

 private:
  void report_progress(std::uint64_t size);

  Call call_;
  ClientConnection::Done done_;
  std::function<void(std::string)> abort_;
  http::Response response_;
  BodyBuffer body_;
  MessageReader messages_{call_.max_reply_size};
  std::size_t room_ = 0;
  std::size_t reported_ = 0;
  bool is_streaming_ = false;
  bool is_lent_ = false;
};

}  // namespace tidewave::net
