// Gives the audience's rules what the real library was given in random faults, and expects the same of them.
#include "audience/library/rules.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <cstdio>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <utility>

namespace tidewave::audience::library {
namespace {

// The recordings of player/test/record.mjs, which explains them.
nlohmann::json record_real_library() {
  // NOLINTNEXTLINE(cert-env33-c)
  FILE* pipe = popen("node '" TIDEWAVE_TEST_DATA "/../../player/test/record.mjs'", "r");
  if (pipe == nullptr) return nullptr;
  nlohmann::json recordings = nlohmann::json::parse(pipe, nullptr, false);
  return pclose(pipe) == 0 ? recordings : nullptr;
}

Duration time_of(const nlohmann::json& milliseconds) {
  return Duration(static_cast<std::int64_t>(1000 * milliseconds.get<double>()));
}

using Output = std::pair<std::int64_t, std::string>;

class Replay : public Fetcher {
 public:
  explicit Replay(const nlohmann::json& recording)
      : part_(time_of(recording.at("partMs"))),
        rules_(
            *this, 0, {1, 2}, [lot = recording.at("lot").get<double>()] { return lot; },
            time_of(recording.at("joinedAt"))) {}

  std::vector<Output> play(const nlohmann::json& inputs) {
    for (const nlohmann::json& input : inputs) {
      for (const Duration at = time_of(input.at(0)); (now_ = std::min(at, rules_.next_step())) < at;) {
        rules_.step(now_);
        take_answer();
      }
      rules_.step(now_);
      take_answer();
      if (!give(input)) break;
      take_answer();
    }
    std::ranges::sort(outputs_);
    return outputs_;
  }

 private:
  static std::string name_of(FetchId id) {
    return fmt::format("{} {}", id.is_ping ? "ping" : "try", id.number);
  }

  void fetch(FetchId id, std::size_t edge, std::string_view /*target*/, std::size_t from) override {
    open_[name_of(id)] = id;
    outputs_.emplace_back(now_.count(), fmt::format("{} to {} from {}", name_of(id), edge, from));
  }

  void abort(FetchId id) override {
    if (open_.erase(name_of(id)) > 0) outputs_.emplace_back(now_.count(), "abort " + name_of(id));
  }

  void take_answer() {
    const std::optional<Answer> answer = rules_.take_answer();
    if (!answer) return;
    outputs_.emplace_back(now_.count(),
                          fmt::format("answer {} of {}", answer->head.status, answer->body.size()));
    is_loading_ = false;
    if (is_playlist_ && answer->head.status == 200) rules_.note_playlist(now_, 2s, part_);
  }

  // False once the two have parted.
  bool give(const nlohmann::json& input) {
    const std::string what = input.at(1);
    if (what == "end") return false;
    const std::string subject = input.at(2);
    if (what == "load") {
      if (std::exchange(is_loading_, true)) return false;
      is_playlist_ = subject.find(".m3u8") != std::string::npos;
      rules_.load(now_, subject);
      return true;
    }
    if (!open_.contains(subject)) return false;
    const FetchId id = open_.at(subject);
    if (what == "head") {
      rules_.on_head(now_, id, {input.at(3), input.at(4), input.at(5), input.at(6), input.at(7)});
    } else if (what == "body") {
      const nlohmann::json& piece = input.at(3);
      rules_.on_body(
          now_, id,
          piece.is_string() ? piece.get<std::string>() : std::string(piece.get<std::size_t>(), 'x'));
    } else {
      open_.erase(subject);
      what == "complete" ? rules_.on_complete(now_, id) : rules_.on_failure(now_, id);
    }
    return true;
  }

  Duration part_;
  Rules rules_;
  Duration now_{};
  bool is_loading_ = false;
  bool is_playlist_ = false;
  std::map<std::string, FetchId> open_;
  std::vector<Output> outputs_;
};

TEST(LibraryRules, SendAbortAndAnswerJustWhenTheRealLibraryDoes) {
  const nlohmann::json recordings = record_real_library();
  ASSERT_TRUE(recordings.is_array());
  std::set<std::string> seen;
  for (const nlohmann::json& recording : recordings) {
    std::vector<Output> real;
    for (const nlohmann::json& output : recording.at("outputs")) {
      real.emplace_back(time_of(output.at(0)).count(), output.at(1));
      seen.insert(real.back().second);
    }
    std::ranges::sort(real);
    const std::vector<Output> ours = Replay(recording).play(recording.at("inputs"));
    const auto [theirs, our] = std::ranges::mismatch(real, ours);
    ASSERT_EQ(theirs == real.end() ? Output() : *theirs, our == ours.end() ? Output() : *our)
        << "in seed " << recording.at("seed");
  }
  EXPECT_THAT(seen,
              testing::IsSupersetOf({"try 1 to 0 from 0", "try 1 to 1 from 2000", "try 2 to 2 from 0",
                                     "try 0 to 3 from 0", "ping 2 to 2 from 0", "abort ping 0", "abort try 1",
                                     "answer 0 of 0", "answer 404 of 7", "answer 503 of 7"}));
}

}  // namespace
}  // namespace tidewave::audience::library
