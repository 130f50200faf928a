// Admits newcomers: the one place where a viewer can be refused, and only if no other edge has room.
#pragma once

#include "cache/store/page_cache.h"
#include "edge/redirect/redirector.h"
#include "edge/redirect/steering.h"
#include "edge/serve/access_control.h"
#include "edge/serve/start_gate.h"
#include "edge/serve/worker_context.h"

namespace tidewave::edge {

class MasterHandler {
 public:
  MasterHandler(WorkerContext& context, AccessControl& access, Redirector& redirector,
                const Steering& steering, cache::PageReader& pages)
      : context_(context), access_(access), redirector_(redirector), steering_(steering), pages_(pages) {}

  // Answers or holds the request.
  void serve(PendingRequest& pending, Instant now);
  void resume(PendingRequest& pending, const step::FindRange& next);
  void resume(PendingRequest& pending, const step::PassStartGate& next) { gate_.resume(pending, next); }
  void on_new_state() { gate_.on_new_state(); }

 private:
  void admit(PendingRequest& pending, const timeline::State& state, const timeline::Event& event,
             Instant now);
  // `may_wait`: there will soon be room here.
  void turn_away(PendingRequest& pending, overload::Limit limit, bool may_wait, Instant now);
  void overflow_or_refuse(PendingRequest& pending, overload::Limit limit);
  bool awaits_range(PendingRequest& pending, const timeline::Event& event, Instant now);
  void start_in_range(PendingRequest& pending, const timeline::State& state, const timeline::Event& event);
  void start(PendingRequest& pending, const timeline::Event* event);
  void offer(PendingRequest& pending, const timeline::Event& event, const timeline::Master& master,
             std::string comments);
  void start_dash(PendingRequest& pending, const timeline::Event& event, const timeline::Master& master);
  bool suits_cdn(const PendingRequest& pending, const timeline::Event& event, Instant now) const;
  bool awaits_a_cdn(const PendingRequest& pending) const;
  void send_stranger_away(PendingRequest& pending, Instant now);
  void refuse(PendingRequest& pending, overload::Limit limit);
  std::string master_playlist(const PendingRequest& pending, const timeline::Event& event,
                              const timeline::Master& master) const;

  WorkerContext& context_;
  AccessControl& access_;
  Redirector& redirector_;
  const Steering& steering_;
  cache::PageReader& pages_;
  StartGate gate_{context_, std::bind_front(&MasterHandler::start, this)};
};

}  // namespace tidewave::edge
