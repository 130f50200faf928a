#include "edge/serve/replies.h"

#include <fmt/core.h>
#include <libdeflate.h>

#include <algorithm>

#include "base/text.h"
#include "timeline/gaps.h"

namespace tidewave::edge {
namespace {

constexpr std::string_view kGzipHeader = "Content-Encoding: gzip\r\n";
constexpr std::string_view kNoCacheHeader = "Cache-Control: no-cache\r\n";
constexpr std::string_view kNoStoreHeader = "Cache-Control: no-store\r\n";

std::string gzipped(std::string_view text) {
  constexpr int kLevel = 2;
  thread_local const std::shared_ptr<libdeflate_compressor> compressor(libdeflate_alloc_compressor(kLevel),
                                                                       libdeflate_free_compressor);
  std::string packed(libdeflate_gzip_compress_bound(compressor.get(), text.size()), '\0');
  packed.resize(
      libdeflate_gzip_compress(compressor.get(), text.data(), text.size(), packed.data(), packed.size()));
  return packed;
}

// Short enough for a string to hold it without allocating, as when a request repeats it.
std::string etag_of(const Digest& digest) {
  return fmt::format("\"{:013x}\"", digest.prefix() >> 12);
}

std::string digest_header(const Digest& digest) {
  return fmt::format("Repr-Digest: sha-256=:{}:\r\n", to_base64(digest.view()));
}

std::string content_headers(std::string_view content_type, const Digest& digest) {
  return fmt::format("Content-Type: {}\r\n{}", content_type, digest_header(digest));
}

}  // namespace

http::Response error_reply(int status, std::string_view message, std::string_view headers) {
  return http::text_response(status, message, fmt::format("{}{}{}", kCorsHeaders, kNoStoreHeader, headers));
}

std::optional<http::Response> reply_unless_reading(const http::Request& request) {
  if (request.method == http::Method::kGet || request.method == http::Method::kHead) return std::nullopt;
  if (request.method == http::Method::kOptions) return preflight_reply();
  return error_reply(405, "an edge takes GET, HEAD and OPTIONS", "Allow: GET, HEAD, OPTIONS\r\n");
}

http::Response empty_part_reply() {
  const std::string body("\0\0\0\10free", 8);
  return private_reply("video/mp4", body, false, digest_header(Digest::of(body)));
}

http::Response preflight_reply() {
  return {204, Bytes(fmt::format("{}{}Access-Control-Allow-Methods: GET, HEAD, OPTIONS\r\n"
                                 "Access-Control-Max-Age: 86400\r\nAllow: GET, HEAD, OPTIONS\r\n",
                                 kCorsHeaders, kAnyHeader))};
}

http::Response ping_reply(bool is_fresh, bool has_room) {
  return private_reply("application/json", fmt::format(R"({{"fresh":{},"room":{}}})", is_fresh, has_room),
                       false);
}

http::Response absent_reply(const timeline::Event* event, const timeline::ObjectName& name) {
  const auto body = event == nullptr ? std::nullopt : timeline::gap_body(*event, name);
  if (!body) return error_reply(404, "there is no such segment");
  return private_reply(timeline::content_type(name.format), *body, false, digest_header(Digest::of(*body)));
}

std::string with_one_vary(std::string headers) {
  constexpr std::string_view kVary = "\r\nVary: ";
  const std::size_t first = headers.find(kVary);
  const std::size_t last = headers.rfind(kVary);
  if (first == last) return headers;
  const std::string line = headers.substr(last, headers.find('\r', last + 1) - last);
  headers.erase(last, line.size()).insert(first + kVary.size(), line.substr(kVary.size()) + ", ");
  return headers;
}

http::Response private_reply(std::string_view content_type, std::string text, bool gzip,
                             std::string_view headers) {
  return {
      200,
      Bytes(with_one_vary(fmt::format("{}{}Content-Type: {}\r\nVary: Accept-Encoding\r\n{}{}", kCorsHeaders,
                                      kNoStoreHeader, content_type, gzip ? kGzipHeader : "", headers))),
      Bytes(gzip ? gzipped(text) : std::move(text))};
}

void let_cdn_cache(http::Response& response) {
  if (response.status >= 400) return;
  // A pull has Authorization, so a shared cache may keep only what is public (RFC 9111, 3.5).
  constexpr std::string_view kForASecond = "Cache-Control: public, max-age=1\r\n";
  constexpr std::pair<std::string_view, std::string_view> kChanges[] = {
      {kNoStoreHeader, kForASecond},
      {kNoCacheHeader, kForASecond},
      {"Cache-Control: max-age", "Cache-Control: public, max-age"}};
  for (const auto& [own, shared] : kChanges) {
    const std::size_t at = response.headers.view().find(own);
    if (at != std::string_view::npos)
      response.headers = Bytes(std::string(response.headers.view()).replace(at, own.size(), shared));
  }
}

void keep_from_shared_caches(http::Response& response) {
  const std::size_t at = response.headers.view().find("Cache-Control: max-age");
  if (at == std::string_view::npos) return;
  const std::string_view head = response.headers.view();
  const std::size_t value = head.find(' ', at);
  response.headers = Bytes(fmt::format("{} private,{}", head.substr(0, value), head.substr(value)));
}

TextReplies::TextReplies(std::string_view content_type, Bytes text, std::string_view headers)
    : headers_(fmt::format("{}{}Vary: Accept-Encoding\r\n{}", kCorsHeaders, kNoCacheHeader, headers)),
      content_type_(content_type),
      plain_(prepare(std::move(text), "")) {}

TextReplies::Coding TextReplies::prepare(Bytes body, std::string_view encoding_header) const {
  const Digest digest = Digest::of(body.view());
  std::string etag = etag_of(digest);
  const std::string validators = fmt::format("{}ETag: {}\r\n", headers_, etag);
  const Bytes head(
      fmt::format("{}{}{}", validators, content_headers(content_type_, digest), encoding_header));
  return {std::move(etag), {200, head, std::move(body)}, {304, head.slice(0, validators.size())}};
}

http::Response TextReplies::reply(const RequestOptions& options) {
  if (options.gzip && !gzipped_) gzipped_ = prepare(Bytes(gzipped(plain_.whole.body.view())), kGzipHeader);
  const Coding& coding = options.gzip ? *gzipped_ : plain_;
  return options.already_has(coding.etag) ? coding.not_modified : coding.whole;
}

ObjectReplies::ObjectReplies(const VerifiedBody& body, timeline::Format format, std::string_view cache_status)
    : etag_(etag_of(body.digest())) {
  const std::string validators =
      fmt::format("{}Cache-Control: {}max-age=600, immutable\r\nETag: {}\r\nCache-Status: tidewave; {}\r\n",
                  kCorsHeaders, format == timeline::Format::kKey ? "private, " : "", etag_, cache_status);
  whole_.headers = Bytes(fmt::format("{}{}Accept-Ranges: bytes\r\n", validators,
                                     content_headers(timeline::content_type(format), body.digest())));
  whole_.body = body.bytes().for_this_thread();
  validators_ = whole_.headers.slice(0, validators.size());
}

http::Response ObjectReplies::reply(const RequestOptions& options) const {
  if (options.already_has(etag_)) return {304, validators_};
  const bool wants_part =
      options.range && !options.head_only && (options.if_range.empty() || options.if_range == etag_);
  return wants_part ? part(*options.range) : whole_;
}

http::Response ObjectReplies::part(const ByteRange& range) const {
  const std::uint64_t size = whole_.body.size();
  const std::uint64_t first = range.first ? *range.first : size - std::min(size, *range.last);
  if (first >= size) {
    return error_reply(416, "the range lies beyond the end",
                       fmt::format("Content-Range: bytes */{}\r\n", size));
  }
  const std::uint64_t last = range.first && range.last ? std::min(*range.last, size - 1) : size - 1;
  return {206,
          Bytes(fmt::format("{}Content-Range: bytes {}-{}/{}\r\n", whole_.headers.view(), first, last, size)),
          whole_.body.slice(first, last - first + 1)};
}

}  // namespace tidewave::edge
