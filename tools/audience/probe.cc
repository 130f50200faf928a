#include "audience/probe.h"

#include <algorithm>

namespace tidewave::audience {
namespace {

// Adds half of this to the mean delay. It is no divisor of a segment's length, so the phase keeps moving.
constexpr Duration kPoll = 47ms;
constexpr Duration kRejoin = 1s;
// A segment that is less late than this when the run ends is simply on its way.
constexpr Duration kOverdue = 4s;

}  // namespace

Probe::Probe(SharedState& shared, Link& link, std::size_t edge, std::size_t channel, std::size_t rendition)
    : shared_(shared), session_(shared, link, channel, rendition, edge, Following::kStays) {}

Duration Probe::step(Duration now) {
  if (session_.times_out(now)) settle(now, Outcome::kBroken);
  if (session_.busy()) return session_.deadline();
  if (now < poll_at_) return poll_at_;

  if (!session_.admitted()) {
    session_.ask_for_master(now);
  } else if (positioned_ && next_ < session_.playlist()->next()) {
    session_.ask_for_segment(now, session_.playlist()->at(next_));
  } else {
    session_.ask_for_playlist(now);
  }
  return session_.deadline();
}

void Probe::settle(Duration now, Outcome outcome) {
  if (outcome == Outcome::kAdmitted || outcome == Outcome::kRedirected) return;
  if (outcome == Outcome::kListed) {
    on_listed();
  } else if (outcome == Outcome::kFetched) {
    on_fetched(now);
  } else {
    if (outcome == Outcome::kEdgeGone) edge_gone_at_ = now;
    if (outcome == Outcome::kRefused) refused_at_ = now;
    if (outcome != Outcome::kError) session_.hang_up();
    poll_at_ = now + (outcome == Outcome::kRefused ? kRejoin : kPoll);
    return;
  }
  if (next_ < session_.playlist()->next()) return;
  poll_at_ = session_.asked_at() + kPoll;
  if (session_.playlist()->ended) {
    // The channel may begin a new event, which needs a new session.
    session_.reset();
    positioned_ = false;
    expected_at_ = kNever;
    poll_at_ = now + kRejoin;
  }
}

void Probe::on_listed() {
  const MediaPlaylist& playlist = *session_.playlist();
  if (!positioned_) {
    positioned_ = true;
    first_timed_ = playlist.next();
    next_ = playlist.next() - std::min<std::size_t>(playlist.entries.size(), 1);
  }
  next_ = std::max(next_, playlist.first);
}

void Probe::on_fetched(Duration now) {
  const Entry& entry = session_.entry();
  const Duration sent = entry.label.sent - shared_.plan.start;
  if (next_++ >= first_timed_) record(entry.label.number, {sent, now});
  expected_ = entry.label.number + 1;
  expected_at_ = sent + entry.duration;
  segment_length_ = std::max<Duration>(entry.duration, kPoll);
  report_if_dark(now);
  served_ = true;
}

// Segments are timed only once the edge has served one, so the wait for that is judged apart.
void Probe::report_if_dark(Duration now) {
  const Period lately{now - kOverdue, now};
  if (served_ || lately.from <= Duration{} || refused_at_ >= lately.from || !edge_is_live(lately)) return;
  session_.report(&Figures::dark_edges, now,
                  fmt::format("no segment had come ({})", session_.last_failure()));
}

void Probe::finish(Duration now) {
  if (!positioned_) ++shared_.tally.at(now).unprobed;
  report_if_dark(now);
  const Period lately{now - kOverdue, now};
  if (expected_at_ >= lately.from) return;
  // An outage excuses the segments that it touched, but not those that came due after it.
  while (!edge_is_live({expected_at_, now}) && expected_at_ + segment_length_ < lately.from) {
    ++expected_;
    expected_at_ += segment_length_;
  }
  record(expected_, {expected_at_, now});
}

bool Probe::edge_is_live(const Period& period) const {
  const Edge& edge = shared_.plan.edges[session_.edge()];
  const bool may_be_gone = shared_.plan.edges_may_stop || !edge.outages.empty();
  return !(may_be_gone && edge_gone_at_ >= period.from) && !shared_.is_out(session_.edge(), period);
}

void Probe::record(std::uint64_t number, const Period& delay) {
  if (!edge_is_live(delay)) {
    ++shared_.tally.at(delay.until).unprobed;
    return;
  }
  Spread& spread = shared_.tally.spreads[{shared_.plan.channels[session_.channel()].name, number}];
  if (spread.delay.count() == 0 || delay.until - delay.from > spread.delay.max()) {
    spread.sent = delay.from;
    spread.slowest_edge = shared_.plan.edges[session_.edge()].name;
  }
  spread.delay.add(delay.until - delay.from);
}

}  // namespace tidewave::audience
