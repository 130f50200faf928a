// This origin's copies of segments, init segments and keys: one file each, named by its SHA-256.
//
// Invariants: bytes come out only verified; a put succeeds only once they are synced; a copy is never written
// over, so neither a crash nor a failure during a second put can harm it.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/digest.h"
#include "base/metrics.h"
#include "base/ports.h"
#include "origin/storage/object_index.h"

namespace tidewave::origin {

// Called with no value if no good copy was found.
using Found = std::function<void(std::optional<VerifiedBody>)>;

class ObjectStore {
 public:
  using Copy = ObjectIndex::Copy;

  ObjectStore(Scheduler& scheduler, Disk& disk, metrics::Registry& registry);

  // Puts are refused while about so many bytes wait for the disk.
  void limit_writes(std::uint64_t bytes);
  std::uint64_t write_limit() const { return most_in_writes_; }

  // Lists the folder. Call nothing else before it succeeds. It does not wait for the whole of a large folder.
  void open(Disk::Done done);
  // Puts and gets work meanwhile, but index() and holds() may lack the files of earlier processes.
  bool is_listing() const { return is_listing_; }

  // None calls back at once, so a callback may begin the next of a long series.
  void put(const VerifiedBody& body, Disk::Lane lane, Disk::Done done);
  // As put(), for a copy that is being written or has just been. False, with no callback, for any other.
  bool put_again(const Digest& digest, const Disk::Done& done);
  // As put(), for a copy that was found at the start. It does not put off the copy's deletion.
  void make_durable(const VerifiedBody& body, Disk::Done done);
  void get(const Digest& digest, Disk::Lane lane, Found found);
  // Hashes large objects off the loop, and calls back at once for small ones.
  void verify(Bytes bytes, const Digest& digest, Found found);
  // Does nothing to a copy that was put at or after `untouched_since`, or is being put.
  void discard(const Digest& digest, Instant untouched_since);

  const ObjectIndex& index() const { return index_; }
  bool holds(const Digest& digest) const;
  // Once get() has given nothing: whether there is surely no good copy. A read that fails proves nothing.
  bool lacks(const Digest& digest) const;
  bool writing(const Digest& digest) const { return writes_.contains(digest); }
  // Whether a put of it is under way, and has not yet taken longer than is usual.
  bool about_to_hold(const Digest& digest) const;
  std::uint64_t bytes() const { return bytes_; }
  // How many of the files found at the start have not been read yet.
  std::size_t unchecked() const { return unchecked_; }
  // Fails if the last write did, or if an upload's or any read has hung.
  Result<> works() const;
  // Call now and then. After a failed write it tries another, so that recovery shows without an upload.
  void probe();

  // Told when a copy turns out to be missing or corrupt.
  std::function<void(const Digest&)> on_damage = [](const Digest&) {};

 private:
  struct Write {
    VerifiedBody body;
    Disk::Lane lane;
    std::vector<Disk::Done> waiters;
    Instant begun;
    bool is_put = true;
  };

  template <class Callback, class Value>
  void soon(Callback callback, Value value);
  void list_folder();
  void index_files(const std::shared_ptr<std::vector<Disk::File>>& files);
  void finish_opening(const Result<>& result);
  void read_unlisted(const Digest& digest, Disk::Lane lane, Found found);
  void read(const Digest& digest, Disk::Lane lane, Found found);
  void add_write(Write write);
  void begin_write(const Digest& digest);
  void write_file(const Digest& digest);
  void replace_file(const Digest& digest);
  void sync_file(const Digest& digest);
  void finish_write(const Digest& digest, const Result<>& result);
  void remove_file(const Digest& digest);
  void forget(const Digest& digest);

  Scheduler& scheduler_;
  Disk& disk_;
  metrics::Counter& damaged_;
  metrics::Counter& write_failures_;
  Disk::Done opened_;
  Handle opening_timer_;
  Handle listing_timer_;
  bool is_listing_ = false;
  bool unlisted_read_failed_ = false;
  std::optional<Error> listing_error_;
  ObjectIndex index_;
  std::uint64_t bytes_ = 0;
  std::size_t unchecked_ = 0;
  std::map<Digest, Write> writes_;
  std::uint64_t bytes_in_writes_ = 0;
  std::uint64_t most_in_writes_;
  std::multiset<Instant> reads_begun_;
  std::set<Digest> removals_;  // A write of the same object waits for its removal.
  std::optional<Error> trouble_;
  Instant probed_at_;
};

}  // namespace tidewave::origin
