#include "edge/cdn/overflow_urls.h"

#include <algorithm>

#include "base/text.h"

namespace tidewave::edge {
namespace {

struct Signed {
  explicit Signed(std::string_view whole)
      : text(whole.substr(0, whole.size() - std::min(whole.size(), Signer::kSignatureSize))),
        signature(whole.substr(text.size())) {}

  std::string_view text;
  std::string_view signature;
};

// No ticket has a slash, so neither can stand for the other.
std::string pass_text(std::string_view expiry, timeline::EventId event, const timeline::ObjectName& name) {
  return fmt::format("{}/{}/{}", expiry, event, name.text());
}

}  // namespace

OverflowUrls::OverflowUrls(std::span<const std::string> keys) {
  for (const std::string& key : keys) signers_.emplace_back(std::span(&key, 1), "overflow");
}

std::string OverflowUrls::ticket(std::string_view channel, std::string_view cdn_url) const {
  const std::string text = to_base64url(cdn_url);
  return text + signers_.front().sign(channel, text);
}

const Signer* OverflowUrls::signer_of(std::string_view channel, std::string_view ticket) const {
  if (ticket.find('/') != std::string_view::npos) return nullptr;
  const Signed parts(ticket);
  const auto found = std::ranges::find_if(
      signers_, [&](const Signer& signer) { return signer.verifies(channel, parts.text, parts.signature); });
  return found == signers_.end() ? nullptr : &*found;
}

manifest::SegmentUri OverflowUrls::segment_uris(std::string_view channel, timeline::EventId event,
                                                std::string_view ticket) const {
  const Signer* signer = signer_of(channel, ticket);
  const auto url = from_base64url(Signed(ticket).text);
  if (signer == nullptr || !url) return {};
  return [signer, channel, event, url = *url](const timeline::Slot& slot, const timeline::ObjectName& name) {
    const std::string expiry = fmt::format("{:x}", (slot.added + kPassLifetime) / 1s);
    return fmt::format("{}{}/{}/{}{}/{}/{}", url, kOverflowRoot, channel, expiry,
                       signer->sign(channel, pass_text(expiry, event, name)), event, name.text());
  };
}

Result<> OverflowUrls::check_pass(const Route& segment, timeline::StreamClock now) const {
  const Signed pass(segment.pass);
  const std::string text = pass_text(pass.text, segment.event, segment.object);
  const auto has_signed = [&](const Signer& signer) {
    return signer.verifies(segment.channel, text, pass.signature);
  };
  if (std::ranges::none_of(signers_, has_signed)) return fail("no playlist has listed this URL");
  if (parse_number<std::int64_t>(pass.text, 16) < now / 1s) return fail("this URL has expired");
  return {};
}

}  // namespace tidewave::edge
