#include "sim/parts/chunked_encoder.h"

#include "support/damaged_segments.h"
#include "support/packager_playlist.h"

namespace tidewave::sim {
namespace {

constexpr Duration kReplyTimeout = 1200ms;
constexpr std::string_view kChunkedMaster = R"(#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="2.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=200000,CODECS="avc1.42c01f,mp4a.40.2",AUDIO="a"
0.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=100000,CODECS="avc1.42c01f,mp4a.40.2",AUDIO="a"
1.m3u8
)";

segments::Clip clip_of(std::size_t rendition) {
  return {.codecs = {rendition == 2 ? segments::Codec::kAac : segments::Codec::kH264}};
}

}  // namespace

struct ChunkedEncoder::Segment {
  std::size_t rendition = 0;
  int number = 0;
  std::vector<std::shared_ptr<GrowingBody>> bodies;
  std::string bytes;
  bool is_complete = false;
  std::optional<bool> was_accepted;
};

ChunkedEncoder::ChunkedEncoder(Host& host, MadeChunks& made, Options options)
    : host_(host), made_(made), options_(std::move(options)) {
  put("master.m3u8", Bytes(std::string(kChunkedMaster)));
  for (std::size_t index = 0; index < kChunkedRenditions; ++index) {
    put(fmt::format("{}init{}.mp4", options_.name_prefix, index), Bytes(segments::fmp4_init(clip_of(index))));
    begin_segment(index);
    renditions_[index].timer = host_.after(options_.chunks_together * kChunkLength + options_.lags[index],
                                           [this, index] { make_chunk(index); });
  }
}

std::vector<Address> ChunkedEncoder::destinations() const {
  return options_.way == Way::kCopies ? options_.destinations
                                      : std::vector{options_.destinations[current_ % kOrigins]};
}

std::string ChunkedEncoder::segment_path(std::size_t rendition, int number) const {
  return fmt::format("{}chunk-stream{}-{:05}.m4s", options_.name_prefix, rendition, number);
}

void ChunkedEncoder::make_chunk(std::size_t index) {
  Rendition& rendition = renditions_[index];
  segments::Clip clip = clip_of(index);
  clip.start = rendition.serial * kChunkLength + hole_before(rendition.serial);
  clip.length = options_.chunks_together * kChunkLength;
  clip.payload = fmt::format("{:<4000}", fmt::format("{} {} {}", options_.run, index, rendition.serial));
  const Duration hole = hole_before(rendition.serial + 1) - hole_before(rendition.serial);
  const Bytes chunk(
      hole == 0s ? segments::fmp4_segment(clip)
                 : segments::fmp4_frames(clip, {segments::frames_of(clip.length, hole, clip.length / 2)}));
  made_[Digest::of(chunk.view())] = {options_.run, index, rendition.serial, host_.world().elapsed(), hole};
  const std::shared_ptr<Segment> segment = open_[index];
  segment->bytes += chunk.view();
  rendition.serial += options_.chunks_together;
  segment->is_complete = rendition.serial % kChunksInSegment == 0;
  for (const auto& body : segment->bodies) {
    const std::size_t split = host_.world().below(chunk.size());
    body->add(chunk.slice(0, split));
    body->add(chunk.slice(split));
    if (segment->is_complete) body->finish();
  }
  conclude(segment);
  if (segment->is_complete && segment->number == last_number_) return;
  if (segment->is_complete) begin_segment(index);
  const Duration pause = hole_before(rendition.serial + 1) - hole_before(rendition.serial);
  rendition.timer = host_.after(clip.length + pause, [this, index] { make_chunk(index); });
}

void ChunkedEncoder::begin_segment(std::size_t index) {
  const auto segment = open_[index] =
      std::make_shared<Segment>(Segment{index, renditions_[index].serial / kChunksInSegment});
  if (options_.way != Way::kRetrying) segment->was_accepted = true;
  if (options_.lost_files.contains({index, segment->number})) return;
  for (const Address& to : destinations()) {
    Call call{.method = http::Method::kPut,
              .target = options_.base_path + '/' + segment_path(index, segment->number),
              .timeout = kChunksInSegment * kChunkLength + options_.hole + kReplyTimeout,
              .growing_body = segment->bodies.emplace_back(std::make_shared<GrowingBody>())};
    const auto done = [this, segment, used = current_](const Result<http::Response>& reply) {
      const bool is_accepted = reply && reply->status == 200;
      if (!is_accepted) current_ = std::max(current_, used + 1);
      if (!std::exchange(segment->was_accepted, segment->was_accepted.value_or(is_accepted)))
        conclude(segment);
    };
    renditions_[index].call = calls_.insert(calls_.end(), host_.send(to, std::move(call), done));
  }
}

void ChunkedEncoder::conclude(const std::shared_ptr<Segment>& segment) {
  if (!segment->is_complete || !segment->was_accepted) return;
  const auto list_it = [this, segment] {
    list(segment->rendition, segment->number, segment->number == last_number_);
  };
  if (segment->was_accepted == true) return list_it();
  put(segment_path(segment->rendition, segment->number), Bytes(segment->bytes), list_it);
}

void ChunkedEncoder::list(std::size_t index, int number, bool is_last) {
  if (options_.lost_playlists.contains({index, number})) return;
  const auto tags = [&](int each) {
    const auto second = each * 2 + hole_before(each * kChunksInSegment) / 1s;
    return fmt::format("{}#EXT-X-PROGRAM-DATE-TIME:2027-01-01T00:{:02}:{:02}Z\n", options_.tags(each),
                       second / 60, second % 60);
  };
  const PackagerPlaylist playlist{
      .first = std::max(0, number - 5),
      .next = number + 1,
      .head = fmt::format("#EXT-X-MAP:URI=\"{}init{}.mp4\"\n", options_.name_prefix, index),
      .file = [&](int each) { return segment_path(index, each); },
      .tags = tags,
      .ended = is_last,
      .duration_of =
          [&](int each) {
            const int serial = each * kChunksInSegment;
            return std::to_string(2 + (hole_before(serial + kChunksInSegment) - hole_before(serial)) / 1s);
          }};
  put(fmt::format("{}.m3u8", index), Bytes(playlist.text()));
}

void ChunkedEncoder::put(const std::string& path, const Bytes& body, const std::function<void()>& then) {
  const auto done = [=, this, used = current_](const Result<http::Response>& reply) {
    if (reply && reply->status / 100 == 4) refusals_.emplace_back(reply->body.view());
    if (options_.way == Way::kCopies || (reply && reply->status < 500)) return then();
    current_ = std::max(current_, used + 1);
    calls_.push_back(host_.after(20ms, [=, this] { put(path, body, then); }));
  };
  for (const Address& to : destinations())
    calls_.push_back(
        host_.send(to, {http::Method::kPut, options_.base_path + '/' + path, "", body, kReplyTimeout}, done));
}

}  // namespace tidewave::sim
