#include "ops/copies/restore.h"

#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <set>

#include "base/object_size.h"
#include "config/files.h"
#include "hls/date.h"
#include "migration/migrate.h"
#include "net/io/disk.h"
#include "net/io/loop.h"
#include "ops/control/orders.h"
#include "ops/process/running.h"
#include "ops/process/supervisor.h"
#include "ops/progress.h"
#include "ops/status/survey.h"
#include "origin/storage/backup.h"
#include "timeline/page.h"

namespace tidewave::ops {
namespace {

namespace fs = std::filesystem;
using config::Cluster;

constexpr const char* kObjects = "objects";
constexpr const char* kDraft = "restoring";
constexpr const char* kSetAside = "before-restore-";  // The time follows.
constexpr std::size_t kLargestJournalMib = 4096;
constexpr std::size_t kLargestPageMib = 1024;

// A shield or edge that ran on would keep the history that is being given up.
Result<> none_runs(const Cluster& cluster, const fs::path& backup, std::vector<fs::path> journals) {
  journals.push_back(backup);
  const std::string running = still_running(cluster, std::move(journals));
  return running.empty() ? Result<>() : fail("stop every node first; still running: {}", running);
}

struct StoredJournal {
  Bytes bytes;  // In this release's format.
  bool is_cut = false;
};

Result<StoredJournal> journal_in(const fs::path& folder, const origin::JournalHeader& header) {
  return config::read_file(folder / origin::kJournalPath, kLargestJournalMib).and_then([&](std::string file) {
    const Bytes stored(std::move(file));
    return migration::migrated_journal(stored.view(), header).map([&](const std::optional<Bytes>& migrated) {
      return StoredJournal{migrated.value_or(stored), !origin::frames_intact(stored.view())};
    });
  });
}

// A restore that was cut short may have set the folder's journal aside already.
fs::path last_place_of_journal(const fs::path& folder) {
  fs::path last = folder;
  std::error_code error;
  if (fs::exists(folder / origin::kJournalPath, error)) return last;
  for (const fs::path& one : fs::directory_iterator(folder, error)) {
    if (one.filename().string().starts_with(kSetAside) && fs::exists(one / origin::kJournalPath, error))
      last = std::max(last, one);
  }
  return last;
}

// A local journal that cannot be read may be the very reason for the restore. Each rule is on two origins, so
// only two journals are sure to have them all.
Result<std::vector<origin::VotedLog>> logs_given_up(const Cluster& cluster, const NodeList& local,
                                                    const NodeList& remote, const RestoreOptions& options,
                                                    const origin::JournalHeader& header) {
  std::vector<origin::VotedLog> logs;
  if (options.undo_rules) return logs;
  const auto read = [&](const fs::path& folder) {
    return journal_in(folder, header)
        .and_then([&](const StoredJournal& one) { return origin::log_in(one.bytes.view(), header); })
        .map([&](origin::VotedLog log) { logs.push_back(std::move(log)); });
  };
  std::error_code error;
  const bool was_cut_short = fs::exists(cluster.resolve(local.front()->data_dir) / kDraft, error);
  for (const auto* node : local) {
    const fs::path folder = cluster.resolve(node->data_dir);
    std::ignore = read(was_cut_short ? last_place_of_journal(folder) : folder);
  }
  if (logs.size() < origin::kQuorum && !remote.empty() && options.rules_from.empty()) {
    return fail(
        "nothing was changed, as {} may have revocations, take-downs or settings that this machine lacks. "
        "Copy the file `{}` from each one's data folder into a folder here, and name those with "
        "--rules-from. If they are lost, pass {}",
        names_of(remote), origin::kJournalPath,
        logs.empty() ? "--undo-rules" : "--rules-from with this machine's data folder");
  }
  for (const fs::path& folder : options.rules_from) {
    if (const auto done = read(folder); !done)
      return fail("the rules in {} cannot be read: {}", folder.string(), done.error().message);
  }
  return logs;
}

void say_which_rules_hold(const origin::RestoredJournal& journal) {
  say("Revocations, blackouts, take-downs, stored settings and join tokens {}: repeat any later change to "
      "them.",
      journal.rules_until
          ? "from after the backup stay in force, up to " + hls::date_text(*journal.rules_until)
          : "are the backup's");
  if (journal.met_other_history) {
    say("An origin had another history. The rules that it was given after {} stay in force too, but repeat "
        "whatever was lifted or allowed in it before it had been upgraded to 0.6.0.",
        hls::date_text(journal.backup_date));
  }
}

// In the ledger, which also has uploads that no playlist lists yet, and in those of its pages that the backup
// has.
Result<std::set<Digest>> listed_objects(const fs::path& backup, const ingest::Ledger& ledger) {
  std::set<Digest> listed;
  const auto list = [&](const timeline::Object& object) { listed.insert(object.digest); };
  ledger.for_each_object(list);
  std::vector<timeline::PageRef> unread;
  for (const auto& [name, channel] : ledger.state().channels()) {
    for (const auto& event : channel->events) std::ranges::copy(event->pages(), std::back_inserter(unread));
  }
  while (!unread.empty()) {
    const timeline::PageRef ref = std::move(unread.back());
    unread.pop_back();
    const fs::path file = backup / kObjects / ref.object.digest.hex();
    if (!fs::exists(file)) continue;
    const auto bytes = config::read_file(file, kLargestPageMib);
    if (!bytes) return fail(bytes.error());
    const auto page = decode_page(*bytes, ref);
    if (!page || Digest::of(*bytes) != ref.object.digest) {
      return fail("{}, a page of the archive, is damaged; copy it from another origin's folder or backup",
                  file.string());
    }
    page->for_each_object(list);
    std::ranges::copy(page->pages, std::back_inserter(unread));
  }
  return listed;
}

bool is_good_copy(const fs::path& file, const Digest& digest) {
  std::error_code error;
  const std::uintmax_t size = fs::file_size(file, error);
  if (error || size > std::max<std::uintmax_t>(kLargestObject, kLargestPageMib << 20)) return false;
  std::string bytes(size, '\0');
  return std::ifstream(file, std::ios::binary).read(bytes.data(), std::ssize(bytes)) &&
         Digest::of(bytes) == digest;
}

// The other origins start empty, so nothing could fill a hole, or mend a damaged file.
Result<> has_objects(const fs::path& backup, const std::set<Digest>& listed) {
  std::vector<fs::path> lacking;
  for (const Digest& digest : listed) {
    const fs::path file = fs::path(kObjects) / digest.hex();
    if (!is_good_copy(backup / file, digest)) lacking.push_back(file);
  }
  if (lacking.empty()) return {};
  return fail(
      "{} lacks {} of the {} files that its journal lists, such as {}{}; copy them from another origin's "
      "folder or backup",
      backup.string(), lacking.size(), listed.size(), lacking.front().string(),
      fs::exists(backup / lacking.front()) ? ", which is damaged" : "");
}

Result<> write_draft(const fs::path& backup, std::string_view journal, const fs::path& draft) {
  std::error_code error;
  fs::create_directories(draft / kObjects, error);
  if (!error && fs::exists(backup / kObjects)) fs::copy(backup / kObjects, draft / kObjects, error);
  if (error) return fail(Error{error.message()});
  return config::write_file(draft / origin::kJournalPath, journal, config::Access::kOwner);
}

// The journal goes first, so that a folder which is left half way counts as empty.
void set_aside(const fs::path& folder, const std::string& subfolder) {
  for (const char* name : {origin::kJournalPath, kObjects}) {
    if (!fs::exists(folder / name)) continue;
    if (fs::create_directory(folder / subfolder))
      say("Keeping the old files in {}.", (folder / subfolder).string());
    fs::rename(folder / name, folder / subfolder / name);
  }
}

}  // namespace

Result<> restore(const Cluster& cluster, const fs::path& backup, const RestoreOptions& options) {
  const auto host =
      none_runs(cluster, backup, options.rules_from).and_then([&] { return local_host(cluster); });
  if (!host) return fail(host.error());
  NodeList local;
  NodeList remote;
  for (const auto* node : cluster.with_role(Role::kOrigin))
    (node->host == *host ? local : remote).push_back(node);
  if (local.empty()) return fail("{} has no origin; run this on a machine that has one", *host);

  net::Loop loop;
  const origin::JournalHeader header{.cluster_id = cluster.id, .origin = local.front()->name};
  const auto stored = journal_in(backup, header);
  auto given_up = logs_given_up(cluster, local, remote, options, header);
  if (!given_up) return fail(given_up.error());
  const auto journal = stored.and_then([&](const StoredJournal& one) {
    return origin::restored_journal(one.bytes.view(), header, loop.wall_time(), loop.random() | 1,
                                    *std::move(given_up));
  });
  if (!journal) return fail("{} cannot be restored: {}", backup.string(), journal.error().message);
  const Result<> whole =
      stored->is_cut
          ? fail("the journal of {} is cut short, so it may lack any number of entries; use another backup",
                 backup.string())
          : listed_objects(backup, journal->ledger).and_then(std::bind_front(has_objects, backup));
  if (!whole && !options.allow_missing)
    return fail("{}, or restore the rest with --allow-missing", whole.error().message);
  std::vector<std::unique_ptr<Disk>> locks;
  for (const auto* node : local) {
    const fs::path folder = cluster.resolve(node->data_dir);
    auto disk = net::open_disk(loop, folder);
    if (!disk) return fail(disk.error());
    locks.push_back(std::move(*disk));
    struct stat status {};
    if (stat(folder.c_str(), &status) == 0 && status.st_uid != geteuid())
      return fail("{} belongs to user {}; run this as that user", folder.string(), status.st_uid);
  }

  const fs::path folder = cluster.resolve(local.front()->data_dir);
  const fs::path draft = folder / kDraft;
  // Its presence shows that a restore was cut short, until one has finished.
  const bool had_draft = fs::exists(draft);
  const auto empty_draft = [&] {
    for (const fs::path& one : fs::directory_iterator(draft)) fs::remove_all(one);
  };
  if (had_draft) empty_draft();
  if (const auto written = write_draft(backup, journal->bytes, draft); !written) {
    const std::uintmax_t free = fs::space(folder).available;
    if (fs::exists(draft)) empty_draft();
    if (!had_draft) fs::remove(draft);
    return fail(
        "nothing was changed, as the backup could not be copied into {}, which needs room for it beside "
        "the old files: {}, with {} MiB free",
        folder.string(), written.error().message, free >> 20);
  }
  sync();
  const std::string subfolder = fmt::format("before-restore-{}", loop.wall_time().time_since_epoch() / 1ms);
  for (const auto* node : local) set_aside(cluster.resolve(node->data_dir), subfolder);
  for (const char* name : {kObjects, origin::kJournalPath}) fs::rename(draft / name, folder / name);
  fs::remove(draft);
  sync();
  say("{} has the backup, and will fill the other origins. All sessions have ended.", local.front()->name);
  say_which_rules_hold(*journal);
  if (!remote.empty()) say("Empty the data folders of {} before you start any node.", names_of(remote));
  return {};
}

}  // namespace tidewave::ops
