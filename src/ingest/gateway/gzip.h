// Uploads that are sent with Content-Encoding: gzip.
#pragma once

#include <string>
#include <string_view>

#include "ingest/gateway/monitor.h"

namespace tidewave::ingest {

// Takes one gzip member (RFC 1952) that holds at most `most` bytes.
tl::expected<std::string, Refusal> gunzip(std::string_view packed, std::size_t most);

}  // namespace tidewave::ingest
