#include "audience/library/sites.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace tidewave::audience::library {
namespace {

constexpr Duration kFirstByteAtFirst = 500ms;
constexpr std::size_t kFirstBytesKept = 16;
constexpr Duration kPingGap = 1s;
constexpr Duration kMostEjection = 60s;
constexpr int kHealthyAfter = 3;

std::optional<bool> flag_in(std::string_view report, std::string_view name) {
  for (const bool value : {true, false}) {
    if (report.find(fmt::format(R"("{}":{})", name, value)) != std::string_view::npos) return value;
  }
  return std::nullopt;
}

}  // namespace

Sites::Sites(std::size_t home, const std::vector<std::size_t>& backups, Ports ports)
    : home_(home), backups_(backups), ports_(std::move(ports)) {}

bool Sites::is_backup(const Site& site) const {
  return site.edge != home_ && std::ranges::count(backups_, site.edge) > 0;
}

Site& Sites::at(std::size_t edge) {
  const auto known = std::ranges::find(sites_, edge, &Site::edge);
  return known != sites_.end() ? *known : sites_.emplace_back(Site{.edge = edge});
}

std::vector<Site*> Sites::order(Duration now) {
  std::vector<Site*> all;
  const auto rank = [&](const Site* site) {
    return std::pair((is_silent(*site, now) ? 2 : 0) + (site->ejected_at ? 1 : 0),
                     site->ejected_at.value_or(0s));
  };
  const auto add = [&](std::size_t edge) {
    Site* site = &at(edge);
    if (std::ranges::count(all, site) == 0)
      all.insert(std::ranges::upper_bound(all, rank(site), {}, rank), site);
  };
  if (now < redirected_until_) add(redirected_to_);
  add(home_);
  std::ranges::for_each(backups_, add);
  return all;
}

Duration Sites::timeout() const {
  return std::max(kLeastTimeout,
                  3 * (first_bytes_.empty() ? kFirstByteAtFirst : std::ranges::min(first_bytes_)));
}

void Sites::note_first_byte(Duration took) {
  if (took < timeout()) slow_ping_.reset();
  if (first_bytes_.size() == kFirstBytesKept) first_bytes_.erase(first_bytes_.begin());
  first_bytes_.push_back(took);
}

// If two sites are slow to answer a ping, the viewer's own link is congested.
void Sites::note_ping(std::size_t edge, Duration took) {
  if (took >= timeout()) {
    const auto last = std::exchange(slow_ping_, std::pair(edge, took));
    if (last && last->first != edge) first_bytes_ = {last->second};
  }
  note_first_byte(took);
}

bool Sites::is_silent(const Site& site, Duration now) const {
  return site.unanswered_since && now - site.pinged_at < kLeastEjection &&
         now - *site.unanswered_since > timeout();
}

bool Sites::ping(Site& site, Duration now) {
  if (site.is_pinging || now - site.pinged_at < kPingGap) return false;
  if (now - site.pinged_at >= kLeastEjection || !site.unanswered_since) site.unanswered_since = now;
  site.is_pinging = true;
  site.pinged_at = now;
  ports_.ping(site.edge);
  return true;
}

void Sites::end_ping(Site& site, Duration now, int status, std::string_view body) {
  site.is_pinging = false;
  bool is_good = false;
  if (status != 0) {
    site.hear(now);
    const bool is_quick = now - site.pinged_at < timeout();
    note_ping(site.edge, now - site.pinged_at);
    site.fresh = status == 200 ? flag_in(body, "fresh") : std::nullopt;
    site.room = status == 200 ? flag_in(body, "room") : std::nullopt;
    site.reported_at = now;
    is_good = is_quick && status < 500 && site.fresh != false && site.room != false;
  }
  if (std::exchange(site.is_checked, false)) end_check(site, now, is_good);
}

std::vector<Site*> Sites::being_pinged() {
  std::vector<Site*> all;
  for (Site& site : sites_) {
    if (site.is_pinging) all.push_back(&site);
  }
  return all;
}

void Sites::note_redirect(std::size_t to, Duration now) {
  redirected_to_ = to;
  redirected_until_ = now + ejection_time();
}

void Sites::eject(Site& site, Duration now) {
  site.ejected_at = now;
  site.next_check = now + ejection_time();
  site.good_pings = 0;
  site.is_checked = false;
}

void Sites::note_success(Site& site, Duration asked_at) {
  if (!site.ejected_at || asked_at <= *site.ejected_at) return;
  site.ejected_at.reset();
  site.is_checked = false;
}

void Sites::check_ejected(Duration now) {
  for (Site& site : sites_) {
    if (!site.ejected_at || site.is_checked || now < site.next_check) continue;
    site.is_checked = ping(site, now);
    if (!site.is_checked) end_check(site, now, false);
  }
}

void Sites::end_check(Site& site, Duration now, bool is_good) const {
  site.good_pings = is_good ? site.good_pings + 1 : 0;
  site.next_check = now + (is_good ? kPingGap : ejection_time());
  if (site.good_pings >= kHealthyAfter) note_success(site, now);
}

Duration Sites::ejection_time() const {
  return kLeastEjection + from_seconds(ports_.random() * to_seconds(kMostEjection - kLeastEjection));
}

}  // namespace tidewave::audience::library
