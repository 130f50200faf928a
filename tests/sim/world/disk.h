// A disk in memory that forgets, at a power cut, whatever a real one may: unsynced content and unsynced
// names.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "base/ports.h"

namespace tidewave::sim {

class Host;

class MemoryDisk : public Disk {
 public:
  using Image = std::map<std::string, std::string>;  // Content by path.

  explicit MemoryDisk(Host& host) : host_(host) {}

  void write(Lane lane, std::string path, Bytes content, Done done) override;
  void append(Lane lane, std::string path, Bytes content, Done done) override;
  void sync(Lane lane, std::string path, Done done) override;
  void rename(Lane lane, std::string from, std::string to, Done done) override;
  void remove(Lane lane, std::string path, Done done) override;
  void read(Lane lane, std::string path, std::function<void(Result<std::optional<Bytes>>)> done) override;
  void list(Lane lane, std::string folder, std::function<void(Result<std::vector<File>>)> done) override;

  void lose_power();
  Image image() const;
  // Only what a power cut is sure to leave.
  Image synced_image() const;
  // Whether some file holds `content` in a way that a power cut would leave.
  bool has_synced(std::string_view content) const;
  // Replaces everything: with an old image, or with an empty one.
  void restore(const Image& image);
  // Flips one bit at a random place in a file that is not empty.
  void corrupt(const std::string& path);

  Duration sync_time = 1ms;       // Each operation takes from half to all of its time.
  Duration sync_spread{};         // Each sync takes up to this much longer.
  std::size_t syncs_at_once = 0;  // In each lane. Zero: no limit.
  Duration other_time = 200us;
  Duration listing_time{};  // What a large folder adds to a listing.
  bool full = false;        // Writes store part of their content and fail.
  bool unreadable = false;  // Reads fail, though the files are sound.
  bool removals_fail = false;

 private:
  struct Inode {
    std::string content;
    std::size_t synced = 0;
  };
  using Names = std::map<std::string, std::shared_ptr<Inode>>;

  // An operation takes effect some time after its call, and is reported later still: a kill can fall between.
  template <class Effect, class Callback>
  void perform(Duration time, Effect effect, Callback done, Duration wait = {});
  Duration wait_for_worker(Lane lane);
  Result<> add(Inode& inode, std::string_view content);

  Host& host_;
  Names names_;
  Names synced_names_;
  std::map<Lane, std::multiset<Duration>> workers_free_at_;
};

}  // namespace tidewave::sim
