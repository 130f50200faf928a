// A viewer's connection, in either version of HTTP. Both behave as net::ClientConnection does.
#pragma once

#include <memory>

#include "net/client/client.h"

namespace tidewave::audience {

class ViewerConnection {
 public:
  virtual ~ViewerConnection() = default;
  virtual void send(const net::ClientRequest& request, net::ReplyReader& reader) = 0;
  virtual bool usable() const = 0;
};

// One GET at a time, read as fast as it comes, with Chrome's windows. `options.tls` must offer HTTP/2.
std::unique_ptr<ViewerConnection> connect_http2(net::Loop& loop, const Address& to,
                                                const net::ClientOptions& options);

}  // namespace tidewave::audience
