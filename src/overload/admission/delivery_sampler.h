// Follows some of the segments that a loop sends, through their connections' http::SocketCounters.
//
// Each is judged against its own connection's recent segments, so an audience on slow links is not a full
// link. Only the time in which the socket had bytes under way counts, less the time in which the receiver
// held them back. So neither a late loop nor a slow reader makes a delivery late. Belongs to one loop.
#pragma once

#include <optional>
#include <vector>

#include "overload/pacing/connection.h"
#include "overload/pacing/fair_share.h"

namespace tidewave::overload {

// The time to allow for so many bytes on this connection, from its recent segments. None if it is new.
Duration transfer_time(const http::Responder& responder, double bytes);

class DeliverySampler {
 public:
  // Call as a segment begins to leave. `is_queued`: its connection already holds it. `held`: the time since
  // its request was read.
  void sending(const http::Responder& responder, double bytes, const Grant& grant, bool is_queued,
               Duration held, Instant now);
  // Adds what has been learnt since the last tick.
  void tick(Usage& usage, Instant now);
  // What is late, lost or owed on the way to this one is not laid to the link.
  void set_apart(std::optional<Subscriber> subscriber) { apart_ = subscriber; }

 private:
  struct Sample {
    http::Responder responder;
    http::SocketCounters at_start;
    Instant began;
    double end = 0;  // The socket's count of acknowledged bytes when it has arrived.
    double bytes = 0;
    double left = 0;
    double weight = 1;                   // How many times its own bytes it stands for.
    std::optional<Duration> late_after;  // Until it has voted.
    Duration usual{};
    Duration at_full_speed{};               // Its usual time, less the round trips of starting.
    std::optional<double> usual_loss;       // Of its connection, as a share of the bytes.
    double lost = 0;                        // The share of it that has been counted as sent again.
    double owed = 0;                        // What is left, unless the receiver holds it back.
    std::optional<Duration> starves_after;  // Until it has taken longer.
    SessionId session = 0;
    Subscriber subscriber = 0;
    bool kept_up = false;
  };

  // Segments that advance a player are sampled apart from the rest, such as its audio, which is far quicker.
  struct Stratum {
    double sent = 0;           // In this tick.
    double sent_per_tick = 0;  // Smoothed.
    double unsampled = 0;
    double unsampled_bytes = 0;
  };

  double usual_loss(const Connection& connection, const http::SocketCounters& counters);
  // Says whether the sample is finished with.
  bool follow(Sample& sample, Usage& usage, Instant now) const;

  std::vector<Sample> samples_;
  Votes in_loop_;
  double released_ = 0;
  double losses_ = 0;  // The sum of the sampled connections' shares of lost bytes. Both fade.
  double loss_samples_ = 0;
  Stratum advancing_;
  Stratum others_;
  std::optional<Subscriber> apart_;
};

}  // namespace tidewave::overload
