// `tidewave push`: runs an encoder, and wires push/ to a loopback port and to the origins.
#pragma once

#include "config/cluster.h"
#include "net/client/transport.h"
#include "net/http/server.h"
#include "ops/process/process.h"
#include "push/receiver.h"
#include "push/token_transport.h"

namespace tidewave::ops {

// The URLs at which the cluster's origins take uploads. An origin with a TLS port gets them there, unless
// it is on loopback.
std::vector<std::string> ingest_urls(const config::Cluster& cluster);

class Pusher {
 public:
  struct Options {
    std::string stream;                // CHANNEL@SOURCE.
    std::vector<std::string> origins;  // URLs.
    std::string authority;             // Optional. A PEM file, trusted beside the system's.
    std::string token;
    push::TokenTransport::Reader read_token;  // Optional. Asked when an origin refuses the token.
    Process::Options encoder;                 // With {url} in its arguments.
    std::function<bool()> may_start;          // Optional. Asked before the encoder is started again.
    push::Backlog* backlog = nullptr;         // Optional.
    // kMarker ends an event in time though its encoder keeps running. Off, as ffmpeg also writes the marker
    // when it fails, and an end cannot be taken back. Turn it on for a packager that stays up between events.
    // See journal/bugs/push-slow-failure-ended-event.md.
    push::EndsAt ends_at = push::EndsAt::kExit;
    // Lets HTTP libraries upload that refuse a URL with a user name. Off, as a connection that closes before
    // its owner is known then needs only the URL's secret, which the process list shows. Turn it on only for
    // such a library, on a machine with no other users. See journal/bugs/push-secret-in-process-list.md.
    bool has_plain_url = false;
  };

  static Result<> check_options(const Options& options);
  // Starts the encoder. `loop` must outlive the result.
  static Result<std::unique_ptr<Pusher>> start(net::Loop& loop, Options options);

  // Call it often, between turns of the loop. Starts an encoder that has failed again. Gives a value once the
  // encoder has ended for good, and nothing is left to deliver.
  std::optional<Result<>> poll();
  // `origins` are as many URLs as it began with, in the same order.
  Result<> move_origins(const std::vector<std::string>& origins);
  // Asks the encoder to end, and makes it if it does not. It `may_be_signalled` already, as systemd signals
  // all of a service's processes.
  void stop(bool may_be_signalled);
  std::size_t failures() const { return failures_; }

 private:
  // One start of the encoder.
  struct Run {
    std::unique_ptr<push::Receiver> receiver;
    std::unique_ptr<net::Server> server;
    std::optional<Process> process;
    Handle next_signal;
    bool is_restarting = false;  // Push has told it to end, and will start it again.
    std::optional<Instant> exited;
    std::optional<Instant> busy;  // When, since then, it last had a process or a connection.
  };

  Pusher(net::Loop& loop, Options options);
  Result<push::Destination> destination(const std::string& url);
  Result<> start_encoder();
  bool admits(int descriptor);
  void insist();
  void restart_if_parted(Run& run);
  void watch(Run& run);
  void report_missing_marker() const;
  Result<> outcome() const;

  net::Loop& loop_;
  Options options_;
  std::shared_ptr<net::TlsClient> tls_;
  net::PooledTransport plain_;
  std::optional<net::PooledTransport> secure_;
  std::deque<push::TokenTransport> transports_;  // By origin.
  std::unique_ptr<push::Spool> spool_;
  std::unique_ptr<Run> run_;
  Instant started_at_;
  std::size_t failures_ = 0;
  bool is_ending_ = false;
  bool is_stopped_ = false;            // Before the encoder had exited.
  std::optional<Duration> parted_at_;  // In the last run that was restarted for it.
  Result<> ending_;
  std::optional<std::string> lack_;  // Of the last run.
};

}  // namespace tidewave::ops
