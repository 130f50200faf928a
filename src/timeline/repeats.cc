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
void replace_decodings(Track& track, const Replace& replace) {
  Shared last;
  for (auto& block : track.blocks) {
    if (std::ranges::all_of(*block, [](const Slot& slot) { return !slot.decoding; })) {
      last = nullptr;
      continue;
    }
    for (Slot& slot : copy_in_place(block)) last = replace(slot.decoding, last);
  }
}

void edit_tracks(State::Data& data, void (*edit)(Track&)) {
  for (auto& [name, channel] : data.channels) {
    for (auto& event : copy_in_place(channel).events) {
      for (auto& track : copy_in_place(event).tracks) edit(copy_in_place(track));
    }
  }
}

}  // namespace

void leave_out_repeats(Track& track) {
  const Shared mark = std::make_shared<Decoding>();
  replace_decodings(track, [&](Shared& decoding, const Shared& last) {
    return are_equal(decoding, last) ? std::exchange(decoding, mark) : decoding;
  });
}

void share_repeats(Track& track) {
  replace_decodings(track, [](Shared& decoding, const Shared& last) {
    if (decoding && (*decoding == Decoding{} || are_equal(decoding, last))) decoding = last;
    return decoding;
  });
}

void leave_out_repeats(State::Data& data) {
  edit_tracks(data, leave_out_repeats);
}

void share_repeats(State::Data& data) {
  edit_tracks(data, share_repeats);
}

}  // namespace tidewave::timeline
