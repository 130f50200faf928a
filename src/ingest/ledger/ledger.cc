#include "ingest/ledger/ledger.h"

#include <algorithm>

#include "base/codec.h"
#include "ingest/ledger/keeping.h"
#include "ingest/limits.h"

namespace tidewave::ingest {
namespace {

void visit_objects(const Notes& notes, const std::string& channel, StreamClock now,
                   const std::function<void(const timeline::Object&)>& visit) {
  const ChannelNote* note = find_note(notes.tables().channels, channel);
  for (const auto& [key, name] : of_channel(notes.tables().names, channel)) {
    for (const File& file : name.files) {
      if (is_kept(note, name, file, now)) visit(file.object);
    }
  }
  notes.old_names().for_each_file(channel, [&](const BoundFile& file) {
    if (is_kept(note, file, now)) visit(file.object);
  });
  for (const auto& [key, feed] : of_channel(notes.tables().sequencer_feeds, channel)) {
    for (const auto& [sequence, pending] : feed.pending) {
      if (!pending.segment) continue;
      visit(pending.segment->object);
      pending.segment->decoding.for_each_object(visit);
    }
  }
}

}  // namespace

std::string encode_notes(const NoteEdits& edits) {
  return codec::encode(edits);
}

Result<> Ledger::apply(const Record& record) {
  auto next = state_.apply(record.entry);
  if (!next) return fail(next.error());
  return apply_notes(record.notes, next->clock()).map([&] {
    state_ = std::move(*next);
    clocks_ = record.clocks.value_or(clocks_);
  });
}

Result<> Ledger::apply_notes(std::string_view encoded, StreamClock clock) {
  return codec::decode<NoteEdits>(encoded).map(
      [&](NoteEdits edits) { notes_.apply(std::move(edits), clock); });
}

std::optional<StreamClock> Ledger::next_deadline() const {
  const Notes::Schedule& due = notes_.channels_due();
  if (due.empty() && state_.channels().empty() && notes_.names_due().empty() &&
      notes_.old_names().blocks().empty())
    return std::nullopt;
  const StreamClock sweep = next_sweep(state_.clock());
  return due.empty() ? sweep : std::min(sweep, due.begin()->first);
}

std::set<std::string> Ledger::channel_names() const {
  std::set<std::string> names;
  for (const auto& [name, channel] : state_.channels()) names.insert(name);
  for (const auto& [name, note] : notes_.tables().channels) names.insert(name);
  return names;
}

void Ledger::for_each_object(const std::string& channel, const ObjectVisitor& visit) const {
  state_.for_each_object(channel, visit);
  visit_objects(notes_, channel, state_.clock(), visit);
}

void Ledger::for_each_object(const ObjectVisitor& visit) const {
  state_.for_each_object(visit);
  for (const auto& [name, note] : notes_.tables().channels)
    visit_objects(notes_, name, state_.clock(), visit);
}

std::string Ledger::snapshot() const {
  return seal(codec::encode(
      Snapshot{state_.snapshot(), encode_notes(notes_.unpacked()), clocks_, notes_.old_names().blocks()}));
}

Result<Ledger> Ledger::from_snapshot(std::string_view snapshot) {
  const auto body = unseal(snapshot);
  if (!body) return fail("the ledger fails its checksum");
  auto decoded = codec::decode<Snapshot>(*body);
  if (!decoded) return fail(decoded.error());
  return timeline::State::from_snapshot(decoded->state).and_then([&](timeline::State state) {
    Ledger ledger;
    ledger.state_ = std::move(state);
    ledger.clocks_ = decoded->clocks;
    ledger.notes_ = Notes(OldNames(std::move(decoded->old_names)));
    return ledger.apply_notes(decoded->notes, ledger.state_.clock()).map([&] { return std::move(ledger); });
  });
}

}  // namespace tidewave::ingest
