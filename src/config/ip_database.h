// A file in the MaxMind DB format, which says where addresses are. Safe on any thread.
#pragma once

#include <filesystem>
#include <memory>
#include <string_view>

#include "base/ip.h"
#include "config/cluster.h"
#include "edge/settings.h"

struct MMDB_s;

namespace tidewave::config {

class IpDatabase {
 public:
  enum class Field : std::uint8_t { kCountry, kIsp };

  // Reads it into memory, so the file may be overwritten. Fails if its records do not have the field.
  static Result<IpDatabase> read(const std::filesystem::path& file, Field field);

  // Empty for an unknown address. Valid while any copy of this lives.
  std::string_view operator()(const IpAddress& address) const;

 private:
  std::shared_ptr<MMDB_s> database_;
  Field field_ = Field::kCountry;
};

// Those that the edge's settings name. Fails if a channel has `countries`, and the edge cannot tell them.
Result<> read_ip_databases(const Cluster& cluster, edge::Configuration& edge);

}  // namespace tidewave::config
