#include "cache/fetch/join_parts.h"

#include <vector>

namespace tidewave::cache {
namespace {

Result<VerifiedBody> in_a_row(const Digest& whole, const std::vector<Result<Bytes>>& parts) {
  std::size_t size = 0;
  for (const Result<Bytes>& part : parts) {
    if (!part) return fail(part.error());
    size += part->size();
  }
  std::string bytes;
  bytes.reserve(size);
  for (const Result<Bytes>& part : parts) bytes += part->view();
  if (auto body = VerifiedBody::check(Bytes(std::move(bytes)), whole)) return *std::move(body);
  return fail("the parts do not make the segment");
}

}  // namespace

void join_parts(const Digest& whole, std::size_t count,
                const std::function<void(std::size_t index, GotBody)>& get_part, GotBody done) {
  struct Joining {
    std::vector<Result<Bytes>> parts;
    std::size_t awaited = 0;
    GotBody done;
  };
  const auto joining =
      std::make_shared<Joining>(Joining{std::vector<Result<Bytes>>(count), count, std::move(done)});
  for (std::size_t index = 0; index < count; ++index) {
    get_part(index, [joining, index, whole](const Result<VerifiedBody>& part) {
      joining->parts[index] = part.map([](const VerifiedBody& body) { return body.bytes(); });
      if (--joining->awaited == 0) joining->done(in_a_row(whole, joining->parts));
    });
  }
}

}  // namespace tidewave::cache
