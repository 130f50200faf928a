// Fetches every acknowledged segment of the last ten minutes from an edge, listed or not, and compares it
// with what the packager sent. Belongs to one loop, and must not be destroyed while that runs.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "base/ports.h"
#include "hls/parse.h"
#include "rehearse/records.h"
#include "timeline/entry.h"

namespace tidewave::rehearse {

class Sweeper {
 public:
  // `acknowledged` is in order of time. `run` must outlive the sweeper.
  Sweeper(Scheduler& scheduler, Transport& transport, const Run& run,
          std::vector<Acknowledgement> acknowledged);

  bool done() const { return unsettled_ == 0; }
  // A segment that has not come yet counts as missing.
  Sweep result() const;

 private:
  // Where a channel's segments are, as one of its playlists shows.
  struct Naming {
    std::string folder;
    std::optional<std::int64_t> number_offset;  // The playlist's number less the packager's.
    std::int64_t end = 0;                       // Of the playlist.
    std::vector<timeline::TrackId> tracks;      // By rendition.
  };
  // Has one request in progress.
  struct Worker {
    std::size_t edge = 0;
    Handle pending;
  };
  using Fetched = std::function<void(Result<Bytes>)>;

  void take_next(Worker& worker);
  void open_channel(Worker& worker, const Acknowledgement& segment);
  std::optional<std::int64_t> number_offset(std::uint32_t channel, const hls::MediaPlaylist& playlist) const;
  // `guess` counts the numbers tried so far.
  void check(Worker& worker, const Acknowledgement& segment, std::int64_t guess = 0);
  void fetch(Worker& worker, const std::string& path, int tries, Fetched done);
  void settle(Worker& worker, const Acknowledgement& segment, std::uint64_t& count, std::string_view fault);

  Scheduler& scheduler_;
  Transport& transport_;
  const Run& run_;
  const std::vector<std::string> channels_;
  const std::vector<Member> edges_;
  const std::vector<Acknowledgement> segments_;
  const Instant retries_until_;
  std::size_t next_ = 0;
  std::size_t unsettled_;
  std::map<std::uint32_t, Naming> namings_;
  std::vector<Worker> workers_;
  Sweep result_;
};

}  // namespace tidewave::rehearse
