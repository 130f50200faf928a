// Who may not watch: revoked sessions and accounts, and countries that are blacked out. They are part of the
// timeline, so every edge learns them as it learns of segments, and a restarted one before it serves any.
#pragma once

#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/tags.h"
#include "base/time.h"

namespace tidewave::timeline {

// A checksum of a channel and a name, so that no account's name is stored or sent to edges.
using RevocationKey = std::uint64_t;

RevocationKey subject_key(std::string_view channel, std::string_view subject);
RevocationKey session_key(std::string_view channel, std::uint64_t session_id);
// The id of the one session that access tokens with this "sid" start.
std::uint64_t session_id_of_sid(std::string_view sid);
// `name` is a "sid", or a session's id in 16 hex digits. If it could be either, there is a key for each.
std::vector<RevocationKey> session_keys(std::string_view channel, std::string_view name);

// Two capital letters, as in ISO 3166-1.
Result<> check_countries(const std::vector<std::string>& countries);

// Never shortens a revocation.
struct Revoke {
  std::map<RevocationKey, Duration> durations;
  // By channel, those of the keys that must also outlast every session which it may still have.
  std::map<std::string, std::vector<RevocationKey>> outlasting;
  // By channel, for how long sessions can last from now on. "" stands for the channels that are not named.
  std::map<std::string, Duration> session_spans;

  TIDEWAVE_TAGS(Revoke, (1, durations), (2, outlasting), (3, session_spans));
  static constexpr codec::Tag kAlternativeTag = 1;
};

struct LiftRevocation {
  std::vector<RevocationKey> keys;

  TIDEWAVE_TAGS(LiftRevocation, (1, keys));
  static constexpr codec::Tag kAlternativeTag = 2;
};

// Replaces the countries in which the change's channel is blacked out.
struct SetBlackout {
  std::vector<std::string> countries;

  TIDEWAVE_TAGS(SetBlackout, (1, countries));
  static constexpr codec::Tag kAlternativeTag = 3;
};

// Notes each channel's `lease` from now on. "" stands for the channels that are not named.
struct SetLeases {
  std::map<std::string, Duration> leases;

  TIDEWAVE_TAGS(SetLeases, (1, leases));
  static constexpr codec::Tag kAlternativeTag = 4;
};

struct Restrict {
  std::variant<Revoke, LiftRevocation, SetBlackout, SetLeases> what;

  TIDEWAVE_TAGS(Restrict, (1, what));
  static constexpr codec::Tag kAlternativeTag = 20;
};

// For how long a channel's sessions can last. A lower `session_lifetime` only suspends the older ones.
struct SessionSpan {
  Duration of_new{};
  Duration older_end{};  // By the stream clock.

  Duration longest_from(Duration clock) const { return std::max(of_new, older_end - clock); }

  TIDEWAVE_TAGS(SessionSpan, (1, of_new), (2, older_end));
};

// For how long an edge may miss a restriction. One that is cut off keeps the `lease` that it last heard of.
struct ChannelLease {
  // Edges take a new lease a little later than the origins.
  static constexpr Duration kTimeToSpread = 1min;

  Duration current{};
  Duration former{};      // The longest of the earlier ones that may still be running,
  Duration former_end{};  // and when they will all have run out, by the stream clock.

  Duration longest_at(Duration clock) const {
    return clock < former_end ? std::max(current, former) : current;
  }

  TIDEWAVE_TAGS(ChannelLease, (1, current), (2, former), (3, former_end));
};

// Each `clock` is the stream clock.
struct Restrictions {
  // There is room for at least this many at once, at 12 bytes each on every node.
  static constexpr std::size_t kMostRevocations = 2'000'000;
  static constexpr Duration kLongestRevocation = 367 * 24h;

  // By the top bits of their keys. Each is an array sorted by key.
  boost::container::flat_map<std::uint16_t, Bytes> buckets;
  Duration last_expiry{};
  std::map<std::string, std::vector<std::string>, std::less<>> blackouts;  // By channel.
  std::map<std::string, SessionSpan, std::less<>> session_spans;  // Likewise. "" stands for all others.
  std::map<std::string, ChannelLease, std::less<>> leases;        // Likewise.
  // Each bucket's latest changes, which override it. An entry of many names changes nearly every bucket, and
  // nodes keep dozens of states, so a change copies only these. None is stored: see folded().
  boost::container::flat_map<std::uint16_t, Bytes> recent;

  // The same revocations, with none in `recent`.
  Restrictions folded() const;
  SessionSpan session_span(std::string_view channel) const;
  ChannelLease lease(std::string_view channel) const;
  bool is_revoked(RevocationKey key, Duration clock) const;
  // Reads them all.
  std::size_t count_revocations(Duration clock) const;
  // All of them, each for the time that it has left.
  Revoke revocations_left(Duration clock) const;
  bool well_formed() const;

  // After a failure this value must be dropped.
  Result<> apply(const std::string& channel, const Restrict& change, Duration clock);

  TIDEWAVE_TAGS(Restrictions, (1, buckets), (2, last_expiry), (3, blackouts), (4, session_spans), (5, leases),
                (15, recent));
};

// Frees the revocations once all have expired. Until then a bucket sheds its own whenever it is folded.
void drop_expired(std::shared_ptr<const Restrictions>& restrictions, Duration clock);

}  // namespace tidewave::timeline
