// The record that decide() is making, and the working copy of one channel within it.
#pragma once

#include <string>
#include <vector>

#include "ingest/decide.h"
#include "ingest/notes.h"

namespace tidewave::ingest {

struct Draft {
  const Notes& committed;
  StreamClock clock{};
  timeline::State state;  // With `changes` made.
  std::vector<timeline::Change> changes;
  NoteEdits edits;
  std::vector<Notice> notices;

  // Keeps the change only if the timeline takes it.
  Result<> add(timeline::Change change);
  void absorb(Draft later);
};

// Changes reach the draft only by commit(), so a fact has all of its effect or none.
class ChannelDraft {
 public:
  ChannelDraft(Draft& parent, std::string name);

  StreamClock now() const { return own_.clock; }
  // Whether the ledger knew the channel before.
  bool known() const { return known_; }

  // The live event, or null. Valid until the next emit().
  const timeline::Event* event() const;
  // The channel's newest event, live or not.
  const timeline::Event* last_event() const;
  Number frontier() const;
  // The first slot that any track got at `number`, or null.
  const timeline::Slot* first_slot(Number number) const;

  const FileNote* file(std::string_view path) const;
  FileNote& edit_file(std::string_view path);
  const OfferNote* offer(OriginIndex origin) const;
  void set_offer(OriginIndex origin, OfferNote offer);
  TrackNote* track(std::string_view path);

  void emit(decltype(timeline::Change::what) change);
  void notify(Notice::Kind kind, std::string detail);

  // Removes the channel's notes, instead of saving them.
  void forget() { forgotten_ = true; }
  // Fails, and changes nothing, if the timeline refused any change.
  Result<> commit();

  ChannelNote note;
  std::vector<TrackNote> tracks;

 private:
  template <class Note>
  using Edits = Table<std::optional<Note>>;

  template <class Note>
  const Note* find(Table<Note> Notes::*table, Edits<Note> NoteEdits::*edits, std::string_view key) const;
  template <class Note>
  void save(Table<Note> Notes::*table, Edits<Note> NoteEdits::*edits, std::string key, Note changed);
  void save_notes();
  void remove_notes();

  Draft& parent_;
  Draft own_;
  std::string name_;
  Result<> emitted_;
  bool known_ = false;
  bool forgotten_ = false;
};

}  // namespace tidewave::ingest
