// Any bytes, in any pieces, as the reply to one of our own requests: no crash, and no body before its head or
// beyond its length. The first byte chooses the method and the size of the pieces.
#include <cassert>
#include <vector>

#include "net/client/client_reply.h"

namespace tidewave::net {
namespace {

struct Checker final : ReplyReader {
  void on_head(const ReplyHead& head) override {
    assert(!room && (head.headers.empty() || head.headers.ends_with("\r\n")));
    room = head.content_length.value_or(UINT64_MAX);
  }
  void on_body(std::string_view piece) override {
    assert(room && piece.size() <= *room);
    *room -= piece.size();
    body += piece;
  }
  void on_complete() override {}
  void on_failure(const ClientFailure&) override {}

  std::optional<std::uint64_t> room;
  std::string body;
};

void feed(http::Method method, std::size_t piece_size, std::string_view input) {
  ReplyParser parser(method);
  Checker checker;
  for (std::string held; !input.empty(); input.remove_prefix(std::min(piece_size, input.size()))) {
    held += input.substr(0, piece_size);
    // A copy of the exact size, so that the sanitizer sees a read past its end.
    const std::vector<char> offered(held.begin(), held.end());
    std::string_view rest(offered.data(), offered.size());
    for (bool moved = true; moved && !rest.empty();) {
      const Result<bool> advanced = parser.advance(rest, checker);
      if (!advanced || parser.is_done()) return;
      moved = *advanced;
    }
    held = rest;
  }
}

}  // namespace
}  // namespace tidewave::net

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using tidewave::http::Method;
  if (size == 0) return 0;
  tidewave::net::feed(data[0] % 2 == 0 ? Method::kGet : Method::kHead, data[0] / 2 + 1,
                      {reinterpret_cast<const char*>(data) + 1, size - 1});
  return 0;
}
