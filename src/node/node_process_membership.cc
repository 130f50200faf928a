// Follows the edges that join and leave, and ends a joined edge that the cluster no longer takes.
#include <algorithm>

#include "base/log.h"
#include "config/joined_edges.h"
#include "node/node_process.h"

namespace tidewave::node {
namespace {

// A change of membership costs time in proportion to the fleet, so changes are taken in batches, with
// a pause of `kMembershipShare` times as long as the last one took.
constexpr Duration kMembershipPeriod = 250ms;
constexpr Duration kLongestMembershipPeriod = 4s;
constexpr int kMembershipShare = 50;

}  // namespace

void NodeProcess::follow_membership() {
  const Instant began = loop_.now();
  const std::shared_ptr<const timeline::Membership> newest = service_->state().membership();
  const bool is_listed = !joined_ || joined_->is_listed_in(*newest);
  const auto has_same_effect = [&] {
    return newest->sites == membership_->sites && newest->revoked->size() == membership_->revoked->size();
  };
  if (is_listed && newest != membership_) {
    const bool is_news = !has_same_effect();
    membership_ = newest;
    if (is_news) change_fleet();
  }
  if (joined_) keep_membership(*newest, is_listed);
  membership_timer_ = loop_.after(
      std::clamp(kMembershipShare * (loop_.now() - began), kMembershipPeriod, kLongestMembershipPeriod),
      [this] { follow_membership(); });
}

void NodeProcess::change_fleet() {
  const Instant began = loop_.now();
  set_joined_edges(cluster_, *membership_);
  const auto self = cluster_.find(identity_.name);
  if (!self) return give_up(self.error().message);
  const Setup setup{cluster_, **self};
  links_->change_fleet(setup);
  service_->change_fleet(setup);
  machine_survey_.configure(setup);
  log::info("membership changed",
            {{"joined_edges", membership_->count_edges()}, {"took_ms", (loop_.now() - began) / 1ms}});
}

void NodeProcess::keep_membership(const timeline::Membership& newest, bool is_listed) {
  if (joined_->is_revoked_in(newest)) return give_up("its token has been revoked, or has expired");
  if (stopping_ || !joined_->is_due(newest, is_listed && ready())) return;
  joined_->sync("", [this](const tl::expected<bool, JoinFailure>& changed) {
    if (changed.value_or(false)) reload_files([](const auto&) {});
    if (!changed && changed.error().is_refusal) give_up(changed.error().message);
  });
}

void NodeProcess::give_up(const std::string& reason) {
  if (stopping_) return;
  end_ = fail("{} is no longer a member: {}", identity_.name, reason);
  stop();
}

}  // namespace tidewave::node
