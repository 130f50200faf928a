#include "config/ip_database.h"

#include <maxminddb.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

#include "config/settings.h"

namespace tidewave::config {
namespace {

std::string_view field_of(MMDB_entry_s record, IpDatabase::Field field) {
  constexpr std::array<const char*, 3> kCountry{"country", "iso_code"};
  constexpr std::array<const char*, 3> kIsp{"autonomous_system_organization"};
  MMDB_entry_data_s value{};
  const int status =
      MMDB_aget_value(&record, &value, (field == IpDatabase::Field::kIsp ? kIsp : kCountry).data());
  if (status != MMDB_SUCCESS || !value.has_data || value.type != MMDB_DATA_TYPE_UTF8_STRING) return {};
  return {value.utf8_string, value.data_size};
}

bool any_record_has(const MMDB_s& database, IpDatabase::Field field) {
  for (std::uint32_t number = 0; number < database.metadata.node_count; ++number) {
    MMDB_search_node_s node{};
    if (MMDB_read_node(&database, number, &node) != MMDB_SUCCESS) return false;
    if ((node.left_record_type == MMDB_RECORD_TYPE_DATA &&
         !field_of(node.left_record_entry, field).empty()) ||
        (node.right_record_type == MMDB_RECORD_TYPE_DATA &&
         !field_of(node.right_record_entry, field).empty()))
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
    return fail("{}: none of its records has {}", file.string(),
                field == Field::kIsp ? "autonomous_system_organization" : "country.iso_code");
  }
  return made;
}

std::string_view IpDatabase::operator()(const IpAddress& address) const {
  sockaddr_in v4{.sin_family = AF_INET};
  sockaddr_in6 v6{.sin6_family = AF_INET6};
  std::memcpy(&v4.sin_addr, &address.bytes[IpNetwork::kBitsBeforeV4 / 8], sizeof v4.sin_addr);
  std::memcpy(&v6.sin6_addr, address.bytes.data(), sizeof v6.sin6_addr);
  int status = MMDB_SUCCESS;
  const MMDB_lookup_result_s found = MMDB_lookup_sockaddr(
      database_.get(), address.is_v4() ? reinterpret_cast<sockaddr*>(&v4) : reinterpret_cast<sockaddr*>(&v6),
      &status);
  return status == MMDB_SUCCESS && found.found_entry ? field_of(found.entry, field_) : std::string_view();
}

Result<> read_ip_databases(const Cluster& cluster, edge::Configuration& edge) {
  const auto read = [&](const std::string& file, IpDatabase::Field field, auto& lookup) -> Result<> {
    if (file.empty()) return {};
    return IpDatabase::read(cluster.resolve(file), field).map([&](const IpDatabase& database) {
      lookup = database;
    });
  };
  bool has_territories = !channel_defaults<edge::ChannelSettings>(cluster).countries.empty();
  for (const auto& [name, channel] : channel_settings<edge::ChannelSettings>(cluster))
    has_territories |= !channel.countries.empty();
  if (has_territories && edge.settings.country_database.empty()) {
    return fail("{}: a channel has `countries`, so {} needs a `country_database`; set it under [edge]",
                cluster.file.string(), edge.name);
  }
  return read(edge.settings.country_database, IpDatabase::Field::kCountry, edge.country_of).and_then([&] {
    return read(edge.settings.asn_database, IpDatabase::Field::kIsp, edge.isp_of);
  });
}

}  // namespace tidewave::config
