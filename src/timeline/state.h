// The timeline up to some position: every node that has applied the same entries holds the same state.
//
// An immutable value. Copying it copies one pointer, and copies may be read on any thread. Successive states
// share what did not change, so an unchanged Channel, Event or Track keeps its address.
#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/tags.h"
#include "timeline/event.h"
#include "timeline/site.h"

namespace tidewave::timeline {

// A history's name, and its last entry under that name.
struct FormerHistory {
  HistoryId name = 0;
  Position position = 0;
  Digest chain;

  TIDEWAVE_TAGS(FormerHistory, (1, name), (2, position), (3, chain));
};

struct Ceiling {
  std::uint64_t automatic = 0;  // In bit/s. Zero: none.
  std::uint64_t by_operator = 0;

  std::uint64_t in_force() const;
  bool operator==(const Ceiling&) const = default;

  TIDEWAVE_TAGS(Ceiling, (1, automatic), (2, by_operator));
};

class State {
 public:
  // Flat, because every entry copies it.
  using Channels = boost::container::flat_map<std::string, std::shared_ptr<const Channel>, std::less<>>;
  using Ceilings = boost::container::flat_map<std::string, Ceiling, std::less<>>;
  using CeilingSteps =
      boost::container::flat_map<std::string, std::shared_ptr<const std::vector<CeilingStep>>, std::less<>>;
  struct Data {
    Position position = 0;
    Digest chain;
    StreamClock clock{};
    Channels channels;
    std::shared_ptr<const Ceilings> ceilings = std::make_shared<Ceilings>();  // In force, by site or ISP.
    HistoryId history = 0;
    std::shared_ptr<const CeilingSteps> ceiling_steps = std::make_shared<CeilingSteps>();
    std::shared_ptr<const Releases> released = std::make_shared<Releases>();
    std::shared_ptr<const Restrictions> restrictions = std::make_shared<Restrictions>();
    std::shared_ptr<const Membership> membership = std::make_shared<Membership>();
    std::shared_ptr<const StoredSettings> stored_settings = std::make_shared<StoredSettings>();
    std::optional<FormerHistory> former_history;
    // All that is kept of the channels that have expired whole: the latest end of their events.
    WallTime forgotten_until{};
    Level level = 0;
    std::string restated_through;  // The last channel that was restated, while the level is zero.
    Position restated_until = 0;   // Of the channel after that, the slots below this position have been.

    TIDEWAVE_TAGS(Data, (1, position), (2, chain), (3, clock), (4, channels), (5, ceilings), (6, history),
                  (7, ceiling_steps), (9, released), (20, restrictions), (50, membership),
                  (51, stored_settings), (52, former_history), (53, forgotten_until), (60, level),
                  (61, restated_through), (62, restated_until));
  };

  State();

  Position position() const { return data_->position; }
  // SHA-256 of the last entry as encoded, which vouches for all before it.
  const Digest& chain() const { return data_->chain; }
  StreamClock clock() const { return data_->clock; }
  // Tells this timeline from one that was begun afresh. Zero until an event opens, and in the first releases'
  // timelines.
  HistoryId history() const { return data_->history; }
  // While that name is provisional, the last one that shields may have been given.
  const std::optional<FormerHistory>& former_history() const { return data_->former_history; }
  Level level() const { return data_->level; }
  WallTime forgotten_until() const { return data_->forgotten_until; }
  const Channels& channels() const { return data_->channels; }
  const Ceilings& ceilings() const { return *data_->ceilings; }
  const CeilingSteps& ceiling_steps() const { return *data_->ceiling_steps; }
  const Releases& released() const { return *data_->released; }
  const Restrictions& restrictions() const { return *data_->restrictions; }
  // The pointer changes only when the value may have.
  const std::shared_ptr<const Membership>& membership() const { return data_->membership; }
  const StoredSettings& stored_settings() const { return *data_->stored_settings; }
  // A site with no name is never held or lowered.
  Site site(std::string_view name, std::uint32_t asn = 0) const;
  // In force for a session of that site and ISP. Zero: none.
  std::uint64_t ceiling_for(std::string_view site, std::uint32_t asn) const;

  // Null if there is none. Valid while any copy of this state lives.
  const Channel* channel(std::string_view name) const;
  const Event* event(std::string_view channel, EventId id) const;

  // The encoded entry that would follow this state.
  std::string next_entry(StreamClock clock, WallTime wall_time, std::vector<Change> changes,
                         std::optional<Level> raised = {}) const;
  // The state after an encoded entry. Refuses one that is out of place, forked or breaks a rule in entry.h.
  Result<State> apply(std::string_view encoded_entry) const;
  // This state as it will be once the next entry has made `change`, for deciding on further changes.
  Result<State> preview(StreamClock clock, const Change& change) const;
  Result<State> preview(Level raised) const;
  // This state without its other channels. A change concerns one channel at most, so it can be previewed on
  // this at a cost that does not grow with their number.
  State only(std::string_view channel) const;
  // Takes over what has become of only(channel). It copies the list of channels only if another state shares
  // that.
  State with(const std::string& channel, const State& part) &&;

  // The whole state, for a node that is too far behind for entries. Carries its own checksum.
  std::string snapshot() const;
  static Result<State> from_snapshot(std::string_view snapshot);
  // Refuses data that contradict themselves.
  static Result<State> from_data(Data data);

  // Calls `visit` for every object that the state itself names, perhaps more than once. Some are pages, which
  // name more.
  void for_each_object(const std::function<void(const Object&)>& visit) const;
  // The same for the channel of that name, if there is one.
  void for_each_object(std::string_view name, const std::function<void(const Object&)>& visit) const;

 private:
  explicit State(Data data);

  std::shared_ptr<const Data> data_;
};

// Reads an entry without applying it, to see what is new.
Result<TimelineEntry> decode_entry(std::string_view encoded_entry);

}  // namespace tidewave::timeline
