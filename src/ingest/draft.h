// The record that decide() is making, and the working copy of one channel within it.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "ingest/budget.h"
#include "ingest/decide.h"
#include "ingest/notes.h"

namespace tidewave::ingest {

struct Draft {
  const Notes& committed;
  StreamClock clock{};
  timeline::State state;  // With `changes` made.
  ClockNote clocks;
  std::vector<timeline::Change> changes;
  NoteEdits edits;
  std::vector<Notice> notices;
  Budget budget;

  // Keeps the change only if the timeline takes it.
  Result<> add(timeline::Change change);
  void absorb(Draft later);
  const ChannelNote* note_of(std::string_view channel) const;
  // Of the notes that a ChannelDraft would copy, and the channel's masters.
  std::size_t weight_of_notes(const std::string& channel) const;
};

// Changes reach the draft only by commit(), so a fact has all of its effect or none. Only the notes that
// differ go into the record.
class ChannelDraft {
 public:
  ChannelDraft(Draft& parent, std::string name);

  StreamClock now() const { return own_.clock; }
  UploadTime upload_time() const { return now() + own_.clocks.lost; }
  StreamClock on_stream_clock(UploadTime time) const { return own_.clocks.on_stream_clock(time); }
  // Whether that time has come. If not, the channel is looked at again when it does.
  bool reached(StreamClock time);
  // Whether the ledger knew the channel before.
  bool known() const { return known_; }

  // The live event, or null. Valid until the next emit().
  const timeline::Event* event() const;
  // The channel's newest event, live or not.
  const timeline::Event* last_event() const;
  bool has_event(timeline::EventId id) const { return own_.state.event(name_, id) != nullptr; }

  void for_each_published(const Ledger::ObjectVisitor& visit) const {
    own_.state.for_each_object(name_, visit);
  }

  Run* air() { return find_note(runs, note.air); }
  const Run* air() const { return find_note(runs, note.air); }

  // Valid until the next edit of the same name.
  const NameNote* name(const Label& label, std::string_view path) const;
  NameNote& edit_name(const Label& label, std::string_view path);
  // The same by a key that for_each_name() has given. That visits the names as they were before this draft.
  NameNote& edit_name(const std::string& key);
  void for_each_name(const std::function<void(std::string_view key, const NameNote&)>& visit);
  // The master of the source's latest run.
  const MasterNote* master(std::string_view source, OriginIndex origin) const;
  void set_master(OriginIndex origin, MasterNote master);
  // That of an earlier run, which is kept while the run is on air or sends.
  const MasterNote* earlier_master(const Label& label, OriginIndex origin) const;
  void set_earlier_master(OriginIndex origin, MasterNote master);

  void emit(decltype(timeline::Change::what) change);
  void notify(Notice::Kind kind, std::string detail);

  // Counts one step of a loop over the tracks and families. False once this draft has done `most`.
  bool may_step(Work most);
  void count_work(Work work) { work_ += work; }
  Work work() const { return work_; }

  // Forgets all but the channel's own note, and its names.
  void clear();
  // Removes the channel's notes, instead of saving them.
  void forget() { forgotten_ = true; }
  struct Effect {
    std::ptrdiff_t growth = 0;  // Of weight_of_notes().
    std::size_t weight = 0;     // In the record.
  };
  // What commit() would do. Only that may follow.
  Effect stage();
  // Fails, and changes nothing, if the timeline refused any change.
  Result<> commit();

  ChannelNote note;
  std::map<RunId, Run> runs;
  Table<Track> tracks;  // By path.
  std::map<FamilyId, Family> families;
  std::vector<Route> routes;
  Table<std::vector<Fence>> fences;  // By label.

 private:
  template <class Note>
  const Note* find(std::string_view key) const;
  // As they were before this draft.
  template <class Note, class Visit>
  void for_each_stored(const Visit& visit) const;
  template <class Note>
  void save(Table<Note> notes);
  void load();
  void save_notes();
  template <class Note>
  std::ptrdiff_t growth_of(const Edits<Note>& edits) const;

  Draft& parent_;
  Draft own_;
  std::string name_;
  std::string prefix_;
  Result<> emitted_;
  bool known_ = false;
  bool forgotten_ = false;
  std::optional<Effect> staged_;
  Work work_ = 0;
};

}  // namespace tidewave::ingest
