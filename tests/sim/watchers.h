// Players with one session between them, one for each edge and rendition.
//
// Each reloads its playlist and fetches what is new. The moment one sees a new version, all the others ask
// their edges too, which is the worst that a hopping player could do.
#pragma once

#include <list>
#include <set>

#include "sim/judge.h"
#include "sim/tree.h"

namespace tidewave::sim {

class Watchers {
 public:
  Watchers(Tree& tree, Judge& judge);

  // Each fetches everything that was ever listed again. They join anew, as a cold start ends sessions.
  void rewind();
  // From now on each also reloads its rewind playlist, and fetches old segments again at random.
  void start_over() { starts_over_ = true; }

 private:
  struct Watcher {
    std::string edge;
    std::size_t rendition = 0;
    std::uint16_t track = 0;
    std::set<std::string> asked;  // Names fetched, or being fetched.
    Handle timer;
  };
  using OnBody = std::function<void(std::optional<std::string_view>)>;

  void join();
  void tick(Watcher& watcher);
  void reload(Watcher& watcher);
  void look_back(Watcher& watcher);
  void on_playlist(Watcher& watcher, const Judge::Progress& floor, std::string_view text);
  void fetch(Watcher& watcher, std::uint64_t number, const std::string& name);
  // Any answer but 200 from a healthy edge breaks a promise, once the session has begun.
  void get(const std::string& edge, const std::string& target, OnBody on_body);

  Tree& tree_;
  Judge& judge_;
  Host& host_;
  std::vector<std::string> playlists_;  // Paths, by rendition.
  std::list<Watcher> watchers_;
  std::list<Handle> calls_;
  Handle timer_;
  bool starts_over_ = false;
};

}  // namespace tidewave::sim
