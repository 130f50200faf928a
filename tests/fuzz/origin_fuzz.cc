// What an origin reads from its disk and its peers: the journal, and the entries and snapshot inside it.
#include <cstdint>

#include "base/codec.h"
#include "origin/consensus/committed_log.h"
#include "origin/storage/journal_format.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidewave;
  using namespace tidewave::origin;
  const Bytes input(std::string(reinterpret_cast<const char*>(data), size));
  const JournalHeader header{.cluster_id = "harbor", .origin = "origin-0"};

  frames_intact(input.view());
  decode_journal(input.view(), header);
  decode_journal(encode_journal(header, {}) + std::string(input.view()), header);

  // A fuzzer does not find checksums, so the records behind them get the input directly.
  codec::decode<Checkpoint>(input.view());
  codec::decode<Update>(input.view());
  codec::decode<Message>(input.view());
  codec::decode<LogBatch>(input.view());
  codec::decode<std::vector<Digest>>(input.view());  // A batch's request, and its reply.
  codec::decode<std::vector<Bytes>>(input.view());
  CommittedLog log(1 << 10);
  if (log.append(input) && !log.load({.snapshot = Bytes(log.ledger().snapshot())})) __builtin_trap();
  log.load({.snapshot = input});
  return 0;
}
