#include "origin/storage/journal.h"

#include <cassert>

#include "base/log.h"
#include "origin/consensus/committed_log.h"

namespace tidewave::origin {
namespace {

const metrics::CounterDef kCheckpoints{"tidewave_origin_checkpoints_total",
                                       "Times that the origin replaced its journal with a compact one."};
const metrics::CounterDef kDamage{"tidewave_origin_journal_damage_total",
                                  "Times that the journal was found damaged. Any rise points to a bad disk."};

constexpr auto kLane = Disk::Lane::kJournal;
constexpr auto kBackground = Disk::Lane::kBackground;
constexpr const char* kCompactPath = "journal.compact";

// A start replays the updates, which takes several times as long as to load a checkpoint of their size. So a
// large journal grows by only a third.
std::size_t worth_compacting_at(std::size_t compact_size) {
  constexpr std::size_t kQuickToReplay = 32 << 20;
  return compact_size + std::max(std::min(compact_size, kQuickToReplay), compact_size / 3) + (256 << 10);
}

// Runs `next` after a success, and hands a failure to `done`.
Disk::Done then(Disk::Done done, std::function<void()> next) {
  return [done = std::move(done), next = std::move(next)](Result<> result) {
    if (result) return next();
    done(std::move(result));
  };
}

}  // namespace

Journal::Journal(Scheduler& scheduler, Disk& disk, JournalHeader header, metrics::Registry& registry)
    : scheduler_(scheduler),
      disk_(disk),
      header_(std::move(header)),
      checkpoints_(registry.counter(kCheckpoints)),
      damage_(registry.counter(kDamage)) {}

void Journal::load(std::function<void(Result<JournalContent>)> done) {
  disk_.read(kLane, kJournalPath, [this, done = std::move(done)](Result<std::optional<Bytes>> file) {
    if (!file) return done(fail("the journal cannot be read: {}", file.error().message));
    auto content = decode_journal(file->value_or(Bytes()).view(), header_);
    if (!content || !file->has_value()) return done(std::move(content));
    if (!content->whole) damage_.Increment();
    size_ = (*file)->size();
    compact_size_ = content->snapshot.size();
    compact_at_ = worth_compacting_at(compact_size_);
    // The peers will be told of the last frame, which a killed process may have left unsynced.
    disk_.sync(kLane, kJournalPath, [this, done, content = std::move(*content)](const Result<>& synced) {
      appendable_ = synced && content.appendable;
      done(content);
    });
  });
}

void Journal::note_damage() {
  log::error("the journal is damaged, and will be rewritten from memory");
  damage_.Increment();
  appendable_ = false;
}

void Journal::write(const Checkpoint& checkpoint, Disk::Done done) {
  const Bytes file(encode_journal(header_, checkpoint));
  disk_.write(kLane, kJournalDraftPath, file,
              begin_replacement(kJournalDraftPath, file.size(), std::move(done)));
}

void Journal::write(const Update& update, Disk::Done done) {
  assert(appendable_);
  const Bytes frame(encode_update(update));
  if (compaction_ && compaction_->draft_size && compaction_->rewrites != rewrites_) compaction_.reset();
  if (!compaction_ && size_ >= compact_at_) begin_compaction();
  if (compaction_) compaction_->tail += frame.view();
  if (compaction_ && compaction_->draft_size) {
    const Bytes tail(std::move(compaction_->tail));
    const std::size_t size = *compaction_->draft_size + tail.size();
    compaction_.reset();
    return disk_.append(kLane, kCompactPath, tail, begin_replacement(kCompactPath, size, std::move(done)));
  }
  const Disk::Done finish = begin_write(frame.size(), std::move(done));
  disk_.append(kLane, kJournalPath, frame,
               then(finish, [this, finish] { disk_.sync(kLane, kJournalPath, finish); }));
}

Disk::Done Journal::begin_write(std::size_t size, Disk::Done done) {
  assert(!busy_);
  busy_ = true;
  return [this, size, done = std::move(done)](Result<> result) {
    busy_ = false;
    if (result) {
      size_ += size;
    } else {
      appendable_ = false;
    }
    done(std::move(result));
  };
}

Disk::Done Journal::begin_replacement(const char* draft, std::size_t size, Disk::Done done) {
  checkpoints_.Increment();
  ++rewrites_;
  appendable_ = true;
  size_ = 0;
  compact_size_ = size;
  compact_at_ = worth_compacting_at(size);
  const Disk::Done finish = begin_write(size, std::move(done));
  const Disk::Done give_up = [this, draft, finish](const Result<>& failure) {
    disk_.remove(kLane, draft, [finish, failure](const Result<>&) { finish(failure); });
  };
  const auto sync_name = [this, finish] { disk_.sync(kLane, kJournalPath, finish); };
  const auto rename = [=, this] { disk_.rename(kLane, draft, kJournalPath, then(give_up, sync_name)); };
  return then(give_up, [=, this] { disk_.sync(kLane, draft, then(give_up, rename)); });
}

void Journal::begin_compaction() {
  compaction_ = Compaction{.rewrites = rewrites_};
  compact_at_ = worth_compacting_at(size_);  // In case this one fails.
  read_back([this](const std::optional<Bytes>& file) {
    scheduler_.offload(Scheduler::Lane::kLong, [this, header = header_, file = file.value_or(Bytes())] {
      return [this, draft = compacted(file.view(), header)] { write_draft(draft); };
    });
  });
}

void Journal::write_draft(const Result<Bytes>& draft) {
  if (!draft) return compaction_.reset();
  const Disk::Done finish = [this, size = draft->size()](const Result<>& written) {
    if (written) {
      compaction_.value().draft_size = size;
    } else {
      disk_.remove(kBackground, kCompactPath, [this](const Result<>&) { compaction_.reset(); });
    }
  };
  disk_.write(kBackground, kCompactPath, *draft,
              then(finish, [this, finish] { disk_.sync(kBackground, kCompactPath, finish); }));
}

void Journal::read_back(std::function<void(std::optional<Bytes>)> done) {
  if (!appendable_ || size_ == 0) return done(std::nullopt);
  const auto conclude = [this, rewrites = rewrites_, done = std::move(done)](std::optional<Bytes> intact) {
    if (rewrites != rewrites_) return done(std::nullopt);
    if (intact) return done(std::move(intact));
    note_damage();
    done(std::nullopt);
  };
  // The file can have hundreds of megabytes.
  disk_.read(
      kBackground, kJournalPath, [this, size = size_, conclude](const Result<std::optional<Bytes>>& file) {
        Bytes found = file.value_or(std::nullopt).value_or(Bytes()).slice(0, size);
        scheduler_.offload(
            Scheduler::Lane::kLong, [this, found = std::move(found), size, conclude]() mutable {
              const bool is_intact = found.size() == size && frames_intact(found.view());
              return [this, found = std::move(found), is_intact, conclude]() mutable {
                conclude(is_intact ? std::optional(found) : std::nullopt);
                // Even freeing it takes tens of milliseconds.
                scheduler_.offload(Scheduler::Lane::kLong, [found = std::move(found)] { return [] {}; });
              };
            });
      });
}

}  // namespace tidewave::origin
