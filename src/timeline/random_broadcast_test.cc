// Random broadcasts, read as players read them.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <deque>
#include <set>

#include "base/text.h"
#include "manifest/attributes.h"
#include "timeline/broadcast_fixture.h"

namespace tidewave::timeline {
namespace {

template <class... Values>
auto one_of(Values... values) {
  return *rc::gen::element(values...);
}

bool one_in(int count) {
  return *rc::gen::resize(100, rc::gen::inRange(0, count)) == 0;
}

std::vector<Key> random_keys() {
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
    commit({one_in(2) ? Release{lately()} : Release{lately(), {{"north", lately()}}}});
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

void read_key(std::string_view attributes, Item& item) {
  if (attributes == "METHOD=NONE") return item.keys.clear();
  const std::size_t at = attributes.find("KEYFORMAT=");
  item.keys[std::string(at == std::string_view::npos ? "" : attributes.substr(at))] = attributes;
}

// None if the earlier copy is too old for this update.
std::optional<Copy> read(std::string_view text, const Copy& earlier = {}, Player player = Player::kShaka) {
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

std::map<std::string, std::string> keys_of(const std::vector<Key>& keys, TrackId source) {
  Item item;
  for (const Key& key : keys) {
    read_key(
        manifest::attributes_of(key) +
            (key.stored ? fmt::format(",URI=\"{}\"", ObjectName::of(source, {}, *key.stored).text()) : ""),
        item);
  }
  return item.keys;
}

RC_GTEST_PROP(MediaPlaylist, AnyDeltaMergedIntoAnyEarlierCopyGivesTheWholePlaylistInEveryPlayer, ()) {
  RandomBroadcast match({.live_window = 50s, .rewind_window = 0s, .retention = 0s});
  std::deque<Copy> copies;
  for (int step = 0; step < 150; ++step) {
    View view{2, match.state.site("north")};
    const PlaylistVersion was = playlist_version(match.event(), view).value_or(PlaylistVersion());
    match.step();
    view.site = match.state.site("north");
    if (playlist_version(match.event(), view) == was) continue;
    const Copy& whole = copies.emplace_front(read(match.playlist(view)).value_or(Copy()));
    for (const auto& [number, item] : whole.items) {
      const Slot& slot = listed_slot(match.event(), view, number);
      RC_ASSERT((!slot.decoding || item.keys == keys_of(slot.decoding->keys, slot.source)));
    }
    const std::string delta = match.playlist(view, true);
    for (const Player player : {Player::kExoPlayer, Player::kHlsJs, Player::kShaka}) {
      for (const Copy& earlier : copies) {
        const auto merged = read(delta, earlier, player);
        if (!merged) break;
        if (*merged != whole)
          RC_FAIL(fmt::format("player {} misreads\n{}for\n{}", static_cast<int>(player), delta,
                              match.playlist(view)));
      }
    }
  }
}

void expect_no_step_back(const State& earlier, const State& later, View view, std::string_view site) {
  const Event& before = earlier.channel("match")->newest();
  const Event& after = later.channel("match")->newest();
  View earlier_view = view;
  earlier_view.site = earlier.site(site);
  view.site = later.site(site);
  const PlaylistVersion was = *playlist_version(before, earlier_view);
  const PlaylistVersion is = *playlist_version(after, view);
  RC_ASSERT(is >= was);
  RC_ASSERT(first_listed(after, view) >= first_listed(before, earlier_view));
  if (is == was) RC_ASSERT(write_media_playlist(after, view) == write_media_playlist(before, earlier_view));
  const Copy earlier_copy = read(write_media_playlist(before, earlier_view)).value_or(Copy());
  for (const auto& [number, item] : read(write_media_playlist(after, view)).value_or(Copy()).items) {
    RC_ASSERT((number >= was.next || earlier_copy.items.at(number) == item));
    const ObjectName name = ObjectName::parse(item.lines.substr(item.lines.rfind('\n') + 1)).value();
    RC_ASSERT((locate(after, name) || gap_body(after, name)));
  }
}

void expect_no_step_back_ever(const Policy& policy) {
  RandomBroadcast match(policy);
  const View for_one_player =
      one_of(View{.track = 2, .keeps_its_init = true}, View{.track = 2, .skips_gaps = true});
  for (int step = 0; step < 200; ++step) {
    const State earlier = match.state;
    match.step();
    const State ended = match.attempt({EndEvent{}}).value();
    for (const View& view : {View{2}, View{.track = 2, .stops_at_gaps = true}, for_one_player}) {
      const std::string_view site = view.keeps_its_init ? "" : "north";
      expect_no_step_back(earlier, match.state, view, site);
      expect_no_step_back(match.state, ended, view, site);
    }
  }
  RC_ASSERT(State::from_snapshot(match.state.snapshot()).has_value());
}

RC_GTEST_PROP(MediaPlaylist, NeverGoesBackwardsAndListsOnlyWhatCanBeFetched, ()) {
  expect_no_step_back_ever({.live_window = 6s, .rewind_window = 0s, .retention = 0s});
}

RC_GTEST_PROP(MediaPlaylist, NeverGoesBackwardsThoughCeilingsReachBackToTheLastRelease, ()) {
  expect_no_step_back_ever({.live_window = 6s, .rewind_window = 0s, .retention = 0s, .awaits_release = true});
}

}  // namespace
}  // namespace tidewave::timeline
