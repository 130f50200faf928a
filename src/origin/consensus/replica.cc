#include "origin/consensus/replica.h"

#include <algorithm>
#include <cassert>

#include "base/codec.h"
#include "base/log.h"
#include "base/set_aside.h"

namespace tidewave::origin {
namespace {

const metrics::CounterDef kCampaigns{
    "tidewave_origin_campaigns_total",
    "Times that this origin tried to take the lead. Each follows a start, a stall or a broken link."};
const metrics::CounterDef kSnapshots{
    "tidewave_origin_snapshots_installed_total",
    "Times that this origin was so far behind that it copied a peer's ledger."};
const metrics::GaugeDef kPosition{"tidewave_origin_position", "The last entry known here to be committed."};
const metrics::GaugeDef kSetAside{
    "tidewave_origin_set_aside",
    "1 while a lost origin is set aside, so that publishing needs both others and either can restart."};

constexpr Duration kLazyStore = 1s;  // For what no vote depends on, and after a failure.
constexpr Duration kJournalScrub = 10s;
constexpr Duration kLongestLag = 1s;
constexpr Duration kShortestWait = 5ms;  // The stream clock may stand still just short of a deadline.
// Every cache applies every entry, so a round trip has only a few.
constexpr int kEntriesPerRound = 5;
// Of the entries under way. Each write to the journal repeats them, and so much work is better done in
// batches.
constexpr std::size_t kMostPipelinedBytes = 256 << 10;

}  // namespace

Replica::Replica(const Context& context, const std::optional<HardState>& stored)
    : scheduler_(context.scheduler),
      journal_(context.journal),
      log_(context.log),
      observer_(context.observer),
      shields_(context.shields),
      campaigns_(context.registry.counter(kCampaigns)),
      snapshots_(context.registry.counter(kSnapshots)),
      position_(context.registry.gauge(kPosition)),
      set_aside_(context.registry.gauge(kSetAside)),
      peers_(scheduler_, context.transport, context.fleet, context.self, *this),
      paxos_(context.self, peers_.incarnation(context.self),
             {stored ? Phase::kStarting : Phase::kBlank, log_.position(), stored.value_or(HardState{})},
             log_.seats(), log_.state().chain()),
      load_(context.time_awake, scheduler_.now()),
      seat_keeper_(paxos_, peers_, context.set_aside_after),
      submissions_(scheduler_),
      sender_({scheduler_, context.transport, peers_, paxos_, election_, log_, submissions_}),
      upload_clock_(log_.ledger(), context.self, scheduler_.now(), scheduler_.wall_time()),
      proposer_(log_.ledger(), upload_clock_, peers_.incarnation(context.self), scheduler_.now(),
                std::bind_front(&Observer::wanted_windows, &observer_),
                std::bind_front(&Observer::has_retired_key, &observer_),
                std::bind_front(&Observer::release_with, &observer_)),
      snapshot_fetch_(scheduler_, context.transport, peers_,
                      [this](std::string_view journal) { install_snapshot(journal); }),
      started_at_(scheduler_.now()),
      position_at_start_(log_.position()),
      stored_position_(log_.position()),
      synced_position_(stored_position_),
      scrubbed_at_(started_at_),
      tick_(scheduler_.after(0s, [this] { tick(); })) {}

void Replica::submit(const std::optional<ingest::IngestRequest>& fact, Submissions::Done done) {
  submissions_.add(fact, std::move(done));
  const auto leader = election_.leader();
  if (!leader) return;
  if (*leader != peers_.self()) return hand_over_facts();
  if (std::exchange(advance_posted_, true)) return;
  scheduler_.post([this] {
    advance_posted_ = false;
    advance();
  });
}

void Replica::hand_over_facts() {
  if (waits_for_batch()) return;
  batch_sent_at_ = scheduler_.now();
  if (const auto leader = election_.leader(); leader && *leader != peers_.self()) peers_.tell(*leader);
}

// Whether the last batch has only just left. If so, the next follows by itself. With a backlog no more can
// gather.
bool Replica::waits_for_batch() {
  if (observer_.has_backlog()) return false;
  const Duration wait = load_.batch_interval() - (scheduler_.now() - batch_sent_at_);
  if (wait > 0s && !next_batch_) {
    next_batch_ = scheduler_.after(wait, [this] {
      const Handle ended = std::move(next_batch_);
      leads() ? advance() : hand_over_facts();
    });
  }
  return wait > 0s;
}

std::bitset<kOrigins> Replica::tell_distant_peers() {
  constexpr Duration kDistant = 8ms;
  std::bitset<kOrigins> told;
  for (const std::size_t peer : peers_.others()) {
    // The round trips of a busy origin are long wherever it stands.
    told[peer] = peers_.contact(peer) && peers_.least_round_trip(peer) >= kDistant && !load_.is_busy() &&
                 !heard_[peer].is_busy;
    if (told[peer]) peers_.tell(peer);
  }
  return told;
}

void Replica::hear_shield(Position position, const Digest& chain) {
  if (position > known_to_shields_.first) known_to_shields_ = {position, chain};
  if (!paxos_.voting() && lacks_timeline(position, chain)) shield_knew_more_at_ = scheduler_.now();
  if (paxos_.voting() && !is_vouched_for_) is_vouched_for_ = shields_vouch();
  late_witness_.hear_shield(known_to_shields_.first, known_to_shields_.second, scheduler_.now());
}

Result<> Replica::joined() const {
  if (!speaks_level_) return speaks_level_;
  if (paxos_.voting())
    return doubts_history() ? fail("waiting for a running shield, or for the origins to end older sessions")
                            : Result<>();
  const auto may_join = caught_up();
  return fail(Error{may_join ? "about to join the other origins" : may_join.error().reason});
}

Result<> Replica::may_feed_shields() const {
  if (log_.state().former_history()) return fail("finding out whether older sessions can go on");
  return joined();
}

Result<> Replica::in_touch() const {
  return joined().and_then([&]() -> Result<> {
    const auto lags = [this](std::size_t peer) { return lags_behind(peer); };
    if (snapshot_fetch_.active() || std::ranges::any_of(peers_.others(), lags))
      return fail("catching up with another origin");
    if (!peers_.any_contact()) return fail("has no contact with another origin");
    const auto aside = log_.seats().aside;
    if (aside == peers_.self()) return fail("is set aside, until both other origins take it back");
    if (aside && !seat_keeper_.is_partner(peers_.third(*aside))) {
      return fail("needs {0}, as {1} is set aside: start {0}, or mend the link",
                  peers_.member(peers_.third(*aside)).name, peers_.member(*aside).name);
    }
    const auto votes = [this](std::size_t peer) { return seat_keeper_.is_partner(peer); };
    if (std::ranges::none_of(peers_.others(), votes))
      return fail("no other origin that it reaches has joined");
    const auto stores = [&](std::size_t peer) { return votes(peer) && heard_[peer].sync_time < kHungDisk; };
    if (std::ranges::none_of(peers_.others(), stores))
      return fail("no other origin that it reaches can store its votes");
    const auto is_current = [this](std::size_t peer) {
      return seat_keeper_.is_partner(peer) && peers_.is_current(peer) && !heard_[peer].may_set_this_aside;
    };
    if (std::ranges::none_of(peers_.others(), is_current)) return fail("catching up with another origin");
    if (is_being_set_aside()) return fail("is being set aside, until both other origins take it back");
    return can_vote();
  });
}

// Looks only while an origin is set aside, as an entry can be large.
bool Replica::seats_may_change() const {
  const auto best = paxos_.best_proposal();
  return log_.seats().aside && best && may_change_seats(best->entry.view());
}

bool Replica::is_being_set_aside() const {
  const auto best = paxos_.best_proposal();
  if (!best) return false;
  const auto entry = codec::decode<LogEntry>(best->entry.view());
  return entry && entry->seats.value_or(Seats{}).aside == peers_.self();
}

// To lag for a moment is normal, but not when contact has only just come back.
bool Replica::lags_behind(std::size_t peer) const {
  const std::optional<Duration> contact = peers_.contact(peer);
  const Heard& heard = heard_[peer];
  const auto& theirs = paxos_.peer_states()[peer];
  if (!contact || !theirs || theirs->committed <= log_.position()) return false;
  return *contact < kLongestLag ||
         (log_.position() < heard.goal && scheduler_.now() - heard.goal_since > kLongestLag);
}

// The second vote decides, and no commit is quicker than the way to the leader.
Duration Replica::commit_time(bool usual) const {
  std::array<Duration, kOrigins> ways{};
  std::array<Duration, kOrigins> votes{};
  votes[peers_.self()] = usual ? usual_sync_time() : sync_time();
  for (const std::size_t peer : peers_.others()) {
    const Heard& heard = heard_[peer];
    const bool may_queue = load_.is_busy() || heard.is_busy;
    ways[peer] = usual && !may_queue ? peers_.usual_round_trip(peer) : peers_.least_round_trip(peer);
    votes[peer] = seat_keeper_.is_partner(peer)
                      ? ways[peer] + (usual ? heard.usual_sync_time : heard.sync_time)
                      : kHungDisk;
  }
  std::ranges::sort(votes);
  if (votes[kQuorum - 1] >= kHungDisk) return {};
  return std::max(votes[kQuorum - 1], ways[election_.leader().value_or(peers_.self())]);
}

Duration Replica::usual_commit_time() const {
  return std::max(least_commit_time(), commit_time(/*usual=*/true));
}

Result<> Replica::can_vote() const {
  if (disk_trouble_) return fail("cannot vote: {}", disk_trouble_->message);
  if (journal_.busy() && scheduler_.now() - stored_at_ > kHungDisk)
    return fail("cannot vote: a write to the journal has taken over {} s", kHungDisk / 1s);
  return {};
}

// Once an origin is set aside, nothing commits without both other disks. An idle one can fail unnoticed.
bool Replica::has_proven_disk() const {
  return can_vote() && synced_at_ && scheduler_.now() - *synced_at_ < 2 * kLazyStore;
}

void Replica::add_status(NodeStatus& status) const {
  using Severity = Problem::Severity;
  status.figures["position"] = static_cast<double>(log_.position());
  status.figures["leader"] = leads() ? 1 : 0;
  status.figures["publish_delay_seconds"] = to_seconds(submissions_.last_delay());
  const auto report = [&](Severity severity, std::string text) {
    status.problems.push_back({severity, std::move(text)});
  };
  const Severity silence = peers_.any_contact() ? Severity::kWarning : Severity::kCritical;
  for (const std::size_t peer : peers_.others()) {
    const std::string& name = peers_.member(peer).name;
    if (!peers_.contact(peer)) {
      report(silence, fmt::format("has no contact with {}", name));
      status.hindrances.push_back({Hindrance::Kind::kNoContact, name});
    }
    if (heard_[peer].forked) {
      status.hindrances.push_back({Hindrance::Kind::kOtherHistory, name});
      report(Severity::kCritical,
             fmt::format("has another history than {}: one of them has lost acknowledged uploads. Keep every "
                         "data folder, and see the runbook",
                         name));
    }
  }
  add_seats(status);
  if (const auto& failure = snapshot_fetch_.failure())
    report(Severity::kWarning, fmt::format("could not copy a peer's journal: {}", failure->message));
  if (const auto votes = can_vote(); !votes) {
    report(Severity::kCritical, votes.error().message);
    status.hindrances.push_back({Hindrance::Kind::kCannotVote});
  }
  if (paxos_.voting()) return;
  if (const auto may_join = caught_up(); !may_join && may_join.error().hindrance)
    status.hindrances.push_back(*may_join.error().hindrance);
}

void Replica::add_seats(NodeStatus& status) const {
  const auto aside = log_.seats().aside;
  if (!aside || aside == peers_.self() || !paxos_.voting()) return;
  const std::string& name = peers_.member(*aside).name;
  status.figures[seats_may_change() ? returning_figure(name) : set_aside_figure(name)] = 1;
  status.problems.push_back(
      {Problem::Severity::kWarning,
       fmt::format(
           "{} is set aside until it returns, so publishing needs both other origins, and pauses while "
           "one restarts",
           name)});
}

Message Replica::compose(std::size_t peer) {
  Message message{.peer_state = paxos_.mine(),
                  .chain = log_.state().chain(),
                  .leaderless = election_.leaderless(),
                  .clock_gain = proposer_.clock_gain(scheduler_.now()),
                  .upload_clock = upload_clock_.read(scheduler_.now(), scheduler_.wall_time()),
                  .leader = log_.term_history().at(log_.position()),
                  .rules_out_addressee = heard_[peer].is_ruled_out || is_outvoted(peer),
                  .began_with_entries = position_at_start_ > 0,
                  .delays = delays_.take_news_for(peer),
                  .sync_time = sync_time(),
                  .usual_sync_time = usual_sync_time(),
                  .is_busy = load_.is_busy(),
                  .began_at = {position_at_start_, log_.term_history().at(position_at_start_)},
                  .parts_from_both_folders = parts_from_both_folders(),
                  .doubts_history = doubts_history(),
                  .final_name = final_name(),
                  .has_lost_third = seat_keeper_.has_lost(peers_.third(peer)) && has_proven_disk(),
                  .may_set_addressee_aside = seat_keeper_.may_yet_set_aside(peer),
                  .synced_uploads = observer_.take_news_for(peer)};
  sender_.pack(peer, message);
  return message;
}

void Replica::deliver(std::size_t peer, Message message) {
  Heard& heard = heard_[peer];
  heard.votes = message.peer_state.phase == Phase::kVoting;
  heard.began_with_entries = message.began_with_entries;
  heard.began_at = message.began_at;
  heard.parts_from_both_folders = message.parts_from_both_folders;
  heard.committed = message.peer_state.committed;
  heard.chain = message.chain;
  heard.sync_time = message.sync_time;
  heard.usual_sync_time = message.usual_sync_time;
  heard.is_busy = message.is_busy;
  heard.leader = message.leader;
  heard.may_set_this_aside = message.may_set_addressee_aside;
  seat_keeper_.hear(peer, message.has_lost_third);
  heard.is_ruled_out =
      heard.lacks_what_was_stored || (heard.committed < log_.position() && contradicts(heard));
  // Whatever a starting origin has, a voting one can take once that has joined.
  if (paxos_.voting() && !heard.votes && message.peer_state.committed > log_.position()) {
    message.peer_state = {.committed = log_.position()};
    message.clock_gain = {};
  }
  if (!takes_entries_from(peer)) {
    message.entries.clear();
    message.too_far_behind = false;
  }
  const bool withholds = is_outvoted(peer);
  const bool fits = !heard.is_ruled_out && !withholds && !message.rules_out_addressee &&
                    catch_up(message.first_entry, message.entries) && heard.misfit != log_.position() + 1 &&
                    !contradicts(heard);
  const bool was_forked = std::exchange(heard.forked, !fits && speaks_level_);
  if (heard.forked && !was_forked)
    log::error("a peer has another history", {{"peer", peers_.member(peer).name}});
  if (heard.forked) {
    // It keeps getting this origin's entries, and so learns of the fork too.
    message.peer_state = {.committed = withholds ? log_.position()
                                                 : std::min(message.peer_state.committed, log_.position())};
    message.submissions.clear();
    message.batched_from = 0;
  }
  const Instant now = scheduler_.now();
  if (log_.position() >= heard.goal) {
    heard.goal = message.peer_state.committed;
    heard.goal_since = now;
  }
  const bool is_partner = peers_.contact(peer) && paxos_.voting() &&
                          message.peer_state.phase == Phase::kVoting &&
                          log_.seats().are_held_by(peers_.self(), peer);
  if (is_partner) proposer_.in_touch(now);
  if (!heard.forked && message.peer_state.committed == log_.position())
    proposer_.hear_clock_gain(message.clock_gain, now);
  if (peers_.contact(peer) && !heard.forked)
    upload_clock_.hear(peer, message.upload_clock, now - message.envelope.echo.sent, now,
                       scheduler_.wall_time());
  if (is_partner && !heard.forked && message.peer_state.committed <= log_.position())
    upload_clock_.in_touch(now);
  // What waits at an origin that cannot commit is as good as not sent.
  if (message.delays && is_partner && !heard.forked) delays_.hear(peer, std::move(*message.delays), now);
  if (heard.votes && !heard.forked && !message.doubts_history && heard.committed <= log_.position())
    is_vouched_for_ = true;
  heard.final_name = heard.votes && !heard.forked ? message.final_name : std::nullopt;
  if (!heard.forked) observer_.hear_news(peer, message.synced_uploads, message.envelope.echo.sent);
  const bool first_word = !paxos_.peer_states()[peer];
  heard.submissions = std::move(message.submissions);
  heard.batched_from = message.batched_from;
  hear(peer, std::move(message.peer_state));
  if (has_more_than_both_voters()) {
    for (const std::size_t other : peers_.others())
      heard_[other].lacks_what_was_stored = heard_[other].forked = true;
  }
  election_.hear(peer, message.leaderless, heard.is_busy);
  if (first_word) peers_.tell(peer);
  const auto ahead = [&](const std::optional<PeerState>& peer_state) {
    return peer_state && peer_state->committed > log_.position();
  };
  if (std::ranges::none_of(paxos_.peer_states(), ahead)) {
    snapshot_fetch_.no_longer_needed();
  } else if (message.too_far_behind && message.envelope.echo.sent >= jumped_at_) {
    snapshot_fetch_.offered(peer);
  }
  advance();
}

void Replica::restarted(std::size_t peer) {
  paxos_.forget(peer);
  sender_.forget(peer);
  heard_[peer] = {};
}

void Replica::reconnected(std::size_t peer) {
  sender_.forget(peer);
  observer_.reconnected(peer);
}

Result<> Replica::receive_batch(std::string_view encoded_batch, std::string_view caller) {
  auto batch = codec::decode<LogBatch>(encoded_batch);
  if (!batch) return fail(batch.error());
  const std::size_t peer = batch->from;
  if (auto sender = peers_.check_sender(peer, caller); !sender) return sender;
  if (batch->incarnation != peers_.incarnation(peer))
    return fail("this origin listens to another run of the sender");

  // It may have overtaken the first message, without which its entries are not taken.
  if (!paxos_.peer_states()[peer]) return fail("this origin has yet to hear the sender's state");

  Heard& heard = heard_[peer];
  if (!takes_entries_from(peer)) batch->entries.clear();
  const bool skips_entries = !batch->entries.empty() && batch->first_entry > log_.position() + 1;
  if (!catch_up(batch->first_entry, batch->entries)) heard.misfit = log_.position() + 1;
  if (!batch->entries.empty()) peers_.tell_all();
  if (!batch->proposal.empty())
    heard.proposals[{batch->vote.accepted, batch->vote.accepted_in}] = std::move(batch->proposal);
  if (!batch->submissions.empty()) heard.batched = std::move(batch->submissions);
  if (const auto& peer_state = paxos_.peer_states()[peer]) hear(peer, *peer_state);
  advance();
  // The sender then begins again from this origin's position, which is in vain if their histories differ.
  if (skips_entries && !heard.forked) return fail("this origin lacks the entries before these");
  return {};
}

// Completes what the peer's last message said with what its batches have brought.
void Replica::hear(std::size_t peer, PeerState peer_state) {
  Heard& heard = heard_[peer];
  HardState& theirs = peer_state.hard_state;
  const Position open = std::max(log_.position(), heard.committed) + 1;
  heard.proposals.erase(heard.proposals.begin(), heard.proposals.lower_bound({open, {}}));
  const auto complete = [&](Position position, Ballot ballot, Bytes& entry) {
    if (const auto found = heard.proposals.find({position, ballot}); found != heard.proposals.end())
      entry = found->second;
  };
  complete(theirs.vote.accepted, theirs.vote.accepted_in, theirs.proposal);
  if (auto& pipeline = theirs.pipeline) {
    for (Position at = pipeline->first; Pipeline::Stage & stage : pipeline->stages)
      complete(at++, pipeline->ballot, stage.entry);
  }
  paxos_.hear(peer, std::move(peer_state));
  if (heard.batched_from == 0) return;
  std::erase_if(heard.batched, [&](const Submission& one) { return one.serial < heard.batched_from; });
  heard.submissions = heard.batched;
}

// False if a peer's entries do not fit this origin's.
bool Replica::catch_up(Position first_entry, const std::vector<Bytes>& entries) {
  Position position = first_entry;
  return std::ranges::all_of(
      entries, [&](const Bytes& entry) { return position++ != log_.position() + 1 || commit(entry); });
}

void Replica::install_snapshot(std::string_view journal) {
  const auto content = decode_journal(journal, journal_.header());
  CommittedLog loaded(log_.history_limit());
  const auto read = content.and_then([&](const JournalContent& whole) { return loaded.load(whole); });
  if (!read) return snapshot_fetch_.failed(read.error());
  if (loaded.position() <= log_.position()) return;
  if (loaded.term_history().rule_out(log_.position(), log_.term_history().at(log_.position())))
    return snapshot_fetch_.failed({"it is of another history"});
  log_ = std::move(loaded);
  log::info("caught up from a snapshot", {{"position", log_.position()}});
  snapshots_.Increment();
  jumped_at_ = scheduler_.now();
  learn();
  proposer_.jumped(scheduler_.now());
  submissions_.give_up();
  observer_.jumped();
  peers_.tell_all();
  advance();
}

// A snapshot is served from the journal, so whoever takes one needs the entries after those on the disk.
CommittedLog::Needs Replica::needs() const {
  CommittedLog::Needs needs{synced_position_, synced_position_, journal_.largest_size()};
  for (const std::size_t peer : peers_.others()) {
    const auto& theirs = paxos_.peer_states()[peer];
    if (theirs && peers_.contact(peer)) needs.in_contact = std::min(needs.in_contact, theirs->committed);
    needs.anywhere = std::min(needs.anywhere, theirs ? theirs->committed : 0);
  }
  return needs;
}

void Replica::learn() {
  paxos_.learn(log_.position(), log_.seats(), log_.state().chain());
  // What it had accepted then may have become void.
  accepted_at_join_ = std::min(accepted_at_join_, accepted_position());
}

Result<> Replica::commit(const Bytes& entry) {
  log_.keep(needs());
  const auto applied = log_.append(entry);
  if (!applied) {
    if (speaks_level_) speaks_level_ = check_level_of(entry.view());
    return fail(applied.error());
  }
  learn();
  if (applied->seats && paxos_.voting()) {
    const auto aside = applied->seats->aside;
    aside ? log::warn("an origin is set aside", {{"origin", peers_.member(*aside).name}})
          : log::info("all three origins count again");
  }
  if (applied->patch) {
    proposer_.jumped(scheduler_.now());
    observer_.jumped();
    return {};
  }
  for (const Receipt& receipt : applied->receipts) {
    if (receipt.incarnation == peers_.incarnation(peers_.self())) submissions_.answer(receipt);
  }
  observer_.committed(*applied, proposer_.committed(*applied, scheduler_.now()));
  return {};
}

void Replica::tick() {
  tick_ = scheduler_.after(kHeartbeat, [this] { tick(); });
  const Instant now = scheduler_.now();
  submissions_.expire();
  load_.measure(now);
  delays_.measured(observer_.measure_delays(), now);
  if (now - scrubbed_at_ >= kJournalScrub) {
    scrubbed_at_ = now;
    journal_.read_back([](const std::optional<Bytes>&) {});
  }
  snapshot_fetch_.check_progress();
  position_.Set(static_cast<double>(log_.position()));
  set_aside_.Set(log_.seats().aside ? 1 : 0);
  seat_keeper_.tick(now);
  advance();
  peers_.beat();
  sender_.tick();
}

void Replica::advance() {
  assert(paxos_.mine().committed == log_.position());
  while (const auto entry = paxos_.chosen()) {
    if (const auto committed = commit(*entry); !committed) {
      log::error("a chosen entry cannot be applied", {{"cause", committed.error().message}});
      break;
    }
  }
  if (!paxos_.voting()) {
    if (!caught_up()) return;
    log::info("joined the other origins", {{"position", log_.position()}});
    paxos_.rejoin();
    accepted_at_join_ = accepted_position();
    is_vouched_for_ = is_vouched_for_ || accepted_at_join_ == 0 || shields_vouch();
    observer_.joined();
  }
  if (election_.should_campaign()) {
    log::info("taking the lead", {{"position", log_.position()}});
    campaigns_.Increment();
    paxos_.campaign();
  }
  if (paxos_.may_propose()) {
    propose();
  } else if (paxos_.may_pipeline()) {
    pipeline();
  }

  // A follower's vote is news only once it is stored, and so is a pipelined entry, which saves a message.
  Vote vote = paxos_.mine().hard_state.vote;
  vote.through = 0;
  if (leads() && std::exchange(announced_, vote) != vote) peers_.tell_all();
  const bool leaderless = election_.leaderless();
  if (std::exchange(announced_leaderless_, leaderless) != leaderless) peers_.tell_all();
  store();
}

std::vector<Backlog> Replica::backlogs(std::span<const Submission> own) const {
  std::vector<Backlog> all;
  for (std::uint8_t origin = 0; origin < kOrigins; ++origin) {
    if (origin == peers_.self()) {
      all.push_back({origin, peers_.incarnation(origin), own});
    } else if (peers_.contact(origin) && proposer_.has_receipts_after(heard_[origin].committed)) {
      all.push_back({origin, peers_.incarnation(origin), heard_[origin].submissions});
    }
  }
  return all;
}

void Replica::propose() {
  assert(leads() && paxos_.mine().committed == log_.position());
  if (doubts_history()) {
    if (shields_.has_heard_all() || scheduler_.now() - started_at_ >= kWaitForWitness)
      paxos_.propose(proposer_.renaming_entry(/*is_provisional=*/!shields_.has_heard_all(), scheduler_.now(),
                                              scheduler_.wall_time()));
    return;
  }
  if (const auto name = final_name_to_propose()) {
    paxos_.propose(proposer_.final_name_entry(*name, scheduler_.now(), scheduler_.wall_time()));
    return;
  }
  if (const auto seats = seat_keeper_.change(log_.state().level());
      seats && (!seats->aside || has_proven_disk())) {
    paxos_.propose(proposer_.seating_entry(*seats, scheduler_.now(), scheduler_.wall_time()));
    return;
  }
  if (waits_for_batch()) return;
  const std::vector<Submission> own = submissions_.batch();
  const Instant now = scheduler_.now();
  // A deadline that its entry fails to meet must not make entries without pause.
  const Duration wait =
      std::max(proposer_.until_deadline(now).value_or(kHeartbeat), forced_at_ + kHeartbeat - now);
  if (wait <= 0s) forced_at_ = now;
  if (wait > 0s && wait < kHeartbeat)
    deadline_ = scheduler_.after(std::max(wait, kShortestWait), [this] { advance(); });
  auto entry = proposer_.next_entry(backlogs(own), delays_.longest(), /*forced=*/wait <= 0s, now,
                                    scheduler_.wall_time());
  if (!entry) return;
  batch_sent_at_ = now;
  paxos_.propose(std::move(*entry));
}

// A follower needs a sync for each entry, and must keep up. Busy origins need fewer and larger entries.
std::optional<Duration> Replica::pipeline_spacing() const {
  Duration quickest_follower = kHungDisk;
  for (const std::size_t peer : peers_.others()) {
    if (!seat_keeper_.is_partner(peer)) continue;
    if (heard_[peer].is_busy) return std::nullopt;
    quickest_follower = std::min(quickest_follower, heard_[peer].usual_sync_time);
  }
  const Duration round = least_commit_time();
  const Duration least = 2 * std::max(quickest_follower, usual_sync_time());
  if (load_.is_busy() || load_.pressure() >= 1 || 2 * least >= round) return std::nullopt;
  return std::max({least, round / kEntriesPerRound, from_seconds(to_seconds(round) * load_.pressure())});
}

void Replica::pipeline() {
  const Instant now = scheduler_.now();
  const PeerState& mine = paxos_.mine();
  const auto under_way = proposer_.under_way(now);
  if (log_.state().level() < kLevelThree || !under_way || mine.synced != mine.hard_state.vote) return;
  if (under_way->count > kEntriesPerRound || under_way->bytes > kMostPipelinedBytes) return;
  const auto spacing = pipeline_spacing();
  // An entry of another kind is proposed only once none is under way.
  if (!spacing || doubts_history() || final_name_to_propose() || seat_keeper_.change(log_.state().level()))
    return;
  if (const Duration wait = under_way->last_made_at + *spacing - now; wait > 0s) {
    next_stage_ = scheduler_.after(wait, [this] { advance(); });
    return;
  }
  // Another leader's entry may have taken the place of these.
  const std::vector<Bytes> accepted = mine.hard_state.accepted_after(log_.position());
  if (accepted.size() != under_way->count || accepted.front().view() != under_way->first.view()) return;
  const std::vector<Submission> own = submissions_.batch();
  if (auto stage = proposer_.next_stage(backlogs(own), delays_.longest(), now, scheduler_.wall_time()))
    paxos_.pipeline(*std::move(stage));
}

std::vector<timeline::Object> Replica::close_journal() {
  is_journal_closed_ = true;
  std::vector<timeline::Object> uploaded;
  for (const Bytes& entry : paxos_.mine().hard_state.accepted_after(log_.position()))
    std::ranges::copy(codec::decode<LogEntry>(entry.view()).value_or(LogEntry()).uploaded,
                      std::back_inserter(uploaded));
  return uploaded;
}

void Replica::store() {
  if (journal_.busy() || is_journal_closed_) return;
  assert(synced_position_ <= stored_position_ && stored_position_ <= log_.position());
  const PeerState& mine = paxos_.mine();
  const bool urgent = !disk_trouble_ && (mine.hard_state.vote != mine.synced || journal_.needs_checkpoint());
  const auto is_lost = [this](std::size_t peer) { return seat_keeper_.has_lost(peer); };
  const bool must_prove_disk = !log_.seats().aside && std::ranges::any_of(peers_.others(), is_lost);
  const bool wanted = disk_trouble_ || stored_position_ < log_.position() || must_prove_disk;
  if (!urgent && !(wanted && scheduler_.now() - stored_at_ >= kLazyStore)) return;

  const HardState hard_state = paxos_.to_store();
  const auto finish = [this, hard_state](const Result<>& result) {
    sync_timer_.end();
    if (result) {
      disk_trouble_.reset();
      least_sync_time_.add(scheduler_.now() - stored_at_, scheduler_.now());
      synced_position_ = stored_position_;
      synced_at_ = scheduler_.now();
      paxos_.synced(hard_state);
      peers_.tell_all();
    } else {
      if (!disk_trouble_) log::error("the journal cannot be written", {{"cause", result.error().message}});
      disk_trouble_ = result.error();
    }
    advance();
  };
  if (journal_.needs_checkpoint() || !log_.has_entries_after(stored_position_)) {
    journal_.write(log_.checkpoint(hard_state), finish);
  } else {
    journal_.write(Update{log_.entries_after(stored_position_, SIZE_MAX), hard_state}, finish);
  }
  stored_position_ = log_.position();
  stored_at_ = scheduler_.now();
  sync_timer_.begin();
}

}  // namespace tidewave::origin
