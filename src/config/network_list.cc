#include "config/network_list.h"

#include <zstd.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <memory>
#include <utility>

#include "base/codec.h"
#include "base/text.h"

namespace tidewave::config {
namespace {

constexpr std::string_view kFrrIsCutShort = "FRR's table lacks its last line, so it was cut short";

// Finds the network in each line. A daemon's heading says how the lines after it are laid out.
class RouteLines {
 public:
  // Empty if the line has none.
  Result<std::string_view> network_in(std::string_view line) {
    take_prefix(line, "\xEF\xBB\xBF");  // Each of several files that were joined may have its mark.
    const std::string_view words = trim(line);
    if (words.empty() || words.starts_with('#')) return "";
    const bool begins_table = words.starts_with("BGP table version ");
    if (begins_table || words.starts_with("No BGP prefixes displayed")) {
      if (is_cut_short()) return fail("{}", kFrrIsCutShort);
      return change_to(begins_table ? Layout::kFrrLegend : Layout::kPlain);
    }
    if (layout_ == Layout::kFrrLegend)
      return change_to(words.starts_with("Network ") ? Layout::kFrr : layout_);
    if (layout_ == Layout::kFrr) {
      if (words.starts_with("Displayed ") || words.starts_with("Total number of prefixes"))
        return change_to(Layout::kPlain);
      // Status codes come first. A further path of one network leaves its column empty.
      constexpr std::size_t kWidestStatus = 8;
      const std::size_t at = line.find_first_not_of(" *>=sdhirxuSRVIN");
      if (at == std::string_view::npos) return "";
      return first_column(line.substr(at), at > kWidestStatus);
    }
    if ((words.starts_with("BIRD ") && words.ends_with(" ready.")) || words == "Access restricted" ||
        (words.starts_with("Table ") && words.ends_with(':')))
      return change_to(Layout::kBird);
    if (layout_ == Layout::kBird) return first_column(words, !line.starts_with(words));
    return trim(words.substr(0, words.find('#')));
  }

  bool is_cut_short() const { return layout_ == Layout::kFrrLegend || layout_ == Layout::kFrr; }

 private:
  enum class Layout : std::uint8_t { kPlain, kBird, kFrrLegend, kFrr };

  std::string_view change_to(Layout layout) {
    layout_ = layout;
    return "";
  }

  // Early releases of FRR leave out the length of a classful network, which would pass for one address.
  static Result<std::string_view> first_column(std::string_view row, bool may_be_empty) {
    const std::string_view first = row.substr(0, row.find_first_of(" \t\r"));
    if (first.find('/') != std::string_view::npos) return first;
    if (may_be_empty) return "";
    return fail(R"("{:.80}" does not begin with a network like "192.0.2.0/24")", trim(row));
  }

  Layout layout_ = Layout::kPlain;
};

// It may end in LF, CRLF or CR.
std::string_view take_line(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
  text.remove_prefix(line.size());
  take_prefix(text, "\r");
  take_prefix(text, "\n");
  return line;
}

// How much of `whole` the sorted `networks` cover.
double share_of(const IpNetwork& whole, const std::vector<IpNetwork>& networks) {
  const auto covers = [](const IpNetwork& outer, const IpNetwork& inner) {
    return outer.bits <= inner.bits && inner.first.first_bits(outer.bits) == outer.first;
  };
  double share = 0;
  const IpNetwork* counted = nullptr;
  for (const IpNetwork& network : networks) {
    if (covers(network, whole)) return 1;
    if (!covers(whole, network) || (counted != nullptr && covers(*counted, network))) continue;
    counted = &network;
    share += std::ldexp(1, whole.bits - network.bits);
  }
  return share;
}

// Each network is its length, the count of bytes that it shares with the one before, and its other bytes.
std::string front_coded(const std::vector<IpNetwork>& networks) {
  std::string coded;
  IpAddress before;
  for (const auto& [first, bits] : networks) {
    const auto end = first.bytes.begin() + (bits + 7) / 8;
    const auto own = std::mismatch(first.bytes.begin(), end, before.bytes.begin()).first;
    coded += static_cast<char>(bits);
    coded += static_cast<char>(own - first.bytes.begin());
    coded.append(own, end);
    before = first;
  }
  return coded;
}

Result<std::vector<IpNetwork>> from_front_coded(std::string_view coded) {
  std::vector<IpNetwork> networks;
  for (IpAddress first; !coded.empty();) {
    const std::size_t bits = static_cast<std::uint8_t>(coded.front());
    const std::size_t shared = static_cast<std::uint8_t>(coded.size() > 1 ? coded[1] : 0);
    const std::size_t size = (bits + 7) / 8;
    if (bits > 128 || shared > size || coded.size() < 2 + size - shared)
      return fail("a network is cut short");
    std::ranges::copy(coded.substr(2, size - shared), first.bytes.begin() + shared);
    first = first.first_bits(static_cast<int>(bits));
    networks.push_back({first, static_cast<int>(bits)});
    coded.remove_prefix(2 + size - shared);
  }
  return networks;
}

}  // namespace

Result<std::vector<IpNetwork>> parse_network_list(std::string_view text) {
  if (trim(text).empty())
    return fail("1: the file is empty, as after an export that failed; if that is meant, write a # comment");
  std::vector<IpNetwork> networks;
  RouteLines lines;
  std::size_t number = 0;
  while (!text.empty()) {
    ++number;
    const auto written = lines.network_in(take_line(text));
    if (written && written->empty()) continue;
    const auto network =
        written.and_then([](std::string_view one) { return IpNetwork::parse(one.substr(0, 80)); });
    if (!network) return fail("{}: {}", number, network.error().message);
    if (network->bits == (network->is_v4() ? IpNetwork::kBitsBeforeV4 : 0))
      return fail("{}: {} would give the site every viewer; filter the default route out", number, *written);
    networks.push_back(*network);
  }
  if (lines.is_cut_short()) return fail("{}: {}", number, kFrrIsCutShort);
  std::ranges::sort(networks);
  networks.erase(std::ranges::unique(networks).begin(), networks.end());
  for (const char* internet : {"0.0.0.0/0", "2000::/3"}) {
    if (share_of(IpNetwork::parse(internet).value(), networks) >= 0.5)
      return fail(
          "{}: the networks cover half of the Internet or more, as a default route in pieces or a full "
          "table does; list only the site's own",
          number);
  }
  return networks;
}

std::string pack_network_lists(const NetworkLists& lists) {
  std::map<std::string, std::string> coded;
  for (const auto& [name, networks] : lists) coded[name] = front_coded(networks);
  const std::string plain = codec::encode(coded);
  std::string packed(ZSTD_compressBound(plain.size()), '\0');
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  packed.resize(ZSTD_compress2(context.get(), packed.data(), packed.size(), plain.data(), plain.size()));
  return packed;
}

Result<NetworkLists> unpack_network_lists(std::string_view packed) {
  constexpr std::uint64_t kLargestUnpacked = 256 << 20;
  const std::uint64_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > kLargestUnpacked) return fail("it is damaged");
  std::string plain(size, '\0');
  if (ZSTD_decompress(plain.data(), size, packed.data(), packed.size()) != size) return fail("it is damaged");
  const auto coded = codec::decode<std::map<std::string, std::string>>(plain);
  if (!coded) return fail(coded.error());
  NetworkLists lists;
  for (const auto& [name, one] : *coded) {
    auto networks = from_front_coded(one);
    if (!networks) return fail(networks.error());
    lists[name] = *std::move(networks);
  }
  return lists;
}

}  // namespace tidewave::config
