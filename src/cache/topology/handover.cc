#include "cache/topology/handover.h"

#include <algorithm>

#include "base/codec.h"

namespace tidewave::cache {
namespace {

// As long as a probe takes on a quick, free way.
constexpr Duration kLastCall = 200ms;
// If the trouble is this edge's own, its link may lose the probe or the answer.
constexpr Duration kResending = 800ms;
constexpr Duration kBetweenInquiries = 2s;
constexpr Duration kVerdictCountsFor = kBetweenInquiries + kLastCall + kRefreshInterval;
// Each new try of its own link holds the cell up for most of a second.
constexpr Duration kHelpedFor = 20s;
// A neighbour polls about once a second even while it gets no answer.
constexpr Duration kRunsIfHeardWithin = 2s;
// A sample takes a tenth of a second from a full link.
constexpr std::size_t kMostSamplers = 2;

}  // namespace

void Handover::falls_behind(const ProbeRequest& request, bool looks_full) {
  if (inquiry_) inquiry_->looks_full &= looks_full;
  if (helper_ || inquiry_ || scheduler_.now() < (looks_full ? next_verdict_ : next_inquiry_)) return;
  inquiry_.emplace(Inquiry{request, looks_full});
  for (const Neighbour& neighbour : behind_)
    ask(neighbour.member, request, std::bind_front(&Handover::on_polled, this, neighbour.member));
  weigh_answers();
}

void Handover::hear_from(std::string_view edge) {
  for (Neighbour& neighbour : behind_) {
    if (neighbour.member.name == edge) neighbour.heard_at = scheduler_.now();
  }
}

void Handover::reconfigure(const Cell& cell) {
  keeps_up();
  const std::vector<Neighbour> before = std::exchange(behind_, {});
  for (std::size_t rank = cell.rank + 1; rank < cell.candidates.size(); ++rank) {
    const auto known = std::ranges::find(before, cell.candidates[rank], &Neighbour::member);
    behind_.push_back(known == before.end() ? Neighbour{cell.candidates[rank]} : *known);
  }
  if (helper_ && std::ranges::find(cell.candidates, *helper_) == cell.candidates.end())
    set_helper(std::nullopt);
}

std::size_t Handover::witnesses() const {
  const Instant since = scheduler_.now() - kRunsIfHeardWithin;
  return std::ranges::count_if(behind_, [since](const Neighbour& one) { return one.heard_at > since; });
}

void Handover::ask(const Member& neighbour, ProbeRequest request, Transport::Done done) {
  Inquiry& inquiry = inquiry_.value();
  ++inquiry.unanswered;
  request.id = scheduler_.random() | 1;
  Call call{.method = http::Method::kPost,
            .target = std::string(kProbePath),
            .body = Bytes(codec::encode(request)),
            .timeout = request.longest_time() + kResending};
  inquiry.questions.push_back({neighbour.address, std::move(call), std::move(done)});
  send(inquiry.questions.back(), request.longest_time() / 2);
}

void Handover::send(Question& question, Duration repeat_after) {
  question.calls.push_back(
      transport_.send(question.to, question.call, [&question](Result<http::Response> answer) {
        const Question finished = std::move(question);
        finished.done(std::move(answer));
      }));
  question.repeat = scheduler_.after(repeat_after, [=, this, &question] { send(question, repeat_after); });
}

void Handover::on_polled(const Member& neighbour, const Result<http::Response>& response) {
  Inquiry& inquiry = inquiry_.value();
  --inquiry.unanswered;
  if (const Result<Bytes> answer = http::body_of(response)) {
    const bool is_sampling = !inquiry.unqueued.empty();
    for (const Address& shield : inquiry.request.shields_named_in(answer->view()))
      inquiry.unqueued.emplace_back(neighbour, shield);
    if (!is_sampling && !inquiry.unqueued.empty()) ask_for_sample();
  } else if (response) {
    ++inquiry.refusals;
  }
  weigh_answers();
}

void Handover::ask_for_sample() {
  Inquiry& inquiry = inquiry_.value();
  const auto& [neighbour, shield] = inquiry.unqueued.front();
  ask(neighbour, inquiry.request.for_sample_from(shield), std::bind_front(&Handover::on_sampled, this));
}

void Handover::on_sampled(const Result<http::Response>& response) {
  Inquiry& inquiry = inquiry_.value();
  --inquiry.unanswered;
  if (http::body_of(response)) {
    shared_until_ = unanswered_until_ = Instant::min();
    helper_timer_ = scheduler_.after(kHelpedFor, [this] { set_helper(std::nullopt); });
    return set_helper(inquiry.unqueued.front().first);
  }
  const std::pair<Member, Address> tried = inquiry.unqueued.front();
  inquiry.unqueued.pop_front();
  // A shield that lacks the sample may be waiting for a faulty keeper, which says nothing of the link.
  const bool failed = response && response->status != 404;
  if (failed) inquiry.failed_samplers.insert(tried.first.name);
  if (inquiry.failed_samplers.size() == kMostSamplers) return conclude(shared_until_, kBetweenInquiries);
  if (failed &&
      std::ranges::none_of(inquiry.unqueued, [&](const auto& way) { return way.first == tried.first; }))
    ++inquiry.refusals;
  // Either of the two may be faulty.
  std::ranges::stable_sort(inquiry.unqueued, {}, [&](const auto& way) {
    return std::pair(way.second == tried.second, way.first == tried.first);
  });
  if (!inquiry.unqueued.empty()) ask_for_sample();
  weigh_answers();
}

void Handover::weigh_answers() {
  Inquiry& inquiry = inquiry_.value();
  const bool most_failed = 2 * inquiry.refusals > witnesses() && inquiry.unqueued.empty();
  if (inquiry.unanswered == 0)
    return most_failed ? conclude(shared_until_, kBetweenInquiries) : conclude(unanswered_until_, kLastCall);
  if (!most_failed) return inquiry.last_call.reset();
  if (!inquiry.last_call)
    inquiry.last_call = scheduler_.after(kLastCall, [this] { conclude(shared_until_, kBetweenInquiries); });
}

void Handover::conclude(Instant& holds_until, Duration rest) {
  const bool counts = inquiry_.value().looks_full;
  keeps_up();
  if (counts) holds_until = scheduler_.now() + kVerdictCountsFor;
  next_inquiry_ = scheduler_.now() + rest;
  next_verdict_ = counts ? next_inquiry_ : scheduler_.now();
}

void Handover::set_helper(std::optional<Member> helper) {
  helper_ = std::move(helper);
  keeps_up();
  changed_();
}

}  // namespace tidewave::cache
