#include "origin/storage/backup.h"

#include "base/codec.h"
#include "origin/consensus/committed_log.h"

namespace tidewave::origin {

Result<RestoredJournal> restored_journal(std::string_view backup, const JournalHeader& header, WallTime now,
                                         Incarnation author) {
  // Any origin's folder will do, so it is read as its own origin would read it.
  std::string_view frames = backup;
  JournalHeader own = codec::decode<JournalHeader>(take_frame(frames).value_or("")).value_or(header);
  own.cluster_id = header.cluster_id;
  own.version = header.version;
  const auto content = decode_journal(backup, own);
  if (!content) return fail(content.error());
  CommittedLog log(0);
  if (!content->whole || log.load(*content) != CommittedLog::Loaded::kAll)
    return fail("its journal is damaged; use another origin's backup");

  // Its last vote may have been for an entry that was acknowledged. One that does not follow changes nothing.
  if (!content->hard_state.proposal.empty()) std::ignore = log.append(content->hard_state.proposal);

  const timeline::Entry renaming{.position = log.position() + 1,
                                 .previous = log.state().chain(),
                                 .clock = log.state().clock(),
                                 .wall_time = now,
                                 .names_history = true};
  const LogEntry entry{.record = {.entry = codec::encode(renaming), .notes = ingest::encode_notes({})},
                       .leader = author};
  return log.append(Bytes(codec::encode(entry))).map([&](const LogEntry& /*appended*/) {
    return RestoredJournal{encode_journal(header, log.checkpoint({})), log.state()};
  });
}

}  // namespace tidewave::origin
