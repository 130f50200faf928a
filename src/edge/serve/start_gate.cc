#include "edge/serve/start_gate.h"

#include "manifest/live_end.h"

namespace tidewave::edge {
namespace {

// A missing segment is replaced within this time.
constexpr Duration kLongestUneven = 3s;
// Shaka Player waits 10 s for a reply.
constexpr Duration kLongestGap = 8s;

bool has_gap_for(Player player, const timeline::Event& event, const timeline::Site& site) {
  return manifest::has_passing_gap(
      event,
      {.site = site, .keeps_its_init = keeps_its_init(player), .skips_gaps = player == Player::kChromium});
}

}  // namespace

// Players hang or give up if they start at a gap. Chromium starts each playlist three entries from its own
// end, so its sound is out of step for good if they are uneven, or go on between its first two requests.
Duration StartGate::longest_hold(const timeline::State& state, const timeline::Event& event,
                                 const Group& group) const {
  const timeline::Site site = state.site(context_.configuration->site);
  if (has_gap_for(group.player, event, site)) return kLongestGap;
  if (group.player != Player::kChromium) return 0s;
  const bool is_stale = group.stale_end && manifest::end_beside_sound(event, site) == group.stale_end;
  if (!is_stale && !manifest::is_uneven(event, site)) return 0s;
  return group.met_gap ? kLongestGap : kLongestUneven;
}

void StartGate::pass(PendingRequest& pending, const timeline::State& state, const timeline::Event& event,
                     Instant now) {
  const bool is_robust = pending.player == Player::kOther || pending.player == Player::kFfmpeg;
  if (is_robust || pending.options.head_only) return start_(pending, &event);
  const timeline::Site site = state.site(context_.configuration->site);
  Group group{pending.where.channel, event.id, pending.player, has_gap_for(pending.player, event, site)};
  if (group.player == Player::kChromium && !manifest::is_uneven(event, site))
    group.stale_end = manifest::end_beside_sound(event, site);
  if (longest_hold(state, event, group) == 0s) return start_(pending, &event);
  context_.note_wait(pending, Wait::kNextSegment);
  waiting_[group].push_back({now, ParkedRequest(std::move(pending))});
}

void StartGate::release(Instant now) {
  // An answer may bring the next request at once.
  std::vector<std::pair<Group, ParkedRequest>> due;
  const auto state_of = [&](const Group& group) -> const timeline::State& {
    const timeline::State* settled = context_.barrier.settled(context_.delta(group.channel), now);
    const timeline::Event* event = settled == nullptr ? nullptr : settled->event(group.channel, group.event);
    return event != nullptr && event->master ? *settled : context_.barrier.newest();
  };
  const auto event_of = [&](const Group& group) { return state_of(group).event(group.channel, group.event); };
  for (auto& [group, newcomers] : waiting_) {
    const timeline::Event* event = event_of(group);
    const Duration longest = event == nullptr ? 0s : longest_hold(state_of(group), *event, group);
    for (; !newcomers.empty() && now >= newcomers.front().since + longest; newcomers.pop_front())
      due.emplace_back(group, std::move(newcomers.front().request));
  }
  std::erase_if(waiting_, [](const auto& each) { return each.second.empty(); });
  for (const auto& [group, request] : due) {
    if (const auto pending = request.get()) start_(*pending, event_of(group));
  }
}

}  // namespace tidewave::edge
