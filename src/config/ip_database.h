// A file in the MaxMind DB format, which says where addresses are. Safe on any thread.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string_view>

#include "base/ip.h"
#include "config/cluster.h"
#include "edge/settings.h"

struct MMDB_s;

namespace tidewave::config {

class IpDatabase {
 public:
  enum class Field : std::uint8_t { kCountry, kIsp, kAsn, kLocation };

  // Reads it into memory, so the file may be overwritten. Fails if its records do not have the field.
  static Result<IpDatabase> read(const std::filesystem::path& file, Field field);

  // Empty for an unknown address. Valid while any copy of this lives.
  std::string_view operator()(const IpAddress& address) const;
  // Zero for an unknown address.
  std::uint32_t asn_of(const IpAddress& address) const;
  std::optional<overload::Location> location_of(const IpAddress& address) const;

 private:
  static Result<IpDatabase> read_from_disk(const std::filesystem::path& file, Field field);

  std::shared_ptr<MMDB_s> database_;
  Field field_ = Field::kCountry;
};

// Those that the edge's settings name. Fails if a channel has `countries`, and the edge cannot tell them.
Result<> read_ip_databases(const Cluster& cluster, edge::Configuration& edge);
// The part that a router needs too. Fails if a site has `asns`, and the node cannot tell them.
Result<> read_routing_data(const Cluster& cluster, edge::Configuration& node);

}  // namespace tidewave::config
