// HTTP/1.1: one request at a time. Pipelined ones wait in the connection's input. An upload may become a
// stream of messages (message_stream.h), which is then the connection's last exchange.
#include <fmt/compile.h>

#include <boost/beast/http/status.hpp>
#include <optional>

#include "net/http/message_stream.h"
#include "net/http/protocol.h"
#include "net/http/request_parser.h"

namespace tidewave::net {
namespace {

using namespace std::string_view_literals;

class Http1 final : public Protocol {
 public:
  using Protocol::Protocol;

  std::size_t receive(std::string_view input) override {
    if (upload_) return receive_body(input);
    if (is_streaming()) return receive_message(input);
    return exchange_ || closing_ ? 0 : receive_head(input);
  }

  bool awaits_large_body() const override {
    return upload_ && !upload_->answered && upload_->parser.body_size() >= Workers::kSmallestTransfer;
  }
  bool collect_body(std::string_view& input) override {
    const bool wants_more = upload_->read(input);
    upload_->parser.hash_body();
    return wants_more;
  }
  void resume_body() override {
    if (std::exchange(upload_->has_grown, false)) {
      note_progress();
      if (upload_->watcher && upload_->wants_more()) upload_->watcher->on_body(upload_->parser.body());
    }
    if (!upload_->wants_more()) end_upload();
  }

  void reply(std::uint64_t ticket, http::Response response) override {
    if (wants(ticket)) is_streaming() ? end_stream() : write(std::move(response));
  }
  bool is_stream(std::uint64_t ticket) const override { return wants(ticket) && stream_; }
  void push(std::uint64_t ticket, Bytes message) override {
    if (!is_stream(ticket)) return Protocol::push(ticket, std::move(message));
    if (!std::exchange(stream_->is_accepted, true))
      output().push(Bytes(fmt::format("HTTP/1.1 101 Switching Protocols\r\n{}\r\n", kStreamHeaders)));
    output().push(Bytes(length_prefix(message)));
    output().push(std::move(message));
    note_progress();
    wake();
  }
  bool wants(std::uint64_t ticket) const override { return attached() && exchange_ && ticket == ticket_; }
  bool keep(std::uint64_t ticket, const std::shared_ptr<void>& state) override {
    if (!exchange_ || !wants(ticket)) return false;
    exchange_->parked = state;
    return true;
  }

  void wind_down() override {
    closing_ = true;
    is_streaming() ? end_stream() : stream_.reset();
  }

  std::optional<Instant> upload_began() const override { return upload_ ? upload_->began : std::nullopt; }

  Phase phase() const override {
    if (upload_) return Phase::kBody;
    if (exchange_) return Phase::kAnswer;
    if (closing_) return Phase::kClose;
    return ticket_ == 0 ? Phase::kHead : Phase::kIdle;
  }

  bool answer_outlasts_input() const override {
    return exchange_ && exchange_->method != http::Method::kGet && !stream_;
  }
  bool uploads() const override { return uploads_; }

  Footprint footprint() const override {
    return {(exchange_ ? exchange_->memory() + head_size_ : 0) +
            (stream_ ? sizeof(Upload) + stream_->input.pending() : 0) +
            (upload_ ? sizeof(Upload) + upload_->head.size() + upload_->parser.body_memory() : 0)};
  }

 private:
  void release() override {
    exchange_.reset();
    stream_.reset();
    if (const auto upload = std::move(upload_)) report_cut(*upload);
  }

  // A request whose body is arriving.
  struct Upload {
    Upload(std::string_view text, const ServerLimits& limits) : head(text), parser(limits) {
      parser.read_head(head);
    }

    bool wants_more() const { return !refusal && !parser.is_done(); }
    bool read(std::string_view& input) {
      const RequestParser::Taken taken = parser.read_body(input);
      if (!taken) refusal = taken.error();
      has_grown |= taken.value_or(0) > 0;
      input.remove_prefix(taken.value_or(0));
      return wants_more();
    }

    std::optional<Instant> began;  // Unless it was refused.
    std::string head;
    RequestParser parser;
    std::unique_ptr<http::BodyWatcher> watcher;
    std::optional<Refusal> refusal;
    bool has_grown = false;
    bool answered = false;
  };

  struct MessageStream {
    std::shared_ptr<Upload> offer;
    MessageReader input;
    bool is_accepted = false;
  };

  bool is_streaming() const { return stream_ && stream_->is_accepted; }

  // The handler sees the head again with each message, so a caller that is no longer trusted is found out.
  std::size_t receive_message(std::string_view input) {
    const std::size_t offered = input.size();
    const auto message = stream_->input.take(input);
    if (!message) {
      reply(ticket_, reply_to({413, message.error().message}));
    } else if (const std::optional<Bytes>& body = *message) {
      const std::shared_ptr<Upload> offer = stream_->offer;  // The handler may end the stream.
      http::Request request = request_of(offer->parser);
      begin_exchange(request);
      const bool is_refused = service().handler.screen(request).has_value();
      request.body = *body;
      is_refused ? end_stream() : service().handler.handle(request, {shared_from_this(), ticket_});
    }
    return offered - input.size();
  }

  void end_stream() {
    exchange_.reset();
    stream_.reset();
    closing_ = true;
    wake();
  }

  void report_cut(const Upload& upload) {
    if (!upload.answered && service().options.on_cut) service().options.on_cut(upload.parser.target());
  }

  static http::Request request_of(RequestParser& parser) {
    http::Request request{method_named(parser.method()), parser.target(), parser.headers()};
    request.is_http10 = parser.is_http10();
    request.body = parser.take_body();
    return request;
  }

  std::size_t receive_head(std::string_view input) {
    if (input.starts_with("\r\n")) return 2;  // Some clients end a body with a blank line.
    if (input == "\r") return 0;
    RequestParser parser(service().options.limits);
    const RequestParser::Taken taken = parser.read_head(input);
    if (!taken) return refuse(taken.error(), method_named(parser.method()));
    if (*taken == 0) return 0;
    head_size_ = *taken;
    if (parser.is_done()) {
      deliver(parser);
    } else {
      begin_upload(input.substr(0, *taken));
    }
    return *taken;
  }

  void begin_upload(std::string_view head) {
    note_progress();
    upload_ = std::make_shared<Upload>(head, service().options.limits);
    RequestParser& parser = upload_->parser;
    http::Request request = request_of(parser);
    std::optional<http::Response> refusal = service().handler.screen(request);
    if (!refusal) {
      if (const auto too_large = parser.limit_body(service().handler.largest_body(request))) {
        upload_.reset();
        refuse(*too_large, request.method);
        return;
      }
      uploads_ = true;
      upload_->began = service().clock.now();
      if (parser.chunked()) upload_->watcher = service().handler.watch_body(request);
      if (parser.expects_continue()) output().push(Bytes(nullptr, "HTTP/1.1 100 Continue\r\n\r\n"));
      return;
    }
    // A body that is on its way is skipped, so that the requests behind it are not lost. One that awaits
    // our word may or may not come, so nothing can follow it.
    begin(parser, request);
    upload_->answered = true;
    parser.discard_body();
    if (parser.expects_continue()) {
      closing_ = true;
      upload_.reset();
    }
    write(std::move(*refusal));
  }

  std::size_t receive_body(std::string_view input) {
    const std::size_t offered = input.size();
    upload_->read(input);
    resume_body();
    return offered - input.size();
  }

  void end_upload() {
    const std::shared_ptr<Upload> upload = std::move(upload_);
    if (upload->answered) {
      closing_ |= upload->refusal.has_value();
    } else if (!upload->refusal) {
      deliver(upload->parser, upload);
    } else {
      report_cut(*upload);
      refuse(*upload->refusal, method_named(upload->parser.method()));
    }
  }

  void begin(const RequestParser& parser, http::Request& request) {
    exchange_ = begin_exchange(request);
    ++ticket_;
    closing_ |= !parser.keep_alive();
    http10_ = parser.is_http10();
  }

  void deliver(RequestParser& parser, const std::shared_ptr<Upload>& upload = nullptr) {
    http::Request request = request_of(parser);
    if (upload) request.watcher = upload->watcher.get();
    begin(parser, request);
    if (upload && !closing_ && request.header("upgrade") == kStreamProtocol) {
      stream_ = std::make_unique<MessageStream>(
          MessageStream{upload, MessageReader(service().options.limits.body_size)});
    }
    service().handler.handle(request, http::Responder(shared_from_this(), ticket_));
  }

  // Where the next request begins is unknown, so this ends the connection. Gives the bytes taken.
  std::size_t refuse(const Refusal& refusal, http::Method method) {
    exchange_ = Exchange{.method = method};
    closing_ = true;
    write(reply_to(refusal));
    return 0;
  }

  void write(http::Response response) {
    stream_.reset();
    const bool says_close = asks_to_close(response);
    closing_ |= says_close;
    const auto reason = boost::beast::http::obsolete_reason(boost::beast::http::status(response.status));
    fmt::memory_buffer head;
    fmt::format_to(fmt::appender(head), FMT_COMPILE("HTTP/1.1 {} {}\r\nDate: {}\r\n"), response.status,
                   std::string_view(reason), date());
    if (has_length(response.status)) {
      fmt::format_to(fmt::appender(head), FMT_COMPILE("Content-Length: {}\r\n"), response.body.size());
    }
    head.append(response.headers.view());
    if (closing_ && !says_close) head.append("Connection: close\r\n"sv);
    if (!closing_ && http10_) head.append("Connection: keep-alive\r\n"sv);
    head.append("\r\n"sv);
    output().push(Bytes(fmt::to_string(head)));
    push_body(end_exchange(*std::exchange(exchange_, std::nullopt), response), ticket_, response.receipt);
  }

  std::optional<Exchange> exchange_;  // The request that awaits its answer.
  std::shared_ptr<Upload> upload_;
  std::unique_ptr<MessageStream> stream_;  // Set if the exchange offers one.
  std::uint64_t ticket_ = 0;
  std::size_t head_size_ = 0;  // Of the latest request. The handler may keep any of it until it answers.
  bool closing_ = false;
  bool http10_ = false;
  bool uploads_ = false;
};

}  // namespace

std::shared_ptr<Protocol> make_http1(Service& service, Protocol::Carrier& carrier) {
  return std::make_shared<Http1>(service, carrier);
}

}  // namespace tidewave::net
