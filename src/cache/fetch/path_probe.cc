#include "cache/fetch/path_probe.h"

#include <algorithm>
#include <cctype>

#include "base/codec.h"
#include "cache/fetch/parent_links.h"
#include "cache/topology/cell.h"

namespace tidewave::cache {
namespace {

constexpr Duration kLongestRoundTrip = 2s;
constexpr Duration kNoQueue = ParentLinks::kQueueTarget / 4;
constexpr int kPolls = 4;
constexpr Duration kBetweenPolls = 30ms;
// The first poll may have to connect, with TLS, and a sample has to wait for TCP's window to open.
constexpr int kFirstRoundTrips = 4;
constexpr int kSampleRoundTrips = 3;
// The sample is this much more than the neighbour's link carries in the time allowed.
constexpr Duration kSampleExcess = 75ms;
constexpr double kLeastSample = 4 << 10;
// It is taken this often in a row, since a shaped link that has rested lets a burst through.
constexpr int kSamples = 4;
constexpr std::size_t kMostRepeats = 32;
constexpr std::size_t kAnswersKept = 4 * Cell::kCandidates;

Duration time_for_sample(Duration round_trip) {
  return kSampleRoundTrips * round_trip + kNoQueue;
}

http::Response too_many() {
  return http::text_response(503, "too many probes are under way");
}

http::Response no_better() {
  return http::text_response(503, "the way from here is no better");
}

}  // namespace

ProbeRequest ProbeRequest::of(std::vector<Address> shields, Duration round_trip, double bytes_per_second,
                              const ObjectRef& object, const Address& holder) {
  const double wanted = std::max(
      kLeastSample, bytes_per_second * to_seconds(time_for_sample(round_trip) - round_trip + kSampleExcess));
  const auto length = static_cast<std::uint32_t>(std::min<double>(wanted, object.located.object.size));
  return {std::move(shields), round_trip, holder,
          ShieldFill::target(object, {.range = ByteRange{0, length}, .peek = true})};
}

std::optional<ProbeRequest> ProbeRequest::read(std::string_view body, const std::vector<Member>& shields) {
  auto asked = codec::decode<ProbeRequest>(body);
  const auto is_shield = [&](const Address& address) {
    return std::ranges::find(shields, address, &Member::address) != shields.end();
  };
  const auto is_fill = [](std::string_view target) {
    return std::ranges::all_of(target, [](unsigned char c) { return std::isgraph(c) != 0; }) &&
           ShieldFill::parse({http::Method::kGet, target});
  };
  if (!asked || asked->shields.size() > kMostShields || !std::ranges::all_of(asked->shields, is_shield) ||
      !is_shield(asked->holder) || !is_fill(asked->sample) || asked->round_trip < 0s ||
      asked->round_trip > kLongestRoundTrip)
    return std::nullopt;
  return *std::move(asked);
}

Duration ProbeRequest::longest_time() const {
  return kFirstRoundTrips * round_trip + ParentLinks::kQueueTarget +
         (kPolls - 1) * (kBetweenPolls + round_trip + kNoQueue);
}

std::vector<Address> ProbeRequest::shields_named_in(std::string_view answer) const {
  const auto named = codec::decode<std::vector<Address>>(answer).value_or(std::vector<Address>());
  std::vector<Address> free;
  std::ranges::copy_if(shields, std::back_inserter(free),
                       [&](const Address& one) { return std::ranges::count(named, one) > 0; });
  return free;
}

void PathProbe::serve(const http::Request& request, http::Responder responder) {
  auto asked = ProbeRequest::read(request.body.view(), shields_);
  if (!asked)
    return responder.send(
        http::text_response(400, "a probe names a few of this cluster's shields, and a fill"));
  if (answer_repeat(asked->id, responder)) return;
  if (probes_.size() >= Cell::kCandidates) return responder.send(too_many());
  const auto probe = probes_.insert(probes_.end(), {asked->id, {std::move(responder)}, asked->round_trip});
  if (asked->shields.empty()) {
    probe->paths.push_back({asked->holder});
    return take_sample(probe, asked->sample);
  }
  for (const Address& shield : asked->shields) probe->paths.push_back({shield});
  for (Path& path : probe->paths) poll(probe, path);
}

bool PathProbe::answer_repeat(std::uint64_t id, const http::Responder& responder) {
  if (const auto probe = std::ranges::find(probes_, id, &Probe::id); probe != probes_.end()) {
    probe->responders.size() < kMostRepeats ? probe->responders.push_back(responder)
                                            : responder.send(too_many());
    return true;
  }
  const auto answer = std::ranges::find_if(answers_, [id](const auto& one) { return one.first == id; });
  if (answer != answers_.end()) responder.send(answer->second);
  return answer != answers_.end();
}

void PathProbe::poll(Probes::iterator probe, Path& path) {
  Call call = poll_();
  call.timeout = path.answers == 0 ? kFirstRoundTrips * probe->round_trip + ParentLinks::kQueueTarget
                                   : probe->round_trip + kNoQueue;
  path.next = transport_.send(
      path.shield, std::move(call), [this, probe, &path](const Result<http::Response>& response) {
        path.failed = !read_reply(response);
        if (path.failed || ++path.answers == kPolls) return finish_polls(probe);
        path.next = scheduler_.after(std::max<Duration>(0s, kBetweenPolls - probe->round_trip),
                                     [this, probe, &path] { poll(probe, path); });
      });
}

void PathProbe::finish_polls(Probes::iterator probe) {
  std::vector<Address> free;
  for (const Path& path : probe->paths) {
    if (path.failed) continue;
    if (path.answers < kPolls) return;
    free.push_back(path.shield);
  }
  finish(probe, free.empty() ? no_better() : http::Response{.body = Bytes(codec::encode(free))});
}

void PathProbe::take_sample(Probes::iterator probe, const std::string& target) {
  Path& path = probe->paths.front();
  const Instant deadline = scheduler_.now() + time_for_sample(probe->round_trip);
  path.next = transport_.send(
      path.shield, {.target = target, .timeout = time_for_sample(probe->round_trip)},
      [this, probe, &path, target, deadline](const Result<http::Response>& response) {
        const int status = response ? response->status : 0;
        if (status == 404 || (!response && scheduler_.now() < deadline))
          return finish(probe, http::text_response(404, "the shield is down, or lacks the sample"));
        if (status != kStatusPiece) return finish(probe, no_better());
        ++path.answers < kSamples ? take_sample(probe, target) : finish(probe, {});
      });
}

void PathProbe::finish(Probes::iterator probe, const http::Response& answer) {
  const std::vector<http::Responder> responders = std::move(probe->responders);
  if (answers_.size() == kAnswersKept) answers_.pop_front();
  answers_.emplace_back(probe->id, answer);
  probes_.erase(probe);
  for (const http::Responder& responder : responders) responder.send(answer);
}

}  // namespace tidewave::cache
