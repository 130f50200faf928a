#include "rehearse/packager.h"

#include <algorithm>

#include "audience/synthetic.h"
#include "base/growing_body.h"
#include "base/text.h"

namespace tidewave::rehearse {
namespace {

constexpr std::uint64_t kListed = 15;
constexpr int kConflict = 409;
// For a segment and its playlist together, or an origin that stutters would be waited for twice. It doubles
// with each round of the origins, so that a slow disk or link gets its turn.
constexpr Duration kFirstTimeout = 600ms;
constexpr Duration kLongestTimeout = 5s;
// A copy that fails is not sent again, and a slow one holds up no other.
constexpr Duration kReplicaTimeout = Programme::kSegmentLength;
constexpr Duration kRestBetweenRounds = 100ms;

std::string master_playlist(const std::vector<audience::Rung>& ladder) {
  std::string text = "#EXTM3U\n#EXT-X-VERSION:3\n";
  for (std::size_t rendition = 0; rendition < ladder.size(); ++rendition) {
    text += fmt::format("#EXT-X-STREAM-INF:BANDWIDTH={},CODECS=\"avc1.640028,mp4a.40.2\"\nr{}.m3u8\n",
                        ladder[rendition].bits_per_second, rendition);
  }
  return text;
}

std::string init_name(std::size_t rendition) {
  return fmt::format("r{}.mp4", rendition);
}

std::string media_playlist(std::size_t rendition, std::uint64_t newest, bool is_chunked) {
  const std::uint64_t first = newest + 1 - std::min(newest + 1, kListed);
  std::string text =
      fmt::format("#EXTM3U\n#EXT-X-VERSION:{}\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{}\n",
                  is_chunked ? 6 : 3, first);
  if (is_chunked) text += fmt::format("#EXT-X-MAP:URI=\"{}\"\n", init_name(rendition));
  for (std::uint64_t number = first; number <= newest; ++number) {
    text += fmt::format("#EXTINF:2.000,\n{}\n", Programme::segment_name(rendition, number, is_chunked));
  }
  return text;
}

}  // namespace

Duration Programme::due(std::size_t channel, std::uint64_t number) const {
  const Duration turn = kSegmentLength * static_cast<std::int64_t>(channel) / std::ssize(channels);
  return kSegmentLength * static_cast<std::int64_t>(number - kLeadIn) + turn;
}

std::string Programme::segment(std::size_t channel, std::size_t rendition, std::uint64_t number,
                               int variation) const {
  const double bytes = ladder[rendition].bits_per_second / 8.0 * to_seconds(kSegmentLength) *
                       (channel == 0 ? byte_scale : side_byte_scale);
  const std::uint32_t parts = is_chunked(channel) ? audience::kPartsInSegment : 0;
  const std::uint64_t size =
      parts == 0
          ? std::max<std::uint64_t>(bytes, audience::kLabelSize)
          : parts * std::max<std::uint64_t>(bytes / parts, audience::kChunkHeadSize + audience::kLabelSize);
  return audience::make_segment({.channel = audience::channel_id(channels[channel]),
                                 .rendition = rendition,
                                 .number = number,
                                 .size = size,
                                 .sent = start + due(channel, number) + Duration(variation),
                                 .parts = parts});
}

std::string Programme::segment_name(std::size_t rendition, std::uint64_t number, bool is_chunked) {
  return fmt::format("r{}_{}.{}", rendition, number, is_chunked ? "m4s" : "ts");
}

// Uploads one rendition in order: the master and any init segment if this origin has not had them, a segment,
// then its playlist.
class Packager::Uploader {
 public:
  Uploader(Packager& packager, std::uint32_t channel, std::uint32_t rendition, std::size_t origin)
      : packager_(packager), options_(packager.options_), origin_(origin), upload_{channel, rendition} {}

  // The next piece is due: a part, or else a whole segment.
  void add_piece() {
    const bool is_idle = pieces_due_++ == upload_.number * pieces_in_segment();
    is_idle ? send_master() : feed_body();
  }

 private:
  using Next = void (Uploader::*)();

  bool is_chunked() const { return options_.programme.is_chunked(upload_.channel); }
  std::uint64_t pieces_in_segment() const { return is_chunked() ? audience::kPartsInSegment : 1; }

  void send_master() {
    const auto rounds = std::min<std::size_t>(failures_ / options_.origins.size(), 8);
    const Duration timeout = options_.send_to_all ? kLongestTimeout : kFirstTimeout * (1 << rounds);
    leave_origin_at_ = packager_.scheduler_.now() + std::min(timeout, kLongestTimeout);
    if (master_sent_) return send_segment();
    put("master.m3u8", master_playlist(options_.programme.ladder),
        is_chunked() ? &Uploader::send_init : &Uploader::send_segment);
  }

  void send_init() {
    put(init_name(upload_.rendition), audience::cmaf_init(upload_.rendition), &Uploader::send_segment);
  }

  void send_segment() {
    master_sent_ = true;
    std::string bytes;
    int variation = 0;
    do {
      bytes = options_.programme.segment(upload_.channel, upload_.rendition, upload_.number, variation++);
      upload_.digest = Digest::of(bytes);
    } while (options_.suits && !options_.suits(upload_));
    const std::string name = Programme::segment_name(upload_.rendition, upload_.number, is_chunked());
    if (!is_chunked()) return put(name, std::move(bytes), &Uploader::send_playlist);
    segment_ = Bytes(std::move(bytes));
    body_ = std::make_shared<GrowingBody>();
    feed_body();
    put(name, {}, &Uploader::send_playlist, body_);
  }

  void feed_body() {
    const std::size_t part_size = segment_.size() / audience::kPartsInSegment;
    while (body_ && !body_->is_finished()) {
      const std::size_t index = body_->pieces().size();
      if (upload_.number * audience::kPartsInSegment + index >= pieces_due_) return;
      body_->add(segment_.slice(index * part_size, part_size));
      if (index + 1 == audience::kPartsInSegment) body_->finish();
    }
  }

  void send_playlist() {
    put(fmt::format("r{}.m3u8", upload_.rendition),
        media_playlist(upload_.rendition, upload_.number, is_chunked()), &Uploader::succeed);
  }

  void succeed() {
    packager_.count_copy(upload_);
    next_segment();
  }

  // The stream has gone on without it, so sending it again would only hold up the next.
  void give_up_segment() {
    packager_.count_refusal(upload_);
    next_segment();
  }

  void next_segment() {
    failures_ = 0;
    if (++upload_.number * pieces_in_segment() < pieces_due_) send_master();
  }

  void retry(std::string_view why) {
    ++packager_.failed_uploads_;
    packager_.last_failure_ = fmt::format("origin {}: {}", origin_, trim(why));
    master_sent_ = false;
    if (options_.replicate) return next_segment();

    if (!options_.send_to_all) origin_ = (origin_ + 1) % options_.origins.size();
    const bool round_over = options_.send_to_all || ++failures_ % options_.origins.size() == 0;
    pending_ = packager_.scheduler_.after(round_over ? kRestBetweenRounds : 0ms, [this] { send_master(); });
  }

  void put(const std::string& name, std::string body, Next next, std::shared_ptr<GrowingBody> growing = {}) {
    const Duration left = std::max<Duration>(leave_origin_at_ - packager_.scheduler_.now(), 1ms);
    Call call{
        .method = http::Method::kPut,
        .target =
            fmt::format(fmt::runtime(options_.path), options_.programme.channels[upload_.channel]) + name,
        .headers = options_.headers,
        .body = Bytes(std::move(body)),
        .timeout = options_.replicate ? kReplicaTimeout : left};
    call.growing_body = std::move(growing);
    pending_ =
        packager_.transport_.send(options_.origins[origin_], std::move(call), [this, next](auto reply) {
          if (!reply) return retry(reply.error().message);
          if (reply->status == kConflict) return give_up_segment();
          if (reply->status / 100 != 2) return retry(fmt::format("{} {}", reply->status, reply->body.view()));
          (this->*next)();
        });
  }

  Packager& packager_;
  const Options& options_;
  std::size_t origin_;
  Acknowledgement upload_;  // The segment in progress, or the next.
  std::uint64_t pieces_due_ = 0;
  Bytes segment_;  // These two are of a chunked upload.
  std::shared_ptr<GrowingBody> body_;
  std::size_t failures_ = 0;
  Instant leave_origin_at_;
  bool master_sent_ = false;
  Handle pending_;
};

struct Packager::Channel {
  std::uint32_t index = 0;
  std::uint64_t next_number = 0;
  std::uint32_t next_part = 0;
  std::list<Uploader> uploaders;
  Handle timer;
};

Packager::Packager(Scheduler& scheduler, Transport& transport, Options options)
    : scheduler_(scheduler),
      transport_(transport),
      options_(std::move(options)),
      start_(scheduler.now() + (options_.programme.start - scheduler.wall_time())) {
  const std::size_t origins = options_.origins.size();
  for (std::uint32_t index = options_.share; index < options_.programme.channels.size();
       index += options_.shares) {
    Channel& channel = channels_.emplace_back();
    channel.index = index;
    for (std::uint32_t rendition = 0; rendition < options_.programme.ladder.size(); ++rendition) {
      for (std::size_t copy = 0; copy < (options_.replicate || options_.send_to_all ? origins : 1); ++copy) {
        channel.uploaders.emplace_back(*this, index, rendition, (index + copy) % origins);
      }
    }
    schedule(channel);
  }
}

Packager::~Packager() = default;

void Packager::schedule(Channel& channel) {
  Duration due = options_.programme.due(channel.index, channel.next_number);
  const auto stop = options_.stops.find(options_.programme.channels[channel.index]);
  if (stop != options_.stops.end() && due >= stop->second) return;
  const std::uint32_t parts_to_follow =
      options_.programme.is_chunked(channel.index) ? audience::kPartsInSegment - 1 - channel.next_part : 0;
  due -= parts_to_follow * audience::kPartLength;
  if (due >= options_.until) return;
  for (const audience::Period& silence : options_.silences) {
    if (silence.holds(due)) due = silence.until;
  }
  due = std::max(due, elapsed());
  channel.timer = scheduler_.after(due - elapsed(), [this, &channel, due, parts_to_follow] {
    lateness_ = std::max(lateness_, elapsed() - due);
    channel.next_part = parts_to_follow == 0 ? 0 : channel.next_part + 1;
    if (parts_to_follow == 0) {
      for (std::uint32_t rendition = 0; rendition < options_.programme.ladder.size(); ++rendition)
        unanswered_.emplace(channel.index, rendition, channel.next_number);
      ++channel.next_number;
      segments_due_ += options_.programme.ladder.size();
    }
    for (Uploader& uploader : channel.uploaders) uploader.add_piece();
    schedule(channel);
  });
}

void Packager::count_copy(const Acknowledgement& copy) {
  if (options_.replicate && ++replies_[{copy.channel, copy.rendition, copy.number}] != 2) return;
  if (is_first_reply(copy)) acknowledged_.emplace_back(copy).at = elapsed();
}

void Packager::count_refusal(const Acknowledgement& copy) {
  if (is_first_reply(copy)) ++segments_too_late_;
}

bool Packager::is_first_reply(const Acknowledgement& copy) {
  return unanswered_.erase({copy.channel, copy.rendition, copy.number}) == 1;
}

std::uint64_t Packager::unanswered_before(Duration time) const {
  return std::ranges::count_if(unanswered_, [&](const SegmentKey& segment) {
    const auto& [channel, rendition, number] = segment;
    return options_.programme.due(channel, number) < time;
  });
}

}  // namespace tidewave::rehearse
