// Which upload a playlist means, where several have the same name.
#include <gmock/gmock.h>

#include <regex>

#include "support/ingest_rig.h"
#include "support/known_issue.h"
#include "support/url_forms.h"

namespace tidewave::ingest {
namespace {

using testing::EndsWith;

class FileNames : public InBothForms {
 protected:
  void upload(const std::string& path, const std::string& content) { put(path, content, origin); }
  void pace() { wait(2s - world.elapsed() % 2s); }

  // Adds an entry to the playlist, and sends that.
  std::shared_ptr<Reply> start_list(const std::string& playlist, const std::string& path,
                                    bool breaks = false) {
    auto& all = entries_[playlist];
    all.emplace_back(path, breaks);
    const int next = static_cast<int>(all.size());
    const PackagerPlaylist text{.first = std::max(0, next - window),
                                .next = next,
                                .head = head,
                                .file = [&](int at) { return all[at].first; },
                                .tags =
                                    [&](int at) {
                                      return fmt::format("{}{}",
                                                         all[at].second ? "#EXT-X-DISCONTINUITY\n" : "",
                                                         at == gap ? "#EXT-X-GAP\n" : "");
                                    }};
    return is_lost ? nullptr : last_reply = start_put(playlist, text.text());
  }
  int list(const std::string& playlist, const std::string& path, bool breaks = false) {
    return await(start_list(playlist, path, breaks)).status;
  }

  // One entry at the pace of a broadcast. Gives what it should add to listed().
  std::string play(const std::string& path, const std::string& content, bool breaks = false,
                   bool uploads = true) {
    pace();
    if (uploads) upload(path, content);
    const int status = list("v.m3u8", path, breaks);
    EXPECT_EQ(status, 200) << channel << ": " << content;
    return (breaks ? " | " : " ") + content;
  }

  static void expect_breach(const http::Response& reply, int status, int clause) {
    EXPECT_EQ(reply.status, status);
    EXPECT_THAT(reply.body.view(), testing::HasSubstr(fmt::format("clause {}", clause)));
  }

  void begin_channel(std::string name, int size) {
    channel = std::move(name);
    window = size;
    entries_.clear();
  }

  int window = 3;
  int gap = -1;  // The entry that is marked as one.
  std::string head;
  std::shared_ptr<Reply> last_reply;  // To a playlist.
  OriginIndex origin = 0;             // For segments.
  bool is_lost = false;               // Playlists are.

 private:
  Table<std::vector<std::pair<std::string, bool>>> entries_;
};

TEST_P(FileNames, ALateSegmentIsNotAnotherRenditionsFromASubfolder) {
  for (window = 1; window <= 3; window += 2) {
    for (int number = 0; number < 4; ++number) {
      const std::string name = fmt::format("{}{}.ts", window, number);
      pace();
      upload("audio/" + name, "a" + name);
      EXPECT_EQ(list("audio.m3u8", "audio/" + name), 200);
      EXPECT_EQ(list("video.m3u8", name), 202);
      upload(name, name);
    }
  }
  EXPECT_EQ(listed(1), "10.ts 11.ts 12.ts 13.ts 30.ts 31.ts 32.ts 33.ts");
}

TEST_P(FileNames, ALateSegmentIsNotAnUnlistedOneFromASubfolder) {
  for (int number = 0; number < 4; ++number) {
    const std::string name = fmt::format("{}.ts", number);
    // An ad is sent ahead, and another rendition just before.
    if (number == 0) upload("ad/0.ts", "ad");
    wait(2100ms);
    if (number > 0) upload("other/" + name, "other");
    EXPECT_EQ(list("video.m3u8", name), 202);
    upload(name, name);
  }
  EXPECT_EQ(listed(0), "0.ts 1.ts 2.ts 3.ts");
}

TEST_P(FileNames, AFirstPlaylistWaitsForWhatShowsThatASubfolderIsAnothers) {
  pace();
  upload("audio/0.ts", "audio");
  const auto reply = start_list("video.m3u8", "0.ts");
  wait(200ms);
  list("audio.m3u8", "audio/0.ts");
  EXPECT_EQ(await(reply).status, 202);
  upload("0.ts", "video");
  EXPECT_EQ(listed(1), "video");
}

TEST_P(FileNames, BareNamesForFilesInASubfolderAreRefusedWithTheRemedy) {
  http::Response reply;
  for (int number = 0; number < 3; ++number) {
    pace();
    upload(fmt::format("media/{}.ts", number), std::to_string(number));
    reply = await(start_list("v.m3u8", fmt::format("{}.ts", number)));
  }
  expect_breach(reply, 412, 6);
  EXPECT_THAT(reply.body.view(), testing::HasSubstr("-hls_base_url"));
  EXPECT_FALSE(has_event());
}

TEST_P(FileNames, AnAdThatIsPlayedAgainIsListedWhole) {
  for (const int size : {1, 5, 30}) {
    for (const std::string again : {"kept", "uploaded"}) {
      begin_channel(fmt::format("{}{}", again, size), size);
      std::string expected;
      int number = 0;
      for (int round = 0; round < 3; ++round) {
        for (int at = 0; at < 3; ++at, ++number)
          expected += play(fmt::format("{}.ts", number), std::to_string(number), round > 0 && at == 0);
        const auto name = [](int at) { return fmt::format("ad{}.ts", at); };
        const bool uploads = again == "uploaded" || (again == "kept" && round == 0);
        for (int at = 0; at < 15; ++at) expected += play(name(at), name(at), at == 0, uploads);
      }
      EXPECT_EQ(" " + listed(0), expected) << channel;
    }
  }
}

TEST_P(FileNames, AnAdThatIsPlayedAgainOutlastsLostPlaylists) {
  for (int at = 0; at < 12; ++at) play(fmt::format("ad{}.ts", at), std::to_string(at));
  for (int at = 0; at < 12; ++at) {
    pace();
    is_lost = at >= 2 && at < 6;
    start_list("v.m3u8", fmt::format("ad{}.ts", at), at == 0);
  }
  wait(5s);
  EXPECT_THAT(listed(0), EndsWith("11 | 0 1 | 4 5 6 7 8 9 10 11"));
}

// One number is late or lost. A discontinuity may be before it, or at it. The playlists before it may be
// lost.
TEST_P(FileNames, ARingIsRefusedFromItsSecondTurnAndNeverListsTheLastTurnsSegment) {
  int count = 0;
  for (const char* extension : {"ts", "vtt"}) {
    for (const auto& [odd, breaks] :
         {std::pair{7, -1}, {5, -1}, {7, 6}, {5, 4}, {7, 7}, {5, 1}, {12, 12}, {7, 5}}) {
      for (const auto& [comes, size, lost] :
           {std::tuple{true, 3, 0}, {false, 3, 0}, {true, 1, 0}, {true, 3, 4}}) {
        begin_channel(std::to_string(count++), size);
        http::Response reply;
        for (int number = 0; number < 16; ++number) {
          const std::string name = fmt::format("{}.{}", number % 5, extension);
          is_lost = number >= 7 && number < 7 + lost;
          pace();
          if (number != odd) upload(name, std::to_string(number));
          const auto sent = start_list("v.m3u8", name, number == breaks);
          wait(100ms);
          if (number == odd && comes) upload(name, std::to_string(number));
          if (!is_lost) reply = sent->response;
        }
        wait(5s);
        expect_breach(reply, 409, 4);
        EXPECT_EQ(std::regex_replace(listed(0), std::regex(" \\|"), ""), "0 1 2 3 4") << channel;
      }
    }
  }
}

TEST_P(FileNames, ARingIsRefusedThoughItComesRoundToTheSameBytes) {
  for (int number = 0; number < 4; ++number) play(fmt::format("{}.ts", number), std::to_string(number));
  pace();
  upload("0.ts", "0");
  expect_breach(await(start_list("v.m3u8", "0.ts")), 409, 4);
  EXPECT_EQ(listed(0), "0 1 2 3");
}

TEST_P(FileNames, OneFileMayStandForAllEmptySubtitles) {
  std::string expected;
  for (int number = 0; number < 12; ++number) {
    expected += number < 2 || number > 7 ? play("empty.vtt", "empty", false, number == 0)
                                         : play(fmt::format("{}.vtt", number), std::to_string(number));
  }
  EXPECT_EQ(" " + listed(0), expected);
}

TEST_P(FileNames, ABaseUrlMayLeadIntoEachRenditionsFolder) {
  for (int number = 0; number < 6; ++number) {
    pace();
    const auto path = [&](std::string_view rendition) { return fmt::format("{}/{}.m4s", rendition, number); };
    for (const std::string rendition : {"lo", "hi"}) {
      if (number == 0) upload(fmt::format("inits/{}/init.mp4", rendition), "init of " + rendition);
      if (number != 3 || rendition == "lo") upload(path(rendition), rendition + std::to_string(number));
    }
    for (const std::string rendition : {"lo", "hi"}) {
      head = fmt::format("#EXT-X-MAP:URI=\"https://cdn.test/live/inits/{}/init.mp4\"\n", rendition);
      EXPECT_EQ(list(rendition + ".m3u8", "https://cdn.test/live/" + path(rendition)),
                number == 3 && rendition == "hi" ? 202 : 200);
    }
    if (number == 3) upload(path("hi"), "hi3");
  }
  EXPECT_EQ(listed(0), "lo0 lo1 lo2 lo3 lo4 lo5");
  EXPECT_EQ(listed(1), "hi0 hi1 hi2 hi3 hi4 hi5");
  EXPECT_THAT(media_playlist(1), testing::HasSubstr(Digest::of("init of hi").hex().substr(0, 16)));
}

TEST_P(FileNames, AnAdOnAnotherHostIsNotTheProgrammeOfTheSameName) {
  for (const std::string base : {"", "https://cdn.test/live/"}) {
    begin_channel(base.empty() ? "bare" : "based", 3);
    for (int number = 0; number < 12; ++number) {
      const bool is_ad = number == 5 || number == 6;
      const std::string name = fmt::format("{}.ts", is_ad ? number - 5 : number % 10);
      pace();
      if (!is_ad && number < 10) upload(name, std::to_string(number));
      const auto reply = start_list("v.m3u8", (is_ad ? "https://ads.test/spot/" : base) + name,
                                    number == 5 || number == 7 || number == 10);
      if (is_ad) {
        EXPECT_EQ(await(reply).status, 202);
      }
    }
    wait(3s);
    EXPECT_EQ(listed(0), "0 1 2 3 4 | 7 8 9 | 0 1");
  }
}

TEST_P(FileNames, InARingAnUploadWhosePlaylistsWereLostDoesNotTakeTheNextTurn) {
  for (const auto& [ring, size, lost] : {std::tuple{10, 3, 4}, {6, 3, 4}, {4, 1, 1}}) {
    begin_channel(fmt::format("ring{}", ring), size);
    for (int number = 0; number < 22; ++number) {
      const std::string name = fmt::format("{}.ts", number % ring);
      is_lost = number >= 7 && number < 7 + lost;
      pace();
      if (!is_lost || number == 7) upload(name, std::to_string(number));
      start_list("v.m3u8", name);
      wait(100ms);
    }
    EXPECT_EQ(listed(0), ring == 10 ? "0 1 2 3 4 5 6" : ring == 6 ? "0 1 2 3 4 5" : "0 1 2 3");
    expect_breach(await(last_reply), 409, 4);
  }
}

TEST_P(FileNames, InARingAnUploadThatCameTooLateDoesNotTakeTheNextTurn) {
  for (const int ring : {4, 6, 10}) {
    begin_channel(fmt::format("ring{}", ring), 3);
    const auto name = [&](int number) { return fmt::format("{}.ts", number % ring); };
    for (int number = 0; number < 20; ++number) {
      pace();
      if (number != 7) upload(name(number), std::to_string(number));
      start_list("v.m3u8", name(number));
      wait(1500ms);
      if (number == 9) upload(name(7), "7");
    }
    EXPECT_EQ(listed(0), ring == 10 ? "0 1 2 3 4 5 6 | 8 9" : ring == 6 ? "0 1 2 3 4 5" : "0 1 2 3");
    expect_breach(await(last_reply), 409, 4);
  }
}

TEST_P(FileNames, InARingAPlaylistThatOvertakesItsSegmentDoesNotGetAnUploadThatWasNeverListed) {
  window = 1;
  for (int number = 0; number < 8; ++number) {
    const std::string name = fmt::format("{}.ts", number % 4);
    is_lost = number == 2;
    pace();
    if (number != 6) upload(name, std::to_string(number));
    start_list("v.m3u8", name);
    wait(100ms);
    if (number == 6) upload(name, "6");
  }
  EXPECT_EQ(listed(0), "0 1 | 3");
  expect_breach(await(last_reply), 409, 4);
}

TEST_P(FileNames, TheFileForEmptySubtitlesIsRefusedOnceItIsReplaced) {
  for (int number = 0; number < 3; ++number) play("empty.vtt", "old", false, number == 0);
  pace();
  upload("empty.vtt", "new");
  expect_breach(await(start_list("v.m3u8", "empty.vtt", true)), 409, 4);
  EXPECT_EQ(listed(0), "old old old");
}

TEST_P(FileNames, AnAdThatWasJoinedInProgressMayBePlayedWhole) {
  std::string expected;
  for (int number = 0; number < 15; ++number) {
    const bool is_ad = (number >= 2 && number < 5) || (number >= 8 && number < 13);
    const std::string name = is_ad ? fmt::format("ad{}", number % 8) : std::to_string(number);
    expected += play(name + ".ts", name, std::set{2, 5, 8, 13}.contains(number), !is_ad || number < 10);
  }
  EXPECT_EQ(" " + listed(0), expected);
}

TEST_P(FileNames, AnAdMayComeAgainUnderAnotherOfThePackagersHosts) {
  std::string expected;
  for (int number = 0; number < 15; ++number) {
    const bool is_ad = number % 5 >= 3;
    const bool breaks = number > 0 && (number % 5 == 3 || number % 5 == 0);
    const std::string name = is_ad ? fmt::format("ad{}.ts", number % 5) : fmt::format("{}.ts", number);
    pace();
    if (!is_ad || number < 5) upload(name, name);
    EXPECT_EQ(list("v.m3u8", fmt::format("https://cdn{}.test/{}", number % 2, name), breaks), 200);
    expected += (breaks ? " | " : " ") + name;
  }
  EXPECT_EQ(" " + listed(0), expected);
}

TEST_P(FileNames, ALateSegmentMayBeTheFirstOfItsFolderUnderABaseUrl) {
  for (int number = 0; number < 8; ++number) {
    const std::string path = fmt::format("v/{}/{}.ts", number / 4, number);
    pace();
    if (number != 4) upload(path, std::to_string(number));
    EXPECT_EQ(list("v.m3u8", "https://cdn.test/live/" + path), number == 4 ? 202 : 200);
    if (number == 4) upload(path, "4");
  }
  EXPECT_EQ(listed(0), "0 1 2 3 4 5 6 7");
}

TEST_P(FileNames, ARingThatFirstClosesAtADiscontinuityIsNoReplayThoughItsPlaylistOvertakesItsSegment) {
  for (int number = 0; number < 5; ++number) play(fmt::format("{}.ts", number), std::to_string(number));
  pace();
  const auto reply = start_list("v.m3u8", "0.ts", true);
  wait(400ms);
  upload("0.ts", "5");
  expect_breach(await(reply), 409, 4);
  pace();
  expect_breach(await(start_list("v.m3u8", "1.ts")), 409, 4);
  wait(5s);
  EXPECT_EQ(listed(0), "0 1 2 3 4");
}

// The packager sends one request at a time.
TEST_P(FileNames, AnAdWaitsOnlyAtTheStartOfItsFirstReplayAndOnceForAllRenditions) {
  for (int number = 0; number < 15; ++number) {
    const bool is_ad = number % 5 >= 3;
    pace();
    const Duration began = world.elapsed();
    for (const char rendition : std::string("abcdef")) {
      const std::string name =
          fmt::format("{}{}{}.ts", rendition, is_ad ? "-ad" : "", is_ad ? number % 5 : number);
      if (!is_ad || number < 5) upload(name, name);
      EXPECT_EQ(list(fmt::format("{}.m3u8", rendition), name, number > 0 && number % 5 % 3 == 0), 200)
          << name;
    }
    if (number > 0) {
      EXPECT_LT(world.elapsed() - began, number == 8 ? 700ms : 200ms) << number;
    }
  }
  EXPECT_THAT(listed(5), EndsWith("| f-ad3.ts f-ad4.ts | f10.ts f11.ts f12.ts | f-ad3.ts f-ad4.ts"));
}

// A packager that plays its first segment again sends the same requests, up to the late upload.
TEST_P(FileNames, ARingMayFirstCloseAtADiscontinuityWithALateSegment) {
  for (int number = 0; number < 5; ++number) play(fmt::format("{}.ts", number), std::to_string(number));
  pace();
  list("v.m3u8", "0.ts", true);
  upload("0.ts", "5");
  EXPECT_KNOWN_ISSUE("replacement-never-came", listed(0), /*wanted=*/"0 1 2 3 4", /*today=*/"0 1 2 3 4 | 0");
}

// The first origin dies. Until then the packager sends to all three, or only to that.
TEST_P(FileNames, ARingIsNoCopyThatDiffersAndNoSecondEncoder) {
  for (const bool has_copies : {true, false}) {
    channel = has_copies ? "copies" : "moves";
    const auto name = [](int number) { return fmt::format("{}.ts", number % 8); };
    std::string expected;
    for (int number = 0; number < 24; ++number) {
      const PackagerPlaylist text{.first = std::max(0, number - 5), .next = number + 1, .file = name};
      std::vector<OriginIndex> origins{0, 1, 2};
      if (number >= 14) origins.erase(origins.begin());
      if (!has_copies) origins.resize(1);
      pace();
      for (const OriginIndex each : origins) put(name(number), std::to_string(number), each);
      for (const OriginIndex each : origins) {
        const http::Response reply = await(start_put("v.m3u8", text.text(), each));
        EXPECT_THAT(reply.body.view(), testing::HasSubstr(number < 8 ? "" : "clause 4"));
        EXPECT_EQ(reply.status, number < 8 ? 200 : 409) << channel << ' ' << number;
      }
      if (number < 8) expected += fmt::format(" {}", number);
    }
    EXPECT_EQ(" " + listed(0), expected) << channel;
  }
}

using NamedFiles = FileNames;

TEST_P(NamedFiles, MayBeUploadedAhead) {
  const auto name = [](int number) { return fmt::format("{}.ts", number); };
  const auto is_missing = [](int number) { return number == 5 || number == 30; };
  std::string expected;
  for (int number = -4; number < 60; ++number) {
    pace();
    if (!is_missing(number + 4)) upload(name(number + 4), std::to_string(number + 4));
    if (number < 0) continue;
    const bool lacks_one = is_missing(number) || is_missing(number - 1) || is_missing(number - 2);
    EXPECT_EQ(list("v.m3u8", name(number), number == 27), lacks_one ? 202 : 200) << number;
    if (!is_missing(number))
      expected += fmt::format("{} {}", number == 27 || is_missing(number - 1) ? " |" : "", number);
  }
  EXPECT_EQ(" " + listed(0), expected);
}

INSTANTIATE_TEST_SUITE_P(, NamedFiles, both_forms(), form_name);
INSTANTIATE_TEST_SUITE_P(, FileNames, both_forms(), form_name);

}  // namespace
}  // namespace tidewave::ingest
