// A committed timeline and its bytes, made by hand, for tests of the caches.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "cache/replication/feed_server.h"
#include "cache/store/object_ref.h"

namespace tidewave::cache {

class Broadcast {
 public:
  static constexpr std::string_view kChannel = "match";
  static constexpr timeline::EventId kEvent = 1;

  // Broadcasts with different seeds have different bytes, so their timelines fork at the first segment.
  explicit Broadcast(timeline::TrackId tracks = 1, std::string seed = "");

  const timeline::State& state() const { return feed.state(); }

  void commit(std::vector<timeline::Change> changes, Duration later = {});

  // Origins 0 and 1 are its holders.
  ObjectRef publish(timeline::TrackId track = 0, std::size_t size = 1000);

  ObjectRef ref(timeline::TrackId track, timeline::Number number) const;

  VerifiedBody body(const ObjectRef& ref) const;

  LogPublisher feed;
  std::vector<std::weak_ptr<FeedServer>> servers;  // Told of each commit.
  std::map<Digest, Bytes> bodies;

 private:
  std::string seed_;
};

}  // namespace tidewave::cache
