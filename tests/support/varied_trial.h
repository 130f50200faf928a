// Plays a varied broadcast to the rig, and judges the replies and the playlists.
#pragma once

#include "support/varied_oracle.h"

namespace tidewave::ingest::varied {

class Trial {
 public:
  Trial(const Broadcast& broadcast, std::uint64_t seed) : broadcast_(broadcast), reloads_(seed, "reloads") {
    rig_.publisher.decides_twice = broadcast.has(kCopies);
    if (!broadcast.has(kExpiry)) return;
    rig_.settings.defaults.live_window = 12s;
    rig_.settings.defaults.rewind_window = rig_.settings.defaults.retention = 20s;
    rig_.reconfigure();
  }

  // The first example of each kind of fault.
  std::map<std::string, std::string> run() {
    try {
      for (const Request& request : broadcast_.requests) {
        wait_until(request.at);
        send(request);
      }
      wait_until(broadcast_.length + 45s);
      viewer_.look();
      log_listings();
      Oracle(broadcast_, viewer_, faults_, is_strict).judge();
      if (std::ranges::any_of(replies_, [](const auto& reply) { return reply->response.status == 0; }))
        faults_.add("no-reply", "");
      for (const Segment* segment : too_late_) {
        if (viewer_.is_published(*segment)) faults_.add("untrue-409", "{}", segment->bytes());
      }
    } catch (const std::exception& error) {
      faults_.add("threw", "{}", error.what());
    }
    if (!rig_.publisher.failures.empty()) faults_.add("failed", "{}", rig_.publisher.failures.front());
    return faults_.examples;
  }

  bool is_strict = false;  // As in Oracle.
  std::string log;         // What was sent and listed, for a reader.

 private:
  static constexpr Duration kLookEvery = 5s;

  void wait_until(Duration time) {
    while (next_look_ < time) {
      watch_for_gaps_until(next_look_);
      viewer_.look();
      next_look_ += kLookEvery;
    }
    watch_for_gaps_until(time);
  }

  // Gaps come several at a time, so in a short window some would slide out between two of the usual looks.
  void watch_for_gaps_until(Duration time) {
    const auto look_at_gaps = [&] {
      if (broadcast_.has(kExpiry) && viewer_.has_new_gaps()) viewer_.look();
      return false;
    };
    rig_.world.run_until(look_at_gaps, time - rig_.world.elapsed());
  }

  void send(const Request& request) {
    if (broadcast_.has(kReloads) && reloads_.percent(10)) rig_.publisher.reload();
    if (request.label.empty()) {
      log += fmt::format("{:.3f} {} {}\n", to_seconds(request.at), request.path, request.body);
      const Command command{request.path,
                            {{"channel", "match"},
                             {"source", request.body},
                             {"site", std::string(kSite)},
                             {"bandwidth", request.body}}};
      return rig_.gateways[0]->command(command, [](const Result<std::string>&) {});
    }
    const auto reply = rig_.start_put(request.path, request.body, request.origin, request.label);
    reply->on_reply = [this, &request](const http::Response& response) { judge_reply(request, response); };
    replies_.push_back(reply);
  }

  void judge_reply(const Request& request, const http::Response& response) {
    const int status = response.status;
    if (request.listed.empty()) {
      if (status != 200) faults_.add("file-refused", "{} got {}", request.path, status);
      return;
    }
    const Segment& last = *request.listed.back();
    if (request.origin == 0) {
      log += fmt::format("{:.3f} {}{}{}{} [{:.2f} {:.2f}] {} {}", to_seconds(request.at),
                         last.breaks ? "|" : "", last.bytes(), last.gap ? " gap" : "",
                         last.is_due ? "" : " excused", to_seconds(last.start), to_seconds(last.end), status,
                         status == 200 ? "\n" : response.body.view());
    }
    for (const Segment* segment : request.listed) {
      if (response.body.view().starts_with(segment->path() + " came too late")) too_late_.push_back(segment);
      if (status == 200 && !segment->gap && !viewer_.is_published(*segment))
        faults_.add("untrue-200", "{}", segment->bytes());
    }
  }

  void log_listings() {
    for (const auto& [id, event] : viewer_.events()) {
      for (timeline::TrackId track = 0; track < track_count(*event); ++track) {
        const Listing& listing = viewer_.listing(id, track);
        if (listing.empty()) continue;
        log += fmt::format("event {} {} from {}, period {}:", id, viewer_.rendition(id, track),
                           listing[0].number, listing[0].period);
        for (std::size_t at = 0; at < listing.size(); ++at) {
          const Entry& entry = listing[at];
          log += fmt::format(
              " {}{}", at > 0 && entry.period != listing[at - 1].period ? "| " : "",
              entry.segment != nullptr
                  ? entry.segment->bytes().substr(0, entry.segment->bytes().find('.'))
                  : fmt::format("{}({:.2f})", entry.is_repeat ? "repeat" : "gap", to_seconds(entry.length)));
        }
        log += '\n';
      }
    }
  }

  const Broadcast& broadcast_;
  Dice reloads_;
  Rig rig_;
  Faults faults_;
  Viewer viewer_{broadcast_, rig_, faults_};
  Duration next_look_ = 3s;
  std::vector<std::shared_ptr<Rig::Reply>> replies_;
  std::vector<const Segment*> too_late_;  // By their replies.
};

}  // namespace tidewave::ingest::varied
