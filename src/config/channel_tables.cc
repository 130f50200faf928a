#include "config/channel_tables.h"

#include "edge/settings.h"
#include "ingest/settings.h"

namespace tidewave::config {
namespace {

constexpr std::string_view kRequireEntry = "require_entry";

struct Unguarded {
  std::string_view key;
  std::string message;
};

std::optional<Unguarded> find_unguarded(const Values& own, bool is_meant) {
  for (const std::string_view key : {"entry_public_keys", "entry_audience", "entry_shared_keys_too"}) {
    if (is_meant || !own.contains(key) || own.contains(kRequireEntry)) continue;
    return Unguarded{key,
                     fmt::format("with `{}` alone everybody is admitted; add `require_entry = true` to this "
                                 "table, or `require_entry = false` if that is meant",
                                 key)};
  }
  // What sha256sum makes of an unset variable, after printf or echo.
  const auto keys = TokenCheck::from_hex(overridden(ingest::ChannelSettings{}, own).ingest_key_sha256);
  if (keys && (keys->accepts("") || keys->accepts("\n"))) {
    return Unguarded{"ingest_key_sha256",
                     "`ingest_key_sha256` has the checksum of an empty key, with which anybody could upload; "
                     "`openssl rand -hex 32` makes a key"};
  }
  return std::nullopt;
}

void check_table(TableReader& table, const Values& own, bool is_meant) {
  if (const auto found = find_unguarded(own, is_meant)) table.reject(found->key, found->message);
}

}  // namespace

Result<> check_is_guarded(const Values& own, bool is_meant) {
  const auto found = find_unguarded(own, is_meant);
  return found ? fail(Error{found->message}) : Result<>();
}

void check_channels_are_guarded(TableReader& channels, const Cluster& cluster) {
  const auto defaults = channel_defaults<edge::ChannelSettings>(cluster);
  if (!defaults.reserve.empty())
    channels.reject("reserve", "`reserve` is for one channel: put it in a table like [channels.final]");
  int reserved = 0;
  bool any_is_paid = defaults.require_entry;
  for (const auto& [name, values] : cluster.channels) {
    const bool is_paid = overridden(defaults, values).require_entry;
    any_is_paid |= is_paid;
    TableReader table = channels.table(name);
    check_table(table, values, is_paid);
    reserved += overridden(edge::ChannelSettings(), values).reserve_percent();
    if (reserved > 100 && values.contains("reserve"))
      table.reject("reserve",
                   fmt::format("with this `reserve` the channels hold {}% of the places; keep them to 100%",
                               reserved));
  }
  check_table(channels, cluster.channel_defaults, any_is_paid);
}

}  // namespace tidewave::config
