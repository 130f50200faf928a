// A committed timeline and its bytes, made by hand, for tests of the caches.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "cache/replication/feed.h"
#include "cache/store/object_ref.h"

namespace tidewave::cache {

class Broadcast {
 public:
  static constexpr std::string_view kChannel = "match";
  static constexpr timeline::EventId kEvent = 1;

  // Broadcasts with different seeds have different bytes, so their timelines fork at the first segment.
  explicit Broadcast(timeline::TrackId tracks = 1, std::string seed = "") : seed_(std::move(seed)) {
    std::vector<timeline::Change> changes{{std::string(kChannel), timeline::OpenEvent{}}};
    for (timeline::TrackId track = 0; track < tracks; ++track) {
      changes.push_back({std::string(kChannel), timeline::AddTrack{track, 0}});
    }
    commit(std::move(changes));
  }

  const timeline::State& state() const { return feed.state(); }

  void commit(std::vector<timeline::Change> changes, Duration later = {}) {
    Bytes entry(state().next_entry(state().clock() + later, {}, std::move(changes)));
    feed.append(entry, state().apply(entry.view()).value());
  }

  // Origins 0 and 1 are its holders.
  ObjectRef publish(timeline::TrackId track = 0, std::size_t size = 1000) {
    const timeline::Number number = state().event(kChannel, kEvent)->tracks[track]->next;
    std::string content = fmt::format("{}/{}/{}", seed_, track, number);
    content.resize(size, '.');
    const timeline::Object object{Digest::of(content), static_cast<std::uint32_t>(size), {}, 0b011};
    bodies[object.digest] = Bytes(std::move(content));
    commit({{std::string(kChannel), timeline::AddSegment{track, number, object, 2s}}}, track == 0 ? 2s : 0s);
    return ref(track, number);
  }

  ObjectRef ref(timeline::TrackId track, timeline::Number number) const {
    const timeline::Object& object = state().event(kChannel, kEvent)->tracks[track]->at(number).object;
    return ObjectRef::find(state(), kChannel, kEvent, timeline::ObjectName::of(track, number, object))
        .value();
  }

  VerifiedBody body(const ObjectRef& ref) const {
    return VerifiedBody::check(bodies.at(ref.digest()), ref.digest()).value();
  }

  Feed feed;
  std::map<Digest, Bytes> bodies;

 private:
  std::string seed_;
};

}  // namespace tidewave::cache
