#include "ingest/ledger/draft.h"

#include <algorithm>

#include "ingest/ledger/keeping.h"
#include "ingest/ledger/weight.h"
#include "ingest/limits.h"

namespace tidewave::ingest {
namespace {

// Whether notes of this kind count towards Draft::weight_of_notes(), and go with ChannelDraft::clear().
template <class Note>
constexpr bool kIsWeighed =
    !std::is_same_v<Note, NameNote> && !std::is_same_v<Note, ChannelNote> && !std::is_same_v<Note, OrderNote>;

template <class Map>
auto with_prefix(const Map& table, std::string_view prefix) {
  const auto from = table.lower_bound(prefix);
  const auto has_it = [&](const auto& each) { return each.first.starts_with(prefix); };
  return boost::make_iterator_range(from, std::find_if_not(from, table.end(), has_it));
}

// Applies the edits under `prefix` to a list whose keys lack their first `skipped` characters.
template <class Note>
void overlay(NoteList<Note>& list, const NoteEdits& edits, std::string_view prefix, std::size_t skipped) {
  for (const auto& [whole, edit] : with_prefix(table_of<Edits<Note>>(edits), prefix)) {
    const std::string_view key = std::string_view(whole).substr(skipped);
    auto at = std::ranges::lower_bound(list, key, {}, [](const auto& each) { return each.first; });
    if (at == list.end() || at->first != key) at = list.emplace(at, key, nullptr);
    at->second = edit ? &*edit : nullptr;
  }
  std::erase_if(list, [](const auto& each) { return each.second == nullptr; });
}

template <class Note>
NoteList<Note> list_of(const Draft& draft, std::string_view prefix, std::size_t skipped) {
  NoteList<Note> list;
  for (const auto& [key, note] : with_prefix(table_of<Table<Note>>(draft.committed.tables()), prefix))
    list.emplace_back(std::string_view(key).substr(skipped), &note);
  if constexpr (std::is_same_v<Note, NameNote>) {
    draft.committed.old_names().for_each(prefix, [&](std::string_view key, const NameNote& name) {
      list.emplace_back(key.substr(skipped), &name);
    });
    std::ranges::sort(list);
  }
  overlay(list, draft.edits, prefix, skipped);
  return list;
}

// Drops the edits that change nothing, and gives the weight that the others add.
template <class Note>
std::ptrdiff_t prune(Edits<Note>& edits, const Draft& before) {
  std::ptrdiff_t growth = 0;
  std::erase_if(edits, [&](const auto& each) {
    const auto& [key, after] = each;
    const Note* old = before.find<Note>(key);
    if (old == nullptr ? !after : after == *old) return true;
    if (after) growth += static_cast<std::ptrdiff_t>(key.size() + weigh(*after));
    if (old != nullptr) growth -= static_cast<std::ptrdiff_t>(key.size() + weigh(*old));
    return false;
  });
  return growth;
}

}  // namespace

Result<> Draft::add(timeline::Change change) {
  return state.only(change.channel).preview(clock, change).map([&](const timeline::State& next) {
    state = std::move(state).with(change.channel, next);
    changes.push_back(std::move(change));
  });
}

void Draft::absorb(const std::string& channel, Draft later, std::ptrdiff_t growth) {
  if (std::size_t* weight = find_note(weights, channel)) *weight += growth;
  if (!later.changes.empty()) state = std::move(state).with(channel, later.state);
  std::ranges::move(later.changes, std::back_inserter(changes));
  ingest::absorb(edits, std::move(later.edits));
  std::ranges::move(later.notices, std::back_inserter(notices));
}

std::size_t Draft::weight_of_notes(const std::string& channel) const {
  if (const std::size_t* known = find_note(weights, channel)) return *known;
  const std::string prefix = channel + '/';
  std::size_t& weight = weights[channel];
  boost::pfr::for_each_field(edits, [&]<class Note>(const Edits<Note>& /*table*/) {
    if constexpr (kIsWeighed<Note>) {
      for (const auto& [key, note] : list_of<Note>(*this, prefix, 0)) weight += key.size() + weigh(*note);
    }
  });
  return weight;
}

ChannelDraft::ChannelDraft(Draft& parent, std::string name)
    : parent_(parent),
      own_{parent.committed, parent.clock, parent.state.only(name), parent.clocks},
      name_(std::move(name)),
      prefix_(name_ + '/') {
  if (const ChannelNote* before = parent.note_of(name_)) note = *before;
}

template <class Note>
NoteList<Note> ChannelDraft::all(std::string_view key_prefix) const {
  const std::string prefix = prefix_ + std::string(key_prefix);
  NoteList<Note> list = list_of<Note>(parent_, prefix, prefix_.size());
  overlay(list, own_.edits, prefix, prefix_.size());
  count_work(list.size() / 8);
  return list;
}

template NoteList<NameNote> ChannelDraft::all(std::string_view) const;
template NoteList<LabelNote> ChannelDraft::all(std::string_view) const;
template NoteList<Run> ChannelDraft::all(std::string_view) const;
template NoteList<UploadedPlaylist> ChannelDraft::all(std::string_view) const;

bool ChannelDraft::reached(StreamClock time) {
  if (time > now() && time < note.due.value_or(kNever)) note.due = time;
  return time <= now();
}

bool ChannelDraft::is_overdue(StreamClock deadline) {
  if (!reached(deadline)) return false;
  // The delay may be over before it has run out.
  constexpr Duration kRecheck = 500ms;
  return reached(std::min(deadline + parent_.delays.of(name_), now() + kRecheck));
}

const timeline::Event* ChannelDraft::last_event() const {
  const timeline::Channel* channel = own_.state.channel(name_);
  return channel == nullptr ? nullptr : &channel->newest();
}

const timeline::Event* ChannelDraft::event() const {
  const timeline::Event* last = last_event();
  return last == nullptr || last->ended ? nullptr : last;
}

void ChannelDraft::emit(decltype(timeline::Change::what) change) {
  const std::size_t weight = weigh(change);
  note.weight_counted += weight;
  work_ += kWorkOfChange + work_of_bytes(weight);
  if (emitted_) emitted_ = own_.add({name_, std::move(change)});
}

void ChannelDraft::notify(Notice::Kind kind, std::string detail) {
  own_.notices.push_back({kind, name_, std::move(detail)});
}

bool ChannelDraft::may_step(std::size_t tracks) {
  work_ += 4 + tracks;
  return emitted_ && work_ < most_work_ && (most_work_ > kMostSettling || note.weight_counted < kMostAdded);
}

const NameNote& ChannelDraft::name(const Label& label, std::string_view path) const {
  static const NameNote none;
  const auto* found = find<NameNote>(name_key(label, path));
  return found == nullptr ? none : *found;
}

NameNote& ChannelDraft::edit_name(std::string_view key) {
  auto& edited = edit<NameNote>(key);
  release_files(note, edited, now());
  edited.due = now() + kFileMemory;
  edited.idle_since.reset();
  return edited;
}

bool ChannelDraft::is_cut_off(RunId id) const {
  return run(id) != nullptr && run(id)->is_closed();
}

bool ChannelDraft::has_unlisted_file(RunId id) const {
  const Run* sender = run(id);
  if (sender == nullptr || !sender->label.start) return false;
  return std::ranges::any_of(all<NameNote>(name_key(sender->label, "")), [](const auto& each) {
    return !each.second->files.empty() && !each.second->is_bound();
  });
}

sequencer::State& ChannelDraft::sequencer_state() {
  if (sequencer_) return *sequencer_;
  sequencer::State& state = sequencer_.emplace();
  if (const auto* program = find<sequencer::Program>("")) state.program = *program;
  if (const auto* clock = find<timeline::AirClock>("")) state.air_clock = *clock;
  for (const auto& [label, master] : all<sequencer::Master>()) state.masters.emplace(label, *master);
  for (const auto& [key, run] : all<sequencer::Run>()) {
    state.runs.emplace(run->start.id, *run);
    state.feeds.try_emplace(run->start.id);
  }
  for (const auto& [key, feed] : all<sequencer::InputPlaylist>()) {
    const auto [run, path] = split_feed_key(key);
    state.feeds.at(run).emplace(path, *feed);
  }
  return state;
}

// Replaces all of the channel's notes of that kind.
template <class Note>
void ChannelDraft::save(Table<Note> notes) {
  for (const auto& [key, before] : all<Note>()) {
    const auto after = notes.find(key);
    if (after == notes.end()) {
      erase<Note>(key);
    } else if (after->second == *before) {
      notes.erase(after);
    }
  }
  for (auto& [key, changed] : notes) table_of<Edits<Note>>(own_.edits)[prefix_ + key] = std::move(changed);
}

void ChannelDraft::save_sequencer(sequencer::State state) {
  Table<sequencer::Run> runs;
  Table<sequencer::InputPlaylist> feeds;
  for (auto& [id, run] : state.runs) runs.emplace(run_key(id), std::move(run));
  for (auto& [id, of_run] : state.feeds) {
    for (auto& [path, feed] : of_run) feeds.emplace(feed_key(id, path), std::move(feed));
  }
  Table<sequencer::Program> programs;
  programs.emplace("", std::move(state.program));
  save(std::move(programs));
  save(Table<timeline::AirClock>{{"", state.air_clock}});
  save(std::move(state.masters));
  save(std::move(runs));
  save(std::move(feeds));
}

void ChannelDraft::clear() {
  sequencer_.reset();
  boost::pfr::for_each_field(own_.edits, [&]<class Note>(const Edits<Note>& /*table*/) {
    if constexpr (kIsWeighed<Note>) save<Note>({});
  });
}

ChannelDraft::Effect ChannelDraft::stage() {
  if (staged_) return *staged_;
  if (forgotten_) {
    clear();
    save<NameNote>({});
  }
  if (auto state = std::exchange(sequencer_, {})) save_sequencer(std::move(*state));
  Effect effect;
  boost::pfr::for_each_field(own_.edits, [&]<class Note>(Edits<Note>& table) {
    if constexpr (kIsWeighed<Note>) effect.growth += prune(table, parent_);
  });
  note.weight_counted += std::max<std::ptrdiff_t>(prune(own_.edits.names, parent_), 0);
  note.is_live = event() != nullptr;
  own_.edits.channels[name_] = forgotten_ ? std::nullopt : std::optional(note);
  prune(own_.edits.channels, parent_);
  effect.weight = weigh(own_.edits) + weigh(own_.changes);
  return staged_.emplace(effect);
}

Result<> ChannelDraft::commit() {
  if (!emitted_) return emitted_;
  const Effect effect = stage();
  parent_.absorb(name_, std::move(own_), effect.growth);
  return {};
}

}  // namespace tidewave::ingest
