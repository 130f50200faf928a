#include "sim/lost_origin.h"

#include <fmt/core.h>

#include <array>
#include <memory>

#include "base/set_aside.h"

namespace tidewave::sim {
namespace {

constexpr Duration kLoneStartWithin = 2s;

// One fault's steps. None is taken after end().
class Episode : public std::enable_shared_from_this<Episode> {
 public:
  Episode(Stage& stage, std::string victim) : stage_(stage), victim_(std::move(victim)) {
    const std::vector<std::string> peers = peers_of(stage, victim_);
    lost_ = peers[0];
    partner_ = peers[1];
    const std::array ways{kill, cut_power, pause, cut_from_all};
    bring_back_ = ways[world().below(ways.size())](stage, lost_);
  }

  // Each must be back in time, though the lost origin stays away.
  void restart_in_turns() {
    once_set_aside(
        [this] { after(world().between(0s, 500ms), [this] { restart_alone(victim_, any_disk(victim_)); }); });
  }

  // At any moment of setting aside and of taking back.
  void restart_at_random() {
    after(world().between(1s, 4s), [this] { bring_back(); });
    after(world().between(0s, 3s), [this] {
      stage_.set_aside += is_set_aside() ? 1 : 0;
      stopped_ = any_disk(victim_);
      after(world().between(0s, 300ms), [this] { start_again(); });
    });
  }

  // The lost origin returns, and the partner is cut off before it has seen the return committed. If the
  // victim and the returned one go on, the partner is no longer enough to start from.
  void ambush_the_return() {
    once_set_aside([this] {
      bring_back();
      if (world().chance(0.3)) return hide_from_partner();
      // The partner's vote then leaves well before the victim's.
      MemoryDisk& disk = tree().host(victim_).disk();
      speed_up_ = [&disk, usual = std::exchange(disk.sync_time, 100ms)] { disk.sync_time = usual; };
      deafen_partner_once_it_accepts();
    });
  }

  void end() {
    has_ended_ = true;
    for (Undo* undo : {&bring_back_, &stopped_, &reconnect_, &speed_up_, &hear_again_}) run(*undo);
  }

 private:
  World& world() const { return stage_.world; }
  Tree& tree() const { return stage_.tree; }
  static void run(Undo& undo) {
    if (undo) std::exchange(undo, {})();
  }
  void bring_back() { run(bring_back_); }
  void start_again() { run(stopped_); }

  void after(Duration delay, std::function<void()> step) {
    world().schedule(delay, [self = shared_from_this(), step = std::move(step)] {
      if (!self->has_ended_) step();
    });
  }
  void once_set_aside(const std::function<void()>& step) {
    if (!is_set_aside()) return after(50ms, [=, this] { once_set_aside(step); });
    ++stage_.set_aside;
    step();
  }

  bool says_set_aside(const std::string& origin) const {
    return figure(tree().node(origin).status().figures, set_aside_figure(lost_)) != 0;
  }
  bool is_set_aside() const { return says_set_aside(victim_) && says_set_aside(partner_); }

  Undo any_disk(const std::string& origin) {
    const std::array ways{kill, cut_power, empty_disk, old_disk, flip_bits_while_stopped};
    return ways[world().below(ways.size())](stage_, origin);
  }
  // Its segments stay, as the other's may not have been mended yet.
  Undo any_journal(const std::string& origin) {
    Undo restart = kill(stage_, origin);
    MemoryDisk& disk = tree().host(origin).disk();
    MemoryDisk::Image files = disk.image();
    const MemoryDisk::Image& backup = stage_.backups[origin];
    const std::size_t way = world().below(3);
    if (way == 0) files.erase("journal");
    if (way == 1 && backup.contains("journal")) files["journal"] = backup.at("journal");
    disk.restore(files);
    return restart;
  }

  void restart_alone(const std::string& origin, Undo start) {
    stage_.judge.note(origin + " restarts alone");
    stopped_ = std::move(start);
    after(world().between(0s, 300ms), [this, origin] {
      start_again();
      await_lone_start(origin, world().elapsed() + kLoneStartWithin);
    });
  }

  void await_lone_start(const std::string& origin, Duration deadline) {
    const Result<> ready = tree().ready(victim_).and_then([this] { return tree().ready(partner_); });
    if (!ready && world().elapsed() > deadline)
      return stage_.judge.violation("no lone start", fmt::format("{}: {}", origin, ready.error().message));
    if (!ready) return after(20ms, [=, this] { await_lone_start(origin, deadline); });
    ++stage_.lone_starts;
    // Time to store what it has been given.
    after(world().between(500ms, 1500ms),
          [this, next = origin == victim_ ? partner_ : victim_] { restart_alone(next, any_journal(next)); });
  }

  void deafen_partner_once_it_accepts() {
    if (says_set_aside(partner_)) return after(10ms, [this] { deafen_partner_once_it_accepts(); });
    hear_again_ = all_of({cut_one_way(stage_, victim_, partner_), cut_one_way(stage_, lost_, partner_)});
    after(200ms, [this] {
      hide_from_partner();
      run(hear_again_);
      run(speed_up_);
    });
  }

  void hide_from_partner() {
    stage_.judge.note(partner_ + " is cut off");
    reconnect_ = cut_from_all(stage_, partner_);
    after(world().between(1s, 2500ms), [this] {
      stage_.judge.note(fmt::format("{} loses its disk, and reaches only {}", victim_, partner_));
      stopped_ = world().chance(0.5) ? empty_disk(stage_, victim_) : old_disk(stage_, victim_);
      bring_back_ = cut_from_all(stage_, lost_);
      run(reconnect_);
      // A shield that knows more would keep the victim out.
      std::vector<Undo> undos;
      for (const std::string& shield : tree().shields())
        undos.push_back(cut_one_way(stage_, shield, victim_));
      reconnect_ = all_of(std::move(undos));
      start_again();
    });
  }

  Stage& stage_;
  std::string victim_;
  std::string lost_;
  std::string partner_;
  Undo bring_back_;
  Undo stopped_;
  Undo reconnect_;
  Undo speed_up_;
  Undo hear_again_;
  bool has_ended_ = false;
};

template <void (Episode::*Plot)()>
Undo play_episode(Stage& stage, const std::string& victim) {
  const auto episode = std::make_shared<Episode>(stage, victim);
  ((*episode).*Plot)();
  return [episode] { episode->end(); };
}

constexpr std::array kLostOriginFaults{
    Fault{"and a peer restart in turns while the third is set aside", Fault::Harm::kTree,
          play_episode<&Episode::restart_in_turns>},
    Fault{"restarts while a peer is set aside or taken back", Fault::Harm::kTree,
          play_episode<&Episode::restart_at_random>},
    Fault{"forgets what only a returned peer knows", Fault::Harm::kTree,
          play_episode<&Episode::ambush_the_return>},
};

}  // namespace

std::span<const Fault> lost_origin_faults() {
  return kLostOriginFaults;
}

}  // namespace tidewave::sim
