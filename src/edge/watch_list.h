// Which playlists this edge's viewers are watching, and so which new segments to fetch before they are
// listed. Does no I/O and reads no clock.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "cache/store/object_ref.h"
#include "edge/signals.h"
#include "overload/lowering/report.h"

namespace tidewave::edge {

class WatchList {
 public:
  // Says whether the playlist was not watched before.
  bool note(const Observation::Demand& demand, Instant now);
  // What the watched playlists are newly about to list. Forgets those that nobody has asked for lately.
  std::vector<cache::ObjectRef> news(const timeline::State& state, Instant now);
  // The variants of the watched events, with an estimate of the viewers who ask for each.
  std::vector<overload::Rung> ladder(const timeline::State& state, Instant now) const;
  // The sites other than `own` whose sessions ask here, sorted.
  std::vector<std::string> guest_sites(std::string_view own) const;
  // The highest ceiling that leaves `share` of the bits that all viewers get under the operator's, if any.
  std::uint64_t ceiling_for(double share, std::uint64_t by_operator, const timeline::State& state,
                            Instant now) const;
  // An estimate of the viewers whose playlists still list what is above the ceiling.
  double viewers_above(std::uint64_t ceiling, const timeline::State& state, Instant now) const;

 private:
  struct Watch {
    Instant asked_at;
    double requests = 0;  // As of `asked_at`. Each fades with age.
    std::optional<timeline::Number> next;
    timeline::Number released = 0;  // A ceiling may yet change what is listed from here on.
    bool is_low_latency = false;
    timeline::Position parts_seen = 0;
    Duration lasts{};  // After the last request.
    // Most entries are of other channels. While this is the channel's version, only a ceiling can bring news.
    std::shared_ptr<const timeline::Channel> settled_in;

    double requests_at(Instant now) const;
    double viewers_at(const timeline::Event& event, Instant now) const;
  };

  std::map<PlaylistId, Watch> watches_;
  timeline::State::Ceilings ceilings_;  // As of the last news.
};

}  // namespace tidewave::edge
