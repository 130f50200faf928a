#include "edge/serve/held_requests.h"

#include <algorithm>
#include <boost/multi_index/key.hpp>
#include <boost/multi_index/ordered_index.hpp>
#include <boost/multi_index_container.hpp>
#include <utility>

namespace tidewave::edge {
namespace {

constexpr Duration kSweepPeriod = 1s;
// Clients that ask and leave at once may double the table between two sweeps, and add so many more.
constexpr std::size_t kSweepSlack = 1024;

struct HeldRequest {
  Wake::Key key;
  Instant mark;
  Instant proof;
  Instant deadline;
  ParkedRequest request;
};

template <auto Member>
using OrderedBy = boost::multi_index::ordered_non_unique<boost::multi_index::key<Member>>;

}  // namespace

struct HeldRequests::Table {
  using All = boost::multi_index_container<
      HeldRequest,
      boost::multi_index::indexed_by<OrderedBy<&HeldRequest::key>, OrderedBy<&HeldRequest::mark>,
                                     OrderedBy<&HeldRequest::deadline>, OrderedBy<&HeldRequest::proof>>>;

  All all;
  All::nth_index<0>::type& by_key = all.get<0>();
  All::nth_index<1>::type& by_mark = all.get<1>();
  All::nth_index<2>::type& by_deadline = all.get<2>();
  All::nth_index<3>::type& by_proof = all.get<3>();
};

HeldRequests::HeldRequests(Scheduler& loop, Retry retry)
    : loop_(loop), retry_(std::move(retry)), table_(std::make_unique<Table>()) {}

HeldRequests::~HeldRequests() = default;

void HeldRequests::add(ParkedRequest request, const Wake& wake) {
  if (size() > 2 * size_when_swept_ + kSweepSlack) forget_abandoned();
  table_->all.insert({wake.key, wake.mark, wake.proof, wake.deadline, std::move(request)});
  set_timer(wake.deadline);
}

template <class Index>
void HeldRequests::wake_range(Index& index, Index::iterator first, Index::iterator last) {
  if (first == last) return;
  for (; first != last; first = index.erase(first)) woken_.push_back(first->request);
  set_timer(loop_.now());
}

void HeldRequests::wake(Wake::Key key) {
  const auto [first, last] = table_->by_key.equal_range(key);
  wake_range(table_->by_key, first, last);
}

void HeldRequests::wake_for_mark(Instant mark) {
  wake_range(table_->by_mark, table_->by_mark.begin(), table_->by_mark.upper_bound(mark));
}

void HeldRequests::wake_for_proof(Instant proven) {
  wake_range(table_->by_proof, table_->by_proof.begin(), table_->by_proof.upper_bound(proven));
}

void HeldRequests::wake_all() {
  wake_for_mark(Instant::max());
}

void HeldRequests::retry_woken() {
  // An answer may bring the connection's next request at once.
  const std::vector<ParkedRequest> woken = std::exchange(woken_, {});
  std::vector<const ParkedRequest*> newcomers;
  for (const ParkedRequest& parked : woken) {
    const auto pending = parked.get();
    if (pending) pending->resource == Resource::kMaster ? newcomers.push_back(&parked) : retry_(*pending);
  }
  for (const ParkedRequest* parked : newcomers) {
    if (const auto pending = parked->get()) retry_(*pending);
  }
}

void HeldRequests::set_timer(Instant due) {
  if (due >= timer_due_) return;
  timer_due_ = due;
  timer_ = loop_.after(std::max<Duration>(0s, due - loop_.now()), [this] {
    auto& by_deadline = table_->by_deadline;
    wake_range(by_deadline, by_deadline.begin(), by_deadline.upper_bound(loop_.now()));
    timer_due_ = Instant::max();
    if (!by_deadline.empty()) set_timer(by_deadline.begin()->deadline);
    retry_woken();
  });
}

void HeldRequests::tick(Instant now) {
  if (now < swept_at_ + kSweepPeriod) return;
  swept_at_ = now;
  forget_abandoned();
}

void HeldRequests::forget_abandoned() {
  for (auto held = table_->all.begin(); held != table_->all.end();)
    held = held->request.is_over() ? table_->all.erase(held) : std::next(held);
  size_when_swept_ = size();
}

bool HeldRequests::has(Wake::Key key) const {
  return table_->by_key.find(key) != table_->by_key.end();
}

std::size_t HeldRequests::size() const {
  return table_->all.size();
}

}  // namespace tidewave::edge
