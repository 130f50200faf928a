// No number of edges or viewers raises a segment's origin fetches.
#include <gmock/gmock.h>

#include <unordered_set>

#include "cache/gate.h"
#include "cache/tree.h"
#include "support/known_issue.h"
#include "timeline/page.h"

namespace tidewave::cache {
namespace {

using testing::Lt;
using testing::Optional;

// Segments that the shields have fetched, if they could, and no edge has.
std::vector<ObjectRef> publish_history(Tree& tree, timeline::Number count, std::size_t size) {
  for (Tree::EdgeNode& edge : tree.edges) edge.host.pause();
  tree.world.run_for(1s);  // Until their streams have lapsed, or they would find the first entries there.
  for (timeline::Number number = 0; number < count + ObjectRef::kLiveSegments; ++number) {
    tree.broadcast.publish(0, size);
    tree.world.run_for(100ms);
  }
  for (Tree::EdgeNode& edge : tree.edges) edge.host.resume();
  tree.world.run_for(5s);
  std::vector<ObjectRef> old;
  old.reserve(count);
  for (timeline::Number number = 0; number < count; ++number) old.push_back(tree.broadcast.ref(0, number));
  return old;
}

bool is_served(Tree& tree, Tree::EdgeNode& edge, const ObjectRef& ref, Duration limit) {
  const auto served = std::make_shared<bool>();
  edge.cache.get(ref, [served](const Result<VerifiedBody>& body, Lookup) { *served = body.has_value(); });
  return tree.world.run_until([&] { return *served; }, limit);
}

TEST(OriginBound, HoldsWhenOneShieldsPollsPassButNoSegmentReachesIt) {
  Tree tree(1, 3, 8);
  const auto is_lost = [](const http::Request& request) {
    return request.caller->name == "shield-0" && (OriginFill::parse(request) || ShieldFill::parse(request));
  };
  std::deque<Gate> gates;
  for (Parent& origin : tree.origins) gates.emplace_back(origin.host, origin, is_lost);
  for (Tree::ShieldNode& node : tree.shields) gates.emplace_back(node.host, node.shield.value(), is_lost);
  const std::vector<ObjectRef> old = publish_history(tree, 12, 1000);
  for (Tree::EdgeNode& edge : tree.edges) {
    for (const ObjectRef& ref : old) EXPECT_TRUE(is_served(tree, edge, ref, 1s));
    tree.world.run_for(6s);
  }
  for (const ObjectRef& ref : old) EXPECT_LE(tree.origin_fetches(ref), 4);
}

// As behind a link that loses large packets, shield-0 gets small segments and single bytes, but no large
// ones. One origin is slow too.
class ShieldThatLosesLargeReplies : public testing::Test {
 protected:
  ShieldThatLosesLargeReplies() {
    const auto loses = [this](const http::Request& request) { return is_lost(request); };
    for (Parent& origin : tree.origins) gates_.emplace_back(origin.host, origin, loses);
    for (Tree::ShieldNode& node : tree.shields) gates_.emplace_back(node.host, node.shield.value(), loses);
    tree.origins[0].read_time = 10s;
    large = publish_history(tree, 12, 100'000);
  }

  void publish_small_segments(Duration span) {
    for (; span > 0s; span -= 500ms) {
      small_.insert(tree.broadcast.publish(1, 100).digest());
      tree.world.run_for(500ms);
    }
  }

  void seal_large_segments() {
    const timeline::Event& event = *tree.broadcast.state().event(Broadcast::kChannel, Broadcast::kEvent);
    timeline::PageRef page{.tracks = {extent_of(*event.tracks[0], large.size())}};
    const std::string bytes = encode_page(make_page(event, page).value());
    page.object = {Digest::of(bytes), static_cast<std::uint32_t>(bytes.size()), timeline::Format::kPage,
                   0b011};
    tree.broadcast.bodies[page.object.digest] = Bytes(bytes);
    small_.insert(page.object.digest);
    tree.broadcast.commit({{std::string(Broadcast::kChannel), timeline::Seal{event.id, page}}});
  }

  Tree tree{1, 3, 8, 2};
  std::vector<ObjectRef> large;
  bool is_repaired = false;

 private:
  bool is_lost(const http::Request& request) const {
    if (is_repaired || request.caller->name != "shield-0") return false;
    if (const auto fill = OriginFill::parse(request)) return !small_.contains(fill->digest);
    const auto fill = ShieldFill::parse(request);
    return fill && fill->name.track == 0 && (!fill->options.range || fill->options.range->length > 1000);
  }

  std::deque<Gate> gates_;
  std::unordered_set<Digest> small_;
};

TEST_F(ShieldThatLosesLargeReplies, KeepsToItsFetchesForAsLongAsThatLasts) {
  for (Tree::EdgeNode& edge : tree.edges) {
    publish_small_segments(15s);
    for (const ObjectRef& ref : large) EXPECT_TRUE(is_served(tree, edge, ref, 1s));
  }
  for (const ObjectRef& ref : large) EXPECT_LE(tree.origin_fetches(ref), 4);
}

TEST_F(ShieldThatLosesLargeReplies, KeepsToThemOnceTheSegmentsAreSealed) {
  seal_large_segments();
  for (Tree::EdgeNode& edge : tree.edges) {
    publish_small_segments(15s);
    for (const ObjectRef& ref : large) EXPECT_TRUE(is_served(tree, edge, ref, 1s));
  }
  for (const ObjectRef& ref : large) EXPECT_LE(tree.origin_fetches(ref), 4);
}

TEST_F(ShieldThatLosesLargeReplies, KeepsToThemForAnEdgeThatReachesNoOtherAndServesItOnceRepaired) {
  for (const int other : {1, 2}) tree.world.cut_both_ways(tree.edges[0].host, tree.shields[other].host);
  for (const ObjectRef& ref : large) EXPECT_FALSE(is_served(tree, tree.edges[0], ref, 20s));
  is_repaired = true;
  for (const ObjectRef& ref : large) EXPECT_TRUE(is_served(tree, tree.edges[0], ref, 4s));
  for (const ObjectRef& ref : large) EXPECT_LE(tree.origin_fetches(ref), 4);
}

TEST_F(ShieldThatLosesLargeReplies, FetchesAgainOnceRepairedIfTheOtherKeeperHangs) {
  is_repaired = true;
  publish_small_segments(15s);
  tree.shields[1].host.pause();
  for (const ObjectRef& ref : large) EXPECT_TRUE(is_served(tree, tree.edges[0], ref, 4s));
}

TEST(OriginBound, ShieldsThatHaveSpentTheirFetchesTryAgainForAnEdgeWithNowhereElseToGo) {
  for (const int shields : {1, 2, 4}) {
    Tree tree(1, shields, 1);
    for (Parent& origin : tree.origins) origin.status = 503;
    const ObjectRef ref = publish_history(tree, 1, 1000).front();
    for (std::size_t rank = 0; rank + 1 < tree.shields.size(); ++rank)
      tree.world.cut_both_ways(tree.edges[0].host, tree.ranked(ref, rank).host);
    for (Parent& origin : tree.origins) origin.status = 200;
    EXPECT_TRUE(is_served(tree, tree.edges[0], ref, shields == 4 ? 8s : 4s)) << shields;
  }
}

// One shield is far from the origins, one origin fails its reads, and one edge has a lossy link.
TEST(OriginBound, HoldsWhenAnEdgeFindsItsLinksFull) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    Tree tree(seed, 4, 1, 6);
    std::vector<ObjectRef> refs;
    const auto round = [&] {
      for (timeline::TrackId track = 0; track < 6; ++track)
        refs.push_back(tree.broadcast.publish(track, 100'000));
      tree.world.run_for(2s);
    };
    round();
    for (Tree::ShieldNode& shield : tree.shields) tree.world.link(shield.host, tree.edges[0].host).loss = 0.3;
    for (Parent& origin : tree.origins) tree.world.link(origin.host, tree.shields[0].host).delay = 1400ms;
    tree.origins[0].status = 503;
    for (int i = 0; i < 20; ++i) round();
    for (const ObjectRef& ref : refs) EXPECT_LE(tree.origin_fetches(ref), 4) << "seed " << seed;
  }
}

// The live end alone fills every cache, and the window is many times their size.
class SmallCaches : public testing::Test {
 protected:
  static constexpr std::uint64_t kMemory = 1 << 20;

  SmallCaches() {
    for (Tree::ShieldNode& node : tree.shields)
      node.shield.value().reconfigure(tree.fleet, {.cache_memory = {kMemory}});
    for (Tree::EdgeNode& edge : tree.edges) edge.cache.reconfigure(tree.fleet, kMemory);
    for (int i = 0; i < 300; ++i) tree.serve_everywhere({tree.broadcast.publish(0, 30'000)}, 20ms);
  }

  // Viewers of every edge play the first `count` segments, one request after another.
  void rewind(timeline::Number count, Duration span) {
    const Duration until = tree.world.elapsed() + span;
    while (tree.world.elapsed() < until) {
      for (timeline::Number number = 0; number < count; ++number) {
        for (Tree::EdgeNode& edge : tree.edges)
          ASSERT_TRUE(is_served(tree, edge, tree.broadcast.ref(0, number), 1100ms));
      }
      tree.world.run_for(10ms);
    }
  }

  Tree tree{1, 2, 4};
};

TEST_F(SmallCaches, AHerdForAnOldSegmentCostsOneMoreFetch) {
  rewind(1, 5s);
  EXPECT_EQ(tree.origin_fetches(tree.broadcast.ref(0, 0)), 2);
}

TEST_F(SmallCaches, AKeeperFetchesWhatItHasEvictedAtMostOnceASecond) {
  rewind(40, 10s);
  for (timeline::Number number = 0; number < 40; ++number)
    EXPECT_LE(tree.origin_fetches(tree.broadcast.ref(0, number)), 1 + 11 * kKeepers);
}

TEST_F(SmallCaches, RewindsKeepToFourFetches) {
  rewind(40, 10s);
  EXPECT_KNOWN_ISSUE("small-shields", tree.origin_fetches(tree.broadcast.ref(0, 0)),
                     /*wanted=*/testing::Le(4), /*today=*/testing::Le(12));
}

TEST(OriginBound, IsOneWhenAHealthyOriginIsFarAway) {
  Tree tree(1, 2, 4);
  for (Parent& origin : tree.origins) {
    for (Tree::ShieldNode& shield : tree.shields) tree.world.link(origin.host, shield.host).delay = 350ms;
  }
  tree.world.run_for(5s);
  const ObjectRef ref = tree.broadcast.publish(0, 1000);
  ASSERT_TRUE(tree.serve_everywhere({ref}, 4s));
  EXPECT_EQ(tree.origin_fetches(ref), 1);
}

TEST(OriginBound, IsOneWhenAHealthyOriginIsSlowForOnce) {
  Tree tree(1, 2, 4);
  for (Parent& origin : tree.origins) origin.read_time = 400ms;
  const ObjectRef ref = tree.broadcast.publish(0, 1000);
  ASSERT_TRUE(tree.serve_everywhere({ref}, 4s));
  EXPECT_KNOWN_ISSUE("slow-counts-as-faulty", tree.origin_fetches(ref), /*wanted=*/1,
                     /*today=*/testing::Le(4));
}

TEST(OriginBound, IsOneWhenShieldsPauseForLessThanMakesThemFaulty) {
  constexpr timeline::TrackId kTracks = 48;
  std::ptrdiff_t fetched_twice = 0;
  for (std::uint64_t seed = 0; seed < 3; ++seed) {
    Tree tree(seed, 6, 2, kTracks);
    tree.world.run_for(2s);
    std::vector<ObjectRef> published;
    for (int step = 0; step < 600; ++step, tree.world.run_for(40ms)) {
      published.push_back(tree.broadcast.publish(step % kTracks, 1000 + seed));
      // Three at a time, for 240 ms of every 600.
      for (const int nth : {0, 1, 3}) {
        sim::Host& host = tree.shields[(step / 15 + nth) % 6].host;
        if (step % 15 == 0) host.pause();
        if (step % 15 == 6) host.resume();
      }
    }
    fetched_twice +=
        std::ranges::count_if(published, [&](const ObjectRef& ref) { return tree.origin_fetches(ref) > 1; });
  }
  EXPECT_KNOWN_ISSUE("pauses-pass-for-full-links", fetched_twice, /*wanted=*/0, /*today=*/testing::Le(20));
}

TEST(OriginBound, IsOneForASegmentOfOnePart) {
  Tree tree(1, 2, 1);
  tree.edges.front().has_viewers = false;
  const auto commit = [&](decltype(timeline::Change::what) what, Duration later = {}) {
    tree.broadcast.commit({{"in-parts", std::move(what)}}, later);
    tree.world.run_for(later);
  };
  const auto object_of = [&](timeline::Number number) {
    const Bytes bytes(fmt::format("segment {}", number));
    tree.broadcast.bodies[Digest::of(bytes.view())] = bytes;
    return timeline::Object{Digest::of(bytes.view()), static_cast<std::uint32_t>(bytes.size()), {}, 0b011};
  };
  commit(timeline::OpenEvent{{.part_target = 550ms}});
  commit(timeline::AddTrack{0, 0});
  commit(timeline::AddSegment{0, 0, object_of(0), 2s}, 2s);
  const timeline::Object only_part = object_of(1);
  commit(timeline::AddPart{0, 1, 0, {only_part, only_part.digest, 500ms, true}}, 500ms);
  commit(timeline::AddSegment{0, 1, only_part, 500ms}, 500ms);
  for (timeline::Number number = 2; number < 20; ++number)
    commit(timeline::AddSegment{0, number, object_of(number), 2s}, 2s);

  const timeline::State& state = tree.broadcast.state();
  const ObjectRef segment = ObjectRef::find(state, "in-parts", state.channel("in-parts")->newest().id,
                                            timeline::ObjectName::of(0, 1, only_part))
                                .value();
  EXPECT_TRUE(is_served(tree, tree.edges.front(), segment, 1s));
  EXPECT_EQ(tree.origin_fetches(segment), 1);
}

TEST(OriginBound, DoesNotGrowWhileALostRegionsOriginLacksTheNewestSegment) {
  Tree tree(1, 6, 3, 1, false, 3);
  tree.world.run_for(2s);
  for (Parent& origin : tree.origins) origin.corrupt = true;
  const ObjectRef ref = tree.broadcast.publish();
  tree.world.run_for(100ms);
  for (const auto& [inside, here] : tree.region_of) {
    for (const auto& [outside, there] : tree.region_of) {
      if (here == "region-0" && there != here)
        tree.world.cut_both_ways(*tree.world.find_host(inside), *tree.world.find_host(outside));
    }
  }
  tree.world.run_for(3s);
  const int at_first = tree.origins[0].fetches[ref.digest()];
  tree.world.run_for(15s);
  EXPECT_LE(tree.origins[0].fetches[ref.digest()], std::max(at_first, 4));

  for (Parent& origin : tree.origins) origin.corrupt = false;
  tree.world.heal();
  tree.world.run_for(2s);
  EXPECT_TRUE(is_served(tree, tree.edges.front(), ref, 4s));
}

TEST(Rewinds, TheDistanceBetweenRegionsDoesNotLimitTheirRate) {
  Tree tree(1, 6, 12, 1, false, 3);
  const std::vector<ObjectRef> old = publish_history(tree, 384, 1000);
  for (Tree::ShieldNode& shield : tree.shields) tree.restart(shield);
  tree.world.run_for(3s);
  const auto served = std::make_shared<std::size_t>();
  for (std::size_t nth = 0; nth < old.size(); ++nth) {
    tree.edges[nth % tree.edges.size()].cache.get(
        old[nth], [served](const Result<VerifiedBody>& body, Lookup) { *served += body ? 1 : 0; });
  }
  tree.world.run_for(1s);
  EXPECT_EQ(*served, old.size());
  // One when it was live, and one for the cold return of each keeper.
  for (const ObjectRef& ref : old) EXPECT_LE(tree.origin_fetches(ref), 3);
}

TEST(Rewinds, OneHungShieldDoesNotLimitTheirRate) {
  Tree tree(1, 2, 4);
  const std::vector<ObjectRef> old = publish_history(tree, 500, 1000);
  tree.restart(tree.shields[1]);
  tree.world.run_for(3s);
  tree.shields[0].host.pause();
  EXPECT_THAT(tree.serve_everywhere(old), Optional(Lt(2s)));
  for (const ObjectRef& ref : old) EXPECT_LE(tree.origin_fetches(ref), 2);
}

}  // namespace
}  // namespace tidewave::cache
