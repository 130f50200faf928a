// One start of an encoder of chunked CMAF, with two variants and their audio. Destroying it kills it.
#pragma once

#include <list>
#include <set>

#include "base/growing_body.h"
#include "sim/tree.h"

namespace tidewave::sim {

inline constexpr std::size_t kChunkedRenditions = 3;
inline constexpr int kChunksInSegment = 4;
inline constexpr Duration kChunkLength = 500ms;

// Where a chunk is from.
struct MadeChunk {
  std::string run;
  std::size_t rendition = 0;
  int serial = 0;  // Within its run.
  Duration made{};
  Duration hole{};  // Within it.
};
using MadeChunks = std::map<Digest, MadeChunk>;

class ChunkedEncoder {
 public:
  enum class Way : std::uint8_t {
    kCopies,    // To every destination, once, as ffmpeg does.
    kRetrying,  // To one. What fails goes to the next, whole.
    kLosing,    // To one. A segment that fails is lost, and later ones go to the next.
  };
  struct Options {
    std::string run;
    std::string base_path;
    std::vector<Address> destinations;
    Way way = Way::kCopies;
    int chunks_together = 1;  // More make longer chunks.
    // By rendition. Far enough apart for a death to fall between them.
    std::array<Duration, kChunkedRenditions> lags{0ms, 60ms, 120ms};
    std::function<std::string(int number)> tags = [](int) { return ""; };
    std::string name_prefix;  // Of segments and init segments.
    // The input stops for so long in the middle of that chunk, and one sample spans that time.
    Duration hole{};
    int holed_serial = 0;
    // By rendition and number: the playlists that end with that segment, and the segments, that never come.
    std::set<std::pair<std::size_t, int>> lost_playlists;
    std::set<std::pair<std::size_t, int>> lost_files;
  };

  ChunkedEncoder(Host& host, MadeChunks& made, Options options);

  // Breaks the connection of the rendition's open segment, which is then lost.
  void cut(std::size_t rendition) { renditions_[rendition].call->reset(); }
  // The open segments are the last.
  void finish() { last_number_ = renditions_[0].serial / kChunksInSegment; }
  // The bodies of the 4xx replies to its playlists and init segments.
  const std::vector<std::string>& refusals() const { return refusals_; }

 private:
  struct Rendition {
    int serial = 0;
    std::list<Handle>::iterator call;
    Handle timer;
  };
  struct Segment;

  std::vector<Address> destinations() const;
  std::string segment_path(std::size_t rendition, int number) const;
  Duration hole_before(int serial) const { return serial > options_.holed_serial ? options_.hole : 0s; }
  void make_chunk(std::size_t index);
  void begin_segment(std::size_t index);
  void conclude(const std::shared_ptr<Segment>& segment);
  void list(std::size_t index, int number, bool is_last);
  void put(
      const std::string& path, const Bytes& body, const std::function<void()>& then = [] {});

  Host& host_;
  MadeChunks& made_;
  Options options_;
  std::array<Rendition, kChunkedRenditions> renditions_;
  std::array<std::shared_ptr<Segment>, kChunkedRenditions> open_;
  std::list<Handle> calls_;
  std::size_t current_ = 0;  // Of the destinations.
  std::optional<int> last_number_;
  std::vector<std::string> refusals_;
};

}  // namespace tidewave::sim
