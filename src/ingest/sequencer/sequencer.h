// Turns a channel's bound segments into timeline changes: which run is on air, what each track lists next,
// the master, and when events begin and end. It sees no file name, address or sending time.
//
// Tell it what has come, and then call advance(). Every call may be repeated with no further effect.
#pragma once

#include <string_view>

#include "ingest/ledger/notice.h"
#include "ingest/sequencer/state.h"
#include "timeline/event.h"

namespace tidewave::ingest::sequencer {

// The channel's timeline and clock.
class Output {
 public:
  virtual ~Output() = default;

  virtual StreamClock now() const = 0;
  virtual timeline::ClockReadings read_clocks() const = 0;
  // Whether that time has come. If not, advance() must be called again when it does.
  virtual bool reached(StreamClock time) = 0;
  // The same for an upload that is awaited, which also gets the time that the origins have lost.
  virtual bool is_overdue(StreamClock deadline) = 0;
  // The channel's newest event, live or not, or null. Valid until the next emit().
  virtual const timeline::Event* last_event() const = 0;
  // Whether the run has uploaded a file that no playlist has listed yet.
  virtual bool has_unlisted_file(RunId run) const = 0;
  // Whether nothing more of the run will be taken.
  virtual bool is_cut_off(RunId run) const = 0;
  virtual void emit(decltype(timeline::Change::what) change) = 0;
  virtual void notify(Notice::Kind kind, std::string detail) = 0;
  // Counts one pass over so many tracks. False once this turn has done enough, or a change was refused.
  virtual bool may_step(std::size_t tracks) = 0;
};

class Sequencer {
 public:
  Sequencer(State& state, Output& output) : state_(state), output_(output) {}

  // Before any other call that names the run.
  void begin_run(const RunStart& start);
  // A playlist that belongs to the run. It takes the entries and date ranges that are new.
  void add_listing(RunId run, const std::string& path, const Listing& listing);
  // The feed's newest playlist has come again, and no longer says that its sender has more.
  void expect_no_more(RunId run, std::string_view path);
  // The files of an entry that has been in a listing. Entries may get theirs in any order, or never.
  void add_segment(RunId run, const std::string& path, Sequence sequence, Segment segment);
  // It may come before its run. One that is not `vouched`, as it came another way than the run's playlists,
  // counts from the label's next segment, and cannot end an event.
  void add_master(const Label& label, MasterPlaylist playlist, bool vouched);
  // A new file has come from the source, which no playlist lists yet. That puts off an end that is held.
  void note_upload(std::string_view source);
  // The same, while another source's end is held. Its playlist is then awaited.
  void note_sign_of_life(const Label& label);

  // An operator's orders. The first lists what has come, ends the live event, and closes every run.
  void end_event();
  void allow();
  void take_down();  // Emits timeline::TakeDown.
  // Fails, and names those that are, if the source is not sending.
  Result<> switch_to(const std::string& source);
  // Ends the live event, if there is one, and closes no run.
  void abandon_event(std::string reason);

  // Does all that is due. False if Output::may_step() stopped it.
  bool advance();

 private:
  State& state_;
  Output& output_;
};

// Of an entry that has been in one of the feed's listings.
Fate fate_of(const Program& program, const Run& run, const InputPlaylist& feed, Sequence sequence);

// Whether the run can have this playlist, within timeline::kMaxTracks.
bool has_room_for(const State& state, RunId run, std::string_view path);

// Whether the run is on air, or a track is still in one of its periods. Any other may be forgotten.
bool is_in_use(const State& state, RunId run);
void forget_run(State& state, RunId run);

// Status and metrics show these as 0, 1 and 2.
enum class SourceState : std::uint8_t { kSilent, kStandingBy, kOnAir };
std::map<std::string, SourceState> source_states(const State& state, StreamClock now);

// The sources that have sent during the event, by whether their last run that did has an end marker.
struct EndMarkers {
  std::vector<std::string> sent;
  std::vector<std::string> missing;
};
EndMarkers end_markers(const State& state);

}  // namespace tidewave::ingest::sequencer
