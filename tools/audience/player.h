// The reference player. Its numbers are frozen, because a deeper buffer would hide any fault.
//
// It starts 3 segments behind live and buffers 6 s at most. It reloads 2 s after its last reload began, or 1
// s if nothing was new. After 2 s without progress, a broken connection or two errors in a row, it changes
// edge and keeps the path. Once two edges have failed in a row it goes to its master's next backup site, or
// if it has no master yet, asks again where it began. A skipped segment is a stall. It follows redirects.
// Once admitted it never gives up, so that a run also shows the recovery.
//
// With a low-latency playlist it acts like hls.js: it starts PART-HOLD-BACK behind the end, fetches each part
// that is listed, and then asks for a blocking reload.
//
// With the client library its buffer and its reloads are the same. Once admitted it neither times out nor
// changes edge: it only asks again, and its link, which follows the library's rules, does the rest.
#pragma once

#include <array>
#include <string>

#include "audience/session.h"

namespace tidewave::audience {

enum class Habit : std::uint8_t { kNone, kHopper, kRewinder, kStormer, kSlowReader, kIdler };

// The connections that a hopper keeps open beside the one in use.
inline constexpr std::size_t kHopperSpares = 2;

struct Viewer {
  std::size_t edge = 0;
  std::size_t channel = 0;
  std::size_t rendition = 0;
  Habit habit = Habit::kNone;
  double lot = 0;  // Between 0 and 1. The viewer joins the surges whose share is higher.
  bool has_library = false;
  Duration leaves_at = Duration::max();
};

// A viewer who has followed a redirect for its master playlist, and has yet to ask the edge that it names.
struct Newcomer {
  Viewer viewer;
  std::size_t edge = 0;
  std::string target;
  Duration joined_at{};
  int redirects = 0;
};

class Player final : public Client {
 public:
  Player(SharedState& shared, Link& link, const Viewer& viewer, Duration now);
  // Goes on with a join that another player began, and counted as an arrival.
  Player(SharedState& shared, Link& link, const Newcomer& newcomer);

  Session& session() override { return session_; }
  Duration step(Duration now) override;
  void settle(Duration now, Outcome outcome) override;
  void finish(Duration now) override;

  // Drops everything and begins again at the master playlist. A step must follow.
  void restart(Duration now);

  Duration joined_at() const { return state_.joined_at; }
  bool ended() const { return state_.ended; }
  bool stalled() const { return state_.stalled; }
  double lot() const { return lot_; }
  bool is_served_by_library() const { return has_library_ && session_.admitted(); }
  // The library has its answer from this edge. Call it before `settle`.
  void note_source(Duration now, std::size_t edge);

 private:
  // All that a restart forgets.
  struct State {
    Duration joined_at{};  // When it first asked, not counting refusals and edges that were out.
    Duration admitted_at{};
    Duration resume_at{};  // Nothing is asked before this.
    Duration reload_at{};
    Duration listed_at{};   // When `next` was first listed.
    Duration buffer_end{};  // When playback will run out.
    Duration edge_lost_at = Duration::min();
    std::uint64_t next = 0;     // The number to fetch, once `positioned`.
    std::size_t next_part = 0;  // And which of its parts, if they are listed.
    Duration unplayed{};        // How much of what it is fetching lies before its start, or was had as parts.
    bool awaited_part = false;  // It has reloaded since it began to play.
    std::uint64_t known = 0;    // MediaPlaylist::next() at the last reload.
    std::size_t arrived_at = 0;  // The edge that it asked first.
    int errors_in_a_row = 0;
    int failures_in_a_row = 0;
    int failed_edges = 0;            // In a row, at one site.
    const SiteLoss* loss = nullptr;  // Of its site, until it has a segment from a working one.
    bool has_lost_its_site = false;
    bool positioned = false;
    bool playing = false;
    bool stalled = false;
    bool joining = false;
    bool turned_away = false;
    bool rewind_owed = false;
    bool rewinding = false;
    bool ended = false;
    bool gave_up = false;
  };

  Player(SharedState& shared, Link& link, const Viewer& viewer);

  void arrive(Duration now);
  void ask_what_is_due(Duration now);
  void hop();
  std::shared_ptr<Entry> next_entry() const;
  void start_at_part_hold_back(Duration now);
  void pass_last_part();
  Duration segment_due() const;
  void watch_buffer(Duration now);
  void stall(Duration time, std::string_view why);

  void turn_away(Duration now);
  void on_refused(Duration now);
  void on_listed(Duration now);
  void on_fetched(Duration now);
  void on_failure(Duration now, Outcome outcome);
  void change_edge(Duration now);
  void record_recovery(Duration now);
  void record_segment(Duration now);
  SiteFigures& site_of(std::size_t edge) const;

  SharedState& shared_;
  Session session_;
  Habit habit_;
  double lot_;
  bool has_library_;
  bool quits_;
  std::size_t entrance_;                            // Where it asks for the master playlist.
  std::array<std::size_t, kHopperSpares> round_{};  // The edges that a hopper last left, oldest first.
  State state_;
};

}  // namespace tidewave::audience
