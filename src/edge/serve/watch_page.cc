#include "edge/serve/watch_page.h"

#include "base/assets.h"

namespace tidewave::edge {
namespace {

constexpr std::string_view kScriptType = "text/javascript; charset=utf-8";

}  // namespace

http::Response WatchPage::page(const RequestOptions& options) {
  return reply("edge/watch.html", "text/html; charset=utf-8", options);
}

http::Response WatchPage::script(std::string_view file, const RequestOptions& options) {
  if (file == "hls.min.js") return reply("hls.min.js", kScriptType, options);
  if (file == "watch.js") return reply("edge/watch.js", kScriptType, options);
  if (file == "tidewave.js") return reply("tidewave.js", kScriptType, options);
  if (file == "tidewave-worker.js") return reply("tidewave-worker.js", kScriptType, options);
  return error_reply(404, "there is no such file");
}

http::Response WatchPage::reply(std::string_view asset_name, std::string_view content_type,
                                const RequestOptions& options) {
  // The last lets a page on this origin use the service worker, though it is not below /assets/.
  constexpr std::string_view kHeaders =
      "Referrer-Policy: no-referrer\r\nX-Content-Type-Options: nosniff\r\nService-Worker-Allowed: /\r\n";
  const auto made =
      replies_.try_emplace(asset_name, content_type, Bytes(nullptr, asset(asset_name)), kHeaders);
  return made.first->second.reply(options);
}

}  // namespace tidewave::edge
