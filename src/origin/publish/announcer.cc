#include "origin/publish/announcer.h"

#include "ingest/parts/name_series.h"

namespace tidewave::origin {
namespace {

// Enough for the last three segments of a source, and for those of one that stands by.
constexpr std::size_t kUploadsPerTrack = 8;
// So an encoder whose uploads are never listed cannot keep the caches fetching.
constexpr long kMostGuessesPerNumber = 2;

}  // namespace

// Each process has serials of its own, as the clock outruns them.
Announcer::Announcer(std::uint8_t self, WallTime started)
    : self_(self), next_(std::max<std::int64_t>(started.time_since_epoch() / 100us, 2)) {}

bool Announcer::announce(const ingest::IngestRequest& fact, const timeline::State& state, Instant now) {
  Upload* upload = remember(fact, state, now);
  if (upload == nullptr) return false;
  timeline::Object object = std::get<ingest::Uploaded>(fact.what).object;
  if (object.holders == 0) object.holders = 1U << self_;
  if ((object.holders & ~upload->holders) == 0) return false;
  upload->holders |= object.holders;
  const timeline::Event& event = state.channel(fact.channel)->newest();
  const auto track = track_of(*upload, event);
  if (!track) return false;
  const timeline::Number number = event.tracks[*track]->next;
  const auto is_rival = [&](const Upload& other) {
    return &other != upload && other.serials[self_] != 0 && other.track == *track && other.number == number;
  };
  if (std::ranges::count_if(uploads_.at(fact.channel), is_rival) >= kMostGuessesPerNumber) return false;
  upload->track = *track;
  upload->number = number;
  const cache::Serial serial = next_++;
  if (upload->serials[self_] == 0) upload->serials[self_] = serial;
  return board_.add({self_, {serial, next_}, {{serial, fact.channel, event.id, *track, number, object}}},
                    now);
}

void Announcer::label(ingest::IngestRequest& fact) const {
  const auto* file = std::get_if<ingest::Uploaded>(&fact.what);
  const Upload* upload = file != nullptr ? find(fact.channel, file->object.digest) : nullptr;
  if (upload != nullptr && upload->serials[self_] != 0)
    fact.announced = {upload->serials[self_], upload->track};
}

void Announcer::note(const ingest::IngestRequest& fact, const timeline::State& state, Instant now) {
  if (!fact.announced || fact.stamp.origin >= cache::kAnnouncers) return;
  Upload* upload = remember(fact, state, now);
  if (upload == nullptr || (upload->serials != Serials{} && upload->track != fact.announced->track)) return;
  upload->track = fact.announced->track;
  upload->serials[fact.stamp.origin] = fact.announced->serial;
}

Announcer::Serials Announcer::serials_of(const std::string& channel, timeline::TrackId track,
                                         const Digest& digest, Instant now) const {
  const Upload* upload = find(channel, digest);
  const bool holds = upload != nullptr && upload->track == track && now < upload->came + cache::kAnnouncedFor;
  return holds ? upload->serials : Serials{};
}

// Parts are fetched as they come, and leave nothing to announce.
Announcer::Upload* Announcer::remember(const ingest::IngestRequest& fact, const timeline::State& state,
                                       Instant now) {
  const auto* file = std::get_if<ingest::Uploaded>(&fact.what);
  const timeline::Channel* channel = state.channel(fact.channel);
  if (file == nullptr || channel == nullptr || state.level() < kLevelThree) return nullptr;
  const timeline::Event& event = channel->newest();
  if (event.ended || event.tracks.empty() || event.policy.part_target > 0s) return nullptr;
  if (uploads_.size() > 2 * state.channels().size())
    erase_if(uploads_, [&](const auto& known) { return state.channel(known.first) == nullptr; });

  Uploads& uploads = uploads_[fact.channel];
  const auto known = std::ranges::find(uploads, file->object.digest, &Upload::digest);
  if (known != uploads.end()) return &*known;
  while (uploads.size() >= kUploadsPerTrack * event.tracks.size()) uploads.pop_back();
  return &uploads.emplace_front(Upload{file->object.digest, fact.sender.label, file->path, now});
}

const Announcer::Upload* Announcer::find(const std::string& channel, const Digest& digest) const {
  const auto uploads = uploads_.find(channel);
  if (uploads == uploads_.end()) return nullptr;
  const auto upload = std::ranges::find(uploads->second, digest, &Upload::digest);
  return upload == uploads->second.end() ? nullptr : &*upload;
}

std::optional<timeline::TrackId> Announcer::track_of(const Upload& upload,
                                                     const timeline::Event& event) const {
  const Uploads& uploads = uploads_.at(event.channel);
  std::optional<timeline::TrackId> found;
  for (timeline::TrackId id = 0; std::size_t{id} < event.tracks.size(); ++id) {
    const timeline::Track& track = *event.tracks[id];
    if (!track.has(track.next - 2)) continue;
    const auto newest = std::ranges::find(uploads, track.newest().object.digest, &Upload::digest);
    const auto previous = std::ranges::find(uploads, track.at(track.next - 2).object.digest, &Upload::digest);
    if (newest == uploads.end() || previous == uploads.end()) continue;
    if (&*newest == &upload || &*previous == &upload) return std::nullopt;
    if (newest->label != upload.label || !ingest::is_of_series(previous->path, newest->path, upload.path))
      continue;
    if (std::exchange(found, id)) return std::nullopt;
  }
  return found;
}

}  // namespace tidewave::origin
