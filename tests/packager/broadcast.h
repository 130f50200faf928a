// A broadcast: every request that the origins get, and the truth behind each.
//
// It is made in three steps, as a real one is: encode() cuts the media of each run into segments, package()
// writes files and playlists, and deliver() sends them over a network that may fail.
#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "packager/plan.h"

namespace tidewave::packager {

inline constexpr Duration kNever = Duration::max() / 4;

// One start of an encoder.
struct Run {
  std::size_t id = 0;
  std::string source;
  Duration birth{};
  Duration start{};  // Of its media. Media time is the time at which it was captured.
  Duration stop{};
  Duration death{};  // It sends nothing more, though what it has sent may still arrive.
  bool ends = false;
  bool intrudes = false;
};

// A segment's bytes, an init segment or a key.
struct File {
  std::string path;
  std::string bytes;
  std::string label;  // For a reader.
};

struct Segment {
  const Run* run = nullptr;
  std::string rendition;  // "v0", "a1" or "s0": its first letter is its kind.
  int index = 0;          // Among the run's cuts.
  std::int64_t sequence = 0;
  Duration start{};
  Duration end{};
  int piece = 0;           // Rises at each ad and after it.
  Duration piece_start{};  // As the video has it.
  bool breaks = false;
  bool gap = false;
  bool begins_list = false;  // Its rendition begins with it, or comes back.
  bool is_last = false;      // The end marker follows.
  bool is_skipped = false;   // It is listed, and never uploaded.
  bool is_owed = true;       // False if it breaks the contract, or its place had passed when it was sent.
  Duration sent{};           // With its playlist.
  Duration skipped{};        // By its timestamps before it, in holes and leaps that media time leaves out.
  Duration paused{};         // How much of that took time.
  Duration hole{};           // That one of its frames has swallowed,
  Duration hole_at{};        // so long after its start.
  Duration overstated{};     // By its EXTINF.

  const File* file = nullptr;
  const File* init = nullptr;
  const File* key = nullptr;
  std::uint64_t iv = 0;
  std::string cue, range;
  const Segment* original = nullptr;  // If it is a diverged copy's.

  char kind() const { return rendition[0]; }
  bool is_ad() const { return piece % 2 == 1; }
  Duration length() const { return end - start; }
  std::string label() const;
};

// What a packager sets out to send.
struct Upload {
  const Run* run = nullptr;
  std::size_t lane = 0;  // A run's uploads of one lane go in order.
  Duration ready{};
  std::string path;
  std::string body;
  const File* file = nullptr;
  std::vector<const Segment*> listed;
  bool ended = false;
  std::optional<Duration> opened;  // If its request began before it was ready.
  Duration delay{};                // Its body takes so long, and its lane does not wait.
  std::bitset<3> origins = 0b111;  // The copies that have it.
};

// One arrival of an upload. Its times are as that origin can know them.
struct Request {
  const Upload* upload = nullptr;
  std::string label;    // Such as "@main.1".
  std::string address;  // Four bytes.
  int origin = 0;
  int connection = 0;
  bool is_connected = true;  // When the origin reads it.
  bool closes_soon = false;
  Duration opened{};  // Its connection.
  Duration sent{};
  Duration done{};  // It has reached the origin's kernel.
  Duration came{};  // The origin reads it.
};

struct Order {
  Duration at{};
  std::string name, argument;
};

struct Interval {
  Duration from{}, to{};

  bool has(Duration time) const { return from <= time && time < to; }
};

struct Broadcast {
  // An empty one. Its parts point at each other, so it is never copied.
  explicit Broadcast(const Plan& plan) : plan(plan) {}
  Broadcast(const Broadcast&) = delete;

  Plan plan;
  std::vector<std::string> renditions;
  std::deque<Run> runs;
  std::deque<Segment> segments;  // By run, rendition and time. Diverged copies follow.
  std::deque<File> files;
  std::deque<Upload> uploads;
  std::vector<Request> requests;  // As the origins read them.
  std::vector<Order> orders;
  std::vector<Interval> outages;  // No two origins are in touch.
};

// Fills an empty one, by the three steps below.
void generate(Broadcast& broadcast);

void encode(Broadcast& broadcast);
void damage_input(Broadcast& broadcast);  // The last part of encode().
void package(Broadcast& broadcast);
void deliver(Broadcast& broadcast);

// The length of a run's segments of one kind.
Duration usual_length(const Plan& plan, const Run& run, char kind);

// Whether the run makes the rendition.
bool makes(const Broadcast& broadcast, const Run& run, const std::string& rendition);

// The first clause of the ingest contract that the requests break, or 0.
int broken_clause(const Broadcast& broadcast);

}  // namespace tidewave::packager
