#include "rehearse/sweep.h"

#include <algorithm>
#include <set>

#include "base/text.h"
#include "hls/parse.h"
#include "timeline/names.h"

namespace tidewave::rehearse {
namespace {

// Ten minutes, less the time that a fetch may take.
constexpr Duration kWindow = 595s;
// The caches have only just been started. For this long, a fetch that finds none ready is tried again.
constexpr Duration kTimeout = 30s;
// Several machines are asked at once, as each fetch may cross regions.
constexpr std::size_t kMostHosts = 48;
constexpr int kWorkersPerHost = 16;
constexpr int kTries = 3;
constexpr Duration kRetryAfter = 250ms;
constexpr std::int64_t kMostGuesses = 2 * kWindow / Programme::kSegmentLength;
constexpr std::size_t kSweepExamples = 5;

std::string folder_of(const std::string& path) {
  return path.substr(0, path.rfind('/') + 1);
}

// A Tidewave edge names a playlist after its track.
timeline::TrackId track_of(const hls::Variant& variant) {
  std::string_view name = variant.uri.substr(variant.uri.rfind('/') + 1);
  return parse_number<timeline::TrackId>(take_until(name, '.')).value_or(0);
}

}  // namespace

Sweeper::Sweeper(Scheduler& scheduler, Transport& transport, const Run& run,
                 std::vector<Acknowledgement> acknowledged)
    : scheduler_(scheduler),
      transport_(transport),
      run_(run),
      channels_(run.scenario.channels()),
      edges_(run.cluster.fleet().edges),
      segments_(std::move(acknowledged)),
      retries_until_(scheduler.now() + kTimeout),
      unsettled_(segments_.size()) {
  std::set<std::string> hosts;
  for (std::size_t edge = 0; edge < edges_.size() && hosts.size() < kMostHosts; ++edge) {
    if (!hosts.insert(edges_[edge].address.host).second) continue;
    for (int worker = 0; worker < kWorkersPerHost; ++worker) workers_.push_back({.edge = edge});
  }
  for (Worker& worker : workers_) take_next(worker);
}

Sweep Sweeper::result() const {
  Sweep sweep = result_;
  sweep.missing += unsettled_;
  return sweep;
}

void Sweeper::take_next(Worker& worker) {
  for (; next_ < segments_.size() && segments_[next_].at + kWindow < run_.now(); ++next_) --unsettled_;
  if (next_ == segments_.size()) return;
  const Acknowledgement& segment = segments_[next_++];
  namings_.contains(segment.channel) ? check(worker, segment) : open_channel(worker, segment);
}

void Sweeper::open_channel(Worker& worker, const Acknowledgement& segment) {
  const auto give_up = [this, &worker, &segment](const Error& error) {
    settle(worker, segment, result_.missing, error.message);
  };
  const std::string master_path = fmt::format("/live/{}/master.m3u8", channels_[segment.channel]);
  // An edge that has just started may be busy for a moment, and would send a viewer elsewhere.
  std::string query = run_.software == Software::kTidewave ? "?stay" : "";
  if (const std::string entry = run_.entry_query(channels_[segment.channel]); !entry.empty())
    query += "&" + entry;
  fetch(worker, master_path + query, kTries, [=, this, &worker, &segment](const Result<Bytes>& text) {
    auto master = text.and_then([](const Bytes& bytes) { return hls::parse_master(bytes.view()); });
    if (!master) return give_up(master.error());
    if (master->variants.size() != run_.programme().ladder.size())
      return give_up({"the master lacks a rendition"});
    std::ranges::sort(master->variants, {}, &hls::Variant::bandwidth);
    const std::string path = folder_of(master_path) + std::string(master->variants.front().uri);
    Naming naming{folder_of(path)};
    for (const hls::Variant& variant : master->variants) naming.tracks.push_back(track_of(variant));
    fetch(worker, path, kTries, [=, this, &worker, &segment](const Result<Bytes>& playlist) {
      const auto media = playlist.and_then([](const Bytes& bytes) { return hls::parse_media(bytes.view()); });
      if (!media) return give_up(media.error());
      Naming& known = namings_.try_emplace(segment.channel, naming).first->second;
      if (!known.number_offset) known.number_offset = number_offset(segment.channel, *media);
      known.end = static_cast<std::int64_t>(media->next_number());
      check(worker, segment);
    });
  });
}

std::optional<std::int64_t> Sweeper::number_offset(std::uint32_t channel,
                                                   const hls::MediaPlaylist& playlist) const {
  if (run_.software != Software::kTidewave) return 0;
  for (const hls::Segment& listed : playlist.segments) {
    const auto name = timeline::ObjectName::parse(listed.uri);
    if (!name) continue;
    const auto sent = std::ranges::find_if(segments_, [&](const Acknowledgement& segment) {
      return segment.channel == channel && segment.digest.prefix() == name->checksum_prefix;
    });
    if (sent != segments_.end()) return name->number.value_or(0) - sent->number;
  }
  return std::nullopt;
}

// If the playlist lists nothing that was acknowledged, the segment is asked for under the packager's number,
// and then under each of the channel's. A name holds the checksum, so only the right one can succeed.
void Sweeper::check(Worker& worker, const Acknowledgement& segment, std::int64_t guess) {
  Naming& naming = namings_.at(segment.channel);
  const auto sent_as = static_cast<std::int64_t>(segment.number);
  const std::int64_t offset = naming.number_offset.value_or(guess == 0 ? 0 : naming.end - guess - sent_as);
  const bool is_last_guess = naming.number_offset || guess >= std::min(naming.end, kMostGuesses);
  const timeline::ObjectName object{.track = naming.tracks[segment.rendition],
                                    .number = sent_as + offset,
                                    .checksum_prefix = segment.digest.prefix(),
                                    .format = run_.programme().is_chunked(segment.channel)
                                                  ? timeline::Format::kMp4
                                                  : timeline::Format::kTs};
  const std::string name = run_.software == Software::kTidewave
                               ? object.text()
                               : Programme::segment_name(segment.rendition, segment.number);
  fetch(worker, naming.folder + name, kTries,
        [=, this, &worker, &segment, &naming](const Result<Bytes>& body) {
          if (!body && !is_last_guess) return check(worker, segment, guess + 1);
          if (!body) return settle(worker, segment, result_.missing, body.error().message);
          naming.number_offset = offset;
          if (Digest::of(body->view()) != segment.digest)
            return settle(worker, segment, result_.wrong, "wrong bytes");
          settle(worker, segment, result_.intact, {});
        });
}

void Sweeper::fetch(Worker& worker, const std::string& path, int tries, Fetched done) {
  const Address& edge = edges_[worker.edge % edges_.size()].address;
  worker.pending = transport_.send(edge, {.target = path}, [=, this, &worker](Result<http::Response> reply) {
    if (reply && reply->status == 200) return done(reply->body);
    const bool unready = !reply || reply->status >= 500;
    if (!unready || (tries <= 1 && scheduler_.now() > retries_until_)) {
      return done(reply ? fail("status {}", reply->status) : fail(reply.error()));
    }
    ++worker.edge;
    worker.pending =
        scheduler_.after(kRetryAfter, [=, this, &worker] { fetch(worker, path, tries - 1, done); });
  });
}

void Sweeper::settle(Worker& worker, const Acknowledgement& segment, std::uint64_t& count,
                     std::string_view fault) {
  ++count;
  --unsettled_;
  if (!fault.empty() && result_.examples.size() < kSweepExamples) {
    result_.examples.push_back(fmt::format("after the run: {}, rendition {}, number {}: {}",
                                           channels_[segment.channel], segment.rendition, segment.number,
                                           fault));
  }
  take_next(worker);
}

}  // namespace tidewave::rehearse
