// A queue at which clients take turns, so that nobody waits for the whole of another's backlog.
#pragma once

#include <cstdint>
#include <deque>
#include <list>
#include <map>

namespace tidewave {

template <class Item>
class FairQueue {
 public:
  void push(std::uint64_t client, Item item) {
    std::list<Item>& own = waiting_[client];
    if (own.empty()) turns_.push_back(client);
    own.push_back(std::move(item));
  }

  bool empty() const { return turns_.empty(); }
  const Item& front() const { return waiting_.at(turns_.front()).front(); }

  void pop_front() {
    const auto own = waiting_.find(turns_.front());
    turns_.pop_front();
    own->second.pop_front();
    if (own->second.empty()) {
      waiting_.erase(own);
    } else {
      turns_.push_back(own->first);
    }
  }

 private:
  std::map<std::uint64_t, std::list<Item>> waiting_;  // None is empty.
  std::deque<std::uint64_t> turns_;                   // Each of those clients once.
};

}  // namespace tidewave
