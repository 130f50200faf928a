#include "timeline/restrictions.h"

#include <xxhash.h>

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <span>

#include "base/digest.h"
#include "base/text.h"
#include "timeline/names.h"

namespace tidewave::timeline {
namespace {

struct Revocation {
  boost::endian::little_uint64_t key;
  boost::endian::little_uint32_t expiry_seconds;

  Duration expiry() const { return std::chrono::seconds(expiry_seconds.value()); }
};
static_assert(sizeof(Revocation) == 12 && alignof(Revocation) == 1);

constexpr int kBucketBits = 10;
// Eleven standard deviations above the mean of a full list.
constexpr std::size_t kLargestBucket = (Restrictions::kMostRevocations >> kBucketBits) * 5 / 4;
// A change then copies about as much of these as its share of the next fold.
constexpr std::size_t kMostRecent = 64;

std::uint16_t bucket_of(RevocationKey key) {
  return static_cast<std::uint16_t>(key >> (64 - kBucketBits));
}

std::span<const Revocation> revocations_in(const Bytes& bucket) {
  return {reinterpret_cast<const Revocation*>(bucket.data()), bucket.size() / sizeof(Revocation)};
}

auto place_of_key(auto& revocations, RevocationKey key) {
  return std::ranges::lower_bound(revocations, key, {},
                                  [](const Revocation& one) { return one.key.value(); });
}

using Buckets = decltype(Restrictions::buckets);

std::span<const Revocation> revocations_in(const Buckets& buckets, std::uint16_t number) {
  const auto bucket = buckets.find(number);
  return bucket == buckets.end() ? std::span<const Revocation>() : revocations_in(bucket->second);
}

Bytes as_bucket(const std::vector<Revocation>& revocations) {
  return Bytes(std::string(reinterpret_cast<const char*>(revocations.data()),
                           revocations.size() * sizeof(Revocation)));
}

// Those that outlast `clock`.
std::vector<Revocation> whole_bucket(const Restrictions& restrictions, std::uint16_t number, Duration clock) {
  const auto key_of = [](const Revocation& one) { return one.key.value(); };
  std::vector<Revocation> all;
  std::ranges::set_union(revocations_in(restrictions.recent, number),
                         revocations_in(restrictions.buckets, number), std::back_inserter(all), {}, key_of,
                         key_of);
  std::erase_if(all, [&](const Revocation& one) { return one.expiry() <= clock; });
  return all;
}

void fold_bucket(Restrictions& restrictions, std::uint16_t number, Duration clock) {
  const std::vector<Revocation> all = whole_bucket(restrictions, number, clock);
  restrictions.recent.erase(number);
  if (all.empty()) {
    restrictions.buckets.erase(number);
  } else {
    restrictions.buckets[number] = as_bucket(all);
  }
}

// Zero if the key is not listed.
Duration expiry_of_key(const Restrictions& restrictions, RevocationKey key) {
  for (const Buckets* buckets : {&restrictions.recent, &restrictions.buckets}) {
    const std::span<const Revocation> revocations = revocations_in(*buckets, bucket_of(key));
    const auto found = place_of_key(revocations, key);
    if (found != revocations.end() && found->key == key) return found->expiry();
  }
  return 0s;
}

// The answer must not depend on when the bucket was folded, which differs from node to node.
bool has_room_for_key(const Restrictions& restrictions, RevocationKey key, Duration clock) {
  const std::uint16_t number = bucket_of(key);
  return revocations_in(restrictions.recent, number).size() +
                 revocations_in(restrictions.buckets, number).size() <
             kLargestBucket ||
         expiry_of_key(restrictions, key) > clock ||
         whole_bucket(restrictions, number, clock).size() < kLargestBucket;
}

Result<> set_expiry(Restrictions& restrictions, RevocationKey key, Duration expiry, Duration clock) {
  if (expiry > clock && !has_room_for_key(restrictions, key, clock))
    return fail("the list of revocations is full: it has over {}", Restrictions::kMostRevocations);
  const std::uint16_t number = bucket_of(key);
  const Revocation changed{
      key, static_cast<std::uint32_t>(std::chrono::ceil<std::chrono::seconds>(expiry).count())};
  std::vector<Revocation> recent;
  std::ranges::copy_if(revocations_in(restrictions.recent, number), std::back_inserter(recent),
                       [&](const Revocation& one) { return one.key != key; });
  recent.insert(place_of_key(recent, key), changed);
  restrictions.recent[number] = as_bucket(recent);
  restrictions.buckets.try_emplace(number);  // So `buckets` has every number in use.
  restrictions.last_expiry = std::max(restrictions.last_expiry, changed.expiry());
  if (recent.size() > kMostRecent) fold_bucket(restrictions, number, clock);
  return {};
}

// From a table in which "" stands for the channels that it does not name.
template <class Table>
auto own_or_usual(const Table& table, std::string_view channel) {
  auto found = table.find(channel);
  if (found == table.end()) found = table.find("");
  return found == table.end() ? typename Table::mapped_type() : found->second;
}

struct RestrictionEditor {
  Restrictions& restrictions;
  const std::string& channel;
  Duration clock;

  Result<> extend(RevocationKey key, Duration duration) const {
    if (expiry_of_key(restrictions, key) >= clock + duration) return {};
    return set_expiry(restrictions, key, clock + duration, clock);
  }

  void set_spans(const std::map<std::string, Duration>& wanted) const {
    auto spans = restrictions.session_spans;
    for (const auto& [name, span] : wanted) {
      spans[name] = {std::clamp<Duration>(span, 0s, Restrictions::kLongestRevocation),
                     clock + restrictions.session_span(name).longest_from(clock)};
    }
    std::erase_if(spans, [&, usual = spans[""].of_new](const auto& one) {
      return !one.first.empty() && one.second.of_new == usual && one.second.older_end <= clock;
    });
    restrictions.session_spans = std::move(spans);
  }

  Result<> operator()(const Revoke& change) const {
    if (!change.session_spans.empty()) set_spans(change.session_spans);
    for (const auto& [name, keys] : change.outlasting) {
      const Duration longest = restrictions.session_span(name).longest_from(clock);
      for (const RevocationKey key : keys) {
        if (auto set = extend(key, longest); !set) return set;
      }
    }
    for (const auto& [key, duration] : change.durations) {
      if (duration <= 0s || duration > Restrictions::kLongestRevocation)
        return fail("a revocation lasts from a second to a year");
      if (auto set = extend(key, duration); !set) return set;
    }
    return {};
  }

  Result<> operator()(const LiftRevocation& change) const {
    for (const RevocationKey key : change.keys) set_expiry(restrictions, key, 0s, clock);
    return {};
  }

  Result<> operator()(const SetLeases& change) const {
    auto leases = restrictions.leases;
    for (const auto& [name, length] : change.leases) {
      if (length < 0s || length > Restrictions::kLongestRevocation)
        return fail("a lease lasts a year at most");
      ChannelLease lease = restrictions.lease(name);
      if (length < lease.current) {
        lease.former = lease.longest_at(clock);
        lease.former_end = std::max(lease.former_end, clock + lease.current + ChannelLease::kTimeToSpread);
      }
      lease.current = length;
      leases[name] = lease;
    }
    std::erase_if(leases, [&, usual = leases[""].current](const auto& one) {
      return !one.first.empty() && one.second.current == usual && one.second.former_end <= clock;
    });
    restrictions.leases = std::move(leases);
    return {};
  }

  Result<> operator()(const SetBlackout& change) const {
    if (!is_channel_name(channel)) return fail("that is no channel's name");
    return check_countries(change.countries).map([&] {
      restrictions.blackouts[channel] = change.countries;
      if (change.countries.empty()) restrictions.blackouts.erase(channel);
    });
  }
};

}  // namespace

// Viewers may choose their accounts' names, so nobody must be able to aim at another's key.
RevocationKey subject_key(std::string_view channel, std::string_view subject) {
  return Digest::of(fmt::format("subject {} {}", channel, subject)).prefix();
}

// Needed for every request, and ids are random or checksums already.
RevocationKey session_key(std::string_view channel, std::uint64_t session_id) {
  return XXH64(channel.data(), channel.size(), session_id);
}

std::uint64_t session_id_of_sid(std::string_view sid) {
  return Digest::of(fmt::format("sid {}", sid)).prefix();
}

// session_key() can be inverted, so an id that a caller chooses goes in only through the checksum of its
// text.
std::vector<RevocationKey> session_keys(std::string_view channel, std::string_view name) {
  std::vector keys{session_key(channel, session_id_of_sid(name))};
  if (const auto id = parse_number<std::uint64_t>(name, 16); id && name.size() == 16) {
    if (const std::string usual = fmt::format("{:016x}", *id); usual != name)
      keys.push_back(session_key(channel, session_id_of_sid(usual)));
  }
  return keys;
}

Result<> check_countries(const std::vector<std::string>& countries) {
  constexpr std::size_t kAllCodes = std::size_t{26} * 26;
  if (countries.size() > kAllCodes) return fail("there may be {} countries at most", kAllCodes);
  for (const std::string& code : countries) {
    if (code.size() != 2 || !std::ranges::all_of(code, [](char c) { return c >= 'A' && c <= 'Z'; }))
      return fail(R"("{}" is not a country's code of two capital letters, like "PT")", code);
    if (code == "UK") return fail(R"(the United Kingdom's code is "GB")");
  }
  return {};
}

SessionSpan Restrictions::session_span(std::string_view channel) const {
  return own_or_usual(session_spans, channel);
}

ChannelLease Restrictions::lease(std::string_view channel) const {
  return own_or_usual(leases, channel);
}

bool Restrictions::is_revoked(RevocationKey key, Duration clock) const {
  return expiry_of_key(*this, key) > std::max<Duration>(clock, 0s);
}

std::size_t Restrictions::count_revocations(Duration clock) const {
  std::size_t count = 0;
  for (const auto& [number, bucket] : buckets) count += whole_bucket(*this, number, clock).size();
  return count;
}

Revoke Restrictions::revocations_left(Duration clock) const {
  Revoke left;
  for (const auto& [number, bucket] : buckets) {
    for (const Revocation& one : whole_bucket(*this, number, clock))
      left.durations[one.key] = std::min(one.expiry() - clock, kLongestRevocation);
  }
  return left;
}

Restrictions Restrictions::folded() const {
  Restrictions all = *this;
  for (const auto& [number, changes] : recent) fold_bucket(all, number, 0s);
  return all;
}

bool Restrictions::well_formed() const {
  return recent.empty() && std::ranges::all_of(buckets, [](const auto& each) {
           return each.second.size() % sizeof(Revocation) == 0;
         });
}

Result<> Restrictions::apply(const std::string& channel, const Restrict& change, Duration clock) {
  return std::visit(RestrictionEditor{*this, channel, clock}, change.what);
}

void drop_expired(std::shared_ptr<const Restrictions>& restrictions, Duration clock) {
  if (!restrictions->buckets.empty() && restrictions->last_expiry <= clock)
    restrictions = std::make_shared<Restrictions>(Restrictions{.blackouts = restrictions->blackouts,
                                                               .session_spans = restrictions->session_spans,
                                                               .leases = restrictions->leases});
}

}  // namespace tidewave::timeline
