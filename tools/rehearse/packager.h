// A packager of synthetic segments, which pushes HLS to the origins as a real one does and remembers what
// they acknowledged. Belongs to one loop, and must not be destroyed while that runs.
#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "audience/plan.h"
#include "base/digest.h"
#include "base/ports.h"

namespace tidewave::rehearse {

// What is published and when.
struct Programme {
  static constexpr Duration kSegmentLength = 2s;
  // The segments that are due before the start, so that the first viewer can begin behind live.
  static constexpr std::uint64_t kLeadIn = 4;

  WallTime start{};
  std::vector<std::string> channels;
  std::vector<audience::Rung> ladder = audience::standard_ladder();
  double byte_scale = 0.01;
  double side_byte_scale = 0.01;  // For every channel but the first.
  bool low_latency = false;       // The first channel is chunked CMAF, and each part is sent when it is due.
  bool side_low_latency = false;

  bool is_chunked(std::size_t channel) const { return channel == 0 ? low_latency : side_low_latency; }

  // Since the start. The channels take turns, evenly over a segment's length.
  Duration due(std::size_t channel, std::uint64_t number) const;
  // Each `variation` has another checksum.
  std::string segment(std::size_t channel, std::size_t rendition, std::uint64_t number,
                      int variation = 0) const;
  static std::string segment_name(std::size_t rendition, std::uint64_t number, bool is_chunked = false);
};

struct Acknowledgement {
  std::uint32_t channel = 0;
  std::uint32_t rendition = 0;
  std::uint64_t number = 0;
  Digest digest;
  Duration at{};  // Since the start.
};

class Packager {
 public:
  struct Options {
    Programme programme;
    std::vector<Address> origins;             // The transport must present the ingest token.
    std::string path = "/ingest/{}@main.1/";  // Of the channel that "{}" stands for.
    std::string headers;                      // Whole lines, for every upload.
    // Several packagers can share a programme. This one sends the channels whose index leaves that remainder.
    std::uint32_t share = 0;
    std::uint32_t shares = 1;
    // For origins that do not copy to each other: upload to all, and count two replies as acknowledged.
    bool replicate = false;
    // Send each origin a copy of the stream, at its own pace, and count the first reply. With neither of
    // these, upload to one origin, and move to the next when it fails.
    bool send_to_all = false;
    Duration until = Duration::max();        // No segment or part is due at or after this.
    std::map<std::string, Duration> stops;   // The same for single channels.
    std::vector<audience::Period> silences;  // Segments that fall due in one wait for its end.
    // Optional. Each segment is varied until this accepts it, which can make a chosen shield its owner.
    std::function<bool(const Acknowledgement&)> suits;
  };

  // Begins at once, with any segments that are already due.
  Packager(Scheduler& scheduler, Transport& transport, Options options);
  ~Packager();

  // The segments that are due so far, over all channels and renditions.
  std::uint64_t segments_due() const { return segments_due_; }
  // Those that the origins refused, since viewers had gone on without them.
  std::uint64_t segments_too_late() const { return segments_too_late_; }
  // Those that were due before then, and have been neither acknowledged nor refused.
  std::uint64_t unanswered_before(Duration time) const;
  const std::vector<Acknowledgement>& acknowledged() const { return acknowledged_; }
  std::uint64_t failed_uploads() const { return failed_uploads_; }
  // The most by which it has itself been held up.
  Duration lateness() const { return lateness_; }
  const std::string& last_failure() const { return last_failure_; }

 private:
  class Uploader;
  struct Channel;
  using SegmentKey = std::tuple<std::uint32_t, std::uint32_t, std::uint64_t>;  // Channel, rendition, number.

  Duration elapsed() const { return scheduler_.now() - start_; }
  void schedule(Channel& channel);
  void count_copy(const Acknowledgement& copy);
  void count_refusal(const Acknowledgement& copy);
  bool is_first_reply(const Acknowledgement& copy);

  Scheduler& scheduler_;
  Transport& transport_;
  Options options_;
  Instant start_;
  std::list<Channel> channels_;
  std::map<SegmentKey, int> replies_;
  std::set<SegmentKey> unanswered_;
  std::vector<Acknowledgement> acknowledged_;
  std::uint64_t segments_due_ = 0;
  std::uint64_t segments_too_late_ = 0;
  std::uint64_t failed_uploads_ = 0;
  std::string last_failure_;
  Duration lateness_{};
};

}  // namespace tidewave::rehearse
