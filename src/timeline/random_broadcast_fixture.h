// For tests: a random broadcast, and its playlists as players read them.
#pragma once

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "base/text.h"
#include "timeline/broadcast_fixture.h"

namespace tidewave::timeline {

template <class... Values>
auto one_of(Values... values) {
  return *rc::gen::element(values...);
}

inline bool one_in(int count) {
  return *rc::gen::resize(100, rc::gen::inRange(0, count)) == 0;
}

inline std::vector<Key> random_keys() {
  const Key widevine{.method = "SAMPLE-AES", .uri = "data:w", .format = "widevine"};
  const Key fairplay{.method = "SAMPLE-AES", .uri = "skd:f", .format = "fairplay"};
  using Keys = std::vector<Key>;
  return one_of(Keys{}, Keys{},
                Keys{{.stored = object_of("k", Format::kKey), .method = "AES-128", .iv = "01"}},
                Keys{{.stored = object_of("l", Format::kKey), .method = "AES-128", .iv = "02"}},
                Keys{widevine}, Keys{fairplay, widevine});
}

class RandomBroadcast : public Broadcast {
 public:
  explicit RandomBroadcast(Policy policy) : Broadcast(policy) {
    for (TrackId track = 0; track < 3; ++track) commit({segment(track, {})});
  }

  void step() {
    const auto track = one_of<TrackId, TrackId, TrackId>(0, 1, 2);
    clock += 3s;
    if (one_in(12)) return commit({SetCeiling{"north", one_of(0UL, 1UL, 2'000'000UL)}});
    if (event().policy.awaits_release && one_in(4)) return release();
    if (one_in(10)) return expire();
    if (one_in(30)) return commit({SetMaster{*event().master}});
    Placement placement = event().tracks[track]->newest().placement;
    placement.discontinuity_sequence += one_in(40) ? 1 : 0;
    placement.closing = one_in(20);
    AddStandIn missing{.track = track,
                       .number = event().tracks[track]->next,
                       .duration = 2s,
                       .declared = one_in(3),
                       .placement = placement};
    if (one_in(10)) return commit({missing});
    missing.source = (track + 1) % 3;
    if (one_in(10) && attempt({missing})) return commit({missing});
    commit({segment(track, placement)});
  }

 private:
  // Also one that was decided long ago.
  void release() {
    const auto lately = [&] { return state.position() - one_of(0UL, 1UL, 3UL, 7UL); };
    Release change{lately()};
    if (one_in(2)) change.held = {{"north", lately()}};
    if (!change.held.empty() && one_in(2)) change.channels = {{"match", lately(), {0}}};
    commit({change});
  }

  AddSegment segment(TrackId track, Placement placement) {
    AddSegment segment = next_segment(track, one_in(12) ? one_of(500ms, 6000ms) : 2s);
    segment.placement = placement;
    segment.object.format = container_;
    segment.object.signature = one_in(10) ? one_of(0, 1) : 2;
    segment.decoding = decoding_;
    if (one_in(3)) decoding_.keys = random_keys();
    if (one_in(30))
      decoding_ = {object_of(std::to_string(state.position()), Format::kInit), random_keys(), decoding_.keys};
    if (one_in(4)) {
      const std::string id(1, one_of('a', 'b', 'c'));
      segment.markers = {{fmt::format("#EXT-X-DATERANGE:ID=\"{}\",X-N={}", id, one_of(1, 2)),
                          *segment.date + one_of(0s, 10s, 60s), id}};
    }
    return segment;
  }

  Format container_ = one_of(Format::kTs, Format::kMp4);
  Decoding decoding_{object_of("a", Format::kInit)};
};

// All that a player knows of one segment.
struct Item {
  std::string lines;  // Its own, but keys, init segments, discontinuities and date ranges.
  std::uint64_t discontinuity = 0;
  std::map<std::string, std::string> keys;  // By KEYFORMAT.
  std::string init;
  std::map<std::string, std::string> init_keys;

  bool operator==(const Item&) const = default;
};

struct Copy {
  std::map<Number, Item> items;
  std::multiset<std::string> date_ranges;

  bool operator==(const Copy&) const = default;
};

// Each takes skipped segments from its earlier copy, and date ranges from the update alone. They differ in
// what holds after EXT-X-SKIP.
enum class Player : std::uint8_t {
  kExoPlayer,  // All that held for the last skipped segment (HlsPlaylistParser.parseMediaPlaylist).
  kHlsJs,      // Only its discontinuity number (mergeDetails).
  kShaka,      // Nothing (HlsParser.createSegments_).
};

inline void read_key(std::string_view attributes, Item& item) {
  if (attributes == "METHOD=NONE") return item.keys.clear();
  const std::size_t at = attributes.find("KEYFORMAT=");
  item.keys[std::string(at == std::string_view::npos ? "" : attributes.substr(at))] = attributes;
}

// None if the earlier copy is too old for this update.
inline std::optional<Copy> read(std::string_view text, const Copy& earlier = {},
                                Player player = Player::kShaka) {
  Copy copy;
  Item next;
  Number number = 0;
  while (!text.empty()) {
    std::string_view line = take_until(text, '\n');
    const auto count = [&] { return parse_number<Number>(line).value_or(0); };
    if (take_prefix(line, "#EXT-X-MEDIA-SEQUENCE:")) {
      number = count();
    } else if (take_prefix(line, "#EXT-X-DISCONTINUITY-SEQUENCE:")) {
      next = {.discontinuity = count()};
    } else if (take_prefix(line, "#EXT-X-SKIP:SKIPPED-SEGMENTS=")) {
      for (const Number end = number + count(); number < end; ++number) {
        if (!earlier.items.contains(number)) return std::nullopt;
        copy.items[number] = earlier.items.at(number);
      }
      if (player == Player::kExoPlayer) next = copy.items[number - 1];
      if (player == Player::kHlsJs) next.discontinuity = copy.items[number - 1].discontinuity;
      next.lines.clear();
    } else if (take_prefix(line, "#EXT-X-KEY:")) {
      read_key(line, next);
    } else if (take_prefix(line, "#EXT-X-MAP:")) {
      std::tie(next.init, next.init_keys) = std::tie(line, next.keys);
    } else if (line.starts_with("#EXT-X-DATERANGE")) {
      copy.date_ranges.emplace(line);
    } else if (line == "#EXT-X-DISCONTINUITY") {
      ++next.discontinuity;
    } else {
      next.lines.append("\n").append(line);
      if (line.starts_with('#')) continue;
      copy.items[number++] = next;
      next.lines.clear();
    }
  }
  return copy;
}

}  // namespace tidewave::timeline
