// One media playlist of a run: finds the upload that each new entry means, and spools both under new names.
//
// A segment is the newest upload of its name that had begun when it was first listed, and so are its init
// segment and keys. Its new name has its media sequence number, so no name has two contents or two numbers.
#pragma once

#include <deque>
#include <unordered_map>

#include "hls/parse.h"
#include "media/mend.h"
#include "push/folder.h"
#include "push/sound_lag.h"
#include "push/spool.h"

namespace tidewave::push {

// A media playlist as the encoder wrote it.
struct Playlist {
  Bytes text;
  hls::MediaPlaylist parsed;  // Views of `text`.
};

class Rendition {
 public:
  // `id` differs from that of the run's other renditions.
  Rendition(Scheduler& scheduler, Folder& folder, Spool& spool, media::Mender& mender, SoundLag& lag,
            ingest::Location where, std::size_t id, EndsAt ends_at);

  // Call it before the others see a playlist.
  void correct_sequence(hls::MediaPlaylist& playlist) const;
  // Whether the playlist gives an old number to a new upload, as after a restart.
  bool begins_again(const Playlist& playlist) const;
  void add(Playlist playlist);
  // Begins to send an upload that is still open, if its name marks it as the next segment. Null otherwise.
  std::shared_ptr<StreamedUpload> stream(const std::string& path);
  // Call when an upload has begun, ended or been cut.
  void advance();
  // No more uploads will come.
  void finish() { stop_waiting(true); }
  // Another rendition is about to begin a new run. This one's encoder may have restarted too, or may live on.
  void leave_run();
  bool is_between_runs() const { return is_between_runs_; }
  // Whether the playlist is from the process that made the last one.
  bool goes_on(const Playlist& playlist) const;

 private:
  // A file that a playlist names.
  struct Wanted {
    std::string_view uri;
    VersionPtr version;
  };
  // An EXT-X-MAP or EXT-X-KEY. The URI of `file` is empty unless it names an upload.
  struct DecodingTag {
    hls::Tag tag;
    std::string_view key_format;
    Wanted file;
  };
  struct NewSegment {
    std::size_t index = 0;  // In its playlist.
    Wanted file;            // With no URI for a gap.
    std::vector<DecodingTag> decoding;
  };
  // A playlist that waits for its files, for the sound of their time, or for the playlist before it.
  struct Held {
    Playlist playlist;
    Instant came;
    std::vector<NewSegment> segments;
    std::optional<Instant> awaits_sound_since;
    std::optional<Instant> had_sound;  // When what it awaited came.
  };

  bool is_new(const VersionPtr& version) const;
  void apply(const hls::Tag& tag, std::vector<DecodingTag>& in_force) const;
  Instant find_files(Held& held);
  Instant await_sound(Held& held);
  void stop_waiting(bool for_open_uploads);
  void release(const Held& held);
  void spool_segment(const hls::Segment& entry, const NewSegment& segment, Duration waited);
  static std::optional<media::Reading> init_of(const NewSegment& segment);
  void mend(const NewSegment& segment, Duration stated, Upload& upload);
  std::string new_name(std::string_view role, std::uint64_t number, std::string_view uri) const;
  std::string rewrite(const Playlist& playlist) const;
  void note_missing(const hls::Segment& entry);

  Scheduler& scheduler_;
  Folder& folder_;
  Spool& spool_;
  media::Mender& mender_;
  SoundLag& lag_;
  ingest::Location where_;
  std::string target_;  // Its path, as it stands in a request.
  std::size_t id_;
  EndsAt ends_at_;

  std::uint64_t next_ = 0;  // The first number that no playlist has listed.
  std::pair<std::uint64_t, std::uint64_t>
      skipped_;  // The numbers that playlists last leapt over: [from, to).
  Bytes newest_text_;
  std::unordered_multimap<std::string_view, std::uint64_t> numbers_;  // Of its entries, by URI.
  std::uint64_t run_begins_ = 0;                                      // Lower numbers belong to earlier runs.
  bool is_between_runs_ = false;
  bool has_ended_ = false;
  std::deque<Held> held_;
  Handle timer_;

  std::map<std::uint64_t, std::string> decoding_from_;  // Rewritten tags, by the first number that has them.
  std::map<std::uint64_t, Duration> after_holes_;       // For kAfterHoleTag, by number.
  std::map<std::string, File, std::less<>>
      shared_files_;  // The last segment's init segment and keys, by URI.
  std::uint64_t shared_count_ = 0;
  std::array<std::string, 2> last_paths_;  // Of the last two segments' uploads, the newer second.
  std::optional<std::uint64_t> last_streamed_;
  Bytes last_segment_;
  Upload last_playlist_;
  Duration break_left_{};
};

// A path as it stands in a request.
std::string escaped(std::string_view path);

}  // namespace tidewave::push
