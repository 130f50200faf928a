// What caches read from each other and from the origins: refresh messages, probes and the names of fills.
#include <cstdint>

#include "cache/fetch/path_probe.h"
#include "cache/replication/log_publisher.h"
#include "cache/store/object_ref.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidewave;
  using namespace tidewave::cache;
  const Bytes input(std::string(reinterpret_cast<const char*>(data), size));

  if (const auto query = read_query({.body = input}, "")) {
    if (!read_reply(to_response({LogPublisher().since(*query)}))) __builtin_trap();
  }
  if (const auto reply = read_reply(http::Response{.body = input})) {
    if (!read_reply(to_response(*reply))) __builtin_trap();
  }
  ProbeRequest::read(input.view(), {Member{}});
  for (const std::string prefix : {"/fill/", "/segment/"}) {
    const std::string target = prefix + std::string(input.view());
    ShieldFill::parse({.target = target});
    OriginFill::parse({.target = target});
  }
  return 0;
}
