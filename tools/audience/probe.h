// Times how long each new segment takes to be listed and fetched on one edge. It never changes edge.
#pragma once

#include "audience/session.h"

namespace tidewave::audience {

class Probe final : public Client {
 public:
  Probe(SharedState& shared, Link& link, std::size_t edge, std::size_t channel, std::size_t rendition);

  Session& session() override { return session_; }
  Duration step(Duration now) override;
  void settle(Duration now, Outcome outcome) override;
  void finish(Duration now) override;

 private:
  void on_listed();
  void on_fetched(Duration now);
  void report_if_dark(Duration now);
  bool edge_is_live(const Period& period) const;
  void record(std::uint64_t number, const Period& delay);

  SharedState& shared_;
  Session session_;
  Duration poll_at_{};
  Duration edge_gone_at_ = Duration::min();
  Duration refused_at_ = Duration::min();
  bool served_ = false;
  bool positioned_ = false;
  std::uint64_t next_ = 0;
  std::uint64_t first_timed_ = 0;  // Lower numbers were listed before the probe came.
  // The packager's number of the segment that should come next, and when it should be sent.
  std::uint64_t expected_ = 0;
  Duration expected_at_ = kNever;
  Duration segment_length_{};
};

}  // namespace tidewave::audience
