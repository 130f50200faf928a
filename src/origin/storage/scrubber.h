// Reads every stored object again and again, so that the store finds a bad copy before anybody needs it.
#pragma once

#include <deque>

#include "base/settings.h"
#include "origin/storage/object_store.h"

namespace tidewave::origin {

class Scrubber {
 public:
  // `rate` is bytes a second. It must outlive this, and may change. While `must_yield`, it reads a tenth as
  // much. It begins with `live`, from the back.
  Scrubber(Scheduler& scheduler, ObjectStore& store, const ByteSize& rate, std::function<bool()> must_yield,
           std::vector<Digest> live)
      : scheduler_(scheduler),
        store_(store),
        rate_(rate),
        must_yield_(std::move(must_yield)),
        live_(std::move(live)) {
    tick();
  }

 private:
  void tick();
  void check_next();
  bool list_next_slice();
  void check(const Digest& digest, const ObjectStore::Copy& copy);
  void sync(const VerifiedBody& body);
  void start_syncs();

  Scheduler& scheduler_;
  ObjectStore& store_;
  const ByteSize& rate_;
  std::function<bool()> must_yield_;
  std::vector<Digest> live_;
  std::vector<Digest> left_of_slice_;
  std::size_t next_slice_ = 0;
  // What may still be read before the next tick. A large object is paid for over several.
  std::int64_t bytes_allowed_ = 0;
  std::size_t files_allowed_ = 0;
  std::size_t suspects_ = 0;  // The files that are left of a whole pass since the last bad one.
  std::size_t reads_ = 0;
  std::size_t syncs_ = 0;
  std::deque<VerifiedBody> unsynced_;
  std::size_t unsynced_bytes_ = 0;
  Handle tick_;
};

}  // namespace tidewave::origin
