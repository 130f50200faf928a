// What a disk's thread has read for a loop, which must never wait for a disk.
//
// That thread makes the reads under a Use, and hands this over. The loop then runs the same code under a Use
// of its own, and each read() gives what it gave before. So one reload also sees one version of each file.
#pragma once

#include <any>
#include <map>
#include <string>
#include <utility>

namespace tidewave {

class ReadAhead {
 public:
  // Holds for this thread while it lives. Null does nothing.
  class Use {
   public:
    explicit Use(ReadAhead* reads) : earlier_(std::exchange(current(), reads)) {}
    Use(const Use&) = delete;
    ~Use() { current() = earlier_; }

   private:
    ReadAhead* earlier_;
  };

  // `key` names the file and the way in which it is read. Outside a Use, this only calls `from_disk`.
  template <class Read, class Value = std::invoke_result_t<Read>>
  static Value read(const std::string& key, const Read& from_disk) {
    ReadAhead* reads = current();
    if (reads == nullptr) return from_disk();
    if (!reads->values_.contains(key)) {
      reads->note_miss(key);
      reads->values_.emplace(key, from_disk());
    }
    return std::any_cast<Value>(reads->values_.at(key));
  }

  // From now on a read that goes to the disk is a mistake, and is logged.
  void finish() { is_finished_ = true; }

 private:
  static ReadAhead*& current();
  void note_miss(const std::string& key) const;

  std::map<std::string, std::any> values_;
  bool is_finished_ = false;
};

}  // namespace tidewave
