#include "sim/parts/parts_rig.h"

#include <gtest/gtest.h>

#include "media/chunks.h"
#include "timeline/names.h"

namespace tidewave::sim {
namespace {

World& with_distance(World& world, Duration one_way) {
  world.usual_link.delay = one_way;
  return world;
}

// Null for a stand-in or a gap that had no parts.
const timeline::Object* own_bytes(const timeline::Slot& slot) {
  if (slot.torn) return &slot.torn->object;
  return slot.kind == timeline::Slot::Kind::kSegment ? &slot.object : nullptr;
}

}  // namespace

PartsRig::PartsRig(const ingest::ChannelSettings& channel, std::uint64_t seed, Duration one_way)
    : world(seed), judge(world, false), tree(with_distance(world, one_way), 4, 3, true) {
  encoders_.token = pusher_.token = kIngestToken;
  world.link(encoders_, pusher_) = world.link(pusher_, encoders_) = {.delay = 20us, .jitter = 0us};
  tree.edit_origin = [channel](origin::Settings& settings) { settings.ingest.defaults = channel; };
  world.on_request = std::bind_front(&PartsRig::count, this);
  for (const std::string& node : tree.nodes()) tree.start(node);
  world.run_for(3s);
  join();
  look();
}

ChunkedEncoder::Options PartsRig::direct(ChunkedEncoder::Way way, std::string_view source) {
  const std::string run = fmt::format("{}.{}", source, ++runs_);
  ChunkedEncoder::Options options{run, fmt::format("/ingest/{}@{}", kChannel, run), {}, way};
  for (const std::string& origin : tree.origins()) options.destinations.push_back({origin, kIngestPort});
  return options;
}

ChunkedEncoder::Options PartsRig::pushed() {
  if (!spool_) {
    std::vector<push::Destination> origins;
    for (const std::string& origin : tree.origins()) origins.push_back({{origin, kIngestPort}, &pusher_});
    spool_.emplace(pusher_, origins, fmt::format("{}@main", kChannel), [](std::string_view) {});
  }
  if (receiver_) receiver_->finish(push::Exit::kFailed);
  pusher_.serve(kIngestPort, receiver_.emplace(pusher_, *spool_, "main", fmt::format("secret{}", ++runs_),
                                               push::EndsAt::kMarker));
  return {fmt::format("main.{}", runs_), receiver_->base_path(), {{pusher_.name(), kIngestPort}}};
}

void PartsRig::count(const Host& from, const Host& to, const http::Request& request) {
  const std::string_view path = request.path();
  const std::string name(path.substr(path.rfind('/') + 1));
  if (path.starts_with("/segment/")) ++origin_fetches[Digest::from_hex(name).value_or(Digest())];
  if (path.starts_with("/fill/")) filled.insert(name);
  if (request.method == http::Method::kPut && !name.ends_with(".m3u8"))
    bytes_put[{from.name(), to.name()}] += request.body.size();
  if (&from == &pusher_ && request.header("Transfer-Encoding") == "chunked") ++streamed_by_push;
}

void PartsRig::join() {
  const std::string base = fmt::format("/live/{}/", kChannel);
  const auto call = calls_.emplace(calls_.end());
  *call = clients_.send({tree.edges()[0], kViewerPort}, {.target = base + "master.m3u8"},
                        [=, this](const Result<http::Response>& reply) {
                          const Bytes text = http::body_of(reply).value_or(Bytes());
                          if (const auto master = hls::parse_master(text.view())) {
                            const std::string_view uri = master->variants.at(0).uri;
                            session_folder_ = base + std::string(uri.substr(0, uri.rfind('/') + 1));
                          } else {
                            world.schedule(50ms, [this] { join(); });
                          }
                          calls_.erase(call);
                        });
}

void PartsRig::look() {
  world.schedule(1ms, [this] { look(); });
  const timeline::State newest = tree.newest_state();
  if (newest.position() <= state_.position()) return;
  state_ = newest;
  if (state_.channel(kChannel) == nullptr) return;
  EXPECT_EQ(state_.channel(kChannel)->events.size(), 1);
  for (timeline::TrackId id = 0; const auto& track : event().tracks) look_at(id++, *track);
}

void PartsRig::look_at(timeline::TrackId id, const timeline::Track& track) {
  for (const auto& segment : track.parts) {
    const Place place(id, segment->number);
    std::vector<timeline::Part>& known = parts_[place];
    ASSERT_EQ(std::ranges::mismatch(known, segment->parts).in1, known.end()) << "a part has changed";
    while (known.size() < segment->parts.size()) {
      const timeline::Part& part = known.emplace_back(segment->parts[known.size()]);
      ASSERT_FALSE(slots_.contains(place)) << "a closed segment has grown";
      ASSERT_TRUE(made.contains(part.object.digest)) << "a part is no chunk";
      EXPECT_EQ(part.duration, kChunkLength + made.at(part.object.digest).hole);
      publishing_delays.push_back(world.elapsed() - made.at(part.object.digest).made);
      check_copies(part.object);
      for (const std::string& edge : tree.edges()) fetch(edge, place, part.object, world.elapsed());
    }
  }
  for (timeline::Number number = track.first; number < track.next; ++number) {
    const timeline::Slot& slot = track.at(number);
    if (!slots_.try_emplace({id, number}, slot).second || own_bytes(slot) == nullptr) continue;
    for (const std::string& edge : tree.edges()) fetch(edge, {id, number}, *own_bytes(slot), {});
  }
}

// A disk that a fault has struck counts as a copy.
void PartsRig::check_copies(const timeline::Object& object) {
  std::size_t copies = 0;
  for (std::size_t origin = 0; origin < kOrigins; ++origin) {
    const bool has_it =
        !judge.health.calm_since(disk_name(origin), world.elapsed()) ||
        Digest::of(tree.host(origin_name(origin)).disk().synced_image()["objects/" + object.digest.hex()]) ==
            object.digest;
    copies += has_it ? 1 : 0;
  }
  EXPECT_GE(copies, 2) << "at " << to_seconds(world.elapsed());
}

void PartsRig::fetch(const std::string& edge, Place place, const timeline::Object& object,
                     std::optional<Duration> committed) {
  const auto call = calls_.emplace(calls_.end());
  const auto again = [=, this] {
    fetch(edge, place, object, committed);
    calls_.erase(call);
  };
  const auto done = [=, this](const Result<http::Response>& reply) {
    if (!reply || reply->status >= 500) return world.schedule(100ms, again);
    EXPECT_EQ(Digest::of(reply->body.view()), object.digest) << reply->status << " from " << edge;
    delivered_[object.digest] = reply->body.view();
    if (committed) part_delays.push_back(world.elapsed() - *committed);
    calls_.erase(call);
  };
  if (session_folder_.empty()) return world.schedule(100ms, again);
  *call = clients_.send(
      {edge, kViewerPort},
      {.target = session_folder_ + timeline::ObjectName::of(place.first, place.second, object).text()}, done);
}

std::vector<const MadeChunk*> PartsRig::chunks_of(const Digest& digest) const {
  const std::string_view bytes = delivered_.at(digest);
  std::vector<const MadeChunk*> chunks;
  media::ChunkScanner scanner;
  for (std::size_t begin = 0, end = 0; begin < bytes.size(); begin = end) {
    end = scanner.next_end(bytes).value_or(bytes.size());
    chunks.push_back(&made.at(Digest::of(bytes.substr(begin, end - begin))));
  }
  return chunks;
}

std::string PartsRig::listed(std::size_t rendition) const {
  std::string text;
  for (const auto& [place, slot] : slots_) {
    if (chunks_of(slots_.lower_bound({place.first, 0})->second.object.digest).front()->rendition != rendition)
      continue;
    text += slot.breaks ? " | " : text.empty() ? "" : " ";
    if (slot.kind != timeline::Slot::Kind::kSegment) {
      text += slot.kind == timeline::Slot::Kind::kGap ? "gap" : "stand-in";
      if (!slot.torn) continue;
      text += '/';
    }
    const auto chunks = chunks_of(own_bytes(slot)->digest);
    text += fmt::format("{}-{}{}", chunks.front()->serial, chunks.back()->serial,
                        parts_.contains(place) ? "*" : "");
  }
  return text;
}

std::size_t PartsRig::chunks_lost() const {
  std::set<const MadeChunk*> listed;
  for (const auto& [place, slot] : slots_) {
    if (const timeline::Object* own = own_bytes(slot))
      std::ranges::copy(chunks_of(own->digest), std::inserter(listed, listed.end()));
  }
  return made.size() - listed.size();
}

void PartsRig::check_in_the_end() {
  ASSERT_TRUE(world.run_until([this] { return event().ended && calls_.empty(); }, 60s))
      << calls_.size() << " calls are left";
  world.run_for(1s);
  std::map<timeline::TrackId, const MadeChunk*> last;
  for (const auto& [place, slot] : slots_) {
    const timeline::Object* own = own_bytes(slot);
    if (own == nullptr) continue;
    check_copies(*own);
    for (const MadeChunk* chunk : chunks_of(own->digest)) {
      const MadeChunk* before = std::exchange(last[place.first], chunk);
      if (before == nullptr) continue;
      EXPECT_EQ(chunk->rendition, before->rendition);
      EXPECT_TRUE(chunk->run != before->run || chunk->serial > before->serial) << listed(chunk->rendition);
    }
  }
  for (const auto& [place, parts] : parts_) {
    std::string in_a_row;
    for (const timeline::Part& part : parts) in_a_row += delivered_.at(part.object.digest);
    const timeline::Slot& slot = slots_.at(place);
    const timeline::Object* own = own_bytes(slot);
    ASSERT_NE(own, nullptr) << "parts have become no segment";
    EXPECT_TRUE(in_a_row == delivered_.at(own->digest)) << "a segment is not its parts";
    EXPECT_GE(slot.duration, std::ssize(parts) * kChunkLength);
    const timeline::SegmentParts segment{.parts = parts};
    EXPECT_TRUE(slot.torn || slot.duration <= segment.duration()) << "a segment is listed longer than it is";
    if (parts.size() > 1) joined.insert(timeline::ObjectName::of(place.first, place.second, *own).text());
  }
  const auto& variants = event().master->variants;
  const timeline::Track& one = *event().tracks[variants.at(0).track];
  const timeline::Track& other = *event().tracks[variants.at(1).track];
  EXPECT_TRUE(one.next == other.next && one.newest().placement.is_level_with(other.newest().placement))
      << "the variants are out of step:\n"
      << listed(0) << '\n'
      << listed(1);
}

}  // namespace tidewave::sim
