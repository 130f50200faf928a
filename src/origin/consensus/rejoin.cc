#include "origin/consensus/rejoin.h"

#include <fmt/format.h>

namespace tidewave::origin {
namespace {

// Long enough for every shield to call, on new connections between regions.
constexpr Duration kWaitForShields = 1s;
constexpr Duration kShieldIsGone = 3s;

// Only `tidewave restore` writes a sound journal with entries and no vote.
bool is_restored(const std::optional<PeerState>& origin) {
  return origin && origin->phase != Phase::kBlank && origin->committed > 0 &&
         origin->hard_state.vote == Vote{};
}

tl::unexpected<JoinDelay> delay_join(std::string reason, std::optional<Hindrance> hindrance = {}) {
  return tl::unexpected(JoinDelay{std::move(reason), std::move(hindrance)});
}

// The origin from which this one can start alone, as it has had a part in every entry since the third was set
// aside.
std::optional<std::size_t> sole_partner(const Paxos& paxos, const StartUp& start_up) {
  const auto aside = paxos.seats().aside;
  if (!aside || aside == paxos.self() || paxos.peer_states()[*aside]) return std::nullopt;
  // The partner may not know that the entry was chosen, and that others have followed without it.
  if (start_up.seats_may_change) return std::nullopt;
  const std::size_t partner = kOrigins - paxos.self() - *aside;
  const auto& theirs = paxos.peer_states()[partner];
  return theirs && theirs->phase == Phase::kVoting ? std::optional(partner) : std::nullopt;
}

}  // namespace

tl::expected<void, JoinDelay> may_rejoin(const Paxos& paxos, const StartUp& start_up) {
  const std::optional<std::size_t> partner = sole_partner(paxos, start_up);
  std::vector<std::string_view> silent;
  std::vector<std::string_view> blank;
  std::size_t voting = 0;
  bool any_history = false;
  for (std::size_t origin = 0; origin < kOrigins; ++origin) {
    const auto& peer_state = paxos.peer_states()[origin];
    if (!peer_state) {
      if (!partner) silent.push_back(start_up.names[origin]);
      continue;
    }
    if (peer_state->phase == Phase::kBlank) blank.push_back(start_up.names[origin]);
    voting += peer_state->phase == Phase::kVoting ? 1 : 0;
    any_history = any_history || peer_state->committed > 0;
  }
  // It may take no entries until it has heard both, so a silent one is what it waits for.
  const bool has_caught_up = partner ? paxos.is_level_with(*partner) : paxos.has_caught_up();
  if (!has_caught_up && silent.empty()) return delay_join("catching up with another origin");
  // A shield that has crashed looks like one that was stopped, so its word stands unless a restore gave the
  // entries up.
  const bool are_given_up =
      start_up.shields_silent_for > kShieldIsGone && std::ranges::any_of(paxos.peer_states(), is_restored);
  // While the others commit, a shield may simply be ahead of their last messages.
  if (has_caught_up && start_up.shields_know_more && !are_given_up && voting < kQuorum) {
    const std::string cure =
        silent.empty()
            ? "put back the data folder that has them, or give them up as the runbook says for a restore"
            : fmt::format("start {}, or mend the link", fmt::join(silent, " and "));
    return delay_join("a shield knows entries that the origins heard so far lack: " + cure);
  }
  if (!silent.empty() && paxos.mine().phase == Phase::kBlank) {
    return delay_join(
        fmt::format(
            "its data folder is empty, damaged or old, so it needs both other origins and waits for {0}: "
            "start {0} on the same disk as before, or mend the link",
            fmt::join(silent, " and ")),
        Hindrance{Hindrance::Kind::kEmptyFolder});
  }
  std::optional<Hindrance> awaited;
  if (silent.size() == 1) awaited = {Hindrance::Kind::kAwaitsPeer, std::string(silent.front())};
  if (!silent.empty() && !blank.empty()) {
    return delay_join(
        fmt::format(
            "waits for {0}, which may hold the only copy of what {1} has lost: start {0} on the same disk as "
            "before, or mend the link",
            silent.front(), blank.front()),
        awaited);
  }
  if (!silent.empty()) {
    return delay_join(
        fmt::format(
            "waits for {0}, as a starting origin's folder may be old and so it needs both other origins: "
            "start {0}, or mend the link. Only if the data of {1} are lost for good, start it on an empty "
            "folder or run `tidewave replace-origin {1}`",
            fmt::join(silent, " and "), silent.size() == 1 ? silent.front() : "NAME"),
        awaited);
  }
  // Where all three start, all three folders may be old or empty, and only a shield can tell.
  const bool has_witness = voting > 0 || start_up.has_heard_all_shields;
  const bool certain = has_witness && (kOrigins - blank.size() >= kQuorum || !any_history);
  if (!certain && start_up.waited < kWaitForShields) return delay_join("waiting to hear the shields");
  return {};
}

}  // namespace tidewave::origin
