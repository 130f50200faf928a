#include "cache/handover.h"

#include <algorithm>

#include "base/codec.h"

namespace tidewave::cache {
namespace {

// As long as a probe takes on a quick, free way.
constexpr Duration kLastCall = 200ms;
// If the trouble is this edge's own, its link may lose the probe or the answer.
constexpr Duration kResending = 800ms;
constexpr Duration kBetweenProbes = 2s;
// Each new try of its own link holds the cell up for most of a second.
constexpr Duration kHelpedFor = 20s;

}  // namespace

void Handover::falls_behind(const Cell& cell, const ProbeRequest& request) {
  if (helper_ || !probes_.empty() || scheduler_.now() < next_probe_) return;
  for (std::size_t rank = cell.rank + 1; rank < cell.candidates.size(); ++rank)
    ask(cell.candidates[rank], request);
  if (probes_.empty()) find_link_shared();
}

void Handover::ask(const Member& neighbour, const ProbeRequest& request) {
  probes_.push_back(transport_.send(neighbour.address,
                                    {.method = http::Method::kPost,
                                     .target = std::string(kProbePath),
                                     .body = Bytes(codec::encode(request)),
                                     .timeout = request.longest_time() + kResending},
                                    std::bind_front(&Handover::on_answer, this, neighbour, request)));
  ++unanswered_;
}

void Handover::keeps_up() {
  unanswered_ = 0;
  probes_.clear();
  last_call_.reset();
}

void Handover::reconfigure(const Cell& cell) {
  keeps_up();
  if (helper_ && std::ranges::find(cell.candidates, *helper_) == cell.candidates.end())
    set_helper(std::nullopt);
}

void Handover::on_answer(Member neighbour, ProbeRequest request, const Result<http::Response>& response) {
  if (http::body_of(response) && !request.shields.empty()) {
    request.shields.clear();
    keeps_up();
    return ask(neighbour, request);
  }
  if (http::body_of(response)) {
    shared_until_ = Instant::min();
    helper_timer_ = scheduler_.after(kHelpedFor, [this] { set_helper(std::nullopt); });
    return set_helper(std::move(neighbour));
  }
  if (response && !last_call_) last_call_ = scheduler_.after(kLastCall, [this] { find_link_shared(); });
  if (--unanswered_ == 0) find_link_shared();
}

void Handover::find_link_shared() {
  keeps_up();
  next_probe_ = scheduler_.now() + kBetweenProbes;
  shared_until_ = next_probe_ + kLastCall + kRefreshInterval;
}

void Handover::set_helper(std::optional<Member> helper) {
  helper_ = std::move(helper);
  keeps_up();
  changed_();
}

}  // namespace tidewave::cache
