// The part of an edge that faces viewers on one loop. It checks each request and gives it to the right
// handler.
//
// A request for a playlist or a live segment touches only what belongs to this loop and immutable states of
// the timeline: it takes no lock and moves no shared counter.
#pragma once

#include <functional>
#include <memory>

#include "edge/serve/access_control.h"
#include "edge/serve/dash_handler.h"
#include "edge/serve/master_handler.h"
#include "edge/serve/object_handler.h"
#include "edge/serve/playlist_handler.h"
#include "edge/serve/request_checks.h"
#include "edge/serve/watch_page.h"
#include "edge/serve/worker_context.h"

namespace tidewave::edge {

// Belongs to its loop, but may be made before that runs.
class Worker final : public http::Handler {
 public:
  // The worker's ways to the control part.
  struct Links {
    overload::SessionTable& sessions;
    overload::FairShare& shares;
    ClientTable& clients;
    Experience& experience;
    Balancer& balancer;
    Fetch fetch;
    cache::PageCache& pages;
    std::function<void(Observation)> observe;
    std::function<overload::LoopTotals()> read_totals;
    std::function<void()> hurry_proof;
    SessionLog* session_log = nullptr;
  };

  Worker(Scheduler& loop, metrics::Registry& registry, std::shared_ptr<const Configuration> configuration,
         Links links);

  void handle(const http::Request& request, http::Responder responder) override;
  void on_closed(http::ConnectionState& state) override { context_.control.on_closed(state, loop().now()); }
  void on_cut_short(std::uint64_t receipt, std::size_t unsent) override {
    context_.session_log->take_back(receipt, unsent);
  }

  void refresh(const cache::Refresh& refresh);
  void apply_actions(const OverloadActions& actions);
  void apply_rates(const overload::Rates& rates) { context_.control.apply(rates); }
  void reconfigure(std::shared_ptr<const Configuration> configuration);

  Scheduler& loop() const { return context_.loop; }

 private:
  void take(const http::Request& request, http::Responder responder, bool has_awaited_rules);
  http::Response fixed_reply(const http::Request& request, const Route& route, const RequestOptions& options);
  void serve_pull(const http::Request& request, const Route& route, PendingRequest& pending);
  bool may_pass_with_newer_rules(const Route& route, const PendingRequest& pending) const;
  void put_off(const http::Request& request, const Route& route, PendingRequest& pending);
  void reject_until_fresh(PendingRequest& pending);
  // Handles the request anew once this edge has a timeline that is no older than it, unless another site
  // takes it first.
  void await_rules(std::shared_ptr<const KeptRequest> kept, PendingRequest& pending);
  void check_again(const std::shared_ptr<const KeptRequest>& kept, PendingRequest& pending);
  bool is_current() const;
  bool is_starting() const { return context_.refreshed_at == Instant::min(); }
  void steer(const http::Request& request, PendingRequest& pending);
  // Says whether the request was sent to another site.
  bool evacuate(PendingRequest& pending);
  void charge_and_dispatch(PendingRequest& pending);
  void send_fixed(PendingRequest& pending, http::Response response);
  void dispatch(PendingRequest& pending, Instant now);
  void retry(PendingRequest& pending);
  void tick();

  WorkerContext context_;
  // Each refusal that waits shares one of these.
  std::shared_ptr<const int> put_off_ = std::make_shared<int>();
  std::shared_ptr<const int> put_off_briefly_ = std::make_shared<int>();
  AccessControl access_;
  Experience& experience_;
  Redirector redirector_;
  RequestChecks checks_{context_, access_, redirector_};
  Steering steering_;
  cache::PageReader pages_;
  MasterHandler masters_;
  PlaylistHandler playlists_;
  ObjectHandler objects_;
  DashHandler dash_{context_, pages_, objects_};
  WatchPage watch_page_;
  std::function<void(Observation)> observe_;
  std::function<overload::LoopTotals()> read_totals_;
  Handle tick_timer_;
};

}  // namespace tidewave::edge
