// For a client that meets the same few servers very often, as an audience does.
#pragma once

struct ssl_ctx_st;

namespace tidewave::net {

// Has the context verify a chain only once for each host, until one of its certificates expires. Each
// handshake still proves that the server holds the key. It replaces any check for revoked certificates.
void remember_verified_chains(ssl_ctx_st* context);

}  // namespace tidewave::net
