#include "timeline/repeats.h"

#include <utility>

namespace tidewave::timeline {
namespace {

using Shared = std::shared_ptr<const Decoding>;

template <class T>
T& copy_in_place(std::shared_ptr<const T>& pointer) {
  auto copy = std::make_shared<T>(*pointer);
  pointer = copy;
  return *copy;
}

bool are_equal(const Shared& one, const Shared& other) {
  return one && other && (one == other || *one == *other);
}

// `replace` may change a slot's decoding, given the last slot's, and gives what the slot really has.
template <class Replace>
void replace_decodings(State::Data& data, const Replace& replace) {
  for (auto& [name, channel] : data.channels) {
    for (auto& event : copy_in_place(channel).events) {
      for (auto& track : copy_in_place(event).tracks) {
        Shared last;
        for (auto& block : copy_in_place(track).blocks) {
          if (std::ranges::all_of(*block, [](const Slot& slot) { return !slot.decoding; })) {
            last = nullptr;
            continue;
          }
          for (Slot& slot : copy_in_place(block)) last = replace(slot.decoding, last);
        }
      }
    }
  }
}

}  // namespace

void leave_out_repeats(State::Data& data) {
  const Shared mark = std::make_shared<Decoding>();
  replace_decodings(data, [&](Shared& decoding, const Shared& last) {
    return are_equal(decoding, last) ? std::exchange(decoding, mark) : decoding;
  });
}

void share_repeats(State::Data& data) {
  replace_decodings(data, [](Shared& decoding, const Shared& last) {
    if (decoding && (*decoding == Decoding{} || are_equal(decoding, last))) decoding = last;
    return decoding;
  });
}

}  // namespace tidewave::timeline
