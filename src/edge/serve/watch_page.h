// The page on which a browser can watch a channel, the scripts that it loads, and the client library.
#pragma once

#include <map>
#include <string_view>

#include "edge/serve/replies.h"

namespace tidewave::edge {

// Belongs to one loop.
class WatchPage {
 public:
  // The same for every channel: its script reads the name from the URL.
  http::Response page(const RequestOptions& options);
  http::Response script(std::string_view file, const RequestOptions& options);

 private:
  http::Response reply(std::string_view asset_name, std::string_view content_type,
                       const RequestOptions& options);

  std::map<std::string_view, TextReplies> replies_;
};

}  // namespace tidewave::edge
