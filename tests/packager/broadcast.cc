#include "packager/broadcast.h"

#include <fmt/format.h>

#include <algorithm>

namespace tidewave::packager {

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
  if (plan.naming == Naming::kFixedNumber && broadcast.runs.size() > (plan.has(kBackup) ? 2U : 1U)) return 3;
  if (plan.has(kRing) || plan.has(kReplacement)) return 4;
  const auto joins_with_no_clock = [&](const Segment& segment) {
    return segment.begins_list && segment.index > 0 && (!plan.has(kReadable) || segment.kind() == 's');
  };
  if (plan.has(kOwnNumbers) && !plan.has(kDates) &&
      std::ranges::any_of(broadcast.segments, joins_with_no_clock))
    return 7;
  // A number, or dates and new names, make up for all that a network can do.
  return 0;
}

}  // namespace tidewave::packager
