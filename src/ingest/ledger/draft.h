// The record that decide() is making, and the working copy of one channel within it.
#pragma once

#include <boost/pfr/core.hpp>
#include <functional>
#include <string>
#include <vector>

#include "ingest/ledger/budget.h"
#include "ingest/ledger/decide.h"
#include "ingest/ledger/notes.h"
#include "ingest/sequencer/sequencer.h"

namespace tidewave::ingest {

template <class Wanted, class AnyTables>
auto& table_of(AnyTables& tables) {
  using Reference = std::conditional_t<std::is_const_v<AnyTables>, const Wanted&, Wanted&>;
  return std::get<Reference>(boost::pfr::structure_tie(tables));
}

// Notes in the order of their keys, which lack the channel's name.
template <class Note>
using NoteList = std::vector<std::pair<std::string_view, const Note*>>;

struct Draft {
  const Notes& committed;
  StreamClock clock{};
  timeline::State state;  // With `changes` made.
  ClockNote clocks;
  Delays delays;
  WallTime wall_time{};
  std::vector<timeline::Change> changes;
  NoteEdits edits;
  std::vector<Notice> notices;
  Budget budget;
  mutable Table<std::size_t> weights;  // What weight_of_notes() has given, kept up to date.

  // Keeps the change only if the timeline takes it.
  Result<> add(timeline::Change change);
  // Takes over a draft that was begun on `state.only(channel)`.
  void absorb(const std::string& channel, Draft later, std::ptrdiff_t growth);
  template <class Note>
  const Note* find(std::string_view key) const {
    if (const auto* edit = find_note(table_of<Edits<Note>>(edits), key)) return *edit ? &**edit : nullptr;
    if constexpr (std::is_same_v<Note, NameNote>) return committed.name(key);
    return find_note(table_of<Table<Note>>(committed.tables()), key);
  }
  const ChannelNote* note_of(std::string_view channel) const { return find<ChannelNote>(channel); }
  // Of all but the channel's names.
  std::size_t weight_of_notes(const std::string& channel) const;
};

// Changes reach the draft only by commit(), so a fact has all of its effect or none. A note is copied when it
// is first edited, and goes into the record only if it then differs.
class ChannelDraft : public sequencer::Output {
 public:
  ChannelDraft(Draft& parent, std::string name);

  const std::string& channel_name() const { return name_; }
  Level level() const { return parent_.state.level(); }
  StreamClock now() const override { return own_.clock; }
  UploadTime upload_time() const { return now() + own_.clocks.lost; }
  timeline::ClockReadings read_clocks() const override { return {now(), upload_time(), parent_.wall_time}; }
  StreamClock on_stream_clock(UploadTime time) const { return own_.clocks.on_stream_clock(time); }
  bool reached(StreamClock time) override;
  bool is_overdue(StreamClock deadline) override;

  // The live event, or null. Valid until the next emit().
  const timeline::Event* event() const;
  const timeline::Event* last_event() const override;
  bool has_event(timeline::EventId id) const { return own_.state.event(name_, id) != nullptr; }
  void for_each_published(const Ledger::ObjectVisitor& visit) const {
    own_.state.for_each_object(name_, visit);
  }
  void emit(decltype(timeline::Change::what) change) override;
  void notify(Notice::Kind kind, std::string detail) override;

  // Keys lack the channel's name. What find() and all() give does not show later edits.
  template <class Note>
  const Note* find(std::string_view key) const {
    const std::string whole = prefix_ + std::string(key);
    const auto* edit = find_note(table_of<Edits<Note>>(own_.edits), whole);
    return edit == nullptr ? parent_.find<Note>(whole) : *edit ? &**edit : nullptr;
  }
  template <class Note>
  NoteList<Note> all(std::string_view key_prefix = {}) const;
  // Makes the note if there is none.
  template <class Note>
  Note& edit(std::string_view key) {
    const auto [at, is_new] = table_of<Edits<Note>>(own_.edits).try_emplace(prefix_ + std::string(key));
    std::optional<Note>& edited = at->second;
    if (edited) return *edited;
    const Note* before = is_new ? parent_.find<Note>(at->first) : nullptr;
    return edited.emplace(before == nullptr ? Note{} : *before);
  }
  template <class Note>
  void erase(std::string_view key) {
    table_of<Edits<Note>>(own_.edits)[prefix_ + std::string(key)].reset();
  }

  const Run* run(RunId id) const { return find<Run>(run_key(id)); }
  const UploadedPlaylist* feed(RunId id, std::string_view path) const {
    return find<UploadedPlaylist>(feed_key(id, path));
  }
  // An empty note if there is none.
  const NameNote& name(const Label& label, std::string_view path) const;
  // Also renews it.
  NameNote& edit_name(std::string_view key);
  bool has_unlisted_file(RunId id) const override;
  bool is_cut_off(RunId id) const override;

  // The sequencer's notes are copied when either of these is first called.
  sequencer::Sequencer sequencer() { return {sequencer_state(), *this}; }
  sequencer::State& sequencer_state();
  bool has_sequencer() const { return sequencer_.has_value(); }

  bool may_step(std::size_t tracks) override;
  void allow_work(Work most) { most_work_ = most; }
  void count_work(Work work) const { work_ += work; }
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

 private:
  template <class Note>
  void save(Table<Note> notes);
  void save_sequencer(sequencer::State state);

  Draft& parent_;
  Draft own_;  // Its state holds no other channel.
  std::string name_;
  std::string prefix_;
  std::optional<sequencer::State> sequencer_;
  Result<> emitted_;
  bool forgotten_ = false;
  std::optional<Effect> staged_;
  mutable Work work_ = 0;
  Work most_work_ = kMostSettling;
};

}  // namespace tidewave::ingest
