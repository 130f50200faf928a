#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/parked.h"
#include "edge/auth/client_table.h"
#include "edge/auth/session.h"
#include "edge/redirect/approach.h"
#include "edge/serve/meters.h"
#include "edge/serve/next_step.h"
#include "edge/serve/player.h"
#include "edge/serve/request_options.h"
#include "edge/signals.h"
#include "manifest/mpd_pathways.h"
#include "overload/pacing/loop_control.h"
#include "timeline/archive.h"

namespace tidewave::edge {

struct Join;

// Text in a request's buffer. It is copied only if the request has to wait, which moves it.
class TextOfRequest {
 public:
  TextOfRequest() = default;
  TextOfRequest(TextOfRequest&& other) noexcept { *this = std::move(other); }
  TextOfRequest& operator=(TextOfRequest&& other) noexcept {
    kept_ = other.lent_.empty() ? std::move(other.kept_) : std::string(other.lent_);
    lent_ = {};
    return *this;
  }
  ~TextOfRequest() = default;

  void borrow(std::string_view text) { lent_ = text; }
  std::string_view view() const { return lent_.empty() ? kept_ : lent_; }

 private:
  std::string_view lent_;
  std::string kept_;
};

// A viewer's request that has passed its checks. It owns all that is needed to answer it later.
struct PendingRequest {
  http::Responder responder;
  Instant arrived;
  Resource resource = Resource::kUnknown;
  PlaylistId where;  // For an object, the channel and event. For a master, the channel and kind.
  timeline::ObjectName object;
  std::optional<std::uint32_t> part;  // As in Route, until its object is known.
  SessionId session = 0;
  SessionId place = 0;  // These two are as in Session.
  std::uint32_t handovers = 0;
  std::uint32_t asn = 0;         // Its session's.
  std::optional<Expiry> expiry;  // None for a newcomer.
  RequestOptions options;
  std::string subject;         // The "sub" of the viewer's access token.
  std::string cors_headers;    // In place of the usual ones, on a channel with web_origins.
  std::string backups_header;  // For a master or an MPD, if it is given.
  std::shared_ptr<const manifest::MpdPathways> mpd_pathways;  // For an MPD whose session has backups.

  Player player = Player::kOther;        // A newcomer's.
  std::shared_ptr<Join> join;            // A newcomer's.
  Duration queued{};                     // A newcomer's, before it arrived.
  bool has_token = false;                // A newcomer's redirect leads into its session.
  std::optional<overload::Grant> grant;  // An object's, once it has been charged to its session.
  std::optional<Visit> visit;            // A playlist's, if it may be sent to another site.
  std::shared_ptr<const timeline::Archived> archived;  // An old object's, once its pages have been read.
  bool is_pull = false;                                // It comes from another CDN, and has no session.
  bool has_only_overflow_key = false;                  // A pull's, which then gets no restricted channel.
  std::optional<Instant> put_off_until;
  std::optional<Wait> waiting_for;
  // Null to go to its handler, from the start. Few have one, and thousands may be held.
  std::unique_ptr<NextStep> next_step;

  IpAddress client;
  std::optional<timeline::RevocationKey> account;  // These two are as in CheckedSession.
  WallTime latest_end = WallTime::max();
  std::uint64_t rules_version = 0;  // Of the configuration by which it was checked.
  TextOfRequest credential;         // Its session's token, or a pull's key.

  SessionId place_id() const { return place != 0 ? place : session; }
  ClientTable::ClientId client_id() const;
  ClientTable::Sighting sighting(Duration linger) const;
};

using ParkedRequest = http::Parked<PendingRequest>;

}  // namespace tidewave::edge
