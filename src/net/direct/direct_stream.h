// A direct connection as the HTTP server sees it.
#pragma once

#include "net/io/stream.h"

namespace tidewave::net::direct {

// `former` goes on decoding the input. `so_far` is what the kernel counted.
std::unique_ptr<Stream> make_direct_stream(Transport& transport, std::uint32_t slot,
                                           std::unique_ptr<Stream> former, const http::SocketCounters& so_far,
                                           Handle trial);

}  // namespace tidewave::net::direct
