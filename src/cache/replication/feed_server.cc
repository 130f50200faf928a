#include "cache/replication/feed_server.h"

#include <algorithm>
#include <utility>

namespace tidewave::cache {
namespace {

// A stream gets frames for this long after a probe. So a cache that is paused, or has turned to another
// parent, costs nothing, and keeps its connection.
constexpr Duration kLease = 400ms;
// Each of a cache's parents sends marks, and those that add less than this are not passed on. It is under
// kMarkInterval, of which the margins for clocks take a part.
constexpr Duration kLeastGain = 15ms;
// Entries that follow closely on a push share the next. With many streams the gap grows, so that pushes take
// a bounded share of the loop.
constexpr Duration kShortestGap = 5ms;
constexpr Duration kGapPerStream = 25us;

}  // namespace

void FeedServer::serve(const Query& query, Bytes places, const http::Responder& responder) {
  const Instant now = scheduler_.now();
  const std::shared_ptr<Subscriber> subscriber = subscriber_of(responder);
  const std::optional<FreshnessMark> mark = mark_();
  if (mark && !subscriber->places.empty()) push(*subscriber, *mark, true);
  // The next mark can carry the echo, which saves a third of the frames.
  const bool can_wait =
      subscriber->is_echoed && now < subscriber->probed_at + kLease && now < marks_flow_until_;
  subscriber->cursor.acknowledge(query);
  subscriber->wants_announced = query.wants_announced;
  subscriber->probe = query.probe;
  subscriber->probed_at = now;
  subscriber->is_echoed = false;
  subscriber->places = std::move(places);
  if (mark) push(*subscriber, *mark, !can_wait);
}

std::shared_ptr<FeedServer::Subscriber> FeedServer::subscriber_of(const http::Responder& responder) {
  struct State : http::ConnectionState {
    std::weak_ptr<Subscriber> subscriber;
  };
  std::unique_ptr<http::ConnectionState>& state = responder.connection_state();
  if (auto known = state ? static_cast<State&>(*state).subscriber.lock() : nullptr) return known;
  auto subscriber = std::make_shared<Subscriber>(Subscriber{responder});
  if (!responder.is_stream()) return subscriber;
  auto made = std::make_unique<State>();
  made->subscriber = subscriber;
  state = std::move(made);
  std::erase_if(streams_, [](const auto& other) { return other->responder.client_gone(); });
  return streams_.emplace_back(std::move(subscriber));
}

void FeedServer::on_entries() {
  if (!streams_.empty()) pushes_.trigger();
}

void FeedServer::on_mark(Instant at) {
  if (at < pushed_mark_ + kLeastGain) return;
  has_fresher_mark_ = true;
  marks_flow_until_ = scheduler_.now() + kRefreshInterval;
  if (!streams_.empty()) pushes_.trigger();
}

void FeedServer::push_to_all() {
  pushes_.set_gap(std::max<Duration>(kShortestGap, kGapPerStream * std::ssize(streams_)));
  const std::optional<FreshnessMark> mark = mark_();
  if (!mark) return;
  const Instant now = scheduler_.now();
  const bool is_fresher = std::exchange(has_fresher_mark_, false);
  if (is_fresher) pushed_mark_ = mark->at;
  std::erase_if(streams_, [](const auto& subscriber) { return subscriber->responder.client_gone(); });
  for (const auto& subscriber : streams_) {
    if (now < subscriber->probed_at + kLease) push(*subscriber, *mark, is_fresher);
  }
}

void FeedServer::push(Subscriber& subscriber, const FreshnessMark& mark, bool even_without_entries) {
  do {
    Update update = feed_.next(subscriber.cursor);
    std::vector<Announced> announced;
    if (board_ != nullptr) announced = board_->next(subscriber.announced, subscriber.wants_announced);
    const bool has_news = !update.entries.empty() || !announced.empty();
    if (!std::exchange(even_without_entries, false) && !has_news) return;
    const bool is_bare = subscriber.level_at == update.position && update.unsent == 0 && !has_news &&
                         subscriber.places.empty();
    subscriber.level_at = update.unsent == 0 ? std::optional(update.position) : std::nullopt;
    send(subscriber, mark,
         {.update = std::move(update),
          .places = std::exchange(subscriber.places, {}),
          .is_bare = is_bare,
          .announced = std::move(announced)});
  } while (subscriber.responder.is_stream());
}

void FeedServer::send(Subscriber& subscriber, const FreshnessMark& mark, Reply frame) {
  // Both spans end at one reading of the clock, so a pause here cannot move the mark.
  const Instant now = scheduler_.now();
  frame.age = now - mark.at;
  frame.held = now - subscriber.probed_at;
  frame.made = now.time_since_epoch();
  frame.proof_age = now - mark.proven;
  frame.probe = subscriber.probe;
  frame.accepted = mark.accepted;
  frame.uplink = mark.uplink;
  subscriber.is_echoed = true;
  subscriber.responder.push(to_frame(frame));
}

}  // namespace tidewave::cache
