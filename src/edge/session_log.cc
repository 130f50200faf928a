#include "edge/session_log.h"

#include <fmt/chrono.h>
#include <xxhash.h>

#include <algorithm>
#include <iterator>
#include <nlohmann/json.hpp>

#include "edge/serve/player.h"

namespace tidewave::edge {
namespace {

void add_client_data(SessionRecord& record, const ClientData& told) {
  ClientData& kept = record.cmcd;
  kept.present = true;
  record.stalls += told.starved ? 1 : 0;
  if (told.buffer_ms) kept.buffer_ms = std::min(*told.buffer_ms, kept.buffer_ms.value_or(*told.buffer_ms));
  // Separate sound would otherwise stand for the picture half of the time.
  kept.bitrate_kbps = std::max(kept.bitrate_kbps, told.bitrate_kbps);
  if (told.throughput_kbps) kept.throughput_kbps = told.throughput_kbps;
  if (!told.session_id.empty()) kept.session_id = told.session_id;
  if (!told.content_id.empty()) kept.content_id = told.content_id;
}

}  // namespace

std::string to_json_line(const SessionRecord& record, std::string_view edge, std::string_view site) {
  using Json = nlohmann::ordered_json;
  const auto text = [](std::string_view value) { return value.empty() ? Json() : Json(value); };
  const auto number = [](std::optional<std::uint32_t> value) { return value ? Json(*value) : Json(); };
  Json cmcd;
  if (const ClientData& told = record.cmcd; told.present) {
    cmcd = {{"sid", text(told.session_id)},    {"cid", text(told.content_id)},
            {"br", number(told.bitrate_kbps)}, {"mtp", number(told.throughput_kbps)},
            {"bl", number(told.buffer_ms)},    {"bs", record.stalls}};
  }
  const Json line{{"minute", fmt::format("{:%FT%T}Z", fmt::gmtime(record.minute.time_since_epoch() / 1s))},
                  {"session", fmt::format("{:016x}", record.session)},
                  {"account", text(record.account)},
                  {"channel", record.channel},
                  {"site", site},
                  {"edge", edge},
                  {"asn", record.asn == 0 ? Json() : Json(record.asn)},
                  {"isp", text(record.isp)},
                  {"country", text(record.country)},
                  {"device", record.device},
                  {"bytes", record.bytes},
                  {"requests", record.requests},
                  {"media_ms", record.media / 1ms},
                  {"cmcd", std::move(cmcd)}};
  return line.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

std::uint64_t SessionLog::note(const Reply& reply, const Configuration& configuration, WallTime now) {
  const auto minute = std::chrono::floor<std::chrono::minutes>(now);
  // A backend chooses `sid`, and so may give two channels or accounts one session id.
  std::uint64_t receipt = XXH64(&reply.session, sizeof reply.session, minute.time_since_epoch().count());
  for (const std::string_view name : {reply.channel, reply.account})
    receipt = XXH64(name.data(), name.size(), receipt) | 1;

  Shard& shard = shard_of(receipt);
  const std::lock_guard lock(shard.mutex);
  auto& [places, so_far] = shard.minutes[minute];
  auto place = places.find(receipt);
  if (place == places.end()) {
    if (places.size() >= kMostInAMinute / shards_.size()) {
      ++so_far.left_out;
      return receipt;
    }
    place = places.emplace(receipt, so_far.records.size()).first;
    so_far.records.push_back({.minute = minute,
                              .session = reply.session,
                              .channel = std::string(reply.channel),
                              .account = std::string(reply.account),
                              .asn = configuration.asn_of(reply.client),
                              .isp = std::string(configuration.isp_of(reply.client)),
                              .country = std::string(configuration.country_of(reply.client)),
                              .device = device_of(reply.options.user_agent)});
  }
  SessionRecord& record = so_far.records[place->second];
  record.bytes += reply.bytes;
  ++record.requests;
  record.media += reply.media;
  if (reply.options.client.present) add_client_data(record, reply.options.client);
  return receipt;
}

void SessionLog::take_back(std::uint64_t receipt, std::size_t bytes) {
  Shard& shard = shard_of(receipt);
  const std::lock_guard lock(shard.mutex);
  for (auto& [time, minute] : shard.minutes) {
    const auto place = minute.places.find(receipt);
    if (place == minute.places.end()) continue;
    std::uint64_t& counted = minute.so_far.records[place->second].bytes;
    counted -= std::min<std::uint64_t>(counted, bytes);
  }
}

SessionLog::Finished SessionLog::take(std::optional<WallTime> now) {
  std::vector<Minute> over;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    for (auto each = shard.minutes.begin(); each != shard.minutes.end();) {
      if (now && *now > each->first - kGrace && *now < each->first + 1min + kGrace) {
        ++each;
      } else {
        over.push_back(std::move(shard.minutes.extract(each++).mapped()));
      }
    }
  }
  Finished all;
  for (Minute& minute : over) {
    std::ranges::move(minute.so_far.records, std::back_inserter(all.records));
    all.left_out += minute.so_far.left_out;
  }
  return all;
}

std::size_t SessionLog::count_records() {
  std::size_t count = 0;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    for (const auto& [time, minute] : shard.minutes) count += minute.places.size();
  }
  return count;
}

void SessionLog::for_each(const std::function<void(const SessionRecord&)>& visit) {
  for (Shard& shard : shards_) {
    std::vector<SessionRecord> records;
    {
      const std::lock_guard lock(shard.mutex);
      for (const auto& [time, minute] : shard.minutes)
        std::ranges::copy(minute.so_far.records, std::back_inserter(records));
    }
    std::ranges::for_each(records, visit);
  }
}

}  // namespace tidewave::edge
