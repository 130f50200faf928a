// Serves the media playlists that reach into the archive: long rewind windows, and ranges of time.
//
// It fetches their pages, and writes each version once. A whole playlist of hours takes milliseconds, so it
// is written and compressed off the loop, one at a time, and live viewers never wait for it.
#pragma once

#include <map>
#include <set>

#include "base/fair_queue.h"
#include "cache/store/page_cache.h"
#include "edge/serve/replies.h"
#include "edge/serve/worker_context.h"
#include "manifest/excerpts.h"

namespace tidewave::edge {

class ArchivePlaylists {
 public:
  ArchivePlaylists(WorkerContext& context, cache::PageReader& pages) : context_(context), pages_(pages) {}

  static bool serves(const timeline::Event& event, const PlaylistId& id) {
    return id.range || (id.rewind && event.archive);
  }

  // Answers or keeps a request that has passed the read barrier with `state`, which has its playlist.
  void serve(const timeline::State& state, PendingRequest& pending, std::string headers, Instant now);
  // Forgets the texts that nobody wants.
  void tick(Instant now, Observation& observation);

 private:
  struct Key {
    PlaylistId id;
    bool is_delta = false;
    manifest::PlaylistVersion version;  // Of the track's whole window, which decides that of any range.

    bool is_same_form(const Key& other) const { return is_delta == other.is_delta && id == other.id; }
    bool operator<(const Key& other) const {
      return std::tie(id, is_delta, version) < std::tie(other.id, other.is_delta, other.version);
    }
  };
  struct Text {
    std::shared_ptr<TextReplies> replies;  // Null until it is written.
    std::vector<ParkedRequest> waiting;
    std::optional<timeline::Number>
        closed_from;  // A closed range's first number. It holds until that expires.
    std::size_t size = 0;
    SessionId asked_by = 0;                           // First.
    std::optional<ClientTable::ClientId> reserve_of;  // If it waits in one of the places that are kept.
    Instant asked_at;
  };
  using Texts = std::map<Key, Text>;
  // All that writing needs, and so safe on any thread.
  struct Job {
    Key key;
    timeline::State state;
    std::string headers;
    bool gzip = false;
    ClientTable::ClientId client = 0;
    std::optional<manifest::Excerpt> excerpt;
    bool may_come = false;  // It has no excerpt only because a rendition lags.

    Text write() const;
  };

  bool may_add_range(const PendingRequest& pending) const;
  void take_place(Text& text, const PendingRequest& pending);
  void leave_place(const Text& text);
  Texts::iterator find(const Key& key);
  void read_pages(const std::shared_ptr<Job>& job);
  void on_pages_read(const std::shared_ptr<Job>& job, const Result<>& read);
  void write_off_the_loop(const std::shared_ptr<const Job>& job);
  void write_next();
  void finish(const Key& key, Text written);
  std::vector<ParkedRequest> give_up(const Key& key);
  void put_off(const Key& key, std::string_view reason);
  void refuse(const Key& key, const http::Response& response);
  Texts::iterator forget(Texts::iterator text);

  WorkerContext& context_;
  cache::PageReader& pages_;
  Texts texts_;
  std::size_t bytes_ = 0;
  std::multiset<SessionId> unwritten_;               // The `asked_by` of each text that is not yet written.
  std::multiset<ClientTable::ClientId> in_reserve_;  // And their `reserve_of`.
  FairQueue<std::shared_ptr<Job>> to_write_;         // Without their excerpts.
  bool is_writing_ = false;
};

}  // namespace tidewave::edge
