// An edge's check, for a neighbour whose fills are slow, of whether its own way to the same shields is
// better.
//
// The neighbour POSTs a ProbeRequest to kProbePath. 200 says that the sample came in time, or every poll of
// the shields that its body names. 404 says that the shield is down or lacks the sample, and any other answer
// that the way is no better. A request that is repeated gets the answer of the first. Belongs to one loop.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <vector>

#include "base/tags.h"
#include "cache/replication/refresh.h"
#include "cache/store/object_ref.h"

namespace tidewave::cache {

inline constexpr std::string_view kProbePath = "/probe";

struct ProbeRequest {
  static constexpr std::size_t kMostShields = 2;

  // For a cache that gets `bytes_per_second`, and part of that for `object` from `holder`.
  static ProbeRequest of(std::vector<Address> shields, Duration round_trip, double bytes_per_second,
                         const ObjectRef& object, const Address& holder);
  // Refuses one that is malformed, or that names any other address than these shields'.
  static std::optional<ProbeRequest> read(std::string_view body, const std::vector<Member>& shields);
  // By then an edge that runs has answered.
  Duration longest_time() const;
  // By a 200.
  std::vector<Address> shields_named_in(std::string_view answer) const;
  ProbeRequest for_sample_from(const Address& shield) const { return {{}, round_trip, shield, sample}; }

  // Each is polled a few times, which costs next to nothing, and finds most queues.
  std::vector<Address> shields;
  Duration round_trip{};  // With no queue.
  // With no shields to poll, this one is asked for `sample`: a piece too large to pass the neighbour's link
  // in time.
  Address holder;
  std::string sample;
  std::uint64_t id = 0;  // The same in repeats.

  TIDEWAVE_TAGS(ProbeRequest, (1, shields), (2, round_trip), (3, holder), (4, sample), (5, id));
};

class PathProbe {
 public:
  // `poll` makes a call that any shield answers at once.
  PathProbe(Scheduler& scheduler, Transport& transport, std::function<Call()> poll)
      : scheduler_(scheduler), transport_(transport), poll_(std::move(poll)) {}

  void reconfigure(const Fleet& fleet) { shields_ = fleet.shields; }
  void serve(const http::Request& request, http::Responder responder);

 private:
  struct Path {
    Address shield;
    int answers = 0;
    bool failed = false;
    Handle next;
  };
  struct Probe {
    std::uint64_t id = 0;
    std::vector<http::Responder> responders;
    Duration round_trip{};
    std::vector<Path> paths;
  };
  using Probes = std::list<Probe>;

  void poll(Probes::iterator probe, Path& path);
  void finish_polls(Probes::iterator probe);
  void take_sample(Probes::iterator probe, const std::string& target);
  void finish(Probes::iterator probe, const http::Response& answer);
  bool answer_repeat(std::uint64_t id, const http::Responder& responder);

  Scheduler& scheduler_;
  Transport& transport_;
  std::function<Call()> poll_;
  std::vector<Member> shields_;
  Probes probes_;
  std::deque<std::pair<std::uint64_t, http::Response>> answers_;  // The last few, by id.
};

}  // namespace tidewave::cache
