// Three origins that start on the folders of an earlier release.
#pragma once

#include <gtest/gtest.h>

#include "base/codec.h"
#include "migration/migrate.h"
#include "origin/storage/journal_format.h"
#include "support/data_folder.h"
#include "support/origin_trio.h"

namespace tidewave::migration {

using Folder = sim::MemoryDisk::Image;
using origin::kOrigins;

class UpgradedTrio : public origin::Trio {
 public:
  // The result comes once the world has run.
  std::shared_ptr<std::optional<Result<>>> begin_migration(std::size_t at) {
    auto result = std::make_shared<std::optional<Result<>>>();
    host(at).start();
    migrate_folder(host(at).disk(), {.cluster_id = fleet.cluster_id},
                   [result](Result<> done) { *result = std::move(done); });
    return result;
  }

  Result<> migrate(std::size_t at) {
    const auto result = begin_migration(at);
    world.run_until([&] { return result->has_value(); }, 1min);
    host(at).kill();
    return result->value_or(fail("it has not ended"));
  }

  void upgrade(std::size_t at, const Folder& folder) {
    host(at).disk().restore(folder);
    const Result<> migrated = migrate(at);
    EXPECT_TRUE(migrated) << migrated.error().message;
  }

  // From a cluster of tests/data, which has its objects once, and a journal for each origin.
  void upgrade_all(const Folder& files) {
    std::string_view first = files.at("origin-0.journal");
    fleet.cluster_id = codec::decode<origin::JournalHeader>(origin::take_frame(first).value())->cluster_id;
    for (std::size_t at = 0; at < kOrigins; ++at) {
      Folder folder = files;
      std::erase_if(folder, [](const auto& file) { return !file.first.starts_with("objects/"); });
      folder["journal"] = files.at(fmt::format("origin-{}.journal", at));
      upgrade(at, folder);
    }
  }
};

}  // namespace tidewave::migration
