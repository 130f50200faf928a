#include "packager/broadcast.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace tidewave::packager {
namespace {

// Without a number, a pause longer than the run's life counts as a start.
bool has_long_pause(const Broadcast& broadcast) {
  std::map<std::pair<const Run*, std::string>, Interval> lives;
  for (const Request& request : broadcast.requests) {
    if (request.upload->listed.empty()) continue;
    const Segment& newest = *request.upload->listed.back();
    Interval& life =
        lives.try_emplace({newest.run, newest.rendition}, Interval{newest.start, newest.end}).first->second;
    if (newest.start - life.to > life.to - life.from) return true;
    life.to = std::max(life.to, newest.end);
  }
  return false;
}

// Each start delivers its init segments, keys, first segment and first playlist before it goes on.
bool skips_a_beginning(const Broadcast& broadcast) {
  std::map<const void*, Duration> first_came;  // Of a file, or of the playlist that ends with a segment.
  for (const Request& request : broadcast.requests) {
    const Upload& upload = *request.upload;
    first_came.try_emplace(upload.file, request.came);
    if (upload.listed.empty()) continue;
    first_came.try_emplace(upload.listed.back(), request.came);
  }
  const auto came = [&](const void* what) {
    return what == nullptr ? 0s : first_came.contains(what) ? first_came.at(what) : kNever;
  };
  Duration begun{};
  return std::ranges::any_of(broadcast.segments, [&](const Segment& segment) {
    if (!segment.begins_list) return came(&segment) < begun;
    const Duration prepared = std::max(came(segment.init), came(segment.key));
    begun = std::max({prepared, came(&segment), segment.gap ? 0s : came(segment.file)});
    return prepared == kNever && came(&segment) != kNever;
  });
}

}  // namespace

std::string Segment::label() const {
  return fmt::format("r{}/{}#{}{}", run->id, rendition, index, original == nullptr ? "" : "'");
}

void generate(Broadcast& broadcast) {
  encode(broadcast);
  package(broadcast);
  deliver(broadcast);
}

int broken_clause(const Broadcast& broadcast) {
  const Plan& plan = broadcast.plan;
  if (plan.has(kIntruder) || std::ranges::any_of(broadcast.segments, &Segment::original)) return 1;
  if (plan.has(kRing) || plan.has(kReplacement)) return 4;
  const auto joins_with_no_clock = [&](const Segment& segment) {
    return segment.begins_list && segment.index > 0 && (!plan.has(kReadable) || segment.kind() == 's');
  };
  if (plan.has(kOwnNumbers) && !plan.has(kDates) &&
      std::ranges::any_of(broadcast.segments, joins_with_no_clock))
    return 7;
  // A number makes up for all that a network can do.
  if (plan.is_numbered()) return 0;
  if (!plan.has_new_names() && plan.network.proxy != Network::Proxy::kNone) return 3;
  if (plan.naming != Naming::kFixedNumber && has_long_pause(broadcast)) return 3;
  return skips_a_beginning(broadcast) ? 5 : 0;
}

}  // namespace tidewave::packager
