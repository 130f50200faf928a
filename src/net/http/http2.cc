// HTTP/2 through nghttp2, which owns the framing, header compression, flow control and flood limits.
#include <fmt/format.h>
#include <nghttp2/nghttp2.h>

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <map>
#include <optional>

#include "base/text.h"
#include "net/http/http2_session.h"
#include "net/http/protocol.h"
#include "net/http/target.h"

namespace tidewave::net {
namespace {

constexpr std::size_t kFrameHeaderSize = 9;
// With its header, a frame fills one TLS record.
constexpr std::size_t kDataPerFrame = (16 << 10) - kFrameHeaderSize;
// How far framing runs ahead of the socket, and so the most that a new reply waits behind. TLS seals
// and sends no more than this at once.
constexpr std::size_t kMostOutput = 128 << 10;
constexpr std::int32_t kUploadWindow = 1 << 20;

std::string_view text_of(const std::uint8_t* bytes, std::size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

// nghttp2 copies both parts, and lowers the name.
nghttp2_nv field(std::string_view name, std::string_view value) {
  const auto bytes = [](std::string_view text) {
    return reinterpret_cast<std::uint8_t*>(const_cast<char*>(text.data()));
  };
  return {bytes(name), bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

class Http2 final : public Protocol {
 public:
  Http2(Service& service, Carrier& carrier)
      : Protocol(service, carrier), session_(std::in_place, service.http2_memory, callbacks(), this) {
    const auto session = session_->use();
    const ServerLimits& limits = service.options.limits;
    const std::array<nghttp2_settings_entry, 4> settings{{
        {NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, static_cast<std::uint32_t>(limits.streams)},
        {NGHTTP2_SETTINGS_MAX_HEADER_LIST_SIZE, static_cast<std::uint32_t>(limits.head_size)},
        {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kUploadWindow},
        {NGHTTP2_SETTINGS_NO_RFC7540_PRIORITIES, 1},
    }};
    nghttp2_submit_settings(session.get(), NGHTTP2_FLAG_NONE, settings.data(), settings.size());
    nghttp2_session_set_local_window_size(session.get(), NGHTTP2_FLAG_NONE, 0, kUploadWindow);
  }

  std::size_t receive(std::string_view input) override {
    const auto* bytes = reinterpret_cast<const std::uint8_t*>(input.data());
    if (const ssize_t status = nghttp2_session_mem_recv(session_->use().get(), bytes, input.size());
        status < 0) {
      reply_to({400, fmt::format("malformed request: {}", nghttp2_strerror(static_cast<int>(status)))});
      failed_ = true;
    }
    return input.size();
  }

  void produce() override {
    if (!session_->wants_write()) return;
    const auto session = session_->use();
    while (!failed_ && output().size() < kMostOutput) {
      const std::uint8_t* frame = nullptr;
      const ssize_t size = nghttp2_session_mem_send(session.get(), &frame);
      failed_ = size < 0;
      if (size <= 0) return;
      output().push(Bytes(std::string(text_of(frame, size))));
    }
  }

  // Requests that cross the notice are still served. The answer to the ping shows that no more can.
  bool announce_close() override {
    if (is_winding_down_) return false;
    has_announced_close_ = true;
    nghttp2_submit_shutdown_notice(session_->use().get());
    return true;
  }

  void wind_down() override {
    if (std::exchange(is_winding_down_, true)) return;
    nghttp2_submit_goaway(session_->use().get(), NGHTTP2_FLAG_NONE,
                          nghttp2_session_get_last_proc_stream_id(session_->use().get()), NGHTTP2_NO_ERROR,
                          nullptr, 0);
  }

  Phase phase() const override {
    const bool finished = !session_->wants_read() && !session_->wants_write();
    if (failed_ || finished) return Phase::kClose;
    // Nothing else can arrive in the middle of a head, and only the newest stream can be in one.
    if (streams_.empty() ? !used_ : streams_.rbegin()->second.phase == Phase::kHead) return Phase::kHead;
    const auto is_sending = [](const auto& stream) { return stream.second.phase == Phase::kSend; };
    if (is_winding_down_ && std::ranges::any_of(streams_, is_sending)) return Phase::kSend;
    return streams_.empty() ? Phase::kIdle : streams_.begin()->second.phase;
  }

  void reply(std::uint64_t ticket, http::Response response) override {
    if (!wants(ticket)) return;
    const auto id = static_cast<std::int32_t>(ticket);
    answer(id, streams_.at(id), response);
  }

  bool wants(std::uint64_t ticket) const override {
    const auto found = streams_.find(static_cast<std::int32_t>(ticket));
    return attached() && found != streams_.end() && found->second.phase == Phase::kAnswer;
  }

  bool keep(std::uint64_t ticket, const std::shared_ptr<void>& state) override {
    if (!wants(ticket)) return false;
    streams_.at(static_cast<std::int32_t>(ticket)).exchange.parked = state;
    return true;
  }

  // A limit counts the body alone. The head goes as soon as any of that may.
  void limit_output(std::uint64_t ticket, std::optional<std::size_t> bytes) override {
    const auto found = streams_.find(static_cast<std::int32_t>(ticket));
    if (!attached() || found == streams_.end()) return;
    auto& [id, stream] = *found;
    stream.limit = bytes;
    if (bytes == 0 || stream.phase != Phase::kSend) return;
    if (const auto head = std::exchange(stream.held_head, std::nullopt)) submit(id, stream, *head);
    nghttp2_session_resume_data(session_->use().get(), id);
    wake();
  }

  void report_bodies_in_hand() override {
    for (auto& [id, stream] : streams_) report_if_cut(stream);
  }

  bool is_pacing() const override {
    return std::ranges::any_of(streams_, [](const auto& stream) { return stream.second.limit.has_value(); });
  }

  // Also counts what is not framed yet, of replies that are free to go whole or in slices. One that its
  // receiver holds back is not: behind a proxy, that is one slow viewer among many on this connection.
  http::SocketCounters socket_counters() const override {
    http::SocketCounters counters = Protocol::socket_counters();
    for (const auto& [id, stream] : streams_) {
      const bool is_free = stream.limit != 0 && !stream.unsent.empty() &&
                           nghttp2_session_get_stream_remote_window_size(session_->use().get(), id) > 0;
      if (is_free) counters.backlog += stream.unsent.size();
    }
    return counters;
  }

  Footprint footprint() const override {
    Footprint footprint{session_->memory()};
    for (const auto& [id, stream] : streams_) {
      footprint.requests += stream.exchange.memory() + stream.head.capacity() + stream.body.capacity();
      if (stream.phase == Phase::kAnswer) footprint.requests += stream.delivered_head;
      footprint.replies += stream.unsent.share_of_memory();
    }
    return footprint;
  }

 private:
  void release() override {
    session_.reset();
    streams_.clear();
  }

  struct Stream {
    Phase phase = Phase::kHead;
    std::string head;  // Each name and each value, followed by a line feed, which neither can hold.
    std::size_t header_count = 0;
    std::size_t end_of_cookies = 0;  // In `head`. Zero: it has none.
    bool head_too_large = false;
    std::size_t delivered_head = 0;  // Its size. The handler may keep any of it until it answers.
    std::string body;
    std::size_t largest_body = 0;
    Exchange exchange;
    Bytes unsent;
    std::uint64_t receipt = 0;
    Bytes frame_header;  // The last one. All full frames share theirs.
    std::optional<std::size_t> limit;
    std::optional<http::Response> held_head;
  };
  using Headers = boost::container::small_vector<http::Header, 24>;

  // The request points into `head` and `headers`.
  static http::Request request_of(std::string_view head, Headers& headers) {
    http::Request request;
    while (!head.empty()) {
      const std::string_view name = take_until(head, '\n');
      const std::string_view value = take_until(head, '\n');
      if (name == ":method") request.method = method_named(value);
      if (name == ":path") request.target = value;
      if (name == ":authority") headers.push_back({"host", value});
      if (!name.starts_with(':')) headers.push_back({name, value});
    }
    request.headers = {headers.data(), headers.size()};
    return request;
  }

  Stream* find(std::int32_t id, Phase phase) {
    const auto found = streams_.find(id);
    return found != streams_.end() && found->second.phase == phase ? &found->second : nullptr;
  }

  // One byte can name 4 KB of the header table, and nghttp2 checks all of that each time. A head that is
  // merely too large still gets its 431.
  bool is_flood(std::size_t field_size) {
    constexpr std::size_t kFieldOverhead = 32;
    decoded_ += field_size + kFieldOverhead;
    return decoded_ > 4 * service().options.limits.head_size;
  }

  void on_header(std::int32_t id, std::string_view name, std::string_view value) {
    Stream* stream = find(id, Phase::kHead);
    if (stream == nullptr) return;  // A trailer. Uploads come only over HTTP/1.1.
    const ServerLimits& limits = service().options.limits;
    // Browsers send each cookie as a field of its own. They are one header (RFC 9113, section 8.2.3).
    const bool is_cookie = name == "cookie";
    const bool joins = is_cookie && stream->end_of_cookies != 0;
    stream->header_count += joins || name.starts_with(':') ? 0 : 1;
    stream->head_too_large |= stream->header_count > limits.header_count ||
                              stream->head.size() + name.size() + value.size() > limits.head_size;
    if (stream->head_too_large) return;
    if (joins) {
      stream->head.insert(stream->end_of_cookies, "; " + std::string(value));
      stream->end_of_cookies += 2 + value.size();
      return;
    }
    const auto target = name == ":path" ? normalized_target(value) : std::nullopt;
    stream->head.append(name).append(1, '\n').append(target ? *target : value).append(1, '\n');
    if (is_cookie) stream->end_of_cookies = stream->head.size() - 1;
  }

  void on_frame(const nghttp2_frame_hd& frame) {
    if (frame.type == NGHTTP2_PING && (frame.flags & NGHTTP2_FLAG_ACK) != 0 && has_announced_close_)
      wind_down();
    if (frame.type == NGHTTP2_RST_STREAM) report_cancelled(frame.stream_id);
    if (frame.type != NGHTTP2_HEADERS && frame.type != NGHTTP2_DATA) return;
    const bool last = (frame.flags & NGHTTP2_FLAG_END_STREAM) != 0;
    if (Stream* stream = find(frame.stream_id, Phase::kHead)) on_head(frame.stream_id, *stream, !last);
    if (Stream* stream = last ? find(frame.stream_id, Phase::kBody) : nullptr)
      deliver(frame.stream_id, *stream);
  }

  void on_head(std::int32_t id, Stream& stream, bool has_body) {
    used_ = true;
    stream.phase = Phase::kBody;
    const ServerLimits& limits = service().options.limits;
    if (!has_body && !stream.head_too_large) return;

    Headers headers;
    http::Request request = request_of(stream.head, headers);
    stream.exchange.method = request.method;
    stream.largest_body = std::min(limits.body_size, service().handler.largest_body(request));
    if (stream.head_too_large) {
      answer(id, stream, reply_to(Refusal::head_too_large(limits)));
    } else if (parse_number<std::uint64_t>(request.header("content-length")).value_or(0) > limits.body_size) {
      answer(id, stream, reply_to(Refusal::body_too_large(limits)));
    } else if (std::optional<http::Response> refusal = service().handler.screen(request)) {
      stream.exchange = begin_exchange(request);
      answer(id, stream, *refusal);
    } else if (equal_ignoring_case(request.header("expect"), "100-continue")) {
      const nghttp2_nv status = field(":status", "100");
      nghttp2_submit_headers(session_->use().get(), NGHTTP2_FLAG_NONE, id, nullptr, &status, 1, nullptr);
    }
  }

  void on_data(std::int32_t id, std::string_view bytes) {
    Stream* stream = find(id, Phase::kBody);
    if (stream == nullptr) return;
    note_progress();
    if (stream->body.size() + bytes.size() <= stream->largest_body) {
      stream->body += bytes;
    } else {
      answer(id, *stream, reply_to(Refusal::body_too_large({.body_size = stream->largest_body})));
    }
  }

  void deliver(std::int32_t id, Stream& stream) {
    Headers headers;
    const std::string head = std::move(stream.head);
    stream.delivered_head = head.size();
    http::Request request = request_of(head, headers);
    if (!stream.body.empty()) request.body = Bytes(std::move(stream.body));
    stream.phase = Phase::kAnswer;
    stream.exchange = begin_exchange(request);
    service().handler.handle(request, http::Responder(shared_from_this(), id));
  }

  void answer(std::int32_t id, Stream& stream, const http::Response& response) {
    stream.phase = Phase::kSend;
    std::string().swap(stream.head);
    std::string().swap(stream.body);
    stream.receipt = response.receipt;
    http::Response logged = response;
    stream.unsent = end_exchange(std::move(stream.exchange), logged);
    if (stream.limit == 0) {
      stream.held_head = response;
    } else {
      submit(id, stream, response);
    }
    // Other viewers may be using it.
    if (asks_to_close(response) && !favoured && !is_from_proxy()) wind_down();
  }

  void report_if_cut(Stream& stream) {
    if (const std::uint64_t receipt = std::exchange(stream.receipt, 0);
        receipt != 0 && !stream.unsent.empty())
      service().handler.on_cut_short(receipt, stream.unsent.size());
  }

  void submit(std::int32_t id, Stream& stream, const http::Response& response) {
    const fmt::format_int status(response.status);
    const fmt::format_int length(response.body.size());
    boost::container::small_vector<nghttp2_nv, 24> fields{field(":status", status.c_str()),
                                                          field("date", date())};
    if (has_length(response.status)) fields.push_back(field("content-length", length.c_str()));
    for (std::string_view lines = response.headers.view(); !lines.empty();) {
      std::string_view value = take_until(lines, '\n');
      const std::string_view name = take_until(value, ':');
      if (!equal_ignoring_case(name, "connection")) fields.push_back(field(name, trim(value)));
    }
    const nghttp2_data_provider provider{{.ptr = &stream}, measure_frame};
    nghttp2_submit_response(session_->use().get(), id, fields.data(), fields.size(),
                            stream.unsent.empty() ? nullptr : &provider);
  }

  // Without a Priority header, replies take turns. RFC 9218's default would put a playlist behind a segment.
  void on_request(std::int32_t id) {
    streams_.try_emplace(id);
    const nghttp2_extpri taking_turns{.urgency = NGHTTP2_EXTPRI_DEFAULT_URGENCY, .inc = 1};
    nghttp2_session_change_extpri_stream_priority(session_->use().get(), id, &taking_turns, 0);
  }

  void on_frame_sent(const nghttp2_frame_hd& frame) {
    // A ping that was submitted with the notice would overtake it.
    if (frame.type == NGHTTP2_GOAWAY && has_announced_close_ && !is_winding_down_)
      nghttp2_submit_ping(session_->use().get(), NGHTTP2_FLAG_NONE, nullptr);
    // After an early answer, asks the client to stop sending its body.
    const bool last = (frame.flags & NGHTTP2_FLAG_END_STREAM) != 0;
    if (last && frame.stream_id != 0 &&
        nghttp2_session_get_stream_remote_close(session_->use().get(), frame.stream_id) == 0) {
      nghttp2_submit_rst_stream(session_->use().get(), NGHTTP2_FLAG_NONE, frame.stream_id, NGHTTP2_NO_ERROR);
    }
  }

  static ssize_t measure_frame(nghttp2_session*, std::int32_t, std::uint8_t*, std::size_t allowed,
                               std::uint32_t* flags, nghttp2_data_source* source, void*) {
    Stream& stream = *static_cast<Stream*>(source->ptr);
    if (stream.limit == 0) return NGHTTP2_ERR_DEFERRED;
    const std::size_t left = stream.unsent.size();
    const std::size_t size = std::min({left, allowed, kDataPerFrame, stream.limit.value_or(left)});
    if (stream.limit) *stream.limit -= size;
    *flags |= NGHTTP2_DATA_FLAG_NO_COPY | (size == left ? NGHTTP2_DATA_FLAG_EOF : 0);
    return static_cast<ssize_t>(size);
  }

  static int queue_frame(nghttp2_session*, nghttp2_frame* frame, const std::uint8_t* header, std::size_t size,
                         nghttp2_data_source* source, void* user) {
    Stream& stream = *static_cast<Stream*>(source->ptr);
    SendQueue& output = self(user).output();
    if (const std::string_view text = text_of(header, kFrameHeaderSize); text != stream.frame_header.view())
      stream.frame_header = Bytes(std::string(text));
    output.push(stream.frame_header);
    self(user).push_body(stream.unsent.slice(0, size), frame->hd.stream_id, stream.receipt);
    stream.unsent = stream.unsent.slice(size);
    self(user).note_progress();
    return output.size() < kMostOutput ? 0 : NGHTTP2_ERR_PAUSE;
  }

  static Http2& self(void* user) { return *static_cast<Http2*>(user); }

  static const nghttp2_session_callbacks* callbacks() {
    static const nghttp2_session_callbacks* const shared = make_callbacks();
    return shared;
  }

  static nghttp2_session_callbacks* make_callbacks() {
    using Session = nghttp2_session*;
    using Frame = const nghttp2_frame*;
    using Data = const std::uint8_t*;
    nghttp2_session_callbacks* made = nullptr;
    nghttp2_session_callbacks_new(&made);
    nghttp2_session_callbacks_set_on_begin_headers_callback(made, [](Session, Frame frame, void* user) {
      self(user).decoded_ = 0;
      if (frame->headers.cat == NGHTTP2_HCAT_REQUEST) self(user).on_request(frame->hd.stream_id);
      return 0;
    });
    nghttp2_session_callbacks_set_on_header_callback(
        made, [](Session, Frame frame, Data name, std::size_t name_size, Data value, std::size_t value_size,
                 std::uint8_t, void* user) {
          if (self(user).is_flood(name_size + value_size)) return int{NGHTTP2_ERR_CALLBACK_FAILURE};
          self(user).on_header(frame->hd.stream_id, text_of(name, name_size), text_of(value, value_size));
          return 0;
        });
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(
        made, [](Session, std::uint8_t, std::int32_t id, Data bytes, std::size_t size, void* user) {
          self(user).on_data(id, text_of(bytes, size));
          return 0;
        });
    nghttp2_session_callbacks_set_on_frame_recv_callback(made, [](Session, Frame frame, void* user) {
      self(user).on_frame(frame->hd);
      return 0;
    });
    nghttp2_session_callbacks_set_on_invalid_frame_recv_callback(
        made, [](Session, Frame, int error, void* user) {
          self(user).reply_to({400, fmt::format("malformed request: {}", nghttp2_strerror(error))});
          return 0;
        });
    nghttp2_session_callbacks_set_on_frame_send_callback(made, [](Session, Frame frame, void* user) {
      self(user).on_frame_sent(frame->hd);
      return 0;
    });
    nghttp2_session_callbacks_set_on_stream_close_callback(
        made, [](Session, std::int32_t id, std::uint32_t, void* user) {
          auto& streams = self(user).streams_;
          if (const auto closed = streams.find(id); closed != streams.end()) {
            self(user).report_if_cut(closed->second);
            streams.erase(closed);
          }
          return 0;
        });
    nghttp2_session_callbacks_set_send_data_callback(made, queue_frame);
    return made;
  }

  std::map<std::int32_t, Stream> streams_;
  mutable std::optional<Http2Session> session_;  // None once released.
  std::size_t decoded_ = 0;                      // Of the head or trailers being read.
  bool used_ = false;
  bool failed_ = false;
  bool has_announced_close_ = false;
  bool is_winding_down_ = false;
};

}  // namespace

std::shared_ptr<Protocol> make_http2(Service& service, Protocol::Carrier& carrier) {
  return std::make_shared<Http2>(service, carrier);
}

}  // namespace tidewave::net
