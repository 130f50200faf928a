#include "migration/v2/journal.h"

#include "base/codec.h"
#include "origin/storage/journal_format.h"

namespace tidewave::migration::v2 {
namespace {

constexpr std::size_t kMostTerms = 4096;
constexpr std::uint32_t kNotesVersion = 2;

struct Authors {
  std::vector<Term> terms;
};

struct Checkpoint {
  Bytes snapshot;
  HardState hard_state;
  Authors authors;
};

struct Update {
  std::vector<Bytes> committed;
  HardState hard_state;
};

struct Snapshot {
  std::string state;
  std::string notes;
  notes::ClockNote clocks;
};

struct Record {
  std::string entry;
  std::string notes;
  std::optional<notes::ClockNote> clocks;
};

struct LogEntry {
  Record record;
  // These two are left encoded, as only the processes of that time needed them.
  std::string receipts;
  std::string uploaded;
  std::uint64_t author = 0;
};

struct VersionedNotes {
  std::uint32_t version = 0;
  std::string edits;
};

template <class T>
Result<T> decode_sealed(std::string_view sealed) {
  const auto body = unseal(sealed);
  return body ? codec::decode<T>(*body) : fail("the snapshot fails its checksum");
}

template <template <template <class> class> class Tables>
Result<> edit_tables(Tables<Table>& tables, std::string_view encoded) {
  return codec::decode<Tables<notes::Edits>>(encoded).map([&](Tables<notes::Edits> edits) {
    boost::mp11::mp_for_each<boost::mp11::mp_iota_c<boost::pfr::tuple_size_v<Tables<Table>>>>([&](auto at) {
      notes::apply_edits(boost::pfr::get<at>(tables), std::move(boost::pfr::get<at>(edits)));
    });
  });
}

Result<> edit_notes(Ledger& ledger, std::string_view encoded) {
  // The first notes begin with a table, and later ones with a number.
  if (!encoded.starts_with('\x08')) return edit_tables(ledger.first_tables, encoded);
  return codec::decode<VersionedNotes>(encoded).and_then([&](const VersionedNotes& versioned) -> Result<> {
    if (versioned.version != kNotesVersion)
      return fail("its ingest notes have version {}", versioned.version);
    ledger.first_tables = {};
    return edit_tables(ledger.tables, versioned.edits);
  });
}

Result<Ledger> ledger_of(const Checkpoint& checkpoint) {
  const auto snapshot = decode_sealed<Snapshot>(checkpoint.snapshot.view());
  if (!snapshot) return fail(snapshot.error());
  return decode_sealed<State>(snapshot->state).and_then([&](State state) {
    Ledger ledger{.state = std::move(state), .clocks = snapshot->clocks, .terms = checkpoint.authors.terms};
    return edit_notes(ledger, snapshot->notes).map([&] { return std::move(ledger); });
  });
}

// As when a backup was copied over the file while it was being added to. That counts as damage.
bool is_out_of_place(const State& state, std::string_view log_entry) {
  const auto entry = codec::decode<LogEntry>(log_entry).and_then(
      [](const LogEntry& read) { return codec::decode<Entry>(read.record.entry); });
  return entry && entry->position != 0 && entry->previous != state.chain;
}

Result<> apply_entry(State& state, std::string_view encoded) {
  const auto entry = codec::decode<Entry>(encoded);
  if (!entry) return fail(entry.error());
  if (entry->position != state.position + 1 || entry->previous != state.chain)
    return fail("entry {} cannot follow {}", entry->position, state.position);
  state.position = entry->position;
  state.chain = Digest::of(encoded);
  state.clock = entry->clock;
  if (entry->names_history) state.history = std::max(static_cast<std::uint32_t>(state.chain.prefix()), 1U);
  for (const Change& change : entry->changes) {
    if (const Result<> applied = apply_change(state, *entry, change); !applied)
      return fail("entry {}: {}", entry->position, applied.error().message);
  }
  return {};
}

}  // namespace

Result<> Ledger::apply(std::string_view log_entry) {
  const auto entry = codec::decode<LogEntry>(log_entry);
  if (!entry) return fail(entry.error());
  if (auto applied = apply_entry(state, entry->record.entry); !applied) return applied;
  clocks = entry->record.clocks.value_or(clocks);
  if (entry->author != (terms.empty() ? 0 : terms.back().author)) {
    if (terms.size() == kMostTerms) terms.erase(terms.begin());
    terms.push_back({state.position, entry->author});
  }
  return edit_notes(*this, entry->record.notes);
}

notes::Tables<Table> Ledger::current_notes() const {
  notes::Tables<Table> current = first_tables.channels.empty() ? tables : upgraded(first_tables, state);
  // No entry says that a name is forgotten.
  std::erase_if(current.names, [&](const auto& name) { return name.second.due <= state.clock; });
  return current;
}

Result<Journal> read_journal(std::string_view frames) {
  const auto first = origin::take_frame(frames);
  if (!first) return Journal{};
  const auto checkpoint = codec::decode<Checkpoint>(*first);
  auto ledger = checkpoint.and_then(ledger_of);
  if (!ledger) return fail(ledger.error());

  HardState hard_state = checkpoint->hard_state;
  while (const auto frame = origin::take_frame(frames)) {
    const auto update = codec::decode<Update>(*frame);
    if (!update) return fail(update.error());
    for (const Bytes& entry : update->committed) {
      if (is_out_of_place(ledger->state, entry.view())) return Journal{std::move(*ledger)};
      if (const Result<> applied = ledger->apply(entry.view()); !applied) return fail(applied.error());
    }
    hard_state = update->hard_state;
  }
  return Journal{std::move(*ledger), hard_state, origin::is_torn_write(frames)};
}

}  // namespace tidewave::migration::v2
