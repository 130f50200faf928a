#include "ingest/parts/take_parts.h"

#include <fmt/format.h>

#include "ingest/parts/name_series.h"
#include "ingest/paths.h"
#include "ingest/sequencer/open_segments.h"
#include "timeline/parts.h"

namespace tidewave::ingest {
namespace {

const media::Reading* init_reading(const ChannelDraft& channel, const Label& label,
                                   const UploadedPlaylist& feed, const timeline::Slot& slot) {
  for (const std::string& path : feed.shared) {
    for (const File& file : channel.name(label, path).files) {
      if (slot.decoding && slot.decoding->init && file.object.digest == slot.decoding->init->digest)
        return &file.reading;
    }
  }
  return nullptr;
}

sequencer::Parts timed(const UploadedParts& upload, const media::Reading& init) {
  sequencer::Parts timed;
  for (const UploadedPart& part : upload.parts) {
    const media::Description read = media::describe({.samples = part.samples}, &init);
    const bool is_first = timed.parts.empty();
    if (is_first) timed.timestamp = read.timing.start_time();
    timed.parts.push_back({part.object, part.running_digest,
                           std::min(read.timing.duration(), timeline::kLongestTarget),
                           part.independent || is_first || !has_kind(read.streams, media::Kind::kVideo)});
  }
  return timed;
}

bool are_listed(const UploadedParts& upload, const timeline::Track& track) {
  std::vector<Digest> running_digests;
  std::ranges::transform(upload.parts, std::back_inserter(running_digests), &UploadedPart::running_digest);
  const timeline::SegmentParts* listed = sequencer::listed_start(track, running_digests);
  return listed != nullptr && listed->parts.size() >= upload.parts.size();
}

// Whether it has had the time to get parts since its last discontinuity, and has none.
bool lacks_parts(const timeline::Track& track) {
  constexpr Number kSegments = 4;
  if (!track.has(track.next - kSegments) || track.newest().object.format == timeline::Format::kVtt)
    return false;
  for (Number number = track.next - kSegments; number < track.next; ++number) {
    if (track.at(number).breaks || track.at(number).kind != timeline::Slot::Kind::kSegment) return false;
  }
  return track.parts.empty() || track.parts.back()->number < track.next - kSegments;
}

// Whether a recent segment is listed whole because of one part's length.
bool has_misfit(const timeline::Track& track, Duration part_target) {
  return std::ranges::any_of(track.parts, [&](const auto& segment) {
    return fitting_parts(*segment, part_target, true) < segment->parts.size();
  });
}

std::string why_no_parts(const timeline::Event& event, const Run& run, const timeline::Slot& newest) {
  if (!run.label.start) {
    return fmt::format(
        "each start of its encoder needs a number of its own: use `tidewave push`, or send to {}",
        named_url(event.channel, run.label.source));
  }
  if (!sequencer::may_precede_parts(newest)) return "only fMP4 that is not encrypted can be cut";
  const Duration target = event.policy.part_target;
  return fmt::format(
      "its segments must come in CMAF chunks of {} to {} ms (see `part_target`), and their names may differ "
      "only "
      "in a number",
      timeline::shortest_part(target) / 1ms, target / 1ms);
}

}  // namespace

IngestResult::Kind take_parts(ChannelDraft& channel, const Label& label, OriginIndex origin,
                              const UploadedParts& upload) {
  const timeline::Event* event = channel.event();
  if (event == nullptr) return IngestResult::Kind::kStandby;
  if (event->policy.part_target == 0s || upload.parts.empty()) return IngestResult::Kind::kLate;
  const auto* stored = channel.find<sequencer::Program>("");
  if (stored == nullptr) return IngestResult::Kind::kStandby;
  const sequencer::Program& program = *stored;
  std::vector<std::pair<std::string, const media::Reading*>> candidates;
  for (const auto& [path, track] : program.tracks) {
    const timeline::Slot& newest = event->tracks.at(track.id)->newest();
    const std::uint64_t period = newest.placement.discontinuity_sequence - program.periods.front().id;
    const Run* run = channel.run(program.periods.at(period).run);
    const UploadedPlaylist* feed =
        run != nullptr && run->label == label && !run->is_closed() && run->odd_origin != origin
            ? channel.feed(run->id, path)
            : nullptr;
    if (feed != nullptr && is_of_series(feed->previous_path, feed->newest_path, upload.path))
      candidates.emplace_back(path, init_reading(channel, label, *feed, newest));
  }
  if (candidates.size() != 1 || candidates.front().second == nullptr) return IngestResult::Kind::kStandby;
  const auto& [path, init] = candidates.front();
  // Two of three copies bring nothing new, and need no sequencer.
  if (are_listed(upload, *event->tracks.at(program.tracks.at(path).id))) return IngestResult::Kind::kDone;
  sequencer::Context context(channel.sequencer_state(), channel);
  sequencer::Parts parts = timed(upload, *init);
  // An origin that has acknowledged the whole segment owes its parts no longer.
  const NameNote& name = channel.name(label, upload.path);
  parts.may_open = upload.is_complete || name.files.empty() || name.is_bound();
  return sequencer::add_parts(context, path, parts);
}

std::vector<Problem> missing_parts(const Ledger& ledger) {
  std::vector<Problem> problems;
  for (const auto& [name, channel] : ledger.state().channels()) {
    const timeline::Event& event = channel->newest();
    if (event.policy.part_target == 0s || event.ended) continue;
    const sequencer::Program* program = find_note(ledger.notes().tables().programs, name + '/');
    const Run* run = program == nullptr
                         ? nullptr
                         : find_note(ledger.notes().tables().runs, name + '/' + run_key(program->air));
    if (run == nullptr) continue;
    const auto lacking = std::ranges::find_if(program->tracks, [&](const auto& each) {
      const timeline::Track& track = *event.tracks.at(each.second.id);
      return lacks_parts(track) || has_misfit(track, event.policy.part_target);
    });
    if (lacking == program->tracks.end()) continue;
    const timeline::Track& track = *event.tracks[lacking->second.id];
    problems.push_back({Problem::Severity::kWarning,
                        fmt::format("{}: `low_latency` is set, but {} gets no parts{}: {}", name,
                                    lacking->first, lacks_parts(track) ? "" : " in some segments",
                                    why_no_parts(event, *run, track.newest()))});
  }
  return problems;
}

}  // namespace tidewave::ingest
