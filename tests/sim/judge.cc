#include "sim/judge.h"

#include <fmt/core.h>

#include "timeline/names.h"

namespace tidewave::sim {

void Health::calm(const std::string& node, Duration from) {
  Record& record = nodes_[node];
  --record.faults;
  record.calm_from = std::max(record.calm_from, from);
}

bool Health::calm_since(const std::string& node, Duration time) const {
  const auto found = nodes_.find(node);
  return found == nodes_.end() || (found->second.faults == 0 && found->second.calm_from <= time);
}

void Judge::note(const std::string& text) const {
  if (verbose_) fmt::print(stderr, "{:9.3f}  {}\n", to_seconds(world_.elapsed()), text);
}

void Judge::violation(const std::string& kind, const std::string& detail) {
  if (failed()) return;
  violation_ = fmt::format("{}: at {:.3f} s, {}", kind, to_seconds(world_.elapsed()), detail);
  note(violation_);
}

Upload& Judge::made(std::size_t rendition, std::size_t serial, std::string content) {
  Upload& upload = uploads_[content];
  return upload = {rendition, serial, std::move(content), world_.elapsed()};
}

void Judge::saw_playlist(const std::string& edge, std::size_t rendition, const Progress& floor,
                         const hls::MediaPlaylist& playlist) {
  const Progress seen{playlist.media_sequence, playlist.next_number(), playlist.ended};
  if (seen.first < floor.first || seen.next < floor.next || seen.ended < floor.ended) {
    violation("backwards",
              fmt::format("rendition {} lists [{}, {}), ended: {}, after [{}, {}), ended: {}", rendition,
                          seen.first, seen.next, seen.ended, floor.first, floor.next, floor.ended));
  }
  Playlist& known = playlists_[rendition];
  if (seen.ended) known.ended_on.insert(edge);
  if (known.progress.ended && seen.next > known.progress.next)
    violation("changed", "a playlist grew after its end");
  known.progress = {std::max(known.progress.first, seen.first), std::max(known.progress.next, seen.next),
                    known.progress.ended || seen.ended};
  for (const hls::Segment& segment : playlist.segments) {
    const std::string entry =
        fmt::format("{} {} {}", segment.uri, segment.duration.count(), segment.discontinuity_number);
    const std::string& first_seen = known.entries.try_emplace(segment.number, entry).first->second;
    if (first_seen != entry) violation("changed", fmt::format("\"{}\" became \"{}\"", first_seen, entry));
    if (!segment.gap) known.names.try_emplace(segment.number, segment.uri);
  }
}

void Judge::saw_segment(const std::string& edge, std::size_t rendition, std::uint64_t number,
                        std::string_view name, std::string_view body) {
  const auto upload = uploads_.find(std::string(body));
  if (upload == uploads_.end())
    return violation("wrong bytes", fmt::format("{} sent bytes that nobody uploaded", edge));
  const auto named = timeline::ObjectName::parse(name);
  if (!named || named->checksum_prefix != Digest::of(body).prefix())
    return violation("wrong bytes", fmt::format("{} sent {} for {}", edge, body, name));
  Playlist& playlist = playlists_[rendition];
  const Upload* listed = playlist.contents.try_emplace(number, &upload->second).first->second;
  if (displaced(rendition, number) == &upload->second) {
    check_lowering(upload->second, *listed);
  } else if (listed != &upload->second) {
    violation("wrong bytes", fmt::format("number {} of rendition {} changed its bytes", number, rendition));
  }
  check_order(playlist, number, upload->second);
  // A stand-in does not deliver the segment that it stands in for.
  if (upload->second.rendition == rendition) fetched_.emplace(edge, upload->first);
}

const Upload* Judge::displaced(std::size_t rendition, std::uint64_t number) const {
  const auto listed = playlists_[rendition].contents.find(number);
  if (listed == playlists_[rendition].contents.end() || listed->second->rendition == rendition)
    return nullptr;
  for (const auto& [content, upload] : uploads_) {
    if (upload.rendition == rendition && upload.serial == listed->second->serial && upload.published)
      return &upload;
  }
  return nullptr;
}

// Only a ceiling may keep a published segment out of its playlist, and only for a lower one.
void Judge::check_lowering(const Upload& own, const Upload& listed) {
  if (listed.rendition < own.rendition && !health.calm_since(kLadder, own.made)) return;
  violation("displaced", fmt::format("{} is listed in place of {}", listed.content, own.content));
}

void Judge::check_order(const Playlist& playlist, std::uint64_t number, const Upload& upload) {
  for (const auto& [other_number, other] : playlist.contents) {
    if ((other_number <=> number) == (other->serial <=> upload.serial)) continue;
    violation("out of order", fmt::format("number {} holds segment {}, and number {} holds segment {}",
                                          number, upload.serial, other_number, other->serial));
  }
}

bool Judge::fetched(const std::string& edge, const Upload& upload) const {
  return fetched_.contains({edge, upload.content});
}

}  // namespace tidewave::sim
