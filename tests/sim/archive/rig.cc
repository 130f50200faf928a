#include "sim/archive/rig.h"

#include <fmt/chrono.h>

#include "base/text.h"
#include "support/packager_playlist.h"

namespace tidewave::sim {

void ArchiveRig::start() {
  for (const std::string& node : tree.nodes()) tree.start(node);
  world.run_for(3s);
}

void ArchiveRig::restart(const std::string& node) {
  tree.kill(node);
  tree.start(node);
  world.run_for(3s);
}

void ArchiveRig::restart_packager(int segments_later) {
  ++run_;
  first_of_run_ = next_ += segments_later;
}

std::string ArchiveRig::content(int rendition, int number) const {
  return fmt::format("{:.<{}}", fmt::format("{}/{}", rendition, number), segment_size);
}

std::string ArchiveRig::tags_before(int number) const {
  std::string tags = number == discontinuity_at ? "#EXT-X-DISCONTINUITY\n" : "";
  if (has_dates)
    tags += fmt::format("#EXT-X-PROGRAM-DATE-TIME:{:%FT%T}Z\n",
                        fmt::gmtime(std::time_t{kKickOff + 2 * number + clock_error}));
  if (rotates_keys) tags += fmt::format("#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"{}.key\"\n", number / 10);
  return tags;
}

void ArchiveRig::publish(int count, bool ends) {
  if (next_ == first_of_run_)
    put("master.m3u8",
        "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000000\n0.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2000000\n1."
        "m3u8\n");
  for (const int end = next_ + count; next_ < end; ++next_) {
    if (rotates_keys && next_ % 10 == 0)
      put(fmt::format("{}.key", next_ / 10), fmt::format("{:16}", next_ / 10));
    for (const int rendition : {0, 1}) {
      const int first = std::max(first_of_run_, next_ - 4);
      const PackagerPlaylist playlist{
          .first = first,
          .next = next_ + 1,
          .head = fmt::format("#EXT-X-DISCONTINUITY-SEQUENCE:{:d}\n",
                              discontinuity_at >= 0 && discontinuity_at < first),
          .file = [&](int number) { return fmt::format("{}-{}.ts", rendition, number); },
          .tags = [&](int number) { return tags_before(number); },
          .ended = ends && next_ + 1 == end};
      put(playlist.file(next_), content(rendition, next_));
      put(fmt::format("{}.m3u8", rendition), playlist.text());
    }
  }
  world.run_for(ends ? 6s : 2s);
}

void ArchiveRig::put(const std::string& file, std::string body) {
  const http::Response reply =
      call({"origin-0", kIngestPort}, {.method = http::Method::kPut,
                                       .target = fmt::format("/ingest/{}@main.{}/{}", kChannel, run_, file),
                                       .headers = fmt::format("Authorization: Bearer {}\r\n", kIngestToken),
                                       .body = Bytes(std::move(body))});
  EXPECT_EQ(reply.status, 200) << file << ": " << reply.body.view();
}

http::Response ArchiveRig::call(const Address& to, Call request) {
  std::optional<http::Response> reply;
  request.timeout = 20s;
  const Handle pending = client.send(to, std::move(request), [&](const Result<http::Response>& given) {
    reply = given.value_or(http::Response{0});
  });
  world.run_until([&] { return reply.has_value(); }, 30s);
  return reply.value_or(http::Response{0});
}

http::Response ArchiveRig::get(const std::string& edge, const std::string& target,
                               const std::string& headers) {
  return call({edge, kViewerPort}, {.target = target, .headers = headers});
}

std::string ArchiveRig::join(const std::string& master, const std::string& headers) {
  const std::vector<std::string> variants = paths(fmt::format("/live/{}/{}", kChannel, master), headers);
  return variants.empty() ? "" : variants.back();
}

std::vector<std::string> ArchiveRig::paths(const std::string& playlist, const std::string& headers) {
  const http::Response reply = get("edge-0", playlist, headers);
  EXPECT_EQ(reply.status, 200) << playlist << ": " << reply.body.view();
  std::vector<std::string> found;
  for (std::string_view rest = reply.body.view(); !rest.empty();) {
    const std::string_view line = take_until(rest, '\n');
    if (!line.starts_with('#')) found.push_back(playlist.substr(0, playlist.rfind('/') + 1).append(line));
  }
  return found;
}

double ArchiveRig::total(const std::vector<std::string>& nodes, std::string_view metric) {
  double sum = 0;
  for (const std::string& node : nodes) sum += tree.host(node).running() ? tree.metric(node, metric) : 0;
  return sum;
}

}  // namespace tidewave::sim
