// What the resolve stage stores. Replicated and stored (base/codec.h).
//
// A *label* is the part of an ingest URL after its '@'. A *run* is one start of an encoder, and a *feed* is
// one media playlist of a run. A *shared file* is an init segment or a key.
#pragma once

#include <map>
#include <protozero/pbf_reader.hpp>
#include <set>

#include "base/tags.h"
#include "ingest/limits.h"
#include "ingest/request.h"
#include "ingest/sequencer/state.h"

namespace tidewave::ingest {

using sequencer::kLongAgo;
using sequencer::kNever;
using timeline::StreamClock;

// The last upload to one origin of one content of a segment, an init segment or a key.
struct File {
  timeline::Object object;
  media::Reading reading;
  std::string sample;  // As in Uploaded.
  Times times;
  Stamp stamp;
  StreamClock came{};        // When its fact was decided on.
  StreamClock kept_until{};  // Once it is a segment.
  bool released = false;     // The origins may have deleted it.

  // Equal for copies of one upload.
  std::uint64_t checksum() const { return reading.content; }
  // Files that were converted from release 0.2.0 have no checksum of their content.
  bool is_like(const File& other) const {
    return checksum() == other.checksum() || object.digest == other.object.digest;
  }
  bool operator==(const File&) const = default;

  TIDEWAVE_TAGS(File, (1, object), (2, reading), (3, sample), (5, times), (6, stamp), (7, came),
                (9, kept_until), (10, released));
};

// A place at which a run has listed a name.
struct Use {
  RunId run = 0;
  std::uint32_t track = 0;  // A checksum of the playlist's path. Zero for a shared file.
  Sequence sequence = 0;
  std::uint64_t checksum = 0;    // Of the content that it is bound to. Zero: none yet.
  UploadTime bound{};            // When it was bound.
  std::optional<WallTime> date;  // As the playlist gave it,
  OriginIndex origin = 0;        // which came to this origin.
  Site site;                     // As in ListedSegment.

  bool operator==(const Use&) const = default;

  TIDEWAVE_TAGS(Use, (1, run), (2, track), (3, sequence), (4, checksum), (5, bound), (6, date), (7, origin),
                (8, site));
};

// One of the packager's file names, under one label.
struct NameNote {
  std::vector<File> files;  // As they came.
  std::vector<Use> uses;
  StreamClock due{};                      // When this note is forgotten.
  std::optional<StreamClock> idle_since;  // It is kept beyond kFileMemory, within the quota.
  bool shared = false;
  bool reusable = false;           // It has been played again with no new upload, as a slate is.
  bool at_break = false;           // It was listed at a discontinuity, so it may be.
  bool is_between_breaks = false;  // It may be of an ad that no playlist has shown whole.

  const Use* use_at(RunId run, std::uint32_t track, Sequence sequence) const;
  bool is_bound() const { return std::ranges::any_of(uses, &Use::checksum); }
  bool is_bound_to(const Use& use, const File& file) const {
    return file.checksum() == use.checksum || std::ranges::any_of(files, [&](const File& other) {
             return other.checksum() == use.checksum && other.is_like(file);
           });
  }
  bool operator==(const NameNote&) const = default;

  TIDEWAVE_TAGS(NameNote, (1, files), (2, uses), (3, due), (4, idle_since), (5, shared), (6, reusable),
                (7, at_break), (8, is_between_breaks));
};

// A listed segment whose files the sequencer has not been given.
struct WaitingEntry {
  ListedSegment segment;
  Times times;  // Of the first playlist that listed it.
  StreamClock listed{};
  bool is_replay = false;  // Of an ad, a slate or empty subtitles, so its name may have been listed before.

  bool operator==(const WaitingEntry&) const = default;

  TIDEWAVE_TAGS(WaitingEntry, (1, segment), (3, times), (4, listed), (6, is_replay));
};

// The furthest playlist of a feed that one origin has received.
struct Progress {
  Sequence next = 0;
  UploadTime sent = kLongAgo;

  bool operator==(const Progress&) const = default;

  TIDEWAVE_TAGS(Progress, (1, next), (2, sent));
};

struct UploadedPlaylist {
  std::map<Sequence, WaitingEntry> waiting;
  Sequence first = 0;          // Of its first playlist.
  Sequence floor = 0;          // The sequencer hears of no entry below this.
  Sequence unbroken_from = 0;  // Every entry from here to `next` has been listed.
  Sequence next = 0;
  std::optional<Sequence> tag;  // The newest entry that follows a discontinuity.
  std::array<Progress, kOrigins> origins;

  // Of the playlist that last raised `next`.
  UploadTime made = kLongAgo;  // When it was sent.
  Sequence window = 0;         // How many segments it listed.
  Duration usual{};            // Its longest segment.
  Duration listed{};           // All media from `first` on.
  std::string newest_path;
  std::optional<WallTime> end_date;
  bool is_replaying = false;
  bool ended = false;

  UploadTime first_upload = kLongAgo;  // When the first file that it bound had come.
  bool is_ring = false;                // It has listed a name again that was no replay.
  std::set<std::string> shared;        // The shared files in force.
  std::string previous_path;           // `newest_path` before that, only where parts need it.
  Sequence refused_before = 0;         // See taken_down.h.

  // Whether the playlist has none of its entries, and is too short to have slid past them.
  bool is_dropped_by(const MediaPlaylist& playlist) const {
    return playlist.first >= next && playlist.window() < std::min(window, kShortestWindow);
  }
  bool operator==(const UploadedPlaylist&) const = default;

  TIDEWAVE_TAGS(UploadedPlaylist, (1, waiting), (2, first), (3, floor), (4, unbroken_from), (5, next),
                (6, tag), (7, origins), (9, made), (10, window), (11, usual), (12, listed), (13, newest_path),
                (14, end_date), (15, is_replaying), (16, ended), (17, first_upload), (18, shared),
                (19, is_ring), (40, previous_path), (41, refused_before));
};

struct Run {
  // Folders of release 0.3.0 may have runs with lower values, which the sequencer has never heard of.
  enum class Status : std::uint8_t { kAdmitted = 3 };

  RunId id = 0;
  Label label;
  std::string source;  // The label's. Earlier releases made one up for a URL that named none.
  Status status = Status::kAdmitted;

  UploadTime began{};   // When its first media began, if it is made in real time.
  UploadTime made{};    // When the last playlist was sent that had a new entry.
  StreamClock heard{};  // When its first playlist was decided on,
  StreamClock fed{};    // and that last one.
  Duration target{};    // How long its next segment may take.
  bool has_segments = false;
  bool has_replayed = false;

  // What is added to the dates that come to each origin (dates.h), and the run's first.
  std::array<std::optional<Duration>, kOrigins> date_offsets;
  std::optional<WallTime> first_date;

  // See copies.h.
  std::uint32_t copies = 0;               // The most origins that have been sent one of its files together.
  UploadTime copied = kLongAgo;           // When two last were.
  std::optional<OriginIndex> odd_origin;  // Its copy has been outvoted.

  bool is_contested = false;  // Another start has listed the same time at its fixed URL (appliances.h).
  std::string closed_by;      // What has shown that two starts share it. Nothing of it is listed after that.
  // It paused from then, and began a new list. That may be another start, which needs shared files of its
  // own.
  UploadTime began_again = kLongAgo;

  bool is_admitted() const { return status == Status::kAdmitted; }
  bool is_closed() const { return !closed_by.empty(); }
  bool operator==(const Run&) const = default;

  TIDEWAVE_TAGS(Run, (1, id), (2, label), (3, source), (5, status), (8, began), (11, made), (13, fed),
                (14, target), (21, has_segments), (22, has_replayed), (25, date_offsets), (26, first_date),
                (28, copied), (33, heard), (34, copies), (35, odd_origin), (36, is_contested),
                (37, closed_by), (38, began_again));
};

// The furthest playlist at one path that a take-down has refused.
struct RefusedPlaylist {
  Sequence next = 0;
  WallTime end_date{};
  StreamClock came{};

  bool operator==(const RefusedPlaylist&) const = default;

  TIDEWAVE_TAGS(RefusedPlaylist, (1, next), (2, end_date), (3, came));
};

// The codec finds this in place of its own. Journals of 0.3.0 have something else under this field's tag.
void read_field(protozero::pbf_reader& in, std::map<std::uint32_t, RefusedPlaylist>& refused);

// What has come under one label.
struct LabelNote {
  UploadTime master_sent = kLongAgo;
  UploadTime first_master = kNever;  // When that came.
  StreamClock active{};              // When its last master or new file came.
  // The files that have come since a playlist last claimed one.
  std::uint32_t unclaimed = 0;
  StreamClock unclaimed_since{};
  std::string unclaimed_path;  // The first of them.
  // `active`, as an operator's end found it. Origins' clocks differ, so only the log's order shows what came
  // just before that end.
  std::optional<StreamClock> active_before_end;
  std::map<std::uint32_t, RefusedPlaylist> refused;  // By Use::track.

  bool operator==(const LabelNote&) const = default;

  TIDEWAVE_TAGS(LabelNote, (1, master_sent), (2, active), (3, unclaimed), (4, unclaimed_since),
                (5, unclaimed_path), (10, first_master), (11, active_before_end), (12, refused));
};

}  // namespace tidewave::ingest
