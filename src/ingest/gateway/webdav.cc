#include "ingest/gateway/webdav.h"

#include <fmt/format.h>

#include <boost/property_tree/detail/xml_parser_utils.hpp>

#include "ingest/paths.h"

namespace tidewave::ingest {

using http::Method;

bool is_webdav(Method method) {
  return method == Method::kOptions || method == Method::kMkcol || method == Method::kPropfind;
}

http::Response webdav_reply(const http::Request& request) {
  if (request.method == Method::kOptions) {
    return {200, Bytes("DAV: 1\r\nAllow: OPTIONS, GET, HEAD, PUT, POST, DELETE, MKCOL, PROPFIND\r\n")};
  }
  if (request.method == Method::kMkcol) return {201};
  // A channel's own name may have a dot.
  const std::string_view path = request.path();
  if (folder_of(path) != kPathPrefix && !extension_of(path).empty())
    return http::text_response(404, "ingest lists no files");
  return {207, Bytes("Content-Type: application/xml; charset=utf-8\r\n"),
          Bytes(fmt::format(R"(<?xml version="1.0" encoding="utf-8"?>
<D:multistatus xmlns:D="DAV:"><D:response><D:href>{}</D:href><D:propstat>
<D:prop><D:resourcetype><D:collection/></D:resourcetype></D:prop><D:status>HTTP/1.1 200 OK</D:status>
</D:propstat></D:response></D:multistatus>
)",
                            boost::property_tree::xml_parser::encode_char_entities(std::string(path))))};
}

}  // namespace tidewave::ingest
