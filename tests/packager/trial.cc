#include "packager/trial.h"

#include "ingest/paths.h"
#include "support/ingest_rig.h"

namespace tidewave::packager {
namespace {

constexpr Duration kStart = 1min;  // Of the broadcast, in the rig's time.
constexpr Duration kTimeToStore = 3ms;
constexpr Duration kRoundTrip = 40ms;

// A connection as the origin's kernel reports it.
struct Connection : http::ReplySink {
  void reply(std::uint64_t ticket, http::Response response) override { on_reply(ticket, response); }
  bool wants(std::uint64_t /*ticket*/) const override { return true; }
  http::SocketCounters socket_counters() const override { return counters; }

  http::SocketCounters counters;
  std::function<void(std::uint64_t, const http::Response&)> on_reply;
};

}  // namespace

class Trial::Player {
 public:
  Player(Trial& trial, Duration look_every)
      : trial_(trial), broadcast_(trial.broadcast), plan_(broadcast_.plan), look_every_(look_every) {
    rig_.publisher.decides_twice = plan_.seed % 4 == 0;
    ingest::ChannelSettings& channel = rig_.settings.defaults;
    channel.operator_ends = plan_.has(kOperatorEnds);
    if (plan_.network.fault == Network::Fault::kUplink) channel.sources = {"main", "backup"};
    if (plan_.has(kExpiry)) {
      channel.live_window = 12s;
      channel.rewind_window = channel.retention = kShortRetention;
    }
    if (plan_.has(kNoRetention)) std::tie(channel.retention, channel.rewind_window) = std::tuple(1s, 0s);
    rig_.reconfigure();
    for (const Request& request : broadcast_.requests) {
      if (!request.upload->listed.empty()) first_came_.try_emplace(&*request.upload, request.came);
    }
  }

  void play() {
    try {
      for (const Order& order : broadcast_.orders)
        rig_.world.schedule(kStart + order.at, [&] { give(order); });
      for (const Request& request : broadcast_.requests) send(request);
      wait_until(now() + 45s);
      viewer_.finish();
      rig_.publisher.reload();
      if (rig_.has_event() && (!rig_.command({"take-down", {{"channel", rig_.channel}}}) || rig_.has_event()))
        throw std::logic_error("the channel cannot be taken down");
    } catch (const std::exception& error) {
      trial_.findings.add(kWrong, "threw", now(), "{}", error.what());
    }
    trial_.failures = rig_.publisher.failures;
    trial_.largest_record = rig_.publisher.largest_record;
    trial_.events = std::move(viewer_.events);
  }

 private:
  Duration now() const { return rig_.world.elapsed() - kStart; }

  void wait_until(Duration time) {
    for (; next_look_ < time; next_look_ += look_every_) {
      watch_until(next_look_);
      viewer_.look();
    }
    watch_until(time);
  }

  // Gaps come several at a time, so in a short window some would slide out between two of the usual looks.
  // So would a backlog of subtitles.
  void watch_until(Duration time) {
    const auto watch = [&] {
      if (plan_.has(kExpiry) && (plan_.has(kRareCues) || viewer_.has_new_gaps())) viewer_.look();
      const auto deadline = rig_.publisher.ledger().next_deadline();
      const bool is_busy = deadline && *deadline <= rig_.publisher.clock() + 20ms;
      busy_since_ = is_busy ? std::min(busy_since_, now()) : kNever;
      if (now() > busy_since_ + 10s) throw std::logic_error("the channel never settles");
      return false;
    };
    if (time >= now()) rig_.world.run_until(watch, time - now());
  }

  void give(const Order& order) {
    const Command command{order.name,
                          {{"channel", rig_.channel},
                           {"source", order.argument},
                           {"site", std::string(kSite)},
                           {"bandwidth", order.argument}}};
    rig_.gateways[0]->command(command, [](const Result<std::string>&) {});
  }

  void note_unheld(const Upload& playlist) {
    for (const Segment* segment : playlist.listed) {
      if (segment->gap || !listed_.insert(segment).second) continue;
      const Digest digest = Digest::of(segment->file->bytes);
      bool is_held = false;
      rig_.state().for_each_object(
          rig_.channel, [&](const timeline::Object& object) { is_held |= object.digest == digest; });
      if (!is_held) trial_.unheld.insert(segment);
    }
  }

  // Whether push then holds a playlist of another rendition that no origin has yet.
  bool holds_more(const Request& request) const {
    return std::ranges::any_of(first_came_, [&](const auto& each) {
      const auto& [other, came] = each;
      return other->run == request.upload->run && other->path != request.upload->path &&
             other->ready <= request.sent && request.sent < came;
    });
  }

  void send(const Request& request) {
    for (; outage_ != broadcast_.outages.end() && outage_->to <= request.came; ++outage_) {
      wait_until(std::max(outage_->from + 2 * kTimeToStore, now() + kTimeToStore));
      if (now() < outage_->to) rig_.publisher.stand_still(outage_->to - now());
      busy_since_ = kNever;
    }
    wait_until(request.came);
    if (plan_.has(kReloads) && reloads_.percent(3)) rig_.publisher.reload();
    auto& connection = connections_[request.connection];
    if (!connection) connection = std::make_shared<Connection>();
    connection->counters = {.input_age = now() - request.done,
                            .output_age = now() - request.opened,
                            .peer_closed = !request.is_connected && !request.closes_soon,
                            .round_trip = plan_.network.closes_late ? kRoundTrip : 0s};
    if (request.closes_soon)
      rig_.world.schedule(kRoundTrip, [connection] { connection->counters.peer_closed = true; });
    connection->on_reply = [this](std::uint64_t ticket, const http::Response& response) {
      trial_.replies[ticket] = {response.status, std::string(response.body.view()), now()};
      if (plan_.has(kExpiry) && plan_.has(kReplays)) note_unheld(*broadcast_.requests[ticket].upload);
    };
    const std::string target =
        fmt::format("/ingest/{}{}/{}", rig_.channel, request.label, request.upload->path);
    const std::string age =
        std::to_string(std::max<Duration>(request.sent - request.upload->ready, 1ms) / 1ms);
    std::vector<http::Header> headers = headers_;
    if (plan_.network.gives_ages) headers.push_back({"Tidewave-Age", age});
    std::string body = request.upload->body;
    if (plan_.naming == Naming::kPush && !request.upload->listed.empty() && holds_more(request))
      body += fmt::format("\n#{}\n", ingest::kMoreTag);
    const http::Request put{http::Method::kPut,
                            target,
                            headers,
                            Bytes(std::move(body)),
                            nullptr,
                            IpAddress::from_bytes(request.address),
                            false,
                            plan_.network.proxy == Network::Proxy::kDeclared};
    rig_.gateways.at(request.origin)
        ->handle(put, {connection, static_cast<std::uint64_t>(&request - broadcast_.requests.data())});
  }

  Trial& trial_;
  const Broadcast& broadcast_;
  const Plan& plan_;
  const Duration look_every_;
  ingest::Rig rig_;
  Viewer viewer_{rig_, kStart, trial_.findings};
  const std::string bearer_ = fmt::format("Bearer {}", ingest::Rig::kToken);
  const std::vector<http::Header> headers_{{"Authorization", bearer_},
                                           {"Host", "origin.test:8000"},
                                           {"Tidewave-Run", plan_.naming == Naming::kPush ? "unique" : ""}};
  std::map<int, std::shared_ptr<Connection>> connections_;
  std::vector<Interval>::const_iterator outage_ = broadcast_.outages.begin();
  std::map<const Upload*, Duration> first_came_;  // Of each media playlist.
  std::set<const Segment*> listed_;
  Dice reloads_ = plan_.dice("reloads");
  Duration next_look_ = 3s;
  Duration busy_since_ = kNever;  // Since then, the next decision has always been due at once.
};

Trial::Trial(const Broadcast& broadcast, Duration look_every)
    : broadcast(broadcast),
      replies(broadcast.requests.size()),
      player_(std::make_unique<Player>(*this, look_every)) {
  player_->play();
}

Trial::~Trial() = default;

}  // namespace tidewave::packager
