// Checks what a simulated packager and simulated players saw against the promises. It knows no node's
// insides.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "hls/parse.h"
#include "sim/world/world.h"

namespace tidewave::sim {

inline constexpr std::size_t kRenditions = 2;

// One segment as the packager made it.
struct Upload {
  std::size_t rendition = 0;
  std::size_t serial = 0;  // Its place in the broadcast, counted across the packager's restarts.
  std::string content;
  Duration made{};
  std::optional<Duration> published;  // When a playlist that lists it was first acknowledged.
  bool refused = false;               // As too late, for a reason that the packager accepts.
};

// Since when a node has been free of faults.
class Health {
 public:
  void disturb(const std::string& node) { ++nodes_[node].faults; }
  void calm(const std::string& node, Duration from);
  bool calm_since(const std::string& node, Duration time) const;

 private:
  struct Record {
    int faults = 0;
    Duration calm_from{};
  };
  std::map<std::string, Record> nodes_;
};

// In Health, the name of the tree as a whole: disturbed while faults go beyond what the promises cover.
inline const std::string kTree = "tree";
// In Health, the name of the site's full ladder: disturbed while the origins keep a ceiling on it.
inline const std::string kLadder = "ladder";

class Judge {
 public:
  // How far a playlist had come in the replies received so far.
  struct Progress {
    std::uint64_t first = 0;
    std::uint64_t next = 0;
    bool ended = false;
  };

  Judge(World& world, bool verbose) : world_(world), verbose_(verbose) {}

  void note(const std::string& text) const;
  // Keeps the first violation, which ends the run.
  void violation(const std::string& kind, const std::string& detail);
  bool failed() const { return !violation_.empty(); }
  const std::string& first_violation() const { return violation_; }

  Upload& made(std::size_t rendition, std::size_t serial, std::string content);
  const std::map<std::string, Upload>& uploads() const { return uploads_; }

  Progress progress(std::size_t rendition) const { return playlists_[rendition].progress; }
  // `floor` is progress() when the request was sent. That is stricter than any one session's history.
  void saw_playlist(const std::string& edge, std::size_t rendition, const Progress& floor,
                    const hls::MediaPlaylist& playlist);
  void saw_segment(const std::string& edge, std::size_t rendition, std::uint64_t number,
                   std::string_view name, std::string_view body);
  // The published segment that belongs at a number where another rendition's is listed, as after lowering.
  const Upload* displaced(std::size_t rendition, std::uint64_t number) const;
  // The name that the rendition's playlists gave each number.
  const std::map<std::uint64_t, std::string>& listed(std::size_t rendition) const {
    return playlists_[rendition].names;
  }
  bool fetched(const std::string& edge, const Upload& upload) const;
  bool saw_end(const std::string& edge, std::size_t rendition) const {
    return playlists_[rendition].ended_on.contains(edge);
  }
  void forget_fetches() { fetched_.clear(); }

  Health health;

 private:
  struct Playlist {
    Progress progress;
    std::map<std::uint64_t, std::string> names;
    std::map<std::uint64_t, std::string> entries;
    std::map<std::uint64_t, const Upload*> contents;
    std::set<std::string> ended_on;  // Edges.
  };

  void check_lowering(const Upload& own, const Upload& listed);
  void check_order(const Playlist& playlist, std::uint64_t number, const Upload& upload);

  World& world_;
  bool verbose_;
  std::string violation_;
  std::map<std::string, Upload> uploads_;  // By content.
  std::array<Playlist, kRenditions> playlists_;
  std::set<std::pair<std::string, std::string>> fetched_;  // Edge and content.
};

}  // namespace tidewave::sim
