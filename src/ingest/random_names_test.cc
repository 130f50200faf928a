// Named runs that play an ad again under its names, at any origin, with late and lost uploads.
#include <gtest/gtest.h>

#include <sstream>

#include "support/dice.h"
#include "support/ingest_rig.h"
#include "support/seeds.h"

namespace tidewave::ingest {
namespace {

class NameUser {
 public:
  explicit NameUser(std::uint64_t seed) : dice_(seed, "names") {
    rig_.publisher.decides_twice = dice_.percent(20);
    plan();
    for (int number = 0; number < std::ssize(entries_); ++number) schedule(number);
    rig_.wait(made(static_cast<int>(entries_.size())) + 10s);
  }

  std::string habits() const {
    return fmt::format("{}, window {}, {} ahead, roams {}, copies {}", extension_, window_, ahead_, roams_,
                       copies_);
  }

  void judge() const {
    std::string expected;
    std::string listed;
    for (const Entry& entry : entries_) expected += entry.is_lost ? "" : entry.content + ' ';
    std::istringstream words(rig_.listed(0));
    for (std::string word; words >> word;) listed += word == "|" ? "" : word + ' ';
    EXPECT_EQ(listed, expected);
    for (const auto& [number, status] : statuses_) {
      const auto last = entries_.begin() + number + 1;
      const bool lacks_one =
          std::any_of(last - std::min(window_, number + 1), last, std::mem_fn(&Entry::is_lost));
      EXPECT_EQ(status / 100, 2) << number;
      EXPECT_FALSE(lacks_one && status == 200) << number;
    }
  }

 private:
  struct Entry {
    std::string name;
    std::string content;
    bool breaks = false;
    bool uploads = true;
    bool is_late = false;
    bool is_lost = false;
  };

  void plan() {
    const int ad = dice_.among({1, 4, 15});
    const bool uploads_again = ahead_ == 0 && dice_.percent(30);
    for (int number = 0, round = 0; entries_.size() < 110; ++round) {
      for (int at = 0, count = 2 + dice_.below(30); at < count; ++at, ++number) {
        Entry entry{fmt::format("{}.{}", number, extension_), std::to_string(number), round > 0 && at == 0};
        if (dice_.percent(8)) (dice_.percent(50) ? entry.is_late : entry.is_lost) = true;
        entries_.push_back(entry);
      }
      for (int at = 0; at < ad; ++at) {
        entries_.push_back({fmt::format("ad{}.{}", at, extension_), fmt::format("ad{}", at), at == 0,
                            round == 0 || uploads_again});
      }
    }
  }

  static Duration made(int number) { return 10s + number * 2s; }

  void send(Duration at, const std::string& path, const std::string& body, std::optional<int> number = {}) {
    const int chosen = roams_ ? dice_.below(kOrigins) : 0;
    for (const OriginIndex origin : kEveryOrigin) {
      if (!copies_ && origin != chosen) continue;
      rig_.world.schedule(at + origin * 5ms, [=, this] {
        const auto reply = replies_.emplace_back(rig_.start_put(path, body, origin, "@main.1"));
        if (number)
          reply->on_reply = [=, this](const http::Response& given) {
            statuses_.emplace_back(*number, given.status);
          };
      });
    }
  }

  void schedule(int number) {
    const Entry& entry = entries_[number];
    if (entry.uploads && !entry.is_lost) {
      send(entry.is_late ? made(number) + dice_.between(50ms, 900ms)
                         : made(number - ahead_) - dice_.between(30ms, 300ms),
           entry.name, entry.content);
    }
    const PackagerPlaylist playlist{
        .first = std::max(0, number + 1 - window_),
        .next = number + 1,
        .file = [&](int at) { return entries_[at].name; },
        .tags = [&](int at) { return entries_[at].breaks ? "#EXT-X-DISCONTINUITY\n" : ""; }};
    send(made(number), "v.m3u8", playlist.text(), number);
  }

  Dice dice_;
  const int window_ = dice_.among({2, 3, 5, 14});
  const int ahead_ = dice_.among({0, 0, 0, 1, 3});
  const bool roams_ = dice_.percent(40);
  const bool copies_ = dice_.percent(25);
  const std::string extension_ = dice_.among<std::string>({"ts", "ts", "vtt"});
  Rig rig_;
  std::vector<Entry> entries_;
  std::vector<std::shared_ptr<Rig::Reply>> replies_;
  std::vector<std::pair<int, int>> statuses_;  // Of playlists, by their last number.
};

TEST(RandomNames, EachEntryGetsItsOwnBytes) {
  for (const std::uint64_t seed : seeds(40)) {
    const NameUser packager(seed);
    SCOPED_TRACE(fmt::format("seed {}: {}", seed, packager.habits()));
    packager.judge();
  }
}

}  // namespace
}  // namespace tidewave::ingest
