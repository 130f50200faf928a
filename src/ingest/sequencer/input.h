// What the sequencer is told about a run's playlists. Parts of it are stored.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/tags.h"
#include "ingest/request.h"

namespace tidewave::ingest::sequencer {

// One start of an encoder.
struct RunStart {
  RunId id = 0;        // Rises with each run of the channel.
  Label label;         // Of its URL.
  std::string source;  // As operators know it. Runs of one source replace each other.
  // The run whose process this may still be, as after a pause. If that one is closed, so is this.
  RunId continues = 0;
  bool predates_end = false;  // It was already running when an operator last ended an event.
  // Its sender gives each start a new number, so no restart can hide within it.
  bool is_one_process = false;

  bool operator==(const RunStart&) const = default;

  TIDEWAVE_TAGS(RunStart, (1, id), (2, label), (3, source), (4, continues), (5, predates_end),
                (6, is_one_process));
};

// What a playlist says of one segment.
struct PlaylistEntry {
  Duration duration{};
  std::optional<WallTime> date;
  std::vector<timeline::Marker> markers;
  timeline::Format format = timeline::Format::kTs;
  bool discontinuity = false;
  bool gap = false;                          // EXT-X-GAP: no bytes will follow.
  std::uint64_t discontinuity_sequence = 0;  // Some packagers count only within each playlist.
  Duration after_hole{};                     // As in ListedSegment, or else by its own samples.

  bool operator==(const PlaylistEntry&) const = default;

  TIDEWAVE_TAGS(PlaylistEntry, (1, duration), (2, date), (3, markers), (4, format), (5, discontinuity),
                (6, gap), (7, discontinuity_sequence), (8, after_hole));
};

// The channel's settings, as they came with a playlist.
struct Rules {
  timeline::Policy policy;  // For an event that the playlist's run begins.
  bool operator_ends = false;
  bool locked_encoders = false;
  std::vector<std::string> sources;
  bool all_sources_end = false;

  bool operator==(const Rules&) const = default;

  TIDEWAVE_TAGS(Rules, (1, policy), (2, operator_ends), (3, locked_encoders), (4, sources),
                (5, all_sources_end));
};

// When a sender had something. Only the upload clock tells apart what was made while the origins were down.
struct SenderTime {
  UploadTime had{};
  Duration age{};  // As in Sender.

  bool operator==(const SenderTime&) const = default;

  TIDEWAVE_TAGS(SenderTime, (1, had), (2, age));
};

// A media playlist, less its file names.
struct Listing {
  Sequence first = 0;
  std::vector<PlaylistEntry> entries;
  bool ended = false;
  Rules rules;
  bool own_numbers = false;  // They say nothing of its place, as it goes on from the run before.
  bool begins_run = false;   // Its first entry is as early as the run's first, whatever their numbers.
  timeline::StreamClock came =
      timeline::StreamClock::max();  // When it reached an origin, if that was before now.
  bool sender_has_more = false;      // As in MediaPlaylist.
  std::optional<Outlook> outlook;

  // When its sender had it, if that has said so.
  timeline::StreamClock spooled = timeline::StreamClock::max();
  std::optional<SenderTime> sender;

  Sequence next() const { return first + std::ssize(entries); }
};

Listing listing_of(const MediaPlaylist& playlist);

// The files of one entry. Final.
struct Segment {
  timeline::Object object;
  timeline::Decoding decoding;  // With its streams, if it could be read.
  media::Timing timing;         // As read, so it may have wrapped.
  Duration edit_offset{};       // As in media::Description.
  bool unreadable = false;      // As in ListedSegment.
  media::Lengths lengths;

  TIDEWAVE_TAGS(Segment, (1, object), (2, decoding), (3, timing), (4, unreadable), (5, edit_offset),
                (6, lengths));
};

// What became of an entry.
enum class Fate : std::uint8_t {
  kListed,      // It is in the timeline.
  kWaiting,     // For its files, or for its turn.
  kStandingBy,  // Another source is on air, or was when it came.
  kPassed,      // Its place has gone by, or a later run has replaced its own. It will never be listed.
  kEnded,       // The end of an event has closed its run.
};

}  // namespace tidewave::ingest::sequencer
