// One spelling for request targets that mean the same, so that handlers can compare them as they are.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace tidewave::net {

// `target` with its escapes of letters, digits and "-._~" decoded (RFC 3986, section 6.2.2.2). None if it has
// no such escape. Also none if it has a malformed one, as "%%34%31" must not become the escape "%41".
std::optional<std::string> normalized_target(std::string_view target);

}  // namespace tidewave::net
