#include "ingest/ledger.h"

#include "base/codec.h"
#include "ingest/limits.h"
#include "ingest/notes.h"

namespace tidewave::ingest {
namespace {

struct Snapshot {
  std::string state;
  NoteEdits notes;
};

}  // namespace

Ledger::Ledger() : notes_(std::make_unique<Notes>()) {}
Ledger::Ledger(Ledger&&) noexcept = default;
Ledger& Ledger::operator=(Ledger&&) noexcept = default;
Ledger::~Ledger() = default;

Result<> Ledger::apply(const Record& record) {
  auto edits = codec::decode<NoteEdits>(record.notes);
  if (!edits) return fail(edits.error());
  auto next = state_.apply(record.entry);
  if (!next) return fail(next.error());
  state_ = std::move(*next);
  notes_->apply(std::move(*edits), state_.clock());
  return {};
}

std::optional<StreamClock> Ledger::next_deadline() const {
  if (notes_->channels_due.empty() && state_.channels().empty()) return std::nullopt;
  const StreamClock sweep = next_sweep(state_.clock());
  return notes_->channels_due.empty() ? sweep : std::min(sweep, notes_->channels_due.begin()->first);
}

void Ledger::for_each_object(const std::function<void(const timeline::Object&)>& visit) const {
  state_.for_each_object(visit);
  for (const auto& [key, file] : notes_->files) {
    if (file.shared && !file.versions.empty()) visit(file.versions.back().object);
    for (const auto& upload : file.uploads) {
      if (upload && !upload->spent) visit(upload->object);
    }
    // A segment that is listed late takes the init segment and keys that had come before it.
    if (file.take != 0) continue;
    for (const auto& [origin, upload] : file.displaced) visit(upload.object);
    for (const Seen& seen : file.seen) {
      if (seen.object) visit(*seen.object);
    }
  }
  for (const auto& [key, track] : notes_->tracks) {
    for (const auto& [path, object] : track.shared_files) visit(object);
    for (const auto& [sequence, awaited] : track.awaited) {
      if (awaited.bytes) visit(*awaited.bytes);
      for (const auto& [path, object] : awaited.pinned) visit(object);
    }
  }
}

std::string Ledger::snapshot() const {
  return seal(codec::encode(Snapshot{state_.snapshot(), notes_->all()}));
}

Result<Ledger> Ledger::from_snapshot(std::string_view snapshot) {
  const auto body = unseal(snapshot);
  if (!body) return fail("the ledger fails its checksum");
  auto decoded = codec::decode<Snapshot>(*body);
  if (!decoded) return fail(decoded.error());
  return timeline::State::from_snapshot(decoded->state).map([&](timeline::State state) {
    Ledger ledger;
    ledger.state_ = std::move(state);
    ledger.notes_->apply(std::move(decoded->notes), ledger.state_.clock());
    return ledger;
  });
}

}  // namespace tidewave::ingest
