#include "audience/library/rules.h"

#include <algorithm>
#include <utility>

namespace tidewave::audience::library {
namespace {

constexpr Duration kTickLength = 50ms;
constexpr double kBudget = 8;
constexpr double kReserve = 4;
constexpr Duration kRefill = 10s;

using PingReply = std::pair<std::size_t, Answer>;

}  // namespace

Rules::Rules(Fetcher& fetcher, std::size_t home, const std::vector<std::size_t>& backups,
             std::function<double()> random, Duration now)
    : fetcher_(fetcher),
      sites_(home, backups,
             {[&fetcher](std::size_t edge) {
                fetcher.fetch({true, edge}, edge, "/ping", 0);
              },
              std::move(random)}),
      tokens_(kBudget),
      filled_at_(now) {}

void Rules::load(Duration now, std::string_view target) {
  sites_.check_ejected(now);
  const std::string_view path = target.substr(0, target.find('?'));
  request_.target = target;
  request_.is_segment = !path.ends_with(".m3u8");
  request_.is_blocking = request_.is_segment ? path.substr(path.rfind('/') + 1).starts_with('p')
                                             : target.find("_HLS_msn=") != std::string_view::npos;
  const Duration since = request_.is_segment ? now : shown_at_.value_or(now);
  request_.due_at = request_.is_blocking ? std::max(now, since + (part_ > 0s ? part_ : segment_)) : now;
  // No earlier tick could do anything.
  request_.tick_at = now + kLeastTimeout;
  begin(now, *sites_.order(now).front());
}

std::optional<Answer> Rules::take_answer() {
  return std::exchange(answer_, std::nullopt);
}

void Rules::note_playlist(Duration now, Duration segment, Duration part) {
  shown_at_ = now;
  if (segment > 0s) segment_ = std::max<Duration>(1s, segment);
  if (part > 0s) part_ = part;
}

void Rules::step(Duration now) {
  for (Site* site : sites_.being_pinged()) {
    if (now < site->pinged_at + kPingTimeout) continue;
    fetcher_.abort({true, site->edge});
    on_failure(now, {true, site->edge});
  }
  if (request_.attempts.empty() || now < request_.tick_at) return;
  // After a pause of this process an answer may lie unread.
  request_.has_skipped_tick = !request_.has_skipped_tick && now - request_.tick_at > 3 * kTickLength;
  request_.tick_at = now + kTickLength;
  if (!request_.has_skipped_tick) tick(now);
}

Duration Rules::next_step() {
  Duration next = request_.attempts.empty() ? Duration::max() : request_.tick_at;
  for (const Site* site : sites_.being_pinged()) next = std::min(next, site->pinged_at + kPingTimeout);
  return next;
}

std::vector<Rules::Attempt*> Rules::running() {
  std::vector<Attempt*> all;
  for (Attempt& attempt : request_.attempts) {
    if (attempt.is_running) all.push_back(&attempt);
  }
  return all;
}

// Null if each is being asked, or has failed.
Site* Rules::next_site(Duration now) {
  for (Site* site : sites_.order(now)) {
    const auto uses = [&](const Attempt& one) {
      return one.site == site && (one.is_running || one.has_failed);
    };
    if (std::ranges::none_of(request_.attempts, uses)) return site;
  }
  return nullptr;
}

bool Rules::is_overdue(const Attempt& attempt, Duration now) const {
  return now - std::max(attempt.heard_at, request_.due_at) >= sites_.timeout();
}

// A ping or an early hedge would only add a handshake to the queue in which it waits.
bool Rules::is_connecting(const Attempt& attempt, Duration now) const {
  return sites_.is_backup(*attempt.site) && now - attempt.site->heard_at > kLeastEjection;
}

bool Rules::is_slow_to_connect(const Attempt& attempt, Duration now) const {
  return is_connecting(attempt, now) &&
         now - std::max(attempt.began_at, request_.due_at) > 2 * sites_.timeout() &&
         now - request_.due_at > segment_ * 3 / 4;
}

bool Rules::is_late(const Attempt& attempt, Duration now) const {
  const Duration elapsed = now - request_.due_at;
  if (elapsed < std::max(segment_ / 2, sites_.timeout())) return false;
  const auto received = static_cast<std::int64_t>(attempt.received());
  const auto total = static_cast<std::int64_t>(attempt.reply.head.length);
  return received > 0 && total > 0 ? elapsed * total > segment_ * received : elapsed > segment_ * 3 / 4;
}

void Rules::tick(Duration now) {
  if (now - request_.attempts.front().began_at > kRequestTimeout) return finish({});
  drop_outrun(now);
  Site* next = next_site(now);
  const bool has_refusal = !request_.doubted.empty() && request_.refusal;
  if (next == nullptr && !has_refusal) return;

  const std::vector<Attempt*> all = running();
  for (const Attempt* attempt : all) {
    if (!is_connecting(*attempt, now) && is_overdue(*attempt, now) &&
        now - attempt->site->heard_at > sites_.timeout())
      sites_.ping(*attempt->site, now);
  }
  const auto is_gone = [&](const Attempt* one) {
    return now - std::max({one->site->heard_at, one->began_at, request_.due_at}) > kPingTimeout;
  };
  if (has_refusal && std::ranges::all_of(all, is_gone)) return finish(request_.refusal.value_or(Answer{}));
  if (next == nullptr) return;
  const auto is_unanswered = [&](const Attempt* one) {
    return is_slow_to_connect(*one, now) ||
           (is_overdue(*one, now) && (sites_.is_silent(*one->site, now) || one->site->ejected_at));
  };
  if (std::ranges::all_of(all, is_unanswered)) {
    hedge(now, next, true);
  } else if (all.size() == 1 && !request_.was_late && !is_connecting(*all.front(), now)) {
    hedge_if_late(now, *all.front(), *next);
  }
}

void Rules::drop_outrun(Duration now) {
  const Attempt* leader = request_.leader;
  if (leader == nullptr || !leader->is_running || is_overdue(*leader, now)) return;
  for (Attempt* racer : running()) {
    if (racer->received() < leader->received() && now - racer->head_at.value_or(now) > segment_ / 2)
      stop(*racer);
  }
}

void Rules::hedge_if_late(Duration now, const Attempt& attempt, Site& next) {
  if (!is_late(attempt, now) ||
      (request_.is_segment && attempt.head_at && attempt.reply.head.names_a_ceiling))
    return;
  const bool is_urgent = attempt.received() == 0 && !request_.is_blocking;
  if (request_.is_segment && (!request_.is_blocking || attempt.received() > 0)) {
    if (next.says(&Site::room, now) != false) request_.was_late = hedge(now, &next, is_urgent);
  } else if (attempt.site->says(&Site::fresh, now) == false) {
    sites_.ping(next, now);
    if (next.says(&Site::fresh, now) == true) request_.was_late = hedge(now, &next, true);
  } else {
    request_.was_late = hedge(now, attempt.site, is_urgent);
  }
}

bool Rules::hedge(Duration now, Site* site, bool is_urgent) {
  if (site == nullptr) return false;
  const auto waited = static_cast<double>((now - std::exchange(filled_at_, now)).count());
  tokens_ = std::min(kBudget, tokens_ + waited / static_cast<double>(kRefill.count()));
  if (tokens_ < 1 + (is_urgent ? 0 : kReserve)) return false;
  --tokens_;
  begin(now, *site);
  return true;
}

void Rules::begin(Duration now, Site& site) {
  Attempt& attempt = request_.attempts.emplace_back(Attempt{.site = &site, .began_at = now, .heard_at = now});
  // Bytes of two servers are joined only if a digest will vouch for the whole.
  if (const Attempt* leader = request_.leader;
      leader != nullptr && leader->reply.head.has_digest && leader->received() < leader->reply.head.length)
    attempt.reply = {{.names_a_ceiling = leader->reply.head.names_a_ceiling}, leader->reply.body};
  fetcher_.fetch({false, request_.attempts.size() - 1}, site.edge, request_.target,
                 attempt.reply.body.size());
}

void Rules::stop(Attempt& attempt) {
  if (!std::exchange(attempt.is_running, false)) return;
  std::size_t number = 0;
  while (&request_.attempts[number] != &attempt) ++number;
  fetcher_.abort({false, number});
}

void Rules::on_head(Duration now, FetchId id, const Head& head) {
  if (id.is_ping) return pings_.push_back({id.number, {head}});
  Attempt& attempt = request_.attempts.at(id.number);
  attempt.site->hear(now);
  attempt.head_at = attempt.heard_at = now;
  Answer& reply = attempt.reply;
  if (head.status == 206 && !reply.body.empty()) {
    reply.head = {200, head.edge, reply.body.size() + head.length, true, reply.head.names_a_ceiling};
  } else {
    reply = {head};
  }
  reply.body.reserve(reply.head.length);
}

void Rules::on_body(Duration now, FetchId id, std::string_view piece) {
  if (id.is_ping) {
    std::ranges::find(pings_, id.number, &PingReply::first)->second.body += piece;
    return;
  }
  Attempt& attempt = request_.attempts.at(id.number);
  attempt.site->hear(now);
  attempt.heard_at = now;
  attempt.reply.body += piece;
  const Attempt* leader = request_.leader;
  if (!request_.is_segment || attempt.received() <= (leader != nullptr ? leader->received() : 0)) return;
  request_.leader = &attempt;
  overtake(now, attempt);
}

void Rules::on_complete(Duration now, FetchId id) {
  if (id.is_ping) {
    const auto ping = std::ranges::find(pings_, id.number, &PingReply::first);
    sites_.end_ping(sites_.at(id.number), now, ping->second.head.status, ping->second.body);
    pings_.erase(ping);
    return;
  }
  Attempt& attempt = request_.attempts.at(id.number);
  if (!request_.is_blocking) sites_.note_first_byte(attempt.head_at.value_or(now) - attempt.began_at);
  if (attempt.reply.head.status != 200) return note_refusal(now, attempt);
  overtake(now, attempt);
  for (const Attempt* vain : running()) {
    if (vain->site != attempt.site && !vain->head_at) sites_.ping(*vain->site, now);
  }
  for (Site* backup : request_.doubted) sites_.eject(*backup, now);
  Sites::note_success(*attempt.site, attempt.began_at);
  if (attempt.reply.head.edge != attempt.site->edge) sites_.note_redirect(attempt.reply.head.edge, now);
  finish(std::move(attempt.reply));
}

void Rules::on_failure(Duration now, FetchId id) {
  if (!id.is_ping) return note_failure(now, request_.attempts.at(id.number), true);
  std::erase_if(pings_, [&](const PingReply& ping) { return ping.first == id.number; });
  sites_.end_ping(sites_.at(id.number), now, 0, {});
}

// An attempt that gets ahead ends those that began before it, and the viewer leaves their sites.
void Rules::overtake(Duration now, const Attempt& winner) {
  for (Attempt& loser : request_.attempts) {
    if (&loser == &winner) return;
    if (!loser.is_running) continue;
    stop(loser);
    if (loser.site != winner.site) sites_.eject(*loser.site, now);
  }
}

void Rules::note_refusal(Duration now, Attempt& attempt) {
  const int status = attempt.reply.head.status;
  const bool was_held = request_.is_blocking && attempt.head_at.value_or(now) - attempt.began_at > segment_;
  const bool is_site_at_fault = status >= 500 && (status != 503 || !was_held);
  if (status < 500 && sites_.is_backup(*attempt.site)) {
    request_.doubted.push_back(attempt.site);
  } else if (!is_site_at_fault && (&attempt == &request_.attempts.front() || running().size() == 1)) {
    return finish(attempt.reply);
  }
  if (!request_.refusal || (status < 500 && request_.refusal->head.status >= 500))
    request_.refusal = attempt.reply;
  note_failure(now, attempt, is_site_at_fault);
}

void Rules::note_failure(Duration now, Attempt& attempt, bool is_site_at_fault) {
  stop(attempt);
  attempt.has_failed = true;
  if (is_site_at_fault) sites_.eject(*attempt.site, now);
  if (!running().empty() || hedge(now, next_site(now), true) || ask_again(now)) return;
  finish(request_.refusal.value_or(Answer{}));
}

// Before a backup's 4xx counts, the player's own site gets one more try.
bool Rules::ask_again(Duration now) {
  if (request_.doubted.empty() || std::exchange(request_.has_asked_again, true)) return false;
  Site* home = &sites_.at(sites_.home());
  return std::ranges::count(request_.attempts, home, &Attempt::site) > 0 && hedge(now, home, true);
}

void Rules::finish(Answer answer) {
  for (Attempt& attempt : request_.attempts) stop(attempt);
  request_ = {};
  answer_ = std::move(answer);
}

}  // namespace tidewave::audience::library
