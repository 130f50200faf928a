#include "ingest/notes.h"

#include <fmt/core.h>

#include "ingest/paths.h"

namespace tidewave::ingest {
namespace {

template <class Note>
using Edits = Table<std::optional<Note>>;

template <class Note>
void overwrite(Edits<Note>& edits, Edits<Note> later) {
  for (auto& [key, note] : later) edits.insert_or_assign(key, std::move(note));
}

template <class Note>
void write(Table<Note>& table, Edits<Note> edits) {
  for (auto& [key, note] : edits) {
    if (note) {
      table.insert_or_assign(key, std::move(*note));
    } else {
      table.erase(key);
    }
  }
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

void NoteEdits::absorb(NoteEdits later) {
  overwrite(channels, std::move(later.channels));
  overwrite(tracks, std::move(later.tracks));
  overwrite(offers, std::move(later.offers));
  overwrite(files, std::move(later.files));
}

void Notes::apply(NoteEdits edits, StreamClock clock) {
  reschedule(channels_due, channels, edits.channels);
  reschedule(files_due, files, edits.files);
  write(channels, std::move(edits.channels));
  write(tracks, std::move(edits.tracks));
  write(offers, std::move(edits.offers));
  write(files, std::move(edits.files));
  while (!files_due.empty() && files_due.begin()->first <= clock) {
    files.erase(files_due.extract(files_due.begin()).value().second);
  }
}

NoteEdits Notes::all() const {
  return {{channels.begin(), channels.end()},
          {tracks.begin(), tracks.end()},
          {offers.begin(), offers.end()},
          {files.begin(), files.end()}};
}

std::string track_key(std::string_view channel, std::string_view path) {
  return fmt::format("{}/{}", channel, path);
}

std::string offer_key(std::string_view channel, OriginIndex origin) {
  return fmt::format("{}/{}", channel, origin);
}

std::string file_key(std::string_view channel, std::string_view path) {
  return fmt::format("{}/{}/{}", channel, name_of(path), folder_of(path));
}

}  // namespace tidewave::ingest
