#include "origin/journal.h"

#include <cassert>

#include "base/log.h"

namespace tidewave::origin {
namespace {

const metrics::CounterDef kCheckpoints{"tidewave_origin_checkpoints_total",
                                       "Times that the origin began to rewrite its journal in compact form."};
const metrics::CounterDef kDamage{"tidewave_origin_journal_damage_total",
                                  "Times that the journal was found damaged. Any rise points to a bad disk."};

constexpr auto kLane = Disk::Lane::kPublish;
constexpr const char* kPath = "journal";
constexpr const char* kDraftPath = "journal.new";
constexpr std::size_t kLeastCompaction = 256 << 10;

// Runs `next` after a success, and hands a failure to `done`.
Disk::Done then(Disk::Done done, std::function<void()> next) {
  return [done = std::move(done), next = std::move(next)](Result<> result) {
    if (result) return next();
    done(std::move(result));
  };
}

}  // namespace

Journal::Journal(Disk& disk, JournalHeader header, metrics::Registry& registry)
    : disk_(disk),
      header_(std::move(header)),
      checkpoints_(registry.counter(kCheckpoints)),
      damage_(registry.counter(kDamage)) {}

void Journal::load(std::function<void(Result<JournalContent>)> done) {
  disk_.read(kLane, kPath, [this, done = std::move(done)](Result<std::optional<Bytes>> file) {
    if (!file) return done(fail("the journal cannot be read: {}", file.error().message));
    auto content = decode_journal(file->value_or(Bytes()).view(), header_);
    if (!content || !file->has_value()) return done(std::move(content));
    if (!content->whole) damage_.Increment();
    // The peers will be told of the last frame, which a killed process may have left unsynced.
    disk_.sync(kLane, kPath, [done, content = std::move(content)](const Result<>&) { done(content); });
  });
}

bool Journal::worth_compacting() const {
  return size_ > 2 * checkpoint_size_ + kLeastCompaction;
}

void Journal::write(const Checkpoint& checkpoint, Disk::Done done) {
  const Bytes file(encode_journal(header_, checkpoint));
  checkpoints_.Increment();
  ++rewrites_;
  appendable_ = true;
  checkpoint_size_ = file.size();
  size_ = 0;
  const Disk::Done finish = begin_write(file.size(), std::move(done));
  const Disk::Done give_up = [this, finish](const Result<>& failure) {
    disk_.remove(kLane, kDraftPath, [finish, failure](const Result<>&) { finish(failure); });
  };
  const auto sync_name = [this, finish] { disk_.sync(kLane, kPath, finish); };
  const auto rename = [=, this] { disk_.rename(kLane, kDraftPath, kPath, then(give_up, sync_name)); };
  const auto sync_draft = [=, this] { disk_.sync(kLane, kDraftPath, then(give_up, rename)); };
  disk_.write(kLane, kDraftPath, file, then(give_up, sync_draft));
}

void Journal::write(const Update& update, Disk::Done done) {
  assert(appendable_);
  const Bytes frame(encode_update(update));
  const Disk::Done finish = begin_write(frame.size(), std::move(done));
  disk_.append(kLane, kPath, frame, then(finish, [this, finish] { disk_.sync(kLane, kPath, finish); }));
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

void Journal::scrub() {
  if (!appendable_ || size_ == 0) return;
  const auto check = [this, size = size_, rewrites = rewrites_](Result<std::optional<Bytes>> file) {
    if (rewrites != rewrites_) return;
    const Bytes found = file.value_or(std::nullopt).value_or(Bytes());
    if (found.size() >= size && frames_intact(found.view().substr(0, size))) return;
    log::error("the journal is damaged, and will be rewritten from memory");
    damage_.Increment();
    appendable_ = false;
  };
  disk_.read(Disk::Lane::kBackground, kPath, check);
}

}  // namespace tidewave::origin
