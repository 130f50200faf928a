// One try at getting an object: asks the sources of a route in order, each when the earlier ones are slow or
// have failed, and checks the result against the published checksum.
//
// Origins and neighbours are asked for the whole. A shield is asked for one piece at a time, when the cache's
// window has room. A further shield takes on pieces that nobody is fetching yet, so a hedge adds a link, and
// repeats only a piece that is stuck.
//
// What is only announced is asked of the first source alone, and so costs one origin fetch at most.
//
// Invariant: no source is asked again after wrong bytes or a long silence, and an origin never is.
// Destroying a fetch cancels its requests. Belongs to
// one loop.
#pragma once

#include <deque>
#include <functional>
#include <tuple>

#include "cache/fetch/assembly.h"
#include "cache/fetch/fetch_context.h"

namespace tidewave::cache {

class HedgedFetch {
 public:
  // Called once, never from the constructor. It may destroy the fetch.
  using Done = std::function<void(Result<VerifiedBody>)>;
  struct Urgency {
    Duration timeout{};  // How long a source may keep us waiting on a quick network.
    bool awaited = false;
    bool last = false;  // As in Filler::Plan.
    Instant wanted_since;
    bool insists = false;  // As in Filler::Want.

    bool operator==(const Urgency&) const = default;
  };

  // `ref` must outlive the fetch.
  HedgedFetch(FetchContext& context, const ObjectRef& ref, Route route, Urgency urgency, Done done);
  ~HedgedFetch() { context_.fetches.erase(place_); }
  HedgedFetch(const HedgedFetch&) = delete;
  HedgedFetch& operator=(const HedgedFetch&) = delete;

  void set_urgency(Urgency urgency);
  // Its object is now listed. A cache may have been waiting for that, so its time counts from now.
  void on_listed();
  // The bytes that it has yet to get from the shields.
  std::size_t outstanding(Instant now) const;

  // Whether some of it has lately come from a shield.
  bool is_arriving(Instant now) const;
  bool waits_for(const Address& source) const;
  bool waits_for_neighbour() const;
  // The two shields that have given most, the busiest first. If it has asked only one, also the next.
  std::vector<Address> busiest_shields() const;

  // For FetchContext::share_window(). The second says whether a piece is still waiting for room.
  void count_in(WindowUse& use, Instant now) const;
  bool ask_for_pieces(WindowUse& use, Instant now);
  // The least goes first.
  std::tuple<bool, bool, bool, Instant> priority(std::size_t demand) const;

 private:
  struct Request {
    std::optional<ByteRange> range;  // At a shield.
    Progress progress;
    Instant sent;      // Again after each "ask again".
    Instant moved_at;  // When bytes of the body last came, or else when it was first sent.
    std::optional<Instant> head_at;
    bool held = false;        // The source has said that it has yet to get the object.
    bool is_checked = false;  // Its delay has led to a health check.
    Handle call;
    Handle reminder;
  };
  // All that is asked of one source.
  struct Attempt {
    Source source;
    Progress progress;
    std::optional<Request> request;
    std::size_t delivered = 0;
    bool failed = false;
    bool unreachable = false;
    bool passed_over = false;  // It failed because its source is silent.
    std::optional<Instant> refused_at;
    Instant moved_at = Instant::min();  // When bytes of the object last came.
  };

  void ask_next_source(Instant now);
  void ask(Attempt& attempt, std::optional<ByteRange> range, Instant now);
  void send(Attempt& attempt);
  void tell_neighbours_of_viewer();
  void on_progress(Attempt& attempt, std::size_t received);
  void on_response(Attempt& attempt, const Result<http::Response>& response);
  void time_transfer(const Attempt& attempt, const http::Response& response, Instant now);
  void take_piece(Attempt& attempt, const Bytes& bytes);
  void start_again_after_wrong_piece();
  void take_whole(Attempt& attempt, const Bytes& bytes);
  void win(const Attempt& attempt, const VerifiedBody& body);
  void give_up(Attempt& attempt, Error error);

  void advance();
  void ask_again_if_lost(Attempt& attempt, Instant now);
  void skip_to_origin(Instant now);
  void pass_over_silent_shields(Instant now);
  void turn_to_followed_shield(Instant now);
  void consider_next_source(Instant now);
  void set_timer(Instant now);

  bool running() const;
  bool may_ask_another() const;
  bool awaits_spare_fetch(Instant now) const;
  bool shields_are_silent(Instant now) const;
  bool is_unanswered(Instant now) const;
  bool is_only_way_left(const Source& source, Instant now) const;
  bool is_from_shields(Instant now) const;
  bool is_urgent_across_regions() const;
  bool is_raced(const Attempt& attempt) const;
  bool has_stopped(const Attempt& attempt) const;
  Duration check_after() const;
  Duration timeout_with(const Attempt& attempt) const;
  Instant gone_at(const Attempt& attempt, Instant now) const;
  std::optional<std::pair<Instant, ByteRange>> first_stuck(Instant now) const;
  Instant next_piece_due(const Attempt& attempt, Instant now) const;
  std::optional<Instant> next_source_due(Instant now) const;
  bool has_enough_shields(Instant now) const;
  bool leaves_it_to_a_neighbour(const Source& source, Instant now) const;

  FetchContext& context_;
  std::list<HedgedFetch*>::iterator place_;
  const ObjectRef& ref_;
  Route route_;
  Urgency urgency_;
  Done done_;
  Assembly assembly_;
  bool in_one_piece_ = false;
  std::deque<Attempt> attempts_;  // One for each source asked so far.
  int spent_ = 0;
  Instant budget_retry_at_ = Instant::min();
  bool excused_ = false;
  bool spared_ = false;  // A source has sent kSpareFetchHeader.
  Error last_error_{"there is nobody to ask"};
  Handle timer_;
};

}  // namespace tidewave::cache
