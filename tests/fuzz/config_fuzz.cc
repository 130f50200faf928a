// Any text is either refused with a message that names the file, or gives a cluster that can be used.
#include <cstdlib>

#include "config/cluster.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const auto cluster = tidewave::config::parse("fuzz.toml", {reinterpret_cast<const char*>(data), size});
  if (cluster ? cluster->fleet().origins.size() != 3 : !cluster.error().message.starts_with("fuzz.toml:"))
    std::abort();
  return 0;
}
