#include "cache/path_probe.h"

#include <algorithm>
#include <cctype>

#include "base/codec.h"
#include "cache/cell.h"
#include "cache/parent_links.h"

namespace tidewave::cache {
namespace {

constexpr std::size_t kMostShields = 2;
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

Duration time_for_sample(Duration round_trip) {
  return kSampleRoundTrips * round_trip + kNoQueue;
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

void PathProbe::serve(const http::Request& request, http::Responder responder) {
  auto asked = ProbeRequest::read(request.body.view(), shields_);
  if (!asked)
    return responder.send(
        http::text_response(400, "a probe names a few of this cluster's shields, and a fill"));
  if (probes_.size() >= Cell::kCandidates)
    return responder.send(http::text_response(503, "too many probes are under way"));
  const auto probe = probes_.insert(probes_.end(), {std::move(responder), asked->round_trip});
  if (asked->shields.empty()) {
    probe->paths.push_back({asked->holder});
    return take_sample(probe, std::move(asked->sample));
  }
  for (const Address& shield : asked->shields) probe->paths.push_back({shield});
  for (Path& path : probe->paths) poll(probe, path);
}

void PathProbe::poll(Probes::iterator probe, Path& path) {
  Call call = poll_();
  call.timeout = path.polls == 0 ? kFirstRoundTrips * probe->round_trip + ParentLinks::kQueueTarget
                                 : probe->round_trip + kNoQueue;
  path.next = transport_.send(
      path.shield, std::move(call), [this, probe, &path](const Result<http::Response>& response) {
        if (!read_reply(response)) return finish(probe, false);
        if (++path.polls < kPolls) {
          path.next = scheduler_.after(std::max<Duration>(0s, kBetweenPolls - probe->round_trip),
                                       [this, probe, &path] { poll(probe, path); });
        } else if (std::ranges::all_of(probe->paths, [](const Path& one) { return one.polls == kPolls; })) {
          finish(probe, true);
        }
      });
}

void PathProbe::take_sample(Probes::iterator probe, std::string target) {
  Path& path = probe->paths.front();
  path.next = transport_.send(path.shield,
                              {.target = std::move(target), .timeout = time_for_sample(probe->round_trip)},
                              [this, probe](const Result<http::Response>& response) {
                                finish(probe, response && response->status == kStatusPiece);
                              });
}

void PathProbe::finish(Probes::iterator probe, bool is_free) {
  const http::Responder responder = std::move(probe->responder);
  probes_.erase(probe);
  responder.send(is_free ? http::Response{} : http::text_response(503, "the way from here is no better"));
}

}  // namespace tidewave::cache
