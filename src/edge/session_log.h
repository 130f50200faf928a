// Sums up what each session is sent in each minute of the wall clock. node/session_log_file.h writes it out.
// Safe on any thread.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "edge/auth/session.h"
#include "edge/serve/request_options.h"
#include "edge/settings.h"

namespace tidewave::edge {

struct SessionRecord {
  std::chrono::sys_time<std::chrono::minutes> minute;
  SessionId session = 0;
  std::string channel;
  std::string account;  // These five are as of its first request in the minute.
  std::uint32_t asn = 0;
  std::string isp;
  std::string country;
  std::string_view device;
  std::uint64_t bytes = 0;
  std::uint32_t requests = 0;
  Duration media{};
  ClientData cmcd;  // The last of each value, but the shortest buffer and the highest bitrate.
  std::uint32_t stalls = 0;
};

// One line of the log, with its end.
std::string to_json_line(const SessionRecord& record, std::string_view edge, std::string_view site);

class SessionLog {
 public:
  // A minute stays open for this long after its end, as a reply of it may yet be cut short.
  static constexpr Duration kGrace = 10s;
  static constexpr std::size_t kMostInAMinute = 400'000;

  struct Reply {
    SessionId session = 0;
    std::string_view channel;
    std::string_view account;
    IpAddress client;
    const RequestOptions& options;
    std::size_t bytes = 0;
    Duration media{};
  };
  // Gives what names the record, which is never zero.
  std::uint64_t note(const Reply& reply, const Configuration& configuration, WallTime now);
  // So many bytes of a reply were never sent.
  void take_back(std::uint64_t receipt, std::size_t bytes);

  struct Finished {
    std::vector<SessionRecord> records;
    std::size_t left_out = 0;  // Replies that found a minute full.
  };
  // The minutes that are over, or that the clock has stepped back from. Without a time, all.
  Finished take(std::optional<WallTime> now);
  std::size_t count_records();
  // Visits copies of the records that have not been taken, so that no loop waits for `visit`.
  void for_each(const std::function<void(const SessionRecord&)>& visit);

 private:
  struct Minute {
    boost::unordered_flat_map<std::uint64_t, std::size_t> places;  // By receipt.
    Finished so_far;
  };
  // So that loops seldom wait for each other, and no table is slow to grow.
  struct alignas(64) Shard {
    std::mutex mutex;
    std::map<std::chrono::sys_time<std::chrono::minutes>, Minute> minutes;
  };

  Shard& shard_of(std::uint64_t receipt) { return shards_[(receipt >> 1) % shards_.size()]; }

  std::array<Shard, 64> shards_;
};

}  // namespace tidewave::edge
