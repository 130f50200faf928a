// A packager that pushes one channel, each rendition on a connection of its own, and checks every
// acknowledgement.
#pragma once

#include <deque>
#include <list>

#include "sim/judge.h"
#include "sim/match.h"
#include "sim/tree.h"

namespace tidewave::sim {

class Packager {
 public:
  enum class Mode : std::uint8_t {
    kOneOrigin,    // Stays with an origin until it fails.
    kAnyOrigin,    // Sends each request to another.
    kEveryOrigin,  // Sends a copy of the stream to each. A copy that cannot be delivered falls behind.
  };

  Packager(Tree& tree, Judge& judge, Mode mode, Habits habits = {});

  // The next segments have the names and numbers of the first ones.
  void restart() { restart_due_ = true; }
  // The next playlists are the last, and carry an end marker.
  void finish() { finish_due_ = true; }
  // Makes no further segments.
  bool finished() const { return finished_; }
  // Every upload has been acknowledged.
  bool idle() const;

 private:
  struct Put {
    std::string path;
    Bytes body;
    Upload* stores = nullptr;
    Upload* publishes = nullptr;
    std::ptrdiff_t backlog = 0;  // The uploads ahead of it when it was made, if its lane was behind.
  };
  // Sends its uploads in order, each until it is acknowledged.
  struct Lane {
    std::size_t rendition = 0;
    std::size_t origin = 0;
    std::deque<Put> queue;
    Handle pending;
    std::optional<Duration> troubled;  // When it last sent to an origin that was not healthy throughout.
    bool behind = false;               // Its queue has not been empty since then.
    Duration advanced{};               // When it was last done with a segment.
  };

  void make_segments();
  std::string file_name(std::size_t rendition, std::size_t number) const;
  std::string playlist(std::size_t rendition) const;
  void send_next(Lane& lane);
  void on_reply(Lane& lane, Duration sent, const Result<http::Response>& reply);
  Duration origins_wait() const;
  void give_up(Lane& lane, const http::Response& refusal);
  bool is_for_earlier_segment(const Put& put, const http::Response& reply) const;
  void advance(Lane& lane);
  bool healthy_since(const Lane& lane, const Upload& upload, Duration time) const;
  bool had_a_healthy_way(const Upload& upload) const;
  void check_copies(const Upload& upload);
  void check_delay(const Lane& publisher, const Upload& upload);

  Tree& tree_;
  Judge& judge_;
  Host& host_;
  Mode mode_;
  const bool restarts_at_once_;
  const std::string headers_;
  const bool names_runs_;  // Or else it has a fixed URL, dates, and the time in its names.
  Duration began_{};
  std::size_t starts_ = 1;
  Duration busy_until_{};  // When an upload was last acknowledged.
  std::list<Lane> lanes_;
  std::map<std::string, const Upload*> late_;  // By path.
  std::size_t serial_ = 0;
  std::size_t count_ = 0;  // Segments since the last start.
  bool restart_due_ = false;
  bool finish_due_ = false;
  bool finished_ = false;
  Handle timer_;
};

}  // namespace tidewave::sim
