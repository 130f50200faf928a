#include "net/http/target.h"

#include <boost/url/rfc/unreserved_chars.hpp>

#include "base/text.h"

namespace tidewave::net {

std::optional<std::string> normalized_target(std::string_view target) {
  std::string normalized;
  std::size_t copied = 0;
  for (std::size_t at = target.find('%'); at != std::string_view::npos; at = target.find('%', at + 3)) {
    const auto byte = from_hex(target.substr(at + 1, 2));
    if (!byte || byte->size() != 1) return std::nullopt;
    if (!boost::urls::unreserved_chars(byte->front())) continue;
    normalized.append(target.substr(copied, at - copied)).push_back(byte->front());
    copied = at + 3;
  }
  if (copied == 0) return std::nullopt;
  normalized.append(target.substr(copied));
  return normalized;
}

}  // namespace tidewave::net
