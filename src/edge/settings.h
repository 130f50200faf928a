// What an operator can set on an edge.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/fleet.h"
#include "base/result.h"
#include "base/settings.h"
#include "cache/store/disk_settings.h"
#include "cache/store/spare_memory.h"
#include "edge/cdn/cdn.h"
#include "overload/admission/vacancy.h"
#include "overload/routing/directory.h"
#include "overload/routing/locator.h"
#include "timeline/stored_settings.h"

namespace tidewave::edge {

inline constexpr Duration kLongestSession = 366 * 24h;

// Succeeds if `text` is empty, or a URL that a path can follow. The error names `setting`.
Result<> check_base_url(std::string_view setting, std::string_view text);

// In bit/s, from a number and one of kbit/s, Mbit/s and Gbit/s.
std::optional<double> parse_link_rate(std::string_view text);

struct Settings {
  std::int64_t loops = 0;
  // Caps an edge below what its processor and link carry. Off, as the edge measures those by itself. Set it
  // where a licence or a transit bill is the limit. See journal/admission.md.
  std::int64_t max_viewers = 0;
  // Lets an edge keep its reserve on a link without filling it first. Unless set it is the network card's
  // speed, so set it in a virtual machine, or where the uplink is narrower. See journal/overload-redesign.md.
  std::string link_rate;
  // With "direct" the edge sends its viewers' TCP itself, and a core admits about 1.5 times as many viewers.
  // Off, as it bypasses the host's firewall and has met no physical network card. Turn it on, one edge at a
  // time, where the processor is an edge's limit. See journal/default-transport.md.
  std::string transport = "kernel";
  // XDP drops acknowledgements more cheaply than the socket filter does, and the direct transport needs it.
  // "auto" takes no physical card yet, as some drivers drop the link when a program comes. Name the cards
  // once you have tried yours. See journal/xdp.md.
  std::string network_cards = "auto";
  ByteSize cache_memory{std::uint64_t{512} << 20};
  std::uint64_t spare_memory = cache::kUsualSpareMemory;  // No setting: it follows from the machine's memory.
  cache::DiskSettings disk;
  // Gives hls.js and Shaka Player one fixed place to go when this edge fails or drains. The gain was not
  // measured. Off, as masters otherwise list backups in other sites by themselves. Set it in a fleet of one
  // site that has no shared name or floating addresses. See journal/site-loss.md.
  std::string backup_url;
  // Shows who asked for what, at a line for each request. Neither gain nor cost was measured. Off, as that is
  // two lines for each viewer and segment, with the viewer's address. Turn it on to trace a player or an
  // account. See journal/access-tokens.md and journal/bugs/tokens-in-access-log.md.
  bool access_log = false;
  // Behind an HTTP proxy, tells viewers apart by their own addresses, and lets a crowd share one connection
  // to a router. The gain was not measured. Off, as any client can write X-Forwarded-For. Set it to your
  // proxies' networks alone. See journal/addresses-and-names.md and
  // journal/bugs/one-client-takes-routers-turns.md.
  std::string trusted_proxies;
  // Google's balancer keeps its idle connections for 600 s, and gives 502 if a request crosses their close.
  Duration proxy_idle_timeout = 620s;
  // Gives the viewers' own addresses behind a TCP balancer. The gain was not measured. Off, as a balancer
  // that sends no PROXY header would pass on a client's own. Set it for balancers that always send one. See
  // journal/addresses-and-names.md.
  std::string proxy_protocol_from;
  // Tells viewers' countries, for `countries` and blackouts. Off, as such a database is licensed apart. Set
  // it before an event whose rights end at a border. See journal/territories.md.
  std::string country_database;
  // Shows what viewers experience by ISP. Off for the same reason. Set it to tell one provider's trouble from
  // yours. See journal/viewer-experience.md.
  std::string asn_database;
  // Gives the numbers to bill by. Off, as it needs a disk and somebody to collect and rotate the file, and
  // holds accounts. Set it to bill by account, channel or ISP. See journal/session-log.md.
  std::string session_log;
  // Sends viewers whom no site lists to the nearest one. Off for the same reason. Set it on the routers of a
  // fleet that spans countries. See journal/routing-by-isp.md.
  std::string location_database;

  // The defaults for a machine or container with so many bytes.
  static Settings within(double memory) {
    const auto usual = static_cast<double>(Settings().cache_memory.bytes);
    return {.cache_memory = {static_cast<std::uint64_t>(std::min(usual, memory / 2))}};
  }

  // The checks beyond each setting's range.
  Result<> check() const;

  void describe(SettingVisitor& visit) {
    visit.number("max_viewers", max_viewers, {0, 100'000'000},
                 "The edge's capacity. Newcomers get 85% of it, and the rest is kept for viewers who fail "
                 "over. 0 leaves the limit to the edge's measured pressure alone.");
    visit.text(
        "link_rate", link_rate,
        "The speed of the link to the viewers, like \"10 Gbit/s\". Unless set, that of the machine's "
        "physical network cards. Without either, the edge finds the limit when viewers first fill it.");
    visit.text("transport", transport,
               "Who sends the viewers' TCP: \"kernel\", or \"direct\" for the edge itself, which costs less, "
               "needs privileges and bypasses the host's firewall. A change needs a restart.");
    visit.text(
        "network_cards", network_cards,
        "The cards by which viewers' packets arrive, like \"eth0, eth1\", or \"none\". The edge attaches its "
        "XDP program to them. Under the package's unit, \"auto\" is the physical cards with a driver on "
        "which it has been tried. "
        "A change needs a restart of the service.");
    visit.size("cache_memory", cache_memory, {std::uint64_t{1} << 20, std::uint64_t{1} << 40},
               "The most memory that cached segments take. Unless set, no more than half of the machine's or "
               "container's.");
    disk.describe(visit);
    visit.text("backup_url", backup_url,
               "Another edge or site as viewers reach it, like \"https://b.example.net\". Master playlists "
               "then list it as their only backup, and content steering moves players there during a drain.");
    visit.text("country_database", country_database,
               "A file in the MaxMind DB format that gives an address's country, such as GeoLite2 Country. "
               "A reload reads it again.");
    visit.text(
        "session_log", session_log,
        "A file to which the edge appends a line of JSON for each session and minute, with its account, "
        "ISP, device and bytes.");
    describe_ports(visit);
  }

  // Those that a router has too.
  void describe_ports(SettingVisitor& visit) {
    visit.number(
        "loops", loops, {0, 256},
        "Event loops, each on a thread of its own. 0 is one for each core. A change needs a restart.");
    visit.text(
        "asn_database", asn_database,
        "A file in the MaxMind DB format that gives an address's ISP and its AS number, such as GeoLite2 "
        "ASN. A reload reads it again.");
    visit.text("location_database", location_database,
               "The same for an address's latitude and longitude, such as GeoLite2 City.");
    visit.flag("access_log", access_log,
               "Logs each viewer's request, without its signature or query. A change needs a restart.");
    visit.text("trusted_proxies", trusted_proxies,
               "The networks of HTTP proxies whose `X-Forwarded-For` is believed, like \"10.0.0.0/24, "
               "fd00::/64\". A change needs a restart.");
    visit.duration(
        "proxy_idle_timeout", proxy_idle_timeout, {5s, 24h},
        "How long an idle connection from `trusted_proxies` stays open. Keep it above the proxy's own "
        "timeout. A change needs a restart.");
    visit.text("proxy_protocol_from", proxy_protocol_from,
               "The networks of balancers whose connections begin with a PROXY header, of version 1 or 2. "
               "A change needs a restart.");
  }
};

struct ChannelSettings {
  // Keeps the channel from all who have no access token. There is no figure to measure. Off, as it needs a
  // backend that hands tokens out. Turn it on for a paid channel. See journal/access-tokens.md and
  // journal/bugs/paid-channel-open.md.
  bool require_entry = false;
  Duration session_lifetime = 24h;
  Duration lease = 30min;
  // Fewer edges fetch the channel. The saving was not measured. Off, as viewers are then sent past nearer
  // sites. Set it for a channel with a small, scattered audience. See journal/routing-by-isp.md.
  std::int64_t max_sites = 0;
  // A stolen edge then holds no key that makes access tokens. There is no figure to measure. Off, as the
  // backend must sign with a key pair of its own. Set it for a paid channel whose edges stand in other
  // people's racks. See journal/access-tokens.md.
  std::string entry_public_keys;
  // Lets a backend change over to its key pair with no gap, which was not measured. Off, as any edge can make
  // access tokens while it is on. Turn it on only for that change. See journal/access-tokens.md.
  bool entry_shared_keys_too = false;
  // Admits tokens whose `aud` names this, and no others of the same key. There is no figure to measure. Off,
  // as only the backend knows the name. Set it if tokens have an `aud`, as when the key signs for other
  // services too. See journal/access-tokens.md.
  std::string entry_audience;
  // Lets the listed pages' players send cookies or other credentials. Off, as every reply's head is then
  // copied, where all otherwise share one. Neither gain nor cost was measured. Set it if a player sends
  // credentials. See journal/access-tokens.md.
  std::string web_origins;
  // Lets a backend revoke over HTTP. Off, as it needs a key to be made and handed out. Set it if the backend
  // limits streams or hunts pirates. See journal/revocation.md.
  std::string revoke_key_sha256;
  // Makes a session's URLs useless to whoever they are passed to. Off, as a viewer who changes network, or
  // between IPv4 and IPv6, must start again. Turn it on for a paid channel whose players do that by
  // themselves. See journal/revocation.md.
  std::string bind_session = "none";
  // Refuses viewers in all other countries. Off, as only the operator knows the rights, and edges need a
  // `country_database`. Set it for a channel whose rights end at a border. See journal/territories.md.
  std::vector<std::string> countries;
  // Keeps places for a channel whose viewers matter most. Off, as they stay empty while other channels'
  // newcomers are refused. Set it for a paid event beside free channels. See journal/queue.md.
  std::string reserve;
  std::string why_closed;  // Not a setting: what is wrong with the stored ones, if anything.

  Result<> check() const;
  bool operator==(const ChannelSettings&) const = default;
  // Zero if it has none.
  int reserve_percent() const;
  bool binds_sessions() const { return bind_session == "network"; }
  bool takes_shared_keys() const { return entry_public_keys.empty() || entry_shared_keys_too; }

  void describe(SettingVisitor& visit) {
    visit.flag("require_entry", require_entry,
               "Admits only viewers who bring an access token, as `tidewave entry` makes.");
    visit.text("entry_public_keys", entry_public_keys,
               "Up to 8 P-256 or Ed25519 public keys in PEM. Access tokens must then be signed with one of "
               "their private keys, and `secrets/entry.keys` does not count.");
    visit.flag("entry_shared_keys_too", entry_shared_keys_too,
               "Lets `secrets/entry.keys` count beside `entry_public_keys`, while a backend changes over.");
    visit.text("entry_audience", entry_audience,
               "What an access token's `aud` must name. Without it, a token may have no `aud`.");
    visit.text("web_origins", web_origins,
               "The origins of pages that may send cookies or other credentials, like "
               "\"https://www.example.net, https://tv.example.net\".");
    visit.text("revoke_key_sha256", revoke_key_sha256,
               "The SHA-256, in hex, of a key with which a backend can revoke sessions and do nothing else. "
               "While one key replaces another, give both, with a space between them.");
    visit.text("bind_session", bind_session,
               "With \"network\", a session works only in the IPv4 /24 or IPv6 /56 in which it began.");
    visit.texts("countries", countries,
                "The only countries in which it can be watched, like [\"PT\", \"ES\"]. \"ZZ\" stands for "
                "addresses that "
                "the edges' `country_database` does not know. Empty is everywhere.");
    visit.duration("session_lifetime", session_lifetime, {1s, kLongestSession},
                   "How long a session works after its master playlist was served.");
    visit.duration(
        "lease", lease, {10s, 24h},
        "How long an edge that gets no fresh timeline goes on serving segments, ended events and finished "
        "ranges. For that long it may also miss a `take-down` or a revocation. Unless set, it is 5 minutes "
        "with `require_entry`.");
    visit.text("reserve", reserve,
               "The share of every edge's places that other channels' newcomers may not take, like \"70%\".");
    visit.number("max_sites", max_sites, {0, 10'000},
                 "Redirects keep the channel's viewers to this many sites while those have room, so that "
                 "fewer edges fetch it. 0 is no limit.");
  }
};

// Public keys that admit nobody, but still prove the sessions that they began. With when each was retired,
// latest first.
using RetiredKeys = std::vector<std::pair<std::string, WallTime>>;

// In each list the first key signs, and all verify. There is at least one session key.
struct Keys {
  std::vector<std::string> session;
  std::vector<std::string> access;
  RetiredKeys retired_access;

  bool operator==(const Keys&) const = default;
};

// An order of names in which those that differ only in case are neighbours.
struct CaseVariantsTogether {
  using is_transparent = void;
  bool operator()(std::string_view a, std::string_view b) const;
};

// All that an edge or a router is configured with, apart from the fleet. A router has no site.
struct Configuration {
  std::string name;
  std::string site;
  Settings settings;
  Keys keys;
  ChannelSettings channel_defaults;
  using Channels = std::map<std::string, ChannelSettings, CaseVariantsTogether>;
  Channels channels;
  // Gives `channels` as they are with the settings that the origins store. Optional.
  std::function<Channels(const timeline::StoredSettings&)> channels_with;
  std::uint64_t stored_version = 0;    // Of those that `channels` has.
  bool expects_stored = false;         // The origins take settings over HTTP.
  bool expects_applied = false;        // The timeline may bring another cluster.toml, or other keys.
  std::uint64_t reloads = 0;           // Counted by the edge.
  bool leaves_entry_to_edges = false;  // As a router does until it has those.
  // Changes whenever the rules may have.
  std::uint64_t rules_version() const { return stored_version + reloads; }
  bool follows_stored() const { return expects_stored || stored_version != 0; }
  // Whether the timeline may bring other rules of any kind.
  bool follows_rules() const { return follows_stored() || expects_applied; }
  // From the two databases. Empty for an address that is not known.
  std::function<std::string_view(const IpAddress&)> country_of = [](const IpAddress&) { return ""; };
  std::function<std::string_view(const IpAddress&)> isp_of = country_of;
  overload::AddressData addresses;
  std::uint32_t asn_of(const IpAddress& address) const {
    return addresses.asn_of ? addresses.asn_of(address) : 0;
  }

  // For redirects: how this node is called, how many routers share the work, and where viewers can be sent.
  std::string host;
  std::uint16_t port = 0;
  std::uint16_t tls_port = 0;
  std::size_t routers = 0;
  std::shared_ptr<const overload::Directory> directory = std::make_shared<const overload::Directory>();
  Cdns cdns;

  // Stored settings can bring the reserves to more than 100%. They are then cut in proportion.
  std::vector<overload::Reserve> reserves() const;

  Configuration with(const timeline::StoredSettings& stored) const;

  // A channel with no settings is closed if its name has some in another case. They were probably meant for
  // it, and the defaults might admit everybody.
  const ChannelSettings& channel(std::string_view channel_name) const;
};

}  // namespace tidewave::edge
