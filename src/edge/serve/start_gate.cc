#include "edge/serve/start_gate.h"

#include "manifest/live_end.h"

namespace tidewave::edge {
namespace {

// A missing segment is replaced within this time.
constexpr Duration kLongestUneven = 3s;
// Shaka Player waits 10 s for a reply.
constexpr Duration kLongestGap = 8s;

bool has_gap_for(Player player, const timeline::Event& event, std::string_view site) {
  return manifest::has_passing_gap(
      event,
      {.site = site, .keeps_its_init = keeps_its_init(player), .skips_gaps = player == Player::kChromium});
}

}  // namespace

// Players hang or give up if they start at a gap. Chromium starts each playlist three entries from its own
// end, so its sound is out of step for good if they are uneven, or go on between its first two requests.
Duration StartGate::patience(const timeline::Event& event, const Group& group) const {
  const std::string& site = context_.configuration->site;
  if (has_gap_for(group.player, event, site)) return kLongestGap;
  if (group.player != Player::kChromium) return 0s;
  const bool is_stale = group.stale_end && manifest::end_beside_sound(event, site) == group.stale_end;
  if (!is_stale && !manifest::is_uneven(event, site)) return 0s;
  return group.met_gap ? kLongestGap : kLongestUneven;
}

void StartGate::pass(PendingRequest& pending, const timeline::Event& event, Instant now) {
  const bool is_robust = pending.player == Player::kOther || pending.player == Player::kFfmpeg;
  if (is_robust || pending.options.head_only) return start_(pending, &event);
  const std::string& site = context_.configuration->site;
  Group group{pending.where.channel, event.id, pending.player, has_gap_for(pending.player, event, site)};
  if (group.player == Player::kChromium && !manifest::is_uneven(event, site))
    group.stale_end = manifest::end_beside_sound(event, site);
  if (patience(event, group) == 0s) return start_(pending, &event);
  context_.note_wait(pending, Wait::kNextSegment);
  waiting_[group].push_back({now, ParkedRequest(std::move(pending))});
}

void StartGate::release(Instant now) {
  // An answer may bring the next request at once.
  std::vector<std::pair<Group, ParkedRequest>> due;
  const auto event_of = [&](const Group& group) {
    const auto& [channel, id, player, met_gap, stale_end] = group;
    const timeline::State* settled = context_.barrier.settled(context_.delta(channel), now);
    const timeline::Event* event = settled == nullptr ? nullptr : settled->event(channel, id);
    if (event == nullptr || !event->master) event = context_.barrier.newest().event(channel, id);
    return event;
  };
  for (auto& [group, newcomers] : waiting_) {
    const timeline::Event* event = event_of(group);
    const Duration longest = event == nullptr ? 0s : patience(*event, group);
    for (; !newcomers.empty() && now >= newcomers.front().since + longest; newcomers.pop_front())
      due.emplace_back(group, std::move(newcomers.front().request));
  }
  std::erase_if(waiting_, [](const auto& each) { return each.second.empty(); });
  for (const auto& [group, request] : due) {
    if (const auto pending = request.get()) start_(*pending, event_of(group));
  }
}

}  // namespace tidewave::edge
