// What hardware encoders ask of a WebDAV server before they upload. Every folder exists, and none lists
// files.
#pragma once

#include "base/http.h"

namespace tidewave::ingest {

// The target of such a request may be a folder.
bool is_webdav(http::Method method);

http::Response webdav_reply(const http::Request& request);

}  // namespace tidewave::ingest
