// A low-latency channel on a whole tree, and a witness that checks each part and segment as it is committed:
// that it is on two disks, that it never changes, and that every edge gives a client the encoder's bytes for
// it.
#pragma once

#include "push/receiver.h"
#include "sim/faults.h"
#include "sim/parts/chunked_encoder.h"

namespace tidewave::sim {

class PartsRig {
 public:
  explicit PartsRig(const ingest::ChannelSettings& channel = {.low_latency = true}, std::uint64_t seed = 1,
                    Duration one_way = 200us);

  // For a new run, straight to the origins or through `tidewave push`.
  ChunkedEncoder::Options direct(ChunkedEncoder::Way way = ChunkedEncoder::Way::kCopies,
                                 std::string_view source = "main");
  ChunkedEncoder::Options pushed();
  std::unique_ptr<ChunkedEncoder> start(ChunkedEncoder::Options options) {
    return std::make_unique<ChunkedEncoder>(encoders_, made, std::move(options));
  }

  const timeline::Event& event() const { return state_.channel(kChannel)->newest(); }
  // Each slot of a rendition, as the serials of its chunks, such as "8-11". "*" follows if it had parts, and
  // "|" is a discontinuity. In "stand-in/12-12*", only low-latency playlists list the chunks.
  std::string listed(std::size_t rendition) const;
  // The chunks that are in no segment.
  std::size_t chunks_lost() const;
  // Waits for all clients to be served, and then checks what holds only in the end.
  void check_in_the_end();

  World world;
  Judge judge;
  Tree tree;
  Stage stage{world, tree, judge};
  MadeChunks made;
  std::vector<Duration> part_delays;        // From its commit to a client of an edge.
  std::vector<Duration> publishing_delays;  // From the encoder to its commit.
  std::map<Digest, std::size_t> origin_fetches;
  std::map<std::pair<std::string, std::string>, std::size_t> bytes_put;  // Of media, by sender and receiver.
  std::set<std::string> filled;  // The names that caches have asked other caches for.
  std::set<std::string> joined;  // The names of the segments with several parts.
  std::size_t streamed_by_push = 0;

 private:
  using Place = std::pair<timeline::TrackId, timeline::Number>;

  void count(const Host& from, const Host& to, const http::Request& request);
  void join();
  void look();
  void look_at(timeline::TrackId id, const timeline::Track& track);
  void check_copies(const timeline::Object& object);
  void fetch(const std::string& edge, Place place, const timeline::Object& object,
             std::optional<Duration> committed);
  std::vector<const MadeChunk*> chunks_of(const Digest& digest) const;

  Host& encoders_ = world.add_host("encoders");
  Host& pusher_ = world.add_host("push");
  Host& clients_ = world.add_host("clients");
  std::optional<push::Spool> spool_;
  std::optional<push::Receiver> receiver_;
  int runs_ = 0;
  timeline::State state_;  // The newest that any origin has committed.
  std::string session_folder_;
  std::map<Place, std::vector<timeline::Part>> parts_;
  std::map<Place, timeline::Slot> slots_;
  std::map<Digest, std::string> delivered_;
  std::list<Handle> calls_;
};

}  // namespace tidewave::sim
