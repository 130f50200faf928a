// The network: which uploads reach which origin, when, and on which connection.
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "packager/broadcast.h"
#include "packager/restarted_clock.h"

namespace tidewave::packager {
namespace {

using Fault = Network::Fault;

constexpr Duration kTimeout = 1500ms;

class Delivery {
 public:
  explicit Delivery(Broadcast& broadcast) : broadcast_(broadcast), plan_(broadcast.plan) {
    for (Duration& skew : skews_) skew = roll_.between(-20ms, 20ms) * (plan_.has(kJitter) ? 1 : 0);
    for (Duration at = roll_.between(0s, 12s); network_.fault != Fault::kNone && at < plan_.calm();
         at += roll_.between(2s, 20s)) {
      const Duration from = std::exchange(at, std::min(plan_.calm(), at + roll_.between(500ms, 15s)));
      faults_.push_back({from, at});
      if (network_.fault == Fault::kRestart) restarts_.push_back(restart_at(at));
    }
  }

  void deliver() {
    std::map<std::tuple<std::size_t, std::size_t, int>, Lane> lanes;
    for (const Upload& upload : broadcast_.uploads) {
      for (int copy = 0; copy < (plan_.has(kCopies) ? 3 : 1); ++copy) {
        if (!upload.origins[copy]) continue;
        const std::tuple key{upload.run->id, upload.lane, copy};
        if (!lanes.contains(key)) lanes.emplace(key, lane_for(upload, copy));
        send(lanes.at(key), upload);
      }
    }
    std::ranges::stable_sort(broadcast_.requests, {}, &Request::came);
    if (network_.fault == Fault::kOutage) broadcast_.outages = faults_;
  }

 private:
  struct Trip {
    Duration done{};
    Duration came{};
  };
  // One copy of one rendition's requests, in order.
  struct Lane {
    Dice roll;
    int origin = 0;
    Duration lag{};
    Duration free{};
    std::map<int, Request> connections;  // The last request on each that is open.
  };

  Lane lane_for(const Upload& upload, int copy) const {
    Lane lane{plan_.dice("net", upload.run->id, upload.lane * 3 + copy), plan_.has(kCopies) ? copy : home_};
    if (network_.lags && plan_.has(kCopies) && copy == weak_) {
      Dice lag = plan_.dice("behind", upload.run->id);
      lane.lag = lag.percent(40) ? lag.between(0s, 12s) : 0s;
    }
    return lane;
  }

  // With a wrong wall clock, an origin needs a fresh message soon.
  OriginRestart restart_at(Duration at) {
    const Duration staleness = roll_.between(0s, 1500ms);
    if (roll_.percent(70)) return {at, staleness, roll_.between(0s, 10s)};
    return {at, staleness, roll_.between(0s, staleness), roll_.among<Duration>({-10min, 10min})};
  }

  OriginRestart::Dating dating_of(const Request& request) const {
    OriginRestart::Dating dating{.at = request.came};
    for (const OriginRestart& restart : restarts_) {
      if (request.origin == weak_ && restart.at <= request.came && request.came < restart.at + 11s)
        dating = restart.date(request.came);
    }
    return dating;
  }

  Duration jitter(Dice& roll, Duration most) const {
    return roll.between(1ms, plan_.has(kJitter) ? most : 1ms);
  }

  std::optional<Trip> travel(Dice& roll, int origin, Duration at, Duration delay) const {
    const auto fault = std::ranges::find_if(faults_, [&](const Interval& each) { return each.has(at); });
    Duration done = at + delay + jitter(roll, 30ms) + (plan_.has(kJitter) ? 0ms : origin * 7ms);
    if (at < plan_.calm() && roll.percent(network_.loss)) return std::nullopt;
    if (at < plan_.calm() && roll.percent(network_.hold)) done += roll.between(200ms, 8s);
    if (network_.fault == Fault::kOutage) return through_outages(roll, origin, done);
    if (fault == faults_.end() || network_.fault == Fault::kUplink ||
        (origin != weak_ && network_.fault != Fault::kStall))
      return Trip{done, done};
    if (network_.fault == Fault::kFreeze)
      return Trip{done, std::max(done, fault->to + roll.between(0s, 50ms))};
    if (network_.fault == Fault::kRestart || roll.percent(55)) return std::nullopt;
    if (network_.fault == Fault::kStall || roll.percent(50))
      done = fault->to + roll.between(0s, network_.fault == Fault::kLink ? 6000ms : 50ms);
    return Trip{done, done};
  }

  // In each, one origin is down, and the others take requests that they can act on only afterwards.
  std::optional<Trip> through_outages(Dice& roll, int origin, Duration done) const {
    for (int index = 0; index < std::ssize(faults_); ++index) {
      if (!faults_[index].has(done)) continue;
      if ((weak_ + index) % 3 == origin) return std::nullopt;
      return Trip{done, faults_[index].to + roll.between(0s, 50ms)};
    }
    return Trip{done, done};
  }

  // When the uplink takes the upload.
  Duration departure(const Upload& upload) const {
    Duration at = upload.ready;
    if (network_.fault != Fault::kUplink || upload.run->source != "main") return at;
    for (const Interval& cut : faults_) {
      if (at >= cut.from) at = std::max(at, cut.to + (at - cut.from) / 2);
    }
    return at;
  }

  std::string label_of(const Run& run) const {
    const Run& first = broadcast_.runs.front();
    if (plan_.is_numbered())
      return fmt::format("@{}.{}", run.source, (run.intrudes ? first : run).birth / 1ms);
    if (plan_.naming == Naming::kFixedNumber) return fmt::format("@{}.1", run.source);
    return plan_.naming == Naming::kReusedNames ? "" : "@" + run.source;
  }

  void send(Lane& lane, const Upload& upload) {
    if (upload.ready >= upload.run->death) return;
    const Duration death = plan_.naming == Naming::kPush ? kNever : upload.run->death;
    const Duration first =
        std::max(lane.free, departure(upload) + (upload.ready < plan_.calm() ? lane.lag : 0s));
    for (Duration at = first; at < death; at += kTimeout) {
      if (plan_.has(kRoaming)) lane.origin = lane.roll.below(3);
      const bool opened_early = upload.opened && at <= upload.ready + 200ms && plan_.naming != Naming::kPush;
      const std::optional<Trip> trip = travel(lane.roll, lane.origin, at, upload.delay);
      const bool gives_up = plan_.has(kRetries) && (!trip || trip->came >= at + kTimeout);
      // ffmpeg keeps one connection for files, and one for playlists.
      const int wire = lane.origin + (upload.file == nullptr ? 3 : 0);
      lane.free = at + jitter(lane.roll, 20ms);
      if (trip) {
        const Request request{.upload = &upload,
                              .origin = lane.origin,
                              .opened = opened_early ? *upload.opened : at,
                              .sent = at,
                              .done = trip->done,
                              .came = trip->came};
        const Request* before =
            plan_.has(kPersistent) && lane.connections.contains(wire) ? &lane.connections[wire] : nullptr;
        lane.connections[wire] = arrive(before == nullptr ? connect(request, lane.roll)
                                                          : follow(request, *before, gives_up ? at : death));
        if (plan_.has(kRetries) && !gives_up)
          lane.free = lane.connections[wire].came + jitter(lane.roll, 20ms);
      }
      if (!trip || gives_up) lane.connections.erase(wire);
      if (!gives_up) return;
      if (!plan_.has(kCopies)) lane.origin = (lane.origin + 1) % 3;
    }
    lane.free = std::max(lane.free, death);
  }

  Request connect(Request request, Dice& roll) {
    request.connection = ++connections_;
    const bool has_long_body =
        request.upload->file != nullptr && request.upload->body.size() != 16 && roll.percent(30);
    if (has_long_body && request.done == request.came && network_.fault != Fault::kOutage)
      request.came = request.done += jitter(roll, 250ms) - 1ms;
    return request;
  }

  Request follow(Request request, const Request& before, Duration closes) const {
    request.connection = before.connection;
    request.opened = before.opened;
    request.done = std::max(request.done, before.done);
    request.came = std::max(request.came, before.came + 10us);
    request.is_connected = request.came + 20ms < closes;
    request.closes_soon =
        network_.closes_late && !request.is_connected && request.came > request.sent + 200ms;
    request.sent = request.done;
    return request;
  }

  Request arrive(Request request) {
    const OriginRestart::Dating dating = dating_of(request);
    request.came = dating.at;
    Request& seen = broadcast_.requests.emplace_back(request);
    if (network_.proxy != Network::Proxy::kNone) {
      seen.opened = seen.sent = seen.done;
      seen.connection = ++connections_;
    }
    for (Duration* time : {&seen.opened, &seen.sent, &seen.done})
      *time += skews_.at(seen.origin) + dating.error;
    const Run& run = *request.upload->run;
    seen.label = label_of(run);
    seen.address = fmt::format("{}{:3}", run.source[0],
                               plan_.has(kPool) ? seen.connection * 7919 % 10007 % addresses_ : 0);
    return request;
  }

  Broadcast& broadcast_;
  const Plan& plan_;
  const Network& network_ = plan_.network;
  Dice roll_ = plan_.dice("network");
  const int weak_ = plan_.weak_origin();
  const int home_ = roll_.below(3);
  const int addresses_ = roll_.among({2, 8});
  std::array<Duration, 3> skews_{};  // The errors of the origins' clocks.
  std::vector<Interval> faults_;
  std::vector<OriginRestart> restarts_;  // Of the weak origin.
  int connections_ = 0;
};

}  // namespace

void deliver(Broadcast& broadcast) {
  Delivery(broadcast).deliver();
}

}  // namespace tidewave::packager
