// Keeps a node's folder and settings up to date with the editions in its timeline. All reloads go through it,
// one at a time, so that older files never replace newer ones. If the node refuses an edition, or its disk is
// slow, it still gets that edition's access rules. Belongs to the first loop.
#pragma once

#include "base/admin_messages.h"
#include "base/ports.h"
#include "config/cluster.h"
#include "timeline/state.h"

namespace tidewave::node {

class EditionFollower {
 public:
  struct Ports {
    Scheduler& loop;
    const config::Cluster& in_force;
    std::function<const timeline::State&()> state;
    // Puts the folder's files in force. `is_applied`: they are the log's, so what needs a restart only waits.
    std::function<Result<>(Result<config::Cluster> loaded, bool is_applied)> use;
    // Puts only the edition's access rules in force, with no use of the disk. `parsed` is its text.
    std::function<void(const Result<config::Cluster>& parsed, const timeline::Edition&)> obey;
    Role role = Role::kOrigin;
  };
  using Done = std::function<void(const Result<>&)>;

  explicit EditionFollower(Ports ports) : ports_(std::move(ports)) {}

  // Once the node has started on `file`, whose folder had edition `number`. The other files of the node
  // `name` are read ahead for each use.
  void start(std::filesystem::path file, std::uint64_t number, std::string name = "");
  // Takes one that has come another way than in the timeline, if it is signed and later.
  void offer(const timeline::SharedEdition& edition);
  // Reads the folder again. If the log has a later edition, it first writes that there.
  void reload(Done done);
  // Whether the timeline has an edition whose access rules are not in force yet. If so, it begins at once.
  bool is_taking_one();
  // Fails while that holds for a node that has just started.
  Result<> ready();
  void add_to(NodeReport& report) const;

 private:
  struct Loaded;

  void follow();
  void look_at_timeline();
  bool is_behind() const { return newest_ && newest_->number > number_; }
  bool lacks_rules() const { return is_behind() && newest_->number > obeyed_; }
  void take_rules();
  void load();
  void finish(Loaded loaded, const std::vector<Done>& waiting);

  Ports ports_;
  std::filesystem::path file_;
  std::string name_;
  timeline::SharedEdition seen_;    // The timeline's, which may be forged or old.
  timeline::SharedEdition newest_;  // Of those that were verified.
  std::string newest_revision_;
  std::uint64_t number_ = 0;  // In force.
  std::uint64_t tried_ = 0;
  std::uint64_t obeyed_ = 0;  // Its access rules are in force, or the operator's own folder overrides them.
  std::optional<Instant> takes_rules_at_;
  bool is_parsing_ = false;
  bool is_operators_ = false;
  Instant retry_at_;
  std::string error_;  // Of the last attempt.
  bool has_caught_up_ = false;
  bool is_loading_ = false;
  std::vector<Done> waiting_;  // For the next load.
  Handle timer_;
};

}  // namespace tidewave::node
