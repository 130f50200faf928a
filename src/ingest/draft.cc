#include "ingest/draft.h"

#include <algorithm>
#include <boost/pfr/core.hpp>

#include "base/text.h"
#include "ingest/keeping.h"
#include "ingest/limits.h"
#include "ingest/paths.h"
#include "ingest/weight.h"

namespace tidewave::ingest {
namespace {

template <class Wanted, class AnyTables>
auto& table_of(AnyTables& tables) {
  using Reference = std::conditional_t<std::is_const_v<AnyTables>, const Wanted&, Wanted&>;
  return std::get<Reference>(boost::pfr::structure_tie(tables));
}

template <class Note>
const Note* find_in(const Draft& draft, std::string_view key) {
  if (const auto* edit = find_note(table_of<Edits<Note>>(draft.edits), key)) return *edit ? &**edit : nullptr;
  return find_note(table_of<Table<Note>>(draft.committed.tables()), key);
}

// Visits a channel's notes of one kind, with their keys less the prefix.
template <class Note, class Visit>
void for_each_note(const Draft& draft, const std::string& prefix, const Visit& visit) {
  const auto& edits = table_of<Edits<Note>>(draft.edits);
  const auto& table = table_of<Table<Note>>(draft.committed.tables());
  for (auto at = table.lower_bound(prefix); at != table.end() && at->first.starts_with(prefix); ++at) {
    if (!edits.contains(at->first)) visit(std::string_view(at->first).substr(prefix.size()), at->second);
  }
  for (auto at = edits.lower_bound(prefix); at != edits.end() && at->first.starts_with(prefix); ++at) {
    const auto& [key, note] = *at;
    if (note) visit(std::string_view(key).substr(prefix.size()), *note);
  }
}

// Calls `visit` with each table that counts towards Draft::weight_of_notes().
template <class Visit>
void for_each_weighed(const NoteEdits& edits, const Visit& visit) {
  boost::pfr::for_each_field(edits, [&]<class Note>(const Edits<Note>& table) {
    if constexpr (!std::is_same_v<Note, NameNote> && !std::is_same_v<Note, ChannelNote>) visit(table);
  });
}

constexpr std::string_view kEarlierMaster = "earlier//";

std::string earlier_master_key(const Label& label, OriginIndex origin) {
  return fmt::format("{}{}/{}", kEarlierMaster, text_of(label), origin);
}

}  // namespace

Result<> Draft::add(timeline::Change change) {
  return state.preview(clock, change).map([&](timeline::State next) {
    state = std::move(next);
    changes.push_back(std::move(change));
  });
}

void Draft::absorb(Draft later) {
  state = std::move(later.state);
  std::ranges::move(later.changes, std::back_inserter(changes));
  ingest::absorb(edits, std::move(later.edits));
  std::ranges::move(later.notices, std::back_inserter(notices));
}

const ChannelNote* Draft::note_of(std::string_view channel) const {
  return find_in<ChannelNote>(*this, channel);
}

std::size_t Draft::weight_of_notes(const std::string& channel) const {
  const std::string prefix = channel + '/';
  std::size_t weight = 0;
  for_each_weighed(edits, [&]<class Note>(const Edits<Note>& /*table*/) {
    for_each_note<Note>(*this, prefix, [&](std::string_view key, const Note& note) {
      weight += prefix.size() + key.size() + weigh(note);
    });
  });
  return weight;
}

template <class Note>
const Note* ChannelDraft::find(std::string_view key) const {
  if (const auto* edit = find_note(table_of<Edits<Note>>(own_.edits), key)) return *edit ? &**edit : nullptr;
  return find_in<Note>(parent_, key);
}

template <class Note, class Visit>
void ChannelDraft::for_each_stored(const Visit& visit) const {
  for_each_note<Note>(parent_, prefix_, visit);
}

template <class Note>
void ChannelDraft::save(Table<Note> notes) {
  auto& edits = table_of<Edits<Note>>(own_.edits);
  for_each_stored<Note>([&](std::string_view key, const Note& before) {
    const auto after = notes.find(key);
    if (after == notes.end()) {
      edits[prefix_ + std::string(key)].reset();
    } else if (after->second == before) {
      notes.erase(after);
    }
  });
  for (auto& [key, changed] : notes) edits[prefix_ + key] = std::move(changed);
}

ChannelDraft::ChannelDraft(Draft& parent, std::string name)
    : parent_(parent),
      own_{parent.committed, parent.clock, parent.state, parent.clocks},
      name_(std::move(name)),
      prefix_(name_ + '/') {
  if (const auto* before = find<ChannelNote>(name_)) {
    known_ = true;
    note = *before;
    load();
  }
}

void ChannelDraft::load() {
  for_each_stored<Run>([&](std::string_view /*key*/, const Run& run) { runs[run.id] = run; });
  for_each_stored<Feed>([&](std::string_view key, const Feed& feed) {
    Run* run = find_note(runs, parse_number<RunId>(take_until(key, '/')).value_or(0));
    if (run != nullptr) run->feeds.emplace(key, feed);
  });
  for_each_stored<Track>([&](std::string_view path, const Track& track) { tracks.emplace(path, track); });
  for_each_stored<Family>([&](std::string_view /*key*/, const Family& each) { families[each.id] = each; });
  for_each_stored<Route>([&](std::string_view /*key*/, const Route& route) { routes.push_back(route); });
  for_each_stored<std::vector<Fence>>(
      [&](std::string_view label, const std::vector<Fence>& all) { fences.emplace(label, all); });
}

bool ChannelDraft::reached(StreamClock time) {
  if (time > now() && time < note.due.value_or(kNever)) note.due = time;
  return time <= now();
}

const timeline::Event* ChannelDraft::last_event() const {
  const timeline::Channel* channel = own_.state.channel(name_);
  return channel == nullptr ? nullptr : &channel->newest();
}

const timeline::Event* ChannelDraft::event() const {
  const timeline::Event* last = last_event();
  return last == nullptr || last->ended ? nullptr : last;
}

const NameNote* ChannelDraft::name(const Label& label, std::string_view path) const {
  return find<NameNote>(name_key(name_, label, path));
}

NameNote& ChannelDraft::edit_name(const Label& label, std::string_view path) {
  return edit_name(name_key(name_, label, path).substr(prefix_.size()));
}

void ChannelDraft::for_each_name(const std::function<void(std::string_view, const NameNote&)>& visit) {
  std::size_t count = 0;
  for_each_stored<NameNote>([&](std::string_view key, const NameNote& name) {
    visit(key, name);
    ++count;
  });
  count_work(count / 8);
}

NameNote& ChannelDraft::edit_name(const std::string& short_key) {
  const std::string key = prefix_ + short_key;
  const auto* before = find<NameNote>(key);
  std::optional<NameNote>& edit = own_.edits.names[key];
  if (edit) return *edit;
  NameNote& edited = edit.emplace(before == nullptr ? NameNote{} : *before);
  release_files(note, edited, now());
  edited.due = now() + kFileMemory;
  edited.idle_since.reset();
  return edited;
}

const MasterNote* ChannelDraft::master(std::string_view source, OriginIndex origin) const {
  return find<MasterNote>(fmt::format("{}{}/{}", prefix_, source, origin));
}

void ChannelDraft::set_master(OriginIndex origin, MasterNote master) {
  auto& edit = own_.edits.masters[fmt::format("{}{}/{}", prefix_, master.label.source, origin)];
  edit = std::move(master);
}

const MasterNote* ChannelDraft::earlier_master(const Label& label, OriginIndex origin) const {
  return find<MasterNote>(prefix_ + earlier_master_key(label, origin));
}

void ChannelDraft::set_earlier_master(OriginIndex origin, MasterNote master) {
  auto& edit = own_.edits.masters[prefix_ + earlier_master_key(master.label, origin)];
  edit = std::move(master);
}

void ChannelDraft::emit(decltype(timeline::Change::what) change) {
  const std::size_t weight = weigh(change);
  note.weight_counted += weight;
  work_ += kWorkOfChange + work_of_bytes(weight);
  if (emitted_) emitted_ = own_.add({name_, std::move(change)});
}

bool ChannelDraft::may_step(Work most) {
  work_ += 4 + tracks.size() * (4 + families.size()) / 16;
  return work_ < most;
}

void ChannelDraft::notify(Notice::Kind kind, std::string detail) {
  own_.notices.push_back({kind, name_, std::move(detail)});
}

void ChannelDraft::clear() {
  runs.clear();
  tracks.clear();
  families.clear();
  routes.clear();
  fences.clear();
  for_each_stored<MasterNote>([&](std::string_view key, const MasterNote& /*master*/) {
    own_.edits.masters[prefix_ + std::string(key)].reset();
  });
  note.air = 0;
  note.periods.clear();
  note.wanted.reset();
}

template <class Note>
std::ptrdiff_t ChannelDraft::growth_of(const Edits<Note>& edits) const {
  std::ptrdiff_t growth = 0;
  for (const auto& [key, after] : edits) {
    if (after) growth += static_cast<std::ptrdiff_t>(key.size() + weigh(*after));
    if (const Note* before = find_in<Note>(parent_, key))
      growth -= static_cast<std::ptrdiff_t>(key.size() + weigh(*before));
  }
  return growth;
}

ChannelDraft::Effect ChannelDraft::stage() {
  if (staged_) return *staged_;
  note.weight_counted += std::max<std::ptrdiff_t>(growth_of(own_.edits.names), 0);
  if (forgotten_) {
    clear();
    for_each_stored<NameNote>([&](std::string_view key, const NameNote& /*name*/) {
      own_.edits.names[prefix_ + std::string(key)].reset();
    });
    own_.edits.channels[name_].reset();
  } else if (const auto* before = find<ChannelNote>(name_); before == nullptr || *before != note) {
    own_.edits.channels[name_] = note;
  }
  for_each_stored<MasterNote>([&](std::string_view key, const MasterNote& master) {
    const auto is_its = [&](const auto& run) { return run.second.label.source == master.label.source; };
    const auto needs_it = [&](const auto& each) {
      const auto& [id, run] = each;
      return run.label == master.label && (id == note.air || now() < run.active + kMostLag);
    };
    if (key.starts_with(kEarlierMaster)
            ? master.sent + kMostLag < upload_time() && std::ranges::none_of(runs, needs_it)
            : master.sent + kChannelMemory < upload_time() && std::ranges::none_of(runs, is_its))
      own_.edits.masters.try_emplace(prefix_ + std::string(key));
  });
  save_notes();
  Effect effect{.weight = weigh(own_.edits) + weigh(own_.changes)};
  for_each_weighed(own_.edits, [&](const auto& table) { effect.growth += growth_of(table); });
  return staged_.emplace(effect);
}

Result<> ChannelDraft::commit() {
  if (!emitted_) return emitted_;
  stage();
  parent_.absorb(std::move(own_));
  return {};
}

void ChannelDraft::save_notes() {
  Table<Run> bare_runs;
  Table<Feed> feeds;
  for (auto& [id, run] : runs) {
    for (auto& [path, feed] : std::exchange(run.feeds, {}))
      feeds.emplace(fmt::format("{}/{}", id, path), std::move(feed));
    bare_runs.emplace(std::to_string(id), std::move(run));
  }
  Table<Family> keyed_families;
  for (auto& [id, family] : families) keyed_families.emplace(std::to_string(id), std::move(family));
  Table<Route> keyed_routes;
  for (const Route& route : routes)
    keyed_routes.emplace(fmt::format("{}/{}", route.label.source, route.id), route);
  save(std::move(bare_runs));
  save(std::move(feeds));
  save(std::move(tracks));
  save(std::move(keyed_families));
  save(std::move(keyed_routes));
  save(std::move(fences));
}

}  // namespace tidewave::ingest
