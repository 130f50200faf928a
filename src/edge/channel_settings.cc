#include "base/text.h"
#include "edge/settings.h"

namespace tidewave::edge {

bool CaseVariantsTogether::operator()(std::string_view a, std::string_view b) const {
  if (a.size() != b.size()) return a.size() < b.size();
  constexpr char kCaseBit = 'a' ^ 'A';
  const auto folded = [](char letter) { return letter >= 'A' && letter <= 'Z' ? letter | kCaseBit : letter; };
  const auto [in_a, in_b] = std::ranges::mismatch(a, b, {}, folded, folded);
  return in_a == a.end() ? a < b : folded(*in_a) < folded(*in_b);
}

const ChannelSettings& Configuration::channel(std::string_view channel_name) const {
  const auto next = channels.lower_bound(channel_name);
  if (next != channels.end() && next->first == channel_name) return next->second;
  const auto is_variant = [&](auto other) { return equal_ignoring_case(other->first, channel_name); };
  if ((next != channels.end() && is_variant(next)) ||
      (next != channels.begin() && is_variant(std::prev(next)))) {
    static const ChannelSettings kMisspelt{
        .why_closed = "there are some for a name that differs only in upper and lower case"};
    return kMisspelt;
  }
  return channel_defaults;
}

}  // namespace tidewave::edge
