#include "ingest/ledger/notes.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/crc.hpp>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>

#include "base/text.h"
#include "ingest/ledger/keeping.h"
#include "ingest/paths.h"

namespace tidewave::ingest {
namespace {

// Calls `visit` with each table of `one`, and the same table of `other`.
template <class One, class Other, class Visit>
void for_each_table(One& one, Other& other, const Visit& visit) {
  boost::mp11::mp_for_each<boost::mp11::mp_iota_c<boost::pfr::tuple_size_v<NoteEdits>>>(
      [&](auto at) { visit(boost::pfr::get<at>(one), boost::pfr::get<at>(other)); });
}

template <class Note>
void reschedule(Notes::Schedule& schedule, const Table<Note>& table, const Edits<Note>& edits) {
  const auto due = [](const Note* note) {
    return note ? std::optional<StreamClock>(note->due) : std::nullopt;
  };
  for (const auto& [key, note] : edits) {
    if (const auto was = due(find_note(table, key))) schedule.erase({*was, key});
    if (const auto is = due(note ? &*note : nullptr)) schedule.emplace(*is, key);
  }
}

// The channels that have passed the end of a period. Each has its own phase, so that they take turns.
std::vector<std::string> channels_to_pack(const Table<ChannelNote>& notes, const Edits<ChannelNote>& edits) {
  constexpr Duration kPeriod = 30s;
  std::vector<std::string> channels;
  for (const auto& [channel, after] : edits) {
    const ChannelNote* before = find_note(notes, channel);
    const Duration phase = 1ms * short_checksum(channel);
    if (before != nullptr && after && (before->active + phase) / kPeriod != (after->active + phase) / kPeriod)
      channels.push_back(channel);
  }
  return channels;
}

// The names that are renewed for as long as a playlist stands at them.
std::set<std::string> names_in_force(const Tables<Table>& tables, const std::string& channel) {
  std::set<std::string> keys;
  for (const auto& [key, feed] : of_channel(tables.feeds, channel)) {
    const Run* run = find_note(tables.runs, key.substr(0, key.find('/', channel.size() + 1)));
    if (run == nullptr) continue;
    keys.insert(channel + '/' + name_key(run->label, feed.newest_path));
    for (const std::string& path : feed.shared) keys.insert(channel + '/' + name_key(run->label, path));
  }
  return keys;
}

}  // namespace

const Use* NameNote::use_at(RunId run, std::uint32_t track, Sequence sequence) const {
  const auto found = std::ranges::find_if(
      uses, [&](const Use& use) { return use.run == run && use.track == track && use.sequence == sequence; });
  return found == uses.end() ? nullptr : &*found;
}

bool is_empty(const NoteEdits& edits) {
  bool empty = true;
  boost::pfr::for_each_field(edits, [&](const auto& table) { empty &= table.empty(); });
  return empty;
}

void absorb(NoteEdits& edits, NoteEdits later) {
  for_each_table(edits, later, [](auto& table, auto& newer) {
    for (auto& [key, note] : newer) table.insert_or_assign(key, std::move(note));
  });
}

void drop_repeats(NoteEdits& edits, const NoteEdits& earlier) {
  for_each_table(edits, earlier, [](auto& table, const auto& older) {
    for (const auto& [key, note] : older) {
      if (const auto same = table.find(key); same != table.end() && same->second == note) table.erase(same);
    }
  });
}

void Notes::add_forgotten(NoteEdits& edits, StreamClock clock) const {
  for (auto& [key, name] : edits.names) {
    if (name && name->due <= clock) name.reset();
  }
  for (const auto& [due, key] : names_due_) {
    if (due > clock) break;
    edits.names.try_emplace(key);
  }
}

void Notes::apply(NoteEdits edits, StreamClock clock) {
  for (const auto& [key, name] : edits.names) unpack_with(key);
  old_names_.advance(clock);
  const std::vector<std::string> to_pack = channels_to_pack(tables_.channels, edits.channels);
  reschedule(channels_due_, tables_.channels, edits.channels);
  reschedule(names_due_, tables_.names, edits.names);
  for_each_table(tables_, edits, [](auto& table, auto& changes) {
    for (auto& [key, note] : changes) {
      if (note) {
        table.insert_or_assign(key, std::move(*note));
      } else {
        table.erase(key);
      }
    }
  });
  while (!names_due_.empty() && names_due_.begin()->first <= clock) {
    tables_.names.erase(names_due_.extract(names_due_.begin()).value().second);
  }
  for (const std::string& channel : to_pack) pack_names(channel, clock);
}

void Notes::unpack_with(std::string_view key) {
  OldNames::Names names = old_names_.take_with(key);
  for (const auto& [each, name] : names) names_due_.emplace(name.due, each);
  tables_.names.merge(names);
}

void Notes::pack_names(const std::string& channel, StreamClock clock) {
  const std::set<std::string> in_force = names_in_force(tables_, channel);
  for (const std::string& key : in_force) unpack_with(key);
  OldNames::Names old;
  const auto names = of_channel(std::as_const(tables_.names), channel);
  for (auto next = names.begin(); next != names.end();) {
    const auto at = next++;
    if (!may_be_packed(at->second, clock) || in_force.contains(at->first)) continue;
    names_due_.erase({at->second.due, at->first});
    old.insert(old.end(), tables_.names.extract(at));
  }
  old_names_.pack(std::move(old));
}

NoteEdits Notes::all() const {
  NoteEdits edits = unpacked();
  old_names_.for_each("", [&](const std::string& key, const NameNote& name) { edits.names[key] = name; });
  return edits;
}

NoteEdits Notes::unpacked() const {
  NoteEdits edits;
  for_each_table(edits, tables_, [](auto& copy, const auto& table) { copy = {table.begin(), table.end()}; });
  return edits;
}

const NameNote* Notes::name(std::string_view channel, const Label& label, std::string_view path) const {
  return name(fmt::format("{}/{}", channel, name_key(label, path)));
}

const NameNote* Notes::name(std::string_view key) const {
  const NameNote* found = find_note(tables_.names, key);
  return found != nullptr ? found : old_names_.find(key);
}

std::string name_key(const Label& label, std::string_view path) {
  return text_of(label).append("/").append(path);
}

std::string run_key(RunId run) {
  const std::string digits = std::to_string(run);
  return std::to_string(digits.size() - 1) + digits;
}

std::string feed_key(RunId run, std::string_view path) {
  return run_key(run).append("/").append(path);
}

std::pair<RunId, std::string_view> split_feed_key(std::string_view key) {
  const RunId run = parse_number<RunId>(take_until(key, '/').substr(1)).value_or(0);
  return {run, key};
}

std::uint32_t short_checksum(std::string_view text) {
  boost::crc_32_type crc;
  crc.process_bytes(text.data(), text.size());
  return crc.checksum();
}

}  // namespace tidewave::ingest
