// Forms of upload that common encoders use: each goes on air, or is refused with its cause.
#include <gmock/gmock.h>
#include <libdeflate.h>

#include "base/text.h"
#include "support/ingest_rig.h"

namespace tidewave::ingest {
namespace {

using testing::HasSubstr;

std::string gzipped(std::string_view plain) {
  libdeflate_compressor* compressor = libdeflate_alloc_compressor(1);
  std::string packed(libdeflate_gzip_compress_bound(compressor, plain.size()), '\0');
  packed.resize(
      libdeflate_gzip_compress(compressor, plain.data(), plain.size(), packed.data(), packed.size()));
  libdeflate_free_compressor(compressor);
  return packed;
}

class OrdinaryInput : public testing::Test, public Rig {
 protected:
  // The status and the body.
  std::string reply_to(std::string_view path, std::string body, std::vector<http::Header> headers = {}) {
    const std::string target = fmt::format("/ingest/match@main.1/{}", path);
    const http::Response reply =
        await(send(http::Method::kPut, target, std::move(body), 0, std::move(headers)));
    return fmt::format("{} {}", reply.status, reply.body.view());
  }

  std::string problems() const {
    NodeStatus status;
    gateways[0]->add_problems(status);
    std::string all;
    for (const Problem& problem : status.problems) all += problem.text + '\n';
    return all;
  }

  Encoder v{.rig = this, .label = "@main.1"};
  http::Header gzip{"Content-Encoding", "gzip"};
};

TEST_F(OrdinaryInput, AMasterWithNoVariantIsPassedOverAndNamed) {
  EXPECT_EQ(reply_to("master.m3u8", "\xEF\xBB\xBF#EXTM3U\r\n#EXT-X-VERSION:3\r\n\r\n"), "200 ");
  EXPECT_THAT(problems(), testing::ContainsRegex("master.m3u8.*no variant.*-b:v"));
  ASSERT_TRUE(broadcast({v}, 0, 10));
  EXPECT_THAT(master_playlist(), HasSubstr("\n0.m3u8"));
  EXPECT_THAT(reply_to("w.m3u8", "#EXTM3U\n#EXTINF:2,\nw0.ts\n"),
              HasSubstr("400 the playlist has no EXT-X-TARGET"));
  EXPECT_THAT(reply_to("w.m3u8", "# A comment\n"), HasSubstr("400 the playlist does not begin"));
}

TEST_F(OrdinaryInput, AFileMayBeNamedInTheQuery) {
  for (const char* name : {"upload?copy=0&file=v0.ts", "?file=v%31.ts&copy=0", "v2.ts?file=other.ts"})
    EXPECT_EQ(reply_to(name, name), "200 ");
  // ffmpeg lists the whole query, and YouTube's own examples only the name.
  EXPECT_EQ(reply_to("upload?copy=0&file=v.m3u8",
                     "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\nupload?copy=0&file=v0.ts\n"
                     "#EXTINF:2,\nv1.ts\n#EXTINF:2,\n?file=v2.ts\n"),
            "200 ");
  EXPECT_EQ(listed(0), "upload?copy=0&file=v0.ts ?file=v%31.ts&copy=0 v2.ts?file=other.ts");
}

TEST_F(OrdinaryInput, ANameInTheQueryOpensNoOtherChannel) {
  settings.channels["final"].ingest_key_sha256 = Digest::of("own key").hex();
  reconfigure();
  EXPECT_THAT(reply_to("upload?file=../final/v0.ts", "bytes"), testing::StartsWith("401"));
}

TEST_F(OrdinaryInput, APlaylistUnderAnotherKindOfNameIsRefused) {
  EXPECT_THAT(reply_to("upload?name=v.m3u8", v.playlist(0)), testing::ContainsRegex("^400 .*\\.m3u8"));
  EXPECT_THAT(problems(), HasSubstr("match/upload was refused: this is a playlist"));
}

TEST_F(OrdinaryInput, UploadsMayBeCompressed) {
  const std::string digest = fmt::format("sha-256=:{}:", to_base64(Digest::of(gzipped("v0")).view()));
  EXPECT_EQ(reply_to("v0.ts", gzipped("v0"), {gzip, {"Content-Digest", digest}}), "200 ");
  EXPECT_EQ(reply_to("v.m3u8", gzipped(v.playlist(0)), {{"Content-Encoding", "GZIP"}}), "200 ");
  EXPECT_EQ(listed(0), "v0");
  EXPECT_EQ(await(send(http::Method::kGet, "/ingest/match@main.1/v.m3u8", "")).body.view(), v.playlist(0));
}

TEST_F(OrdinaryInput, BadCompressionIsRefusedByName) {
  const std::string bomb = gzipped(std::string((8 << 20) + 1, '#'));
  EXPECT_THAT(reply_to("v.m3u8", bomb, {gzip}), testing::ContainsRegex("^413 .*8388608"));
  const std::string understated = bomb.substr(0, bomb.size() - 2) + std::string(2, '\0');
  const std::string cut = gzipped(v.playlist(0)).substr(0, 40);
  for (const std::string& body :
       {understated, cut, v.playlist(0), gzipped("a") + gzipped("b"), std::string("x")})
    EXPECT_THAT(reply_to("v.m3u8", body, {gzip}), testing::ContainsRegex("^400 .*gzip"));
  EXPECT_THAT(reply_to("v.m3u8", "x", {{"Content-Encoding", "br"}}), testing::ContainsRegex("^400 .*gzip"));
}

}  // namespace
}  // namespace tidewave::ingest
