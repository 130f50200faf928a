// Frozen: how releases up to 0.2.0 applied an entry. Origins that replay different entries must reach equal
// states.
#include <algorithm>
#include <limits>
#include <utility>

#include "migration/v2/rules.h"

namespace tidewave::migration::v2 {
namespace {

constexpr Number kMaxNumber =
    Number{1} << 53;  // The highest media sequence number that a JavaScript player holds exactly.
constexpr std::size_t kMaxTracks = 64;
constexpr Duration kMaxSpan = 24h * 30;

// Replaces a shared value by a copy that may be changed.
template <class T>
T& own(std::shared_ptr<const T>& shared) {
  auto copy = shared ? std::make_shared<T>(*shared) : std::make_shared<T>();
  shared = copy;
  return *copy;
}

bool sane(Duration span) {
  return span >= Duration::zero() && span <= kMaxSpan;
}

bool sane(const Policy& policy) {
  return policy.target_duration > 0 && sane(std::chrono::seconds(policy.target_duration)) &&
         sane(policy.delta) && sane(policy.live_window) && sane(policy.rewind_window) &&
         sane(policy.retention) && sane(policy.hold_back) && (policy.format >= 4 || !policy.awaits_release);
}

// Rounds to milliseconds, so that a slot begins just where the last one ends unless the dates jump. Shaka
// Player loses count of an outage in the dates if they and the durations have ever differed.
void round_to_add_up(Slot& slot, const Slot* last) {
  using std::chrono::milliseconds;
  constexpr Duration kMostRounding = 2ms;
  const auto is_ordinary = [](const Slot& one) {
    return one.date && *one.date > WallTime() && *one.date < WallTime::max() - 2 * kMaxSpan;
  };
  if (!is_ordinary(slot) || slot.duration < 2 * kMostRounding) return;
  WallTime begin = std::chrono::floor<milliseconds>(*slot.date);
  if (last != nullptr && is_ordinary(*last)) {
    const WallTime last_end = last->listed_date() + last->listed_duration();
    const bool was_rounded = last_end != *last->date + last->duration;
    if (was_rounded && std::chrono::abs(last_end - *slot.date) <= kMostRounding) begin = last_end;
  }
  const WallTime end = std::chrono::round<milliseconds>(*slot.date + slot.duration);
  slot.date_rounding = static_cast<std::int16_t>((begin - *slot.date).count());
  slot.duration_rounding = static_cast<std::int16_t>((end - begin - slot.duration).count());
}

bool splices_alike(const Slot& one, const Slot& other) {
  return signature_of(one) == signature_of(other) && one.object.format == other.object.format &&
         one.placement.family == other.placement.family && one.placement.doubted == other.placement.doubted;
}

std::optional<Object> init_of(const std::shared_ptr<const Decoding>& decoding) {
  return decoding ? decoding->init : std::nullopt;
}

// The date at which the tracks begin after that discontinuity, if one of them tells.
std::optional<WallTime> date_after_break(const Event& event, std::uint64_t discontinuity_sequence) {
  for (const auto& track : event.tracks) {
    for (Number number = track->next; number-- > track->first;) {
      const Slot& slot = track->at(number);
      if (slot.placement.discontinuity_sequence < discontinuity_sequence) break;
      if (slot.placement.discontinuity_sequence == discontinuity_sequence && slot.breaks && slot.date)
        return slot.date;
    }
  }
  return std::nullopt;
}

bool names_only_playing_tracks(const Master& master, const Event& event) {
  const auto plays = [&](TrackId id) {
    return id < event.tracks.size() && !event.tracks[id]->blocks.empty();
  };
  return std::ranges::all_of(master.variants, plays, &Variant::track) &&
         std::ranges::all_of(master.alternatives,
                             [&](const auto& line) { return !line.track || plays(*line.track); });
}

// The first number that every variant has, or will have.
Number first_common(const Event& event, const Master& master) {
  Number first = 0;
  for (const Variant& variant : master.variants) first = std::max(first, event.tracks[variant.track]->first);
  return first;
}

// Where a lowering step that is made now begins: at what no playlist can have listed yet.
std::uint64_t next_step(const Event& event, const Entry& entry) {
  return event.policy.checks_splices() ? entry.position + 1 : event.frontier();
}

// Brings a site's newest lowering step in line with its ceiling. What is listed before `from` stays.
void lower(Event& event, const std::string& site, std::uint64_t ceiling, std::uint64_t from) {
  if (!event.master) return;
  LoweringStep step{.from = from};
  for (const Variant& variant : event.master->variants) {
    const TrackId source = lowered_variant(event, variant, ceiling).track;
    if (source != variant.track) step.sources[variant.track] = source;
  }
  auto& steps = event.lowering[site];
  while (!steps.empty() && steps.back().from >= step.from) steps.pop_back();
  if (steps.empty() ? !step.sources.empty() : steps.back().sources != step.sources)
    steps.push_back(std::move(step));
  if (steps.empty()) event.lowering.erase(site);
}

// In the terms of LoweringStep::from.
std::uint64_t oldest_place(const Event& event, Number first) {
  if (!event.policy.checks_splices()) return first;
  Position oldest = std::numeric_limits<Position>::max();
  for (const auto& track : event.tracks) {
    if (track->has(track->first)) oldest = std::min(oldest, track->at(track->first).position);
  }
  return oldest;
}

void drop_below(const Event& event, Track& track, Number first) {
  track.first = first;
  const Number whole_blocks = (first - track.first_of_blocks) / Track::kBlockSize;
  track.blocks.erase(track.blocks.begin(), track.blocks.begin() + whole_blocks);
  track.first_of_blocks += whole_blocks * Track::kBlockSize;
  trim_date_ranges(event, track);
}

Result<> trim_event(Event& event, const Trim& change) {
  const Number first = change.first;
  if (event.tracks.empty()) return fail("the event has no track to trim");
  for (std::size_t id = 0; id < event.tracks.size(); ++id) {
    const bool is_named = change.tracks.empty() || std::ranges::count(change.tracks, id) > 0;
    if (!is_named || first <= event.tracks[id]->first) continue;
    if (!event.tracks[id]->has(first)) return fail("the trim would empty a track");
    drop_below(event, own(event.tracks[id]), first);
  }
  if (change.tracks.empty()) {
    event.forgotten_discontinuities +=
        std::erase_if(event.discontinuities, [&](Number at) { return at < first; });
  }
  const std::uint64_t oldest = oldest_place(event, first);
  for (auto& [site, steps] : event.lowering) {
    while (steps.size() > 1 && steps[1].from <= oldest) steps.erase(steps.begin());
    if (steps.front().sources.empty()) steps.erase(steps.begin());
  }
  std::erase_if(event.lowering, [](const auto& site) { return site.second.empty(); });
  trim_shared_date_ranges(event, first);
  trim_earlier_variants(event);
  return {};
}

// The changes to a channel's live event.
class EventEditor {
 public:
  EventEditor(Event& event, const Entry& entry, const Table<Ceiling>& ceilings)
      : event_(event), entry_(entry), ceilings_(ceilings) {}

  Result<> apply(const AddTrack& change) {
    if (change.track != event_.tracks.size() || change.track >= kMaxTracks || change.first > kMaxNumber) {
      return fail("track {} cannot be added", change.track);
    }
    event_.tracks.push_back(std::make_shared<Track>(Track{change.first, change.first, change.first}));
    return {};
  }

  Result<> apply(const SetMaster& change) {
    if (!names_only_playing_tracks(change.master, event_))
      return fail("the master names a track with no segment");
    const bool from_start = event_.policy.lowers_from_start() && !event_.master;
    const Number start = event_.policy.checks_splices() ? 0 : first_common(event_, change.master);
    if (event_.policy.covers_earlier_masters()) note_earlier_variants(event_, change.master);
    event_.master = std::make_shared<Master>(change.master);
    apply_ceilings(from_start ? start : next_step(event_, entry_));
    // Each track that it names must list something.
    if (event_.policy.awaits_release) release(event_, {.through = entry_.position});
    return {};
  }

  Result<> apply(const AddSegment& change) {
    Slot slot{
        .object = change.object, .duration = change.duration, .date = change.date, .source = change.track};
    if (change.decoding != Decoding{}) {
      const Slot* last = find(change.track, change.number - 1);
      const bool same = last != nullptr && last->decoding && *last->decoding == change.decoding;
      slot.decoding = same ? last->decoding : std::make_shared<Decoding>(change.decoding);
    }
    for (const Marker& marker : change.markers) {
      if (marker.until && !event_.policy.renews_date_ranges())
        note_shared_date_range(event_, change.number, marker);
    }
    event_.last_published = entry_.wall_time;
    return append(change, std::move(slot), change.markers);
  }

  Result<> apply(const AddStandIn& change) {
    const bool declared = change.declared && event_.policy.keeps_declared_gaps();
    std::vector<Marker> markers = declared ? change.markers : std::vector<Marker>();
    if (!change.source) return append(change, gap(change, declared), std::move(markers));
    const Slot* source = find(*change.source, change.number);
    if (source == nullptr || source->kind == Slot::Kind::kGap) {
      return fail("track {} has no segment {} to lend", *change.source, change.number);
    }
    Slot slot = *source;
    slot.kind = Slot::Kind::kStandIn;
    if (const Slot* last = find(change.track, change.number - 1); last && event_.policy.hides_other_inits()) {
      const auto& decoding = last->tracks_decoding();
      slot.own_decoding = init_of(decoding) == init_of(slot.decoding) ? nullptr : decoding;
    }
    if (!declared && source->markers) markers = *source->markers;
    if (!declared && event_.policy.guards_date_ranges())
      add_renewals(*event_.tracks[*change.source], change.number, markers);
    return append(change, std::move(slot), std::move(markers));
  }

  Result<> apply(const AddDiscontinuity& change) {
    auto& all = event_.discontinuities;
    if (change.number < event_.frontier()) return fail("number {} is already listed", change.number);
    const auto place = std::ranges::lower_bound(all, change.number);
    if (place == all.end() || *place != change.number) all.insert(place, change.number);
    return {};
  }

  Result<> apply(const EndEvent& change) {
    for (auto [id, markers] : change.date_ranges) {
      if (id >= event_.tracks.size()) return fail("there is no track {}", id);
      if (event_.policy.renews_date_ranges())
        note_date_ranges(event_.policy, own(event_.tracks[id]), markers);
    }
    event_.ended = entry_.clock;
    return {};
  }

 private:
  const Slot* find(TrackId track, Number number) const {
    const bool held = track < event_.tracks.size() && event_.tracks[track]->has(number);
    return held ? &event_.tracks[track]->at(number) : nullptr;
  }

  bool offers_as_sound(TrackId track) const {
    return event_.master && std::ranges::any_of(event_.master->alternatives, [&](const Alternative& each) {
             return each.track == track && each.attributes.find("TYPE=AUDIO") != std::string::npos;
           });
  }

  // A gap carries on the last slot's dates and decoding, so that it changes nothing for later entries.
  Slot gap(const AddStandIn& change, bool declared) const {
    Slot slot{
        .duration = change.duration, .kind = Slot::Kind::kGap, .source = change.track, .declared = declared};
    if (declared) slot.object.format = change.format;
    if (const Slot* last = find(change.track, change.number - 1)) {
      slot.object.format = last->object.format;
      slot.object.signature = last->object.signature;
      slot.decoding = last->tracks_decoding();
      if (last->date && *last->date < WallTime::max() - kMaxSpan) slot.date = *last->date + last->duration;
      const std::uint64_t period = change.placement.discontinuity_sequence;
      if (event_.policy.dates_gaps_by_period() && period != last->placement.discontinuity_sequence)
        slot.date = date_after_break(event_, period);
    }
    if (declared && change.date) slot.date = change.date;
    slot.is_sound = event_.policy.spares_players() && offers_as_sound(change.track);
    return slot;
  }

  // Between the track and any variant, if that matters to a ceiling.
  bool has_lag(TrackId id) const {
    return !ceilings_.empty() && event_.master &&
           std::ranges::any_of(event_.master->variants, [&](const Variant& variant) {
             return lags_behind(event_, id, variant.track) || lags_behind(event_, variant.track, id);
           });
  }

  void apply_ceilings(std::uint64_t from) {
    for (const auto& [site, ceiling] : ceilings_) lower(event_, site, ceiling.in_force(), from);
  }

  // Each track's playlist shows it from its next entry, so that no version of a playlist changes its text.
  void raise_target(std::uint32_t target) {
    event_.first_target_duration = std::exchange(event_.policy.target_duration, target);
    for (auto& track : event_.tracks) {
      const Number next = track->next;
      own(track).raised_from = next;
    }
  }

  // `change` is an AddSegment or an AddStandIn.
  Result<> append(const auto& change, Slot slot, std::vector<Marker> markers) {
    const TrackId id = change.track;
    const Number number = change.number;
    if (id >= event_.tracks.size() || event_.tracks[id]->next != number) {
      return fail("number {} is not the next of track {}", number, id);
    }
    if (!sane(slot.duration)) return fail("segment {} of track {} has no sensible duration", number, id);
    const Slot* last = find(id, number - 1);
    if (event_.policy.dates_add_up()) round_to_add_up(slot, last);
    if (event_.policy.has_placements()) slot.placement = change.placement;
    slot.placement.doubted &= event_.policy.heeds_doubt();
    const std::uint64_t rise =
        slot.placement.discontinuity_sequence - (last ? *last : slot).placement.discontinuity_sequence;
    if (rise > 1) return fail("segment {} of track {} skips a discontinuity", number, id);
    slot.breaks = rise == 1;
    const bool splices_otherwise = last != nullptr && !splices_alike(*last, slot);
    const bool had_lag = has_lag(id);
    if (const auto target = raised_target(event_, id, slot)) raise_target(*target);
    slot.position = entry_.position;
    slot.added = entry_.clock;
    Track& track = own(event_.tracks[id]);
    if (event_.policy.renews_date_ranges()) note_date_ranges(event_.policy, track, markers);
    slot.markers = markers.empty() ? nullptr : std::make_shared<std::vector<Marker>>(std::move(markers));
    if ((number - track.first_of_blocks) % Track::kBlockSize == 0) track.blocks.emplace_back();
    auto block = std::make_shared<Track::Block>();
    block->reserve((number - track.first_of_blocks) % Track::kBlockSize + 1);
    if (track.blocks.back()) block->assign(track.blocks.back()->begin(), track.blocks.back()->end());
    block->push_back(std::move(slot));
    track.blocks.back() = std::move(block);
    ++track.next;
    if ((splices_otherwise && event_.policy.checks_splices()) || had_lag || has_lag(id))
      apply_ceilings(next_step(event_, entry_));
    return {};
  }

  Event& event_;
  const Entry& entry_;
  const Table<Ceiling>& ceilings_;
};

// The changes to the set of channels and events. It hands the others to EventEditor.
class StateEditor {
 public:
  StateEditor(State& state, const Entry& entry, const std::string& channel)
      : state_(state), entry_(entry), name_(channel) {}

  template <class EventChange>
  Result<> operator()(const EventChange& change) {
    const auto channel = state_.channels.find(name_);
    if (channel == state_.channels.end() || channel->second->newest().ended) return fail("no event is live");
    return EventEditor(own(own(channel->second).events.back()), entry_, state_.ceilings).apply(change);
  }

  Result<> operator()(const OpenEvent& change) {
    if (!sane(change.policy)) return fail("the policy is not valid");
    auto& events = own(state_.channels[name_]).events;
    if (!events.empty()) {
      const Event& last = *events.back();
      if (!last.ended || last.id == entry_.position) return fail("the last event has not ended");
      if (last.policy.delta != change.policy.delta) return fail("delta is fixed for a channel's life");
    }
    events.push_back(std::make_shared<Event>(Event{.id = entry_.position, .policy = change.policy}));
    return {};
  }

  Result<> operator()(const Trim& change) {
    return with_event(change.event,
                      [&](auto& /*events*/, auto event) { return trim_event(own(*event), change); });
  }

  Result<> operator()(const ForgetEvent& change) {
    return with_event(change.event, [&](auto& events, auto event) -> Result<> {
      if (!(*event)->ended) return fail("event {} has not ended", change.event);
      events.erase(event);
      if (events.empty()) state_.channels.erase(name_);
      return {};
    });
  }

  Result<> operator()(const TakeDown& /*change*/) {
    state_.channels.erase(name_);
    return {};
  }

  Result<> operator()(const SetCeiling& change) {
    Ceiling& ceiling = state_.ceilings[change.site];
    const std::uint64_t before = ceiling.in_force();
    (change.by_operator ? ceiling.by_operator : ceiling.automatic) = change.bandwidth;
    const std::uint64_t in_force = ceiling.in_force();
    // A raise begins with the next round, so that its links are tried before that is released.
    const bool falls = in_force != 0 && (before == 0 || in_force < before);
    if (in_force == 0) state_.ceilings.erase(change.site);
    for (auto& [name, channel] : state_.channels) {
      if (channel->newest().ended) continue;
      Event& event = own(own(channel).events.back());
      const bool reaches_back = falls && event.policy.awaits_release;
      lower(event, change.site, in_force,
            reaches_back ? released_through(event, change.site) + 1 : next_step(event, entry_));
    }
    return {};
  }

  Result<> operator()(const Release& change) {
    if (change.through >= entry_.position) return fail("entry {} is yet to come", change.through);
    for (auto& [name, channel] : state_.channels) {
      if (releases_any(channel->newest(), change)) release(own(own(channel).events.back()), change);
    }
    return {};
  }

 private:
  template <class Edit>
  Result<> with_event(EventId id, Edit edit) {
    const auto channel = state_.channels.find(name_);
    if (channel == state_.channels.end() || !channel->second->event(id))
      return fail("there is no event {}", id);
    auto& events = own(channel->second).events;
    return edit(events, std::ranges::find(events, id, &Event::id));
  }

  State& state_;
  const Entry& entry_;
  const std::string& name_;
};

}  // namespace

Number Event::frontier() const {
  Number frontier = 0;
  for (const auto& track : tracks) frontier = std::max(frontier, track->next);
  return frontier;
}

const Event* Channel::event(EventId id) const {
  const auto found = std::ranges::find(events, id, &Event::id);
  return found == events.end() ? nullptr : found->get();
}

std::uint64_t Ceiling::in_force() const {
  if (automatic == 0 || by_operator == 0) return std::max(automatic, by_operator);
  return std::min(automatic, by_operator);
}

Result<> apply_change(State& state, const Entry& entry, const Change& change) {
  return std::visit(StateEditor(state, entry, change.channel), change.what);
}

}  // namespace tidewave::migration::v2
