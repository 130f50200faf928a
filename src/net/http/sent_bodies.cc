#include "net/http/sent_bodies.h"

#include <algorithm>
#include <cmath>

namespace tidewave::net {

void SentBodies::add(std::uint64_t reply, std::uint64_t receipt, std::size_t size, std::uint64_t end) {
  if (spans_.empty() || spans_.back().reply != reply) spans_.push_back({reply, receipt, end - size});
  spans_.back().end = end;
  spans_.back().size += size;
}

void SentBodies::forget_before(std::uint64_t position) {
  std::erase_if(spans_, [&](const Span& span) { return span.end <= position; });
  prune_at_ = kFewSpans + 2 * spans_.size();
}

void SentBodies::take_back(std::uint64_t position, std::optional<std::uint64_t> reply,
                           http::Handler& handler) {
  std::erase_if(spans_, [&](const Span& span) {
    if (reply && span.reply != reply) return false;
    if (span.end <= position) return true;
    const double lost = static_cast<double>(span.end - std::max(position, span.begin)) /
                        static_cast<double>(span.end - span.begin);
    handler.on_cut_short(span.receipt, std::llround(lost * static_cast<double>(span.size)));
    return true;
  });
}

}  // namespace tidewave::net
