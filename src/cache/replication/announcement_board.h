// The recent announcements, as an origin or a shield offers them to the tier below. Reads no clock.
#pragma once

#include <deque>

#include "cache/replication/announcement.h"
#include "cache/store/object_ref.h"

namespace tidewave::cache {

class AnnouncementBoard {
 public:
  // For each origin, the serials since the last that a cache was sent. None of them is for it.
  using Cursor = SerialsByOrigin;

  // Says whether any of it is new. `heard` must leave out no channel.
  bool add(const Announced& heard, Instant now);
  // What a cache that watches these channels has yet to be sent, which then counts as sent.
  std::vector<Announced> next(Cursor& cursor, ChannelMask watched) const;
  // With the holders that any origin has named.
  std::optional<Announcement> find(std::string_view channel, const timeline::ObjectName& name) const;

 private:
  struct Kept {
    Announcement announcement;
    ChannelMask channel = 0;
    Instant heard_at;
  };
  struct Series {
    Serials serials;
    std::deque<Kept> kept;  // One for each.
  };

  std::array<Series, kAnnouncers> series_;
};

// As `state` lists it, if it does by now. None if its event is over.
std::optional<ObjectRef> ref_of(const Announcement& announcement, const timeline::State& state);

}  // namespace tidewave::cache
