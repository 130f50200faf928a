#include "node/data_folder.h"

#include <fstream>

#include "base/codec.h"
#include "net/io/disk.h"
#include "origin/storage/journal_format.h"

namespace tidewave::node {

Result<> can_change_folder(Scheduler& scheduler, const Setup& setup, const std::filesystem::path& in_use) {
  constexpr std::size_t kLargestHeader = 4096;
  const std::filesystem::path folder = setup.cluster.resolve(setup.self.data_dir);
  if (std::error_code unknown; std::filesystem::equivalent(folder, in_use, unknown)) return {};
  if (const auto disk = net::open_disk(scheduler, folder); !disk) return fail(disk.error());
  std::string head(kLargestHeader, '\0');
  std::ifstream(folder / origin::kJournalPath, std::ios::binary).read(head.data(), std::ssize(head));
  std::string_view frames = head;
  const auto frame = origin::take_frame(frames);
  if (!frame) return {};
  return codec::decode<origin::JournalHeader>(*frame).and_then([&](const origin::JournalHeader& header) {
    return origin::check_cluster(header, {.cluster_id = setup.cluster.id});
  });
}

}  // namespace tidewave::node
