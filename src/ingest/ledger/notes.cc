#include "ingest/ledger/notes.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/crc.hpp>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>

#include "base/text.h"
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

void Notes::apply(NoteEdits edits, StreamClock clock) {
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
}

NoteEdits Notes::all() const {
  NoteEdits edits;
  for_each_table(edits, tables_, [](auto& copy, const auto& table) { copy = {table.begin(), table.end()}; });
  return edits;
}

const NameNote* Notes::name(std::string_view channel, const Label& label, std::string_view path) const {
  return find_note(tables_.names, fmt::format("{}/{}", channel, name_key(label, path)));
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
