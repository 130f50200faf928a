#pragma once

#include "edge/serve/replies.h"
#include "manifest/mpd.h"

namespace tidewave::edge {

// The text that all sessions share, unless it is an MPD whose player needs to be told its folder.
inline http::Response manifest_reply(TextReplies& shared, const RequestOptions& options) {
  if (options.mpd_base.empty()) return shared.reply(options);
  return private_reply(kMpdType, manifest::with_base_url(shared.reply({}).body.view(), options.mpd_base),
                       false);
}

}  // namespace tidewave::edge
