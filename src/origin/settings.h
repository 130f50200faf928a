// What an operator can set about an origin.
#pragma once

#include "base/loops.h"
#include "base/settings.h"
#include "ingest/access/revocation_api.h"
#include "ingest/settings.h"
#include "timeline/page.h"

namespace tidewave::origin {

struct Settings {
  ingest::Settings ingest;
  ingest::RevocationRules revocation;  // From the channels' tables, so it is not described.
  ByteSize scrub_rate{std::uint64_t{512} << 20};
  ByteSize log_history{std::uint64_t{16} << 20};
  Duration release_within = kLongestHold;
  Duration set_aside_after = 10s;
  std::int64_t loops = 0;
  timeline::SealRule sealing;  // Not for operators.
  // Lets a backend change channels' settings over HTTP, with no file copied or reloaded. Off, as it needs a
  // key to be made and handed out. Set it where a scheduler makes channels. See journal/channel-api.md.
  std::string api_key_sha256;
  // Sets the channels of `ingest` and `revocation` as they are with the stored settings. Optional.
  std::function<void(const timeline::StoredSettings&, Settings&)> take_stored;

  // With a change of leader, it must fit into the 4 s from publication to listing.
  static constexpr Duration kLongestHold = 2s;

  // As the gateway needs them.
  ingest::Settings for_ingest() const {
    ingest::Settings all = ingest;
    all.defaults.awaits_release = release_within > 0s;
    for (auto& [name, channel] : all.channels) channel.awaits_release = all.defaults.awaits_release;
    return all;
  }

  Result<> check() const {
    const auto key = TokenCheck::from_hex(api_key_sha256);
    if (api_key_sha256.empty() || (key && !key->accepts("") && !key->accepts("\n"))) return {};
    return fail("`api_key_sha256` must be the SHA-256, in hex, of a key that is not empty");
  }

  void describe(SettingVisitor& visit) {
    ingest.describe(visit);
    describe_loops(visit, loops);
    visit.text("api_key_sha256", api_key_sha256,
               "The SHA-256, in hex, of the key for `/channels`, which reads and changes channels' settings. "
               "While one key replaces another, give both, with a space between them.");
    visit.size("scrub_rate", scrub_rate, {1 << 20, std::uint64_t{8} << 30},
               "The most that the scrub reads in a second. It checks every stored object once in 15 s, or "
               "as often as this allows.");
    visit.size(
        "log_history", log_history, {1 << 10, 1 << 30},
        "Log entries of the last five minutes kept in memory for an origin that falls behind. One that is "
        "further behind copies a snapshot. What another lacks is kept up to the size of a large journal, and "
        "up to 64 MiB while in contact. "
        "A change needs a restart.");
    visit.duration("release_within", release_within, {0s, kLongestHold},
                   "A site lists a segment once it has fetched it, or is about to, and at the "
                   "latest after this long. Until then a link that has just shrunk can still lower it. Zero: "
                   "new events do not wait, and such a link stalls viewers.");
    visit.duration(
        "set_aside_after", set_aside_after, {0s, 24h},
        "After this long without an origin, the other two set it aside, so that either of them can "
        "restart. Until they have taken it back, it cannot step in for one that fails. Zero: never.");
  }
};

}  // namespace tidewave::origin
