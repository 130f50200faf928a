#include "timeline/restatement.h"

namespace tidewave::timeline {
namespace {

// An entry takes no further channel once it holds this much.
constexpr std::size_t kEnoughRestated = 256 << 10;
// A larger channel is left as it is, as an entry must fit in a call between origins. Pages keep channels far
// smaller, but for one with very large tags, or one that has just been converted from 0.2.0.
constexpr std::size_t kLargestRestated = 8 << 20;

std::string encoded(State::Data part) {
  return State::from_data(std::move(part)).value().snapshot();
}

}  // namespace

void add_restatement(const State::Data& data, TimelineEntry& entry) {
  State::Data part{.forgotten_until = data.forgotten_until};
  auto next = data.channels.upper_bound(data.restated_through);
  for (std::size_t size = 0; next != data.channels.end() && size < kEnoughRestated; ++next) {
    const std::size_t own_size = encoded({.channels = {*next}}).size();
    if (own_size > kLargestRestated) continue;
    size += own_size;
    part.channels.insert(part.channels.end(), *next);
  }
  if (data.position > 0) entry.restated = encoded(std::move(part));
  if (next == data.channels.end()) entry.level = 1;
}

Result<> apply_restatement(State::Data& data, std::string_view restated) {
  if (data.level != 0) return fail("nothing is restated at level {}", data.level);
  const auto part = State::from_snapshot(restated);
  if (!part) return fail(part.error());
  for (const auto& [name, channel] : part->channels()) {
    const auto own = data.channels.find(name);
    if (own == data.channels.end()) return fail("there is no channel \"{}\" to restate", name);
    own->second = channel;
    data.restated_through = name;
  }
  data.forgotten_until = part->forgotten_until();
  return {};
}

}  // namespace tidewave::timeline
