// The body of a request to change a channel's settings, and the text of a join token.
#include <cassert>
#include <nlohmann/json.hpp>

#include "config/join_token.h"
#include "config/stored_settings.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidewave;
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  if (config::JoinToken::parse(text)) return 0;
  const auto values = config::patched({}, text);
  if (!values || !config::check_stored_values({}, "match", *values)) return 0;
  assert(config::patched({}, config::values_json(*values).dump()).value() == *values);
  assert(config::effective_json({}, "match", *values).size() >= values->size());
  return 0;
}
