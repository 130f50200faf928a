#include "cache/broadcast.h"

namespace tidewave::cache {

Broadcast::Broadcast(timeline::TrackId tracks, std::string seed) : seed_(std::move(seed)) {
  std::vector<timeline::Change> changes{{std::string(kChannel), timeline::OpenEvent{}}};
  for (timeline::TrackId track = 0; track < tracks; ++track) {
    changes.push_back({std::string(kChannel), timeline::AddTrack{track, 0}});
  }
  commit(std::move(changes));
}

void Broadcast::commit(std::vector<timeline::Change> changes, Duration later) {
  Bytes entry(state().next_entry(state().clock() + later, {}, std::move(changes)));
  feed.append(entry, state().apply(entry.view()).value());
  for (const std::weak_ptr<FeedServer>& server : servers) {
    if (const auto alive = server.lock()) alive->on_entries();
  }
}

ObjectRef Broadcast::publish(timeline::TrackId track, std::size_t size) {
  const timeline::Number number = state().event(kChannel, kEvent)->tracks[track]->next;
  std::string content = fmt::format("{}/{}/{}", seed_, track, number);
  content.resize(size, '.');
  const timeline::Object object{Digest::of(content), static_cast<std::uint32_t>(size), {}, 0b011};
  bodies[object.digest] = Bytes(std::move(content));
  commit({{std::string(kChannel), timeline::AddSegment{track, number, object, 2s}}}, track == 0 ? 2s : 0s);
  return ref(track, number);
}

ObjectRef Broadcast::ref(timeline::TrackId track, timeline::Number number) const {
  const timeline::Object& object = state().event(kChannel, kEvent)->tracks[track]->at(number).object;
  return ObjectRef::find(state(), kChannel, kEvent, timeline::ObjectName::of(track, number, object)).value();
}

VerifiedBody Broadcast::body(const ObjectRef& ref) const {
  return VerifiedBody::check(bodies.at(ref.digest()), ref.digest()).value();
}

}  // namespace tidewave::cache
