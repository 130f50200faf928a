#include "audience/player.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tidewave::audience {
namespace {

constexpr std::size_t kSegmentsBehindLive = 3;
constexpr Duration kBuffer = 6s;
constexpr Duration kReload = 2s;
constexpr Duration kReloadIfUnchanged = 1s;
constexpr Duration kHop = 250ms;
constexpr std::uint64_t kHopsPerSwap = 16;
constexpr int kErrorsBeforeFailover = 2;
constexpr int kEdgesBeforeBackup = 2;
constexpr int kStormCopies = 3;
constexpr double kSlowBytesPerSecond = 10'000;

// The first retry is immediate. This keeps later ones from spinning.
constexpr Duration kRetryPause = 100ms;
constexpr Duration kShortestRetryAfter = 1s;
// A viewer who has seen nothing by then would have given up.
constexpr Duration kLongestStart = 10s;
// A stall that comes this soon after a site's loss may be of its making.
constexpr Duration kAfterALoss = 10s;

// Further numbers between 0 and 1 from a viewer's lot, which are independent of it.
double nth_lot(double lot, int nth) {
  return std::fmod(lot * std::pow(1000, nth), 1);
}

}  // namespace

Player::Player(SharedState& shared, Link& link, const Viewer& viewer, Duration now)
    : Player(shared, link, viewer) {
  arrive(now);
}

Player::Player(SharedState& shared, Link& link, const Newcomer& newcomer)
    : Player(shared, link, newcomer.viewer) {
  state_.arrived_at = entrance_;
  state_.joining = true;
  state_.joined_at = newcomer.joined_at;
  session_.take_up_redirect(newcomer.edge, newcomer.target, newcomer.redirects);
}

Player::Player(SharedState& shared, Link& link, const Viewer& viewer)
    : shared_(shared),
      session_(shared, link, viewer.channel, viewer.rendition, viewer.edge,
               nth_lot(viewer.lot, 2) < 0.5 ? Following::kKeepsNewUrl : Following::kAsksOldUrl),
      habit_(viewer.habit),
      lot_(viewer.lot),
      has_library_(viewer.has_library),
      quits_(!has_library_ && nth_lot(viewer.lot, 1) < shared.plan.quitters),
      entrance_(shared.entrance(viewer.edge)) {
  session_.move_to(entrance_);
  round_.fill(viewer.edge);
  const bool keeps_to_live = habit_ != Habit::kRewinder && habit_ != Habit::kSlowReader;
  if (viewer.channel == 0 && keeps_to_live && nth_lot(lot_, 3) < shared.plan.low_latency)
    session_.want_low_latency();
}

void Player::arrive(Duration now) {
  ++shared_.tally.at(now).arrivals;
  state_.arrived_at = session_.edge();
  ++site_of(state_.arrived_at).arrivals;
}

void Player::restart(Duration now) {
  finish(now);
  if (session_.join_redirects() > 0) session_.move_to(entrance_);
  session_.reset();
  state_ = {};
  arrive(now);
}

void Player::finish(Duration now) {
  watch_buffer(now);
  record_recovery(now);
}

Duration Player::step(Duration now) {
  watch_buffer(now);
  if (!is_served_by_library() && session_.times_out(now)) settle(now, Outcome::kBroken);
  if (state_.ended || state_.gave_up) return kNever;
  if (!session_.busy() && now >= state_.resume_at) ask_what_is_due(now);
  if (session_.busy()) return is_served_by_library() ? kNever : session_.deadline();
  return now < state_.resume_at ? state_.resume_at : std::min(segment_due(), state_.reload_at);
}

void Player::note_source(Duration now, std::size_t edge) {
  if (edge == session_.edge()) return;
  watch_buffer(now);
  if (shared_.is_out(session_.edge(), {session_.asked_at(), now})) state_.edge_lost_at = now;
  session_.move_to(edge);
}

void Player::ask_what_is_due(Duration now) {
  state_.rewinding = false;
  // A segment that keeps failing must not stop the reloads, which in the end skip it.
  const bool reload_first = state_.failures_in_a_row > kErrorsBeforeFailover && now >= state_.reload_at;
  if (!session_.admitted()) {
    if (!std::exchange(state_.joining, true)) state_.joined_at = now;
    session_.ask_for_master(now);
  } else if (now >= segment_due() && !reload_first) {
    const double pace =
        habit_ == Habit::kSlowReader ? std::max(1.0, kSlowBytesPerSecond * shared_.plan.byte_scale) : 0;
    session_.ask_for_segment(now, next_entry(), static_cast<std::size_t>(pace));
  } else if (now >= state_.reload_at) {
    if (habit_ == Habit::kHopper && session_.playlist() && state_.failures_in_a_row == 0) {
      hop();
    }
    session_.ask_for_playlist(now);
  } else if (std::exchange(state_.rewind_owed, false)) {
    auto old = session_.catalog().old_entry(*session_.playlist(), shared_.random(), now);
    state_.rewinding = old != nullptr;
    if (old) session_.ask_for_segment(now, std::move(old));
  }
  if (!session_.busy()) return;
  if ((habit_ == Habit::kStormer && state_.failures_in_a_row > 0) ||
      shared_.in_surge(Surge::Kind::kStorm, lot_, now)) {
    for (int copy = 1; copy < kStormCopies; ++copy) session_.send_copy(now);
  }
}

// Goes round a few edges, so that most hops find a connection open, and now and then swaps one for another.
// An edge that the hopper has fled drops out of the round.
void Player::hop() {
  std::size_t next = round_.front();
  if (next == session_.edge() || shared_.random() % kHopsPerSwap == 0)
    next = shared_.another_edge(session_.edge());
  std::shift_left(round_.begin(), round_.end(), 1);
  round_.back() = session_.edge();
  session_.move_to(next);
}

// Null if it is not listed yet.
std::shared_ptr<Entry> Player::next_entry() const {
  const MediaPlaylist& playlist = *session_.playlist();
  if (state_.next_part < playlist.parts_in(state_.next))
    return playlist.parts.at(state_.next)[state_.next_part];
  return state_.next < playlist.next() ? playlist.at(state_.next) : nullptr;
}

void Player::start_at_part_hold_back(Duration now) {
  const MediaPlaylist& playlist = *session_.playlist();
  ++shared_.tally.at(now).low_latency_starts;
  state_.next = playlist.next();
  state_.next_part = playlist.parts_in(state_.next);
  state_.unplayed = -playlist.part_hold_back;
  while (state_.unplayed < 0s && state_.next > playlist.first) {
    if (state_.next_part == 0) state_.next_part = std::max<std::size_t>(1, playlist.parts_in(--state_.next));
    --state_.next_part;
    state_.unplayed += next_entry()->duration;
  }
}

// Only a segment's end shows which part was its last.
void Player::pass_last_part() {
  const MediaPlaylist& playlist = *session_.playlist();
  if (state_.next_part == 0 || state_.next >= playlist.next() ||
      state_.next_part != playlist.parts_in(state_.next))
    return;
  ++state_.next;
  state_.next_part = 0;
}

// When the next segment is both listed and has room in the buffer.
Duration Player::segment_due() const {
  const std::shared_ptr<Entry> entry = state_.positioned ? next_entry() : nullptr;
  if (!entry) return kNever;
  if (!state_.playing) return state_.listed_at;
  // A segment that is too long for the buffer is fetched when one of the usual length is left.
  const Duration length = std::min(entry->duration, kBuffer - kReload);
  return std::max(state_.listed_at, state_.buffer_end + length - kBuffer);
}

void Player::watch_buffer(Duration now) {
  if (state_.stalled || state_.ended || !session_.admitted()) return;
  if (state_.loss == nullptr) state_.loss = shared_.loss_at(session_.edge(), now);
  state_.has_lost_its_site |= state_.loss != nullptr;
  if (state_.playing && now > state_.buffer_end) {
    stall(state_.buffer_end, fmt::format("the buffer ran empty before number {}, which was {}listed",
                                         state_.next, state_.next >= state_.known ? "not " : ""));
  } else if (!state_.playing && now > state_.admitted_at + kLongestStart) {
    stall(state_.admitted_at + kLongestStart, "playback never began");
  }
}

void Player::stall(Duration time, std::string_view why) {
  if (std::exchange(state_.stalled, true) || habit_ == Habit::kSlowReader) return;
  if (session_.has_low_latency()) ++shared_.tally.at(time).low_latency_stalls;
  if (state_.has_lost_its_site) ++shared_.tally.at(time).lost_site_stalls;
  const std::string& failure = session_.last_failure();
  if (has_library_) {
    Figures& figures = shared_.tally.at(time);
    ++figures.library_stalls;
    figures.library_stalls_in_a_loss += shared_.has_lost_a_site({time - kAfterALoss, time}) ? 1 : 0;
  }
  session_.report(&Figures::stalls, time,
                  fmt::format("{}{} (last failure: {})", has_library_ ? "with the library, " : "", why,
                              failure.empty() ? "none" : failure));
}

void Player::settle(Duration now, Outcome outcome) {
  if (outcome != Outcome::kAdmitted) watch_buffer(now);
  switch (outcome) {
    case Outcome::kRedirected:
      return;
    case Outcome::kAdmitted:
      state_.admitted_at = session_.asked_at();
      ++shared_.tally.at(now).admissions;
      shared_.tally.at(now).library_admissions += has_library_ ? 1 : 0;
      shared_.tally.at(now).admitted_at.add(now % 1s);
      shared_.tally.at(now).long_joins += session_.join_redirects() > 1 ? 1 : 0;
      ++site_of(session_.edge()).admissions;
      round_.fill(session_.edge());
      break;
    case Outcome::kRefused:
      on_refused(now);
      break;
    case Outcome::kListed:
      on_listed(now);
      break;
    case Outcome::kFetched:
      on_fetched(now);
      break;
    default:
      return on_failure(now, outcome);
  }
  state_.errors_in_a_row = state_.failures_in_a_row = state_.failed_edges = 0;
  const MediaPlaylist* playlist = session_.playlist();
  if (state_.positioned && playlist->ended && state_.next >= playlist->next()) {
    ++shared_.tally.at(now).ends;
    state_.ended = true;
    session_.reset();
  }
}

void Player::turn_away(Duration now) {
  if (std::exchange(state_.turned_away, true)) return;
  ++shared_.tally.at(now).turned_away;
  shared_.tally.at(now).match_turned_away += session_.channel() == 0 ? 1 : 0;
  ++site_of(state_.arrived_at).turned_away;
  state_.gave_up = quits_;
}

void Player::on_refused(Duration now) {
  Figures& figures = shared_.tally.at(now);
  ++figures.refusals;
  figures.retry_after.add(session_.retry_after());
  figures.refused_at.add(now % 1s);
  turn_away(now);
  state_.joining = false;
  state_.resume_at = now + std::max(session_.retry_after(), kShortestRetryAfter);
  session_.reset();
  if (has_library_) {
    state_.resume_at += Duration(shared_.random() % Duration(1s).count());
  } else {
    entrance_ = shared_.another_edge(entrance_);
  }
  session_.move_to(entrance_);
}

void Player::on_listed(Duration now) {
  if (!session_.has_low_latency()) shared_.tally.at(now).playlist_wait.add(now - session_.asked_at());
  const MediaPlaylist& playlist = *session_.playlist();
  const std::uint64_t known = std::exchange(state_.known, playlist.next());
  const Duration pause = playlist.next() > known ? kReload : kReloadIfUnchanged;
  state_.reload_at = session_.asked_at() + (habit_ == Habit::kHopper ? kHop : pause);
  if (session_.has_low_latency()) state_.reload_at = now;
  if (state_.next >= known) state_.listed_at = now;
  state_.awaited_part = state_.playing;
  pass_last_part();

  if (state_.positioned && state_.next >= playlist.first) return;
  if (state_.positioned) {
    stall(now, fmt::format("number {} left the playlist before it was fetched", state_.next));
  } else if (playlist.entries.size() < kSegmentsBehindLive && !playlist.ended) {
    return;
  }
  state_.positioned = true;
  state_.next = playlist.next() - std::min(playlist.entries.size(), kSegmentsBehindLive);
  if (session_.has_low_latency()) start_at_part_hold_back(now);
  state_.listed_at = now;
}

void Player::on_fetched(Duration now) {
  if (state_.rewinding) {
    ++shared_.tally.at(now).rewinds;
    return;
  }
  if (habit_ != Habit::kSlowReader) record_segment(now);
  if (shared_.loss_at(session_.edge(), now) == nullptr) record_recovery(now);
  if (!session_.entry().part) state_.unplayed += state_.next_part * kPartLength;
  state_.buffer_end =
      std::max(state_.buffer_end, now) + session_.entry().duration - std::exchange(state_.unplayed, 0s);
  state_.playing = true;
  state_.stalled = false;
  if (session_.entry().part) {
    ++state_.next_part;
    return pass_last_part();
  }
  ++state_.next;
  state_.next_part = 0;
  state_.rewind_owed = habit_ == Habit::kRewinder || shared_.in_surge(Surge::Kind::kRewind, lot_, now);
}

void Player::record_segment(Duration now) {
  Figures& figures = shared_.tally.at(now);
  if (!state_.playing) figures.start_up.add(now - state_.joined_at);

  const Period wait{segment_due(), now};
  const bool edge_stopped = state_.edge_lost_at >= wait.from || shared_.is_out(session_.edge(), wait);
  if (has_library_) {
    (edge_stopped ? figures.library_stopped_edge_wait : figures.library_wait).add(now - wait.from);
  } else {
    (edge_stopped ? figures.stopped_edge_wait : figures.segment_wait).add(now - wait.from);
  }
  if (const Entry& entry = session_.entry(); entry.part && state_.awaited_part && !edge_stopped) {
    const Duration due =
        entry.label.sent - shared_.plan.start - (kPartsInSegment - 1 - *entry.part) * kPartLength;
    figures.part_delay.add(std::max<Duration>(0s, now - due));
  }

  const std::size_t received = session_.entry().label.rendition;
  figures.substitutes += received != session_.rendition() ? 1 : 0;
  figures.wanted_kbit += shared_.plan.ladder[session_.wanted()].bits_per_second / 1000;
  figures.received_kbit += shared_.plan.ladder[received].bits_per_second / 1000;
}

void Player::on_failure(Duration now, Outcome outcome) {
  if (!session_.admitted() && now > state_.joined_at + kLongestStart) turn_away(now);
  if (++state_.failures_in_a_row > 1) state_.resume_at = now + kRetryPause;
  if (is_served_by_library()) return;
  if (outcome == Outcome::kError && ++state_.errors_in_a_row < kErrorsBeforeFailover) return;

  const bool out = shared_.is_out(session_.edge(), {session_.asked_at(), now});
  if (out || outcome == Outcome::kEdgeGone) state_.edge_lost_at = now;
  if (out) state_.joining = false;
  state_.errors_in_a_row = 0;
  ++shared_.tally.at(now).failovers;
  session_.hang_up();
  change_edge(now);
}

void Player::change_edge(Duration now) {
  const bool leaves_site = ++state_.failed_edges % kEdgesBeforeBackup == 0;
  if (leaves_site && !session_.admitted() && session_.join_redirects() > 0) {
    session_.reset();
    session_.move_to(entrance_);
  } else if (leaves_site && session_.admitted() && session_.move_to_backup()) {
    ++shared_.tally.at(now).backup_moves;
    state_.resume_at += shared_.plan.time_to_backup;
    round_.fill(session_.edge());
  } else {
    session_.move_to(shared_.another_edge(session_.edge()));
  }
}

void Player::record_recovery(Duration now) {
  const SiteLoss* loss = std::exchange(state_.loss, nullptr);
  if (loss == nullptr || habit_ == Habit::kSlowReader) return;
  Figures& figures = shared_.tally.at(now);
  (has_library_ ? figures.library_recovery : figures.recovery)
      .add(now - std::max(loss->period.from, state_.admitted_at));
}

SiteFigures& Player::site_of(std::size_t edge) const {
  return shared_.tally.sites[shared_.plan.edges[edge].site];
}

}  // namespace tidewave::audience
