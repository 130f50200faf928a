#include <deque>

#include "base/log.h"
#include "migration/migrate.h"

namespace tidewave::migration {
namespace {

using origin::kJournalDraftPath;
using origin::kJournalPath;
using File = Result<std::optional<Bytes>>;
using Steps = std::deque<std::function<void(const Disk::Done&)>>;

constexpr auto kLane = Disk::Lane::kBackground;

// Stops at the first failure.
void run(Steps steps, const Disk::Done& done) {
  if (steps.empty()) return done({});
  const auto step = std::move(steps.front());
  steps.pop_front();
  step(
      [steps = std::move(steps), done](const Result<>& result) { result ? run(steps, done) : done(result); });
}

void write_and_check(Disk& disk, const char* path, const Bytes& content, const Disk::Done& done) {
  const auto read_back = [&disk, path, content](const Disk::Done& next) {
    disk.read(kLane, path, [=](const File& file) {
      const bool is_same = file.value_or(std::nullopt).value_or(Bytes()).view() == content.view();
      next(is_same ? Result<>() : fail("{} does not read back as it was written", path));
    });
  };
  run({[&disk, path, content](const Disk::Done& next) { disk.write(kLane, path, content, next); },
       [&disk, path](const Disk::Done& next) { disk.sync(kLane, path, next); }, read_back},
      done);
}

Steps replacement(Disk& disk, const Bytes& original, const Bytes& migrated) {
  return {
      [&disk, original](const Disk::Done& next) { write_and_check(disk, kOriginalPath, original, next); },
      [&disk, migrated](const Disk::Done& next) { write_and_check(disk, kJournalDraftPath, migrated, next); },
      [&disk](const Disk::Done& next) { disk.rename(kLane, kJournalDraftPath, kJournalPath, next); },
      [&disk](const Disk::Done& next) { disk.sync(kLane, kJournalPath, next); }};
}

}  // namespace

void migrate_folder(Disk& disk, origin::JournalHeader expected, Disk::Done done) {
  disk.read(kLane, kJournalPath,
            [&disk, expected = std::move(expected), done = std::move(done)](const File& file) {
              if (!file) return done(fail("the journal cannot be read: {}", file.error().message));
              const Bytes original = file->value_or(Bytes());
              const File migrated = migrated_journal(original.view(), expected);
              if (!migrated) return done(fail(migrated.error()));
              const std::optional<Bytes>& journal = *migrated;
              if (!journal) return done({});
              run(replacement(disk, original, *journal), [done](const Result<>& replaced) {
                if (!replaced)
                  return done(fail("the converted journal cannot be stored: {}", replaced.error().message));
                log::info("converted the journal of an earlier release", {{"original", kOriginalPath}});
                done({});
              });
            });
}

}  // namespace tidewave::migration
