#include "ingest/draft.h"

#include <algorithm>

#include "base/codec.h"
#include "ingest/limits.h"

namespace tidewave::ingest {

Result<> Draft::add(timeline::Change change) {
  return state.preview(clock, change).map([&](timeline::State next) {
    state = std::move(next);
    changes.push_back(std::move(change));
  });
}

void Draft::absorb(Draft later) {
  state = std::move(later.state);
  std::ranges::move(later.changes, std::back_inserter(changes));
  edits.absorb(std::move(later.edits));
  std::ranges::move(later.notices, std::back_inserter(notices));
}

template <class Note>
const Note* ChannelDraft::find(Table<Note> Notes::*table, Edits<Note> NoteEdits::*edits,
                               std::string_view key) const {
  for (const NoteEdits* layer : {&own_.edits, &std::as_const(parent_).edits}) {
    if (const auto* edit = find_note(layer->*edits, key)) return *edit ? &**edit : nullptr;
  }
  return find_note(parent_.committed.*table, key);
}

// Only notes that differ go into the record.
template <class Note>
void ChannelDraft::save(Table<Note> Notes::*table, Edits<Note> NoteEdits::*edits, std::string key,
                        Note changed) {
  const Note* before = find(table, edits, key);
  if (before != nullptr && codec::encode(*before) == codec::encode(changed)) return;
  (own_.edits.*edits).insert_or_assign(std::move(key), std::move(changed));
}

ChannelDraft::ChannelDraft(Draft& parent, std::string name)
    : parent_(parent), own_{parent.committed, parent.clock, parent.state}, name_(std::move(name)) {
  if (const ChannelNote* before = find(&Notes::channels, &NoteEdits::channels, name_)) {
    known_ = true;
    note = *before;
  }
  for (const std::string& path : note.tracks) {
    if (const auto* before = find(&Notes::tracks, &NoteEdits::tracks, track_key(name_, path))) {
      TrackNote& track = tracks.emplace_back(*before);
      // The first release did not note arrivals.
      if (track.fed == 0s && !track.opening)
        std::tie(track.arrived, track.fed) = std::pair(track.head, track.advanced);
    }
  }
}

const timeline::Event* ChannelDraft::last_event() const {
  const timeline::Channel* channel = own_.state.channel(name_);
  return channel == nullptr ? nullptr : &channel->newest();
}

const timeline::Event* ChannelDraft::event() const {
  const timeline::Event* last = last_event();
  return last == nullptr || last->ended ? nullptr : last;
}

Number ChannelDraft::frontier() const {
  const timeline::Event* live = event();
  return live == nullptr ? 0 : live->frontier();
}

const timeline::Slot* ChannelDraft::first_slot(Number number) const {
  const timeline::Event* live = event();
  if (live == nullptr) return nullptr;
  const timeline::Slot* first = nullptr;
  for (const auto& track : live->tracks) {
    if (track->has(number) && (first == nullptr || track->at(number).added < first->added)) {
      first = &track->at(number);
    }
  }
  return first;
}

const FileNote* ChannelDraft::file(std::string_view path) const {
  return find(&Notes::files, &NoteEdits::files, file_key(name_, path));
}

FileNote& ChannelDraft::edit_file(std::string_view path) {
  const FileNote* before = file(path);
  FileNote edited = before == nullptr ? FileNote{} : *before;
  edited.due = now() + kFileMemory;
  return *(own_.edits.files[file_key(name_, path)] = edited);
}

const OfferNote* ChannelDraft::offer(OriginIndex origin) const {
  return find(&Notes::offers, &NoteEdits::offers, offer_key(name_, origin));
}

void ChannelDraft::set_offer(OriginIndex origin, OfferNote offer) {
  own_.edits.offers[offer_key(name_, origin)] = std::move(offer);
}

TrackNote* ChannelDraft::track(std::string_view path) {
  const auto found = std::ranges::find(tracks, path, &TrackNote::path);
  return found == tracks.end() ? nullptr : &*found;
}

void ChannelDraft::emit(decltype(timeline::Change::what) change) {
  if (emitted_) emitted_ = own_.add({name_, std::move(change)});
}

void ChannelDraft::notify(Notice::Kind kind, std::string detail) {
  own_.notices.push_back({kind, name_, std::move(detail)});
}

Result<> ChannelDraft::commit() {
  if (!emitted_) return emitted_;
  if (forgotten_) tracks.clear();
  for (const std::string& path : std::exchange(note.tracks, {})) {
    if (track(path) == nullptr) own_.edits.tracks[track_key(name_, path)].reset();
  }
  if (forgotten_) {
    remove_notes();
  } else {
    save_notes();
  }
  parent_.absorb(std::move(own_));
  return {};
}

void ChannelDraft::save_notes() {
  for (TrackNote& each : tracks) {
    note.tracks.push_back(each.path);
    save(&Notes::tracks, &NoteEdits::tracks, track_key(name_, note.tracks.back()), std::move(each));
  }
  save(&Notes::channels, &NoteEdits::channels, name_, std::move(note));
}

void ChannelDraft::remove_notes() {
  own_.edits.channels[name_].reset();
  for (OriginIndex origin = 0; origin < kOrigins; ++origin)
    own_.edits.offers[offer_key(name_, origin)].reset();
}

}  // namespace tidewave::ingest
