// Tells from a connection's first bytes, which stay in the socket, whether its client has been here before.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "net/io/socket.h"

namespace tidewave::net {

// As many as have come and fit.
std::string_view peek(const Socket& socket, std::span<char> into);

// Of an HTTP/1.1 request, without the query. Empty if the bytes end before it does.
std::string_view first_path(std::string_view bytes);

// Whether a TLS ClientHello carries a session ticket, good or not. No value if the bytes end too soon to say.
std::optional<bool> offers_ticket(std::string_view bytes);

}  // namespace tidewave::net
