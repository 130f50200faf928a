#include "ingest/webdav.h"

namespace tidewave::ingest {

bool is_webdav(http::Method method) {
  return method == http::Method::kOptions;
}

http::Response webdav_reply(const http::Request& /*request*/) {
  return {200, Bytes("Allow: OPTIONS, GET, HEAD, PUT, POST, DELETE\r\n")};
}

}  // namespace tidewave::ingest
