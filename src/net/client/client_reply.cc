#include "net/client/client_reply.h"

#include <utility>

#include "base/text.h"
#include "net/http/beast_guard.h"

namespace tidewave::net {
namespace {

constexpr std::uint32_t kLongestHead = 64 << 10;

}  // namespace

ReplyParser::ReplyParser(http::Method method) {
  header_limit(kLongestHead);
  body_limit(boost::none);
  skip(method == http::Method::kHead);
}

Result<bool> ReplyParser::advance(std::string_view& input, ReplyReader& reader) {
  const bool in_head = !is_header_done();
  // Beast would consume the lines of a partial head, and the reader is given them as one text.
  if (in_head && input.find("\r\n\r\n") == std::string_view::npos) {
    if (input.size() > kLongestHead) return fail("the reply's head is too long");
    return false;
  }
  if (chunked() && may_be_cut_last_chunk(input)) return false;
  ErrorCode error;
  std::string_view parsed = input.substr(0, put(boost::asio::buffer(input), error));
  input.remove_prefix(parsed.size());
  if (error == boost::beast::http::error::need_more) {
    if (input.size() > kLongestHead) return fail("a chunk's header is too long");
    return false;
  }
  if (error) return fail("the reply is malformed: {}", error.message());

  if (in_head && !is_interim()) {
    take_until(parsed, '\n');
    parsed.remove_suffix(2);
    const auto length = content_length();
    reader.on_head({status_, length ? std::optional(*length) : std::nullopt, parsed});
  } else if (!piece_.empty()) {
    reader.on_body(std::exchange(piece_, {}));
  }
  return true;
}

std::size_t ReplyParser::on_body_impl(Text piece, ErrorCode& /*error*/) {
  piece_ = {piece.data(), piece.size()};
  return piece.size();
}

ReplyKeeper::ReplyKeeper(Call call, ClientConnection::Done done, std::function<void(std::string)> abort)
    : call_(std::move(call)), done_(std::move(done)), abort_(std::move(abort)) {}

void ReplyKeeper::on_head(const ReplyHead& head) {
  response_ = {head.status, Bytes(std::string(head.headers))};
  const std::uint64_t length = call_.method == http::Method::kHead ? 0 : head.content_length.value_or(0);
  // Beyond the usual limit, memory is taken only as bytes come.
  room_ = length <= call_.max_reply_size ? std::min(length, Call().max_reply_size) : 0;
  if (!call_.expects_object) body_.reserve(room_);
  report_progress(length);
}

void ReplyKeeper::on_body(std::string_view piece) {
  // The first piece comes with the head, on the loop, which a fresh huge page would hold up.
  if (call_.expects_object && body_.size() > 0) body_.reserve_for_sending(room_);
  body_.append(piece);
  if (!is_lent_) return report_progress(body_.size());
  if (call_.expects_object) body_.hash();
}

void ReplyKeeper::take_body_back() {
  is_lent_ = false;
  if (body_.size() > reported_) report_progress(body_.size());
}

void ReplyKeeper::report_progress(std::uint64_t size) {
  reported_ = body_.size();
  if (size > call_.max_reply_size) {
    abort_(fmt::format("the reply is longer than {} bytes", call_.max_reply_size));
  } else if (call_.on_progress) {
    call_.on_progress(body_.size());
  }
}

void ReplyKeeper::open_stream(Call::Writer writer) {
  is_streaming_ = true;
  call_.on_open(std::move(writer));
}

void ReplyKeeper::on_stream(std::string_view& input) {
  const auto taken = messages_.take(input);
  if (!taken) return abort_(taken.error().message);
  if (const std::optional<Bytes>& message = *taken) return call_.on_message(*message);
  if (call_.on_progress) call_.on_progress(messages_.pending());
}

void ReplyKeeper::on_complete() {
  response_.body = body_.take();
  done_(std::move(response_));
}

void ReplyKeeper::on_failure(const ClientFailure& failure) {
  done_(tl::unexpected(failure));
}

}  // namespace tidewave::net
