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
Duration StartGate::longest_hold(const timeline::State& state, const StartGroup& group) const {
  const timeline::Event* event = state.event(group.channel, group.event);
  if (event == nullptr) return 0s;
  const timeline::Site site = state.site(context_.configuration->site);
  if (has_gap_for(group.player, *event, site)) return kLongestGap;
  if (group.player != Player::kChromium) return 0s;
  const bool is_stale = group.stale_end && manifest::end_beside_sound(*event, site) == group.stale_end;
  if (!is_stale && !manifest::is_uneven(*event, site)) return 0s;
  return group.met_gap ? kLongestGap : kLongestUneven;
}

void StartGate::pass(PendingRequest& pending, const timeline::State& state, const timeline::Event& event,
                     Instant now) {
  const bool is_robust = pending.player == Player::kOther || pending.player == Player::kFfmpeg;
  if (is_robust || pending.options.head_only) return start_(pending, &event);
  const timeline::Site site = state.site(context_.configuration->site);
  StartGroup group{pending.where.channel, event.id, pending.player, has_gap_for(pending.player, event, site)};
  if (group.player == Player::kChromium && !manifest::is_uneven(event, site))
    group.stale_end = manifest::end_beside_sound(event, site);
  start_or_hold(pending, state, group, now, now);
}

void StartGate::resume(PendingRequest& pending, const step::PassStartGate& next) {
  start_or_hold(pending, context_.barrier.newest(), next.group, next.since, context_.loop.now());
}

void StartGate::start_or_hold(PendingRequest& pending, const timeline::State& state, const StartGroup& group,
                              Instant since, Instant now) {
  const Duration longest = longest_hold(state, group);
  if (now >= since + longest) return start_(pending, state.event(group.channel, group.event));
  pending.next_step = std::make_unique<NextStep>(step::PassStartGate{group, since});
  Duration& hold = holds_[group];
  if (std::exchange(hold, longest) != longest) context_.held.wake(&hold);
  context_.hold(pending, Wait::kNextSegment, {.key = &hold, .deadline = since + longest});
}

void StartGate::on_new_state() {
  for (const auto& [group, hold] : holds_) {
    if (longest_hold(context_.barrier.newest(), group) != hold) context_.held.wake(&hold);
  }
  std::erase_if(holds_, [&](const auto& each) { return !context_.held.has(&each.second); });
}

}  // namespace tidewave::edge
