#include "timeline/state.h"

#include <algorithm>
#include <boost/pfr/core.hpp>

#include "base/codec.h"
#include "timeline/edit.h"
#include "timeline/repeats.h"
#include "timeline/restatement.h"
#include "timeline/spoken.h"

namespace tidewave::timeline {
namespace {

// No node runs by level 0, so any level may follow it.
Result<> raise_level(State::Data& data, Level level) {
  if (auto spoken = check_level(level); !spoken) return spoken;
  if (level <= data.level || (data.level > 0 && level > data.level + 1))
    return fail("level {} cannot follow {}", level, data.level);
  data.level = level;
  data.restated_through.clear();
  return {};
}

Result<> apply_level(State::Data& data, const TimelineEntry& entry) {
  if (!entry.restated.empty()) {
    if (auto restated = apply_restatement(data, entry.restated); !restated) return restated;
  }
  if (!entry.level) return {};
  return raise_level(data, *entry.level);
}

// Copies all but the channels.
void copy_common(State::Data& to, const State::Data& from) {
  boost::pfr::for_each_field(from, [&]<class Field>(const Field& field, auto nth) {
    if constexpr (!std::is_same_v<Field, State::Channels>) boost::pfr::get<nth>(to) = field;
  });
}

}  // namespace

std::uint64_t Ceiling::in_force() const {
  return lower_ceiling(automatic, by_operator);
}

State::State() : State(Data{}) {}

State::State(Data data) : data_(std::make_shared<Data>(std::move(data))) {}

const Channel* State::channel(std::string_view name) const {
  const auto found = channels().find(name);
  return found == channels().end() ? nullptr : found->second.get();
}

const Event* State::event(std::string_view channel_name, EventId id) const {
  const Channel* found = channel(channel_name);
  return found == nullptr ? nullptr : found->event(id);
}

Site State::site(std::string_view name, std::uint32_t asn) const {
  Site site = released().site(name);
  if (const auto steps = ceiling_steps().find(name); steps != ceiling_steps().end())
    site.ceilings = *steps->second;
  if (asn == 0 || name.empty()) return site;
  site.asn = asn;
  if (const auto steps = ceiling_steps().find(isp_key(asn)); steps != ceiling_steps().end())
    site.isp_ceilings = *steps->second;
  return site;
}

std::uint64_t State::ceiling_for(std::string_view site, std::uint32_t asn) const {
  const auto of = [&](std::string_view key) {
    const auto found = ceilings().find(key);
    return found == ceilings().end() ? 0 : found->second.in_force();
  };
  return lower_ceiling(of(site), asn == 0 ? 0 : of(isp_key(asn)));
}

std::string State::next_entry(StreamClock clock, WallTime wall_time, std::vector<Change> changes,
                              std::optional<Level> raised) const {
  // Events of the first releases are in history 0, and so are their sessions, which a new name would end.
  const bool names_history =
      history() == 0 && channels().empty() && std::ranges::any_of(changes, [](const Change& change) {
        return std::holds_alternative<OpenEvent>(change.what);
      });
  TimelineEntry entry{position() + 1, chain(), clock, wall_time, std::move(changes), names_history};
  if (level() == 0) add_restatement(*data_, entry);
  if (raised) entry.level = raised;
  return codec::encode(entry);
}

Result<State> State::apply(std::string_view encoded_entry) const {
  const auto entry = decode_entry(encoded_entry);
  if (!entry) return fail(entry.error());
  if (entry->position != position() + 1)
    return fail("entry {} cannot follow {}", entry->position, position());
  if (entry->previous != chain()) return fail("entry {} belongs to a fork of this timeline", entry->position);
  if (entry->clock < clock()) return fail("entry {} sets the stream clock back", entry->position);

  Data data = *data_;
  if (const Result<> applied = apply_level(data, *entry); !applied)
    return fail("entry {}: {}", entry->position, applied.error().message);
  data.position = entry->position;
  data.chain = Digest::of(encoded_entry);
  data.clock = entry->clock;
  drop_expired(data.restrictions, data.clock);
  if (entry->names_history || entry->final_name) {
    data.history =
        entry->final_name.value_or(std::max<HistoryId>(static_cast<HistoryId>(data.chain.prefix()), 1));
    data.former_history = data.former_history.value_or(FormerHistory{history(), position(), chain()});
    if (!entry->is_provisional) data.former_history.reset();
  }
  for (const Change& change : entry->changes) {
    const Result<> applied = apply_change(data, {entry->position, entry->clock, entry->wall_time}, change);
    if (!applied) return fail("entry {}: {}", entry->position, applied.error().message);
  }
  return State(std::move(data));
}

Result<State> State::preview(StreamClock clock, const Change& change) const {
  Data data = *data_;
  return apply_change(data, {position() + 1, clock}, change).map([&] { return State(std::move(data)); });
}

Result<State> State::preview(Level raised) const {
  Data data = *data_;
  return raise_level(data, raised).map([&] { return State(std::move(data)); });
}

State State::only(std::string_view channel) const {
  // The default values would each cost an allocation.
  static const Data empty;
  Data data = empty;
  copy_common(data, *data_);
  if (const auto found = channels().find(channel); found != channels().end()) data.channels.insert(*found);
  return State(std::move(data));
}

State State::with(const std::string& channel, const State& part) && {
  if (data_.use_count() != 1) data_ = std::make_shared<Data>(*data_);
  Data& data = *std::const_pointer_cast<Data>(data_);
  copy_common(data, *part.data_);
  if (const auto found = part.channels().find(channel); found != part.channels().end()) {
    data.channels.insert_or_assign(channel, found->second);
  } else {
    data.channels.erase(channel);
  }
  return std::move(*this);
}

std::string State::snapshot() const {
  Data data = *data_;
  leave_out_repeats(data);
  data.restrictions = std::make_shared<Restrictions>(data.restrictions->folded());
  return seal(codec::encode(data));
}

Result<State> State::from_snapshot(std::string_view snapshot) {
  const auto body = unseal(snapshot);
  if (!body) return fail("the snapshot fails its checksum");
  return codec::decode<Data>(*body).and_then(from_data);
}

Result<State> State::from_data(Data data) {
  if (const Result<> spoken = check_level(data.level); !spoken) return fail(spoken.error());
  if (!well_formed(data)) return fail("the snapshot contradicts itself");
  share_repeats(data);
  return State(std::move(data));
}

void State::for_each_object(const std::function<void(const Object&)>& visit) const {
  for (const auto& [name, channel] : channels()) for_each_object(name, visit);
}

void State::for_each_object(std::string_view name, const std::function<void(const Object&)>& visit) const {
  if (const Channel* found = channel(name)) {
    for (const auto& event : found->events) {
      for (const PageRef& page : event->pages()) visit(page.object);
      for (const auto& track : event->tracks) track->for_each_object(visit);
    }
  }
}

Result<TimelineEntry> decode_entry(std::string_view encoded_entry) {
  return codec::decode<TimelineEntry>(encoded_entry);
}

}  // namespace tidewave::timeline
