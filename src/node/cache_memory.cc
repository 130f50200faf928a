#include "node/cache_memory.h"

#include "config/folder.h"
#include "config/settings.h"
#include "config/units.h"
#include "edge/settings.h"
#include "node/vitals.h"
#include "origin/settings.h"
#include "shield/settings.h"

namespace tidewave::node {
namespace {

constexpr double kMiB = 1 << 20;

// It leaves room for the program and for connections. So a full cache alone never makes an edge refuse
// newcomers, which it does when less than 15% of its memory, or of a gigabyte, is left.
double largest_cache(double memory) {
  constexpr double kProgram = 64 * kMiB;
  return std::max(memory / 4, memory - std::min(memory, 1024 * kMiB) / 4 - kProgram);
}

template <class Settings>
ByteSize configured(const config::Cluster& cluster, const config::NodeConfig& node, double memory) {
  Settings defaults = Settings::within(memory);
  defaults.cache_memory.bytes = static_cast<std::uint64_t>(
      std::min(static_cast<double>(defaults.cache_memory.bytes), largest_cache(memory)));
  return config::settings_of(cluster, node, defaults).cache_memory;
}

std::string whole_mebibytes(double bytes) {
  return fmt::format("{} MiB", static_cast<std::uint64_t>(bytes / kMiB));
}

Result<ByteSize> at_most(double largest, std::string_view setting, ByteSize size,
                         const config::Cluster& cluster, const config::NodeConfig& node, double memory) {
  if (static_cast<double>(size.bytes) <= largest) return size;
  return fail(R"({}: `{}` of {} is {}, and its machine or container has {}; set "{}" at most)",
              cluster.file.string(), setting, node.name, config::format_size(size), whole_mebibytes(memory),
              whole_mebibytes(largest));
}

}  // namespace

Result<ByteSize> cache_memory_of(const config::Cluster& cluster, const config::NodeConfig& node,
                                 double memory) {
  const ByteSize size = node.role == Role::kShield ? configured<shield::Settings>(cluster, node, memory)
                                                   : configured<edge::Settings>(cluster, node, memory);
  return at_most(largest_cache(memory), "cache_memory", size, cluster, node, memory);
}

std::uint64_t spare_memory_beside(ByteSize cache_memory, double memory) {
  constexpr double kLeast = 32 * kMiB;
  const double left = largest_cache(memory) - static_cast<double>(cache_memory.bytes);
  return static_cast<std::uint64_t>(std::min(memory / 4, kLeast + left / 2));
}

// Uploads that are still arriving may take another quarter.
Result<ByteSize> max_buffered_of(const config::Cluster& cluster, const config::NodeConfig& node,
                                 double memory) {
  origin::Settings defaults;
  std::uint64_t& usual = defaults.ingest.max_buffered.bytes;
  usual = static_cast<std::uint64_t>(std::min(static_cast<double>(usual), memory / 4));
  const ByteSize size = config::settings_of(cluster, node, defaults).ingest.max_buffered;
  return at_most(memory / 2, "max_buffered", size, cluster, node, memory);
}

Result<> fits_in_memory(const config::Cluster& cluster, const config::NodeConfig& node, double memory) {
  if (node.role == Role::kRouter) return {};
  const auto size_of = node.role == Role::kOrigin ? max_buffered_of : cache_memory_of;
  return size_of(cluster, node, memory).map([](const ByteSize&) {});
}

Result<> check_cache_memory(const config::Cluster& cluster) {
  const auto host = config::folder_host(cluster);
  if (!host && config::spans_machines(cluster)) return {};
  const double memory = Allotment::read().memory;
  for (const config::NodeConfig& node : cluster.nodes) {
    if (host && node.host != *host) continue;
    if (auto fits = fits_in_memory(cluster, node, memory); !fits) return fits;
  }
  return {};
}

}  // namespace tidewave::node
