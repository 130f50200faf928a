#include "config/ip_database.h"

#include <fmt/ranges.h>
#include <maxminddb.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <fstream>

#include "base/read_ahead.h"
#include "config/settings.h"

namespace tidewave::config {
namespace {

using RecordPath = std::array<const char*, 3>;

RecordPath path_of(IpDatabase::Field field) {
  constexpr std::array<RecordPath, 4> kPaths{{{"country", "iso_code"},
                                              {"autonomous_system_organization"},
                                              {"autonomous_system_number"},
                                              {"location", "latitude"}}};
  return kPaths.at(static_cast<std::size_t>(field));
}

// Its type is 0 if there is none.
MMDB_entry_data_s value_at(MMDB_entry_s record, const RecordPath& path) {
  MMDB_entry_data_s value{};
  const bool is_there = record.mmdb != nullptr &&
                        MMDB_aget_value(&record, &value, path.data()) == MMDB_SUCCESS && value.has_data;
  return is_there ? value : MMDB_entry_data_s{};
}

// Its `mmdb` is null if there is none.
MMDB_entry_s record_for(const MMDB_s& database, const IpAddress& address) {
  sockaddr_in v4{.sin_family = AF_INET};
  sockaddr_in6 v6{.sin6_family = AF_INET6};
  std::memcpy(&v4.sin_addr, &address.bytes[IpNetwork::kBitsBeforeV4 / 8], sizeof v4.sin_addr);
  std::memcpy(&v6.sin6_addr, address.bytes.data(), sizeof v6.sin6_addr);
  int status = MMDB_SUCCESS;
  const MMDB_lookup_result_s found = MMDB_lookup_sockaddr(
      &database, address.is_v4() ? reinterpret_cast<sockaddr*>(&v4) : reinterpret_cast<sockaddr*>(&v6),
      &status);
  return status == MMDB_SUCCESS && found.found_entry ? found.entry : MMDB_entry_s{};
}

// The format has five types of integer, and a writer may choose any. Zero if it is no AS number.
std::uint32_t as_asn(const MMDB_entry_data_s& value) {
  const auto checked = [](auto number) {
    return number > 0 && number == static_cast<decltype(number)>(static_cast<std::uint32_t>(number))
               ? static_cast<std::uint32_t>(number)
               : 0;
  };
  switch (value.type) {
    case MMDB_DATA_TYPE_UINT16:
      return value.uint16;
    case MMDB_DATA_TYPE_UINT32:
      return value.uint32;
    case MMDB_DATA_TYPE_INT32:
      return checked(value.int32);
    case MMDB_DATA_TYPE_UINT64:
      return checked(value.uint64);
    case MMDB_DATA_TYPE_UINT128:
      return checked(value.uint128);
    default:
      return 0;
  }
}

bool any_record_has(const MMDB_s& database, IpDatabase::Field field) {
  const auto has_field = [&](MMDB_entry_s record) {
    const MMDB_entry_data_s value = value_at(record, path_of(field));
    return field == IpDatabase::Field::kAsn ? as_asn(value) != 0 : value.type != 0;
  };
  for (std::uint32_t number = 0; number < database.metadata.node_count; ++number) {
    MMDB_search_node_s node{};
    if (MMDB_read_node(&database, number, &node) != MMDB_SUCCESS) return false;
    if ((node.left_record_type == MMDB_RECORD_TYPE_DATA && has_field(node.left_record_entry)) ||
        (node.right_record_type == MMDB_RECORD_TYPE_DATA && has_field(node.right_record_entry)))
      return true;
  }
  return false;
}

// The library maps the file that it opens, and the process would die if that were then cut short, as by cp.
Result<> open_copy(const std::filesystem::path& file, MMDB_s& database) {
  const std::ifstream original(file, std::ios::binary);
  const int memory = original ? memfd_create("ip database", MFD_CLOEXEC) : -1;
  if (memory < 0) return fail(Error{std::generic_category().message(errno)});
  const std::string copy = fmt::format("/proc/self/fd/{}", memory);
  std::ofstream(copy, std::ios::binary) << original.rdbuf();
  const int status = MMDB_open(copy.c_str(), MMDB_MODE_MMAP, &database);
  close(memory);
  return status == MMDB_SUCCESS ? Result<>() : fail(Error{MMDB_strerror(status)});
}

}  // namespace

Result<IpDatabase> IpDatabase::read(const std::filesystem::path& file, Field field) {
  return ReadAhead::read(fmt::format("field {} of {}", static_cast<int>(field), file.string()),
                         [&] { return read_from_disk(file, field); });
}

Result<IpDatabase> IpDatabase::read_from_disk(const std::filesystem::path& file, Field field) {
  constexpr std::uintmax_t kLargestFile = 1 << 30;
  std::error_code error;
  if (std::filesystem::file_size(file, error) > kLargestFile)
    return fail("{}: cannot be read: {}", file.string(), error ? error.message() : "it is over 1 GiB");
  MMDB_s opened{};
  if (const Result<> done = open_copy(file, opened); !done)
    return fail("{}: cannot be read as a MaxMind database: {}", file.string(), done.error().message);
  IpDatabase made;
  made.field_ = field;
  made.database_ = std::shared_ptr<MMDB_s>(new MMDB_s(opened), [](MMDB_s* database) {
    MMDB_close(database);
    delete database;
  });
  if (!any_record_has(*made.database_, field)) {
    const RecordPath path = path_of(field);
    return fail("{}: none of its records has {}", file.string(),
                fmt::join(path.begin(), std::ranges::find(path, nullptr), "."));
  }
  return made;
}

std::string_view IpDatabase::operator()(const IpAddress& address) const {
  const auto value =
      value_at(record_for(*database_, address), path_of(field_ == Field::kAsn ? Field::kIsp : field_));
  return value.type == MMDB_DATA_TYPE_UTF8_STRING ? std::string_view(value.utf8_string, value.data_size) : "";
}

std::uint32_t IpDatabase::asn_of(const IpAddress& address) const {
  return as_asn(value_at(record_for(*database_, address), path_of(Field::kAsn)));
}

std::optional<overload::Location> IpDatabase::location_of(const IpAddress& address) const {
  const MMDB_entry_data_s found = value_at(record_for(*database_, address), {"location"});
  if (found.type != MMDB_DATA_TYPE_MAP) return std::nullopt;
  const auto degrees = [&](const char* name) -> std::optional<double> {
    const auto value = value_at({database_.get(), found.offset}, {name});
    if (value.type == MMDB_DATA_TYPE_FLOAT && std::isfinite(value.float_value)) return value.float_value;
    if (value.type == MMDB_DATA_TYPE_DOUBLE && std::isfinite(value.double_value)) return value.double_value;
    return std::nullopt;
  };
  const auto latitude = degrees("latitude");
  const auto longitude = degrees("longitude");
  return latitude && longitude ? std::optional(overload::Location{*latitude, *longitude}) : std::nullopt;
}

Result<> read_routing_data(const Cluster& cluster, edge::Configuration& node) {
  const edge::Settings& settings = node.settings;
  node.addresses = {.networks = cluster.networks};
  const bool has_asns =
      std::ranges::any_of(cluster.sites, [](const auto& site) { return !site.second.asns.empty(); });
  if (has_asns && settings.asn_database.empty()) {
    return fail("{}: a site has `asns`, so {} needs an `asn_database`; set it under [edge] and [router]",
                cluster.file.string(), node.name);
  }
  if (!settings.asn_database.empty()) {
    const auto database = IpDatabase::read(cluster.resolve(settings.asn_database),
                                           has_asns ? IpDatabase::Field::kAsn : IpDatabase::Field::kIsp);
    if (!database) return fail(database.error());
    node.isp_of = *database;
    node.addresses.asn_of = std::bind_front(&IpDatabase::asn_of, *database);
  }
  if (settings.location_database.empty()) return {};
  return IpDatabase::read(cluster.resolve(settings.location_database), IpDatabase::Field::kLocation)
      .map([&](const IpDatabase& database) {
        node.addresses.location_of = std::bind_front(&IpDatabase::location_of, database);
      });
}

Result<> read_ip_databases(const Cluster& cluster, edge::Configuration& edge) {
  bool has_territories = !channel_defaults<edge::ChannelSettings>(cluster).countries.empty();
  for (const auto& [name, channel] : channel_settings<edge::ChannelSettings>(cluster))
    has_territories |= !channel.countries.empty();
  if (has_territories && edge.settings.country_database.empty()) {
    return fail("{}: a channel has `countries`, so {} needs a `country_database`; set it under [edge]",
                cluster.file.string(), edge.name);
  }
  if (!edge.settings.country_database.empty()) {
    const auto database =
        IpDatabase::read(cluster.resolve(edge.settings.country_database), IpDatabase::Field::kCountry);
    if (!database) return fail(database.error());
    edge.country_of = *database;
  }
  return read_routing_data(cluster, edge);
}

}  // namespace tidewave::config
