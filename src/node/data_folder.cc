#include "node/data_folder.h"

#include <fstream>

#include "base/codec.h"
#include "base/text.h"
#include "config/files.h"
#include "net/io/disk.h"
#include "origin/storage/journal_format.h"

namespace tidewave::node {
namespace {

std::filesystem::path note_of_data_folder(const config::Cluster& cluster, std::string_view name) {
  return cluster.resolve("last-good") / fmt::format("{}.data_dir", name);
}

// `replace-origin` gives the successor another key or port.
std::string identity_line(const config::Cluster& cluster, const config::NodeConfig& origin) {
  return fmt::format("{} {}\n", cluster.id,
                     origin.public_key ? origin.public_key->hex() : std::to_string(origin.port));
}

}  // namespace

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

void note_data_folder(const config::Cluster& cluster, std::string_view name) {
  std::ignore = cluster.find(name).and_then([&](const config::NodeConfig* self) {
    return config::write_file(note_of_data_folder(cluster, name),
                              identity_line(cluster, *self) + self->data_dir.string());
  });
}

void forget_data_folder(const config::Cluster& cluster, std::string_view name) {
  std::error_code error;
  std::filesystem::remove(note_of_data_folder(cluster, name), error);
}

bool stay_in_data_folder(config::Cluster& cluster, std::string_view name) {
  const auto self = std::ranges::find(cluster.nodes, name, &config::NodeConfig::name);
  const std::string note = config::read_file(note_of_data_folder(cluster, name)).value_or("");
  std::string_view in_use = note;
  if (self == cluster.nodes.end() || !take_prefix(in_use, identity_line(cluster, *self))) return false;
  // The earliest time of all for a journal that is missing.
  const auto written = [&](const std::filesystem::path& folder) {
    std::error_code missing;
    return last_write_time(cluster.resolve(folder) / origin::kJournalPath, missing);
  };
  if (written(in_use) <= written(self->data_dir)) return false;
  self->data_dir = in_use;
  return true;
}

}  // namespace tidewave::node
