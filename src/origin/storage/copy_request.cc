#include "origin/storage/copy_request.h"

#include "base/text.h"
#include "origin/consensus/messages.h"

namespace tidewave::origin {

// The last object has the rest of the body, so it needs no size.
Call copy_request(std::span<const ObjectCopy> copies, CopyTerms terms) {
  Call call{.method = http::Method::kPut, .target = std::string(kCopyPath), .body = copies.back().bytes};
  const auto name_of = [](const ObjectCopy& copy) {
    return (copy.lists_parts ? "p" : "") + copy.digest.hex();
  };
  std::string body;
  for (const ObjectCopy& copy : copies.first(copies.size() - 1)) {
    call.target += fmt::format("{}-{},", name_of(copy), copy.bytes.size());
    body += copy.bytes.view();
  }
  call.target += name_of(copies.back());
  if (terms.has_priority) call.target += "?priority";
  if (terms.is_expected) call.target += terms.has_priority ? "&expected" : "?expected";
  if (!body.empty()) call.body = Bytes(std::move(body.append(call.body.view())));
  return call;
}

CopyTerms terms_of_copies(const http::Request& request) {
  return {request.query("priority").has_value(), request.query("expected").has_value()};
}

Result<std::vector<ObjectCopy>> read_copy_request(const http::Request& request) {
  std::vector<ObjectCopy> copies;
  std::string_view list = request.path().substr(kCopyPath.size());
  std::size_t taken = 0;
  do {
    std::string_view item = take_until(list, ',');
    const bool lists_parts = take_prefix(item, "p");
    const auto digest = Digest::from_hex(take_until(item, '-'));
    const std::size_t left = request.body.size() - taken;
    const auto size = list.empty() ? left : parse_number<std::size_t>(item);
    if (!digest || !size || *size > left || copies.size() == kBatchObjects)
      return fail("name up to {} objects, each by its SHA-256 in hex and its size", kBatchObjects);
    copies.push_back({*digest, request.body.slice(taken, *size), lists_parts});
    taken += *size;
  } while (!list.empty());
  return copies;
}

}  // namespace tidewave::origin
