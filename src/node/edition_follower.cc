#include "node/edition_follower.h"

#include "config/editions.h"
#include "config/network_files.h"
#include "node/reload_files.h"

namespace tidewave::node {
namespace {

constexpr Duration kEditionPeriod = 50ms;
// What kept it from an edition, such as a full disk or a missing certificate, may have been mended.
constexpr Duration kEditionRetry = 5s;
// An edge holds its timeline back for twice as long. The files are worth a wait, as a new rule may need one.
// An origin waits for none, as it holds uploads back meanwhile.
constexpr Duration kEdgesWaitForFiles = 500ms;

}  // namespace

struct EditionFollower::Loaded {
  // Runs off the loop.
  static Loaded read(const std::filesystem::path& file, const timeline::SharedEdition& edition, Role role,
                     const std::string& revision_in_force) {
    Loaded loaded{.tried = edition ? edition->number : 0,
                  .is_operators = config::is_operators_folder({.file = file})};
    if (edition && !loaded.is_operators) loaded.installed = config::install_edition(file, *edition);
    if (!loaded.is_operators) loaded.number = config::last_edition({.file = file}).number;
    // A full or read-only disk must not keep a paid channel open, so the edition's settings then count
    // unwritten.
    const bool takes_unwritten = !loaded.installed && edition->number > loaded.number &&
                                 config::revision_of(edition->text.view()) != revision_in_force;
    loaded.cluster =
        (takes_unwritten ? config::parse(file, edition->text.view()) : loaded.installed.and_then([&] {
          return config::load(file);
        })).and_then([&](config::Cluster cluster) { return with_networks(std::move(cluster), role); });
    if (takes_unwritten && loaded.cluster) {
      const auto keys = open_parcel(*loaded.cluster, *edition).value_or(config::ParcelFiles());
      loaded.cluster->sent_secrets = {keys.begin(), keys.end()};
    }
    loaded.is_applied = edition && loaded.cluster && loaded.cluster->text.view() == edition->text.view();
    if (loaded.is_applied) loaded.number = std::max(loaded.number, edition->number);
    return loaded;
  }

  std::uint64_t tried = 0;
  bool is_operators = false;
  Result<> installed;
  Result<config::Cluster> cluster;
  std::shared_ptr<ReadAhead> files;
  std::uint64_t number = 0;
  bool is_applied = false;
};

void EditionFollower::start(std::filesystem::path file, std::uint64_t number, std::string name) {
  file_ = std::move(file);
  name_ = std::move(name);
  number_ = number;
  is_operators_ = config::is_operators_folder({.file = file_});
  follow();
  if (!waiting_.empty() && !is_loading_) load();
}

void EditionFollower::follow() {
  timer_ = ports_.loop.after(kEditionPeriod, [this] { follow(); });
  if (!is_taking_one() && is_behind() && !is_loading_ && ports_.loop.now() >= retry_at_) load();
}

void EditionFollower::offer(const timeline::SharedEdition& edition) {
  if (!edition || (newest_ && edition->number <= newest_->number) ||
      !config::is_signed_by(*edition, ports_.in_force.admin_key))
    return;
  newest_ = edition;
  newest_revision_ = config::revision_of(edition->text.view());
}

void EditionFollower::look_at_timeline() {
  const timeline::State& state = ports_.state();
  const timeline::SharedEdition& last = state.membership()->editions.last;
  if (last != seen_) offer(seen_ = last);
  has_caught_up_ |= state.position() > 0 && !lacks_rules();
}

bool EditionFollower::is_taking_one() {
  if (file_.empty()) return false;
  look_at_timeline();
  if (is_behind() && newest_->number > tried_ && !is_loading_) load();
  if (!lacks_rules()) {
    takes_rules_at_.reset();
    return false;
  }
  const Instant now = ports_.loop.now();
  if (!takes_rules_at_) takes_rules_at_ = now + (ports_.role == Role::kOrigin ? 0s : kEdgesWaitForFiles);
  // The operator's own folder may hold later rules than the log.
  if (tried_ == newest_->number || (!is_operators_ && now >= *takes_rules_at_)) take_rules();
  return true;
}

// Not in the lane of load(), which a disk may block.
void EditionFollower::take_rules() {
  if (std::exchange(is_parsing_, true)) return;
  ports_.loop.offload(Scheduler::Lane::kShort, [this, file = file_, edition = newest_] {
    const auto parsed = std::make_shared<Result<config::Cluster>>(config::parse(file, edition->text.view()));
    return [this, parsed, edition] {
      is_parsing_ = false;
      if (edition->number <= std::max(number_, obeyed_)) return;
      obeyed_ = edition->number;
      ports_.obey(*parsed, *edition);
    };
  });
}

Result<> EditionFollower::ready() {
  return has_caught_up_ || !is_taking_one() ? Result<>() : fail("it is taking up the applied settings");
}

void EditionFollower::reload(Done done) {
  waiting_.push_back(std::move(done));
  if (!is_loading_ && !file_.empty()) load();
}

// A large fleet's file takes so long to parse that nodes which all did it on their loops would pause the
// stream.
void EditionFollower::load() {
  look_at_timeline();
  is_loading_ = true;
  const auto self = ports_.in_force.find(name_).map([](const config::NodeConfig* node) { return *node; });
  ports_.loop.offload(Scheduler::Lane::kDisk, [this, file = file_, edition = newest_, role = ports_.role,
                                               self, revision = ports_.in_force.revision,
                                               waiting = std::exchange(waiting_, {})]() mutable {
    const auto loaded = std::make_shared<Loaded>(Loaded::read(file, edition, role, revision));
    if (self && loaded->cluster) loaded->files = read_for_reload(*loaded->cluster, *self);
    return [this, loaded, waiting = std::move(waiting)] { finish(std::move(*loaded), waiting); };
  });
}

void EditionFollower::finish(Loaded loaded, const std::vector<Done>& waiting) {
  // These files would take the rules of a later edition back.
  if (loaded.tried < obeyed_) {
    waiting_.insert(waiting_.begin(), waiting.begin(), waiting.end());
    return load();
  }
  // The operator may be in the middle of the next edit.
  const bool is_unwanted = loaded.is_operators && !loaded.is_applied && waiting.empty();
  if (is_unwanted) obeyed_ = loaded.tried;
  const auto use = [&] {
    const ReadAhead::Use files(loaded.files.get());
    return ports_.use(std::move(loaded.cluster), loaded.is_applied).and_then([&] {
      return loaded.installed;
    });
  };
  const Result<> outcome = is_unwanted ? fail("{} is not the file that was applied", file_.string()) : use();
  if (outcome) number_ = std::max({number_, loaded.number, loaded.tried});
  tried_ = loaded.tried;
  retry_at_ = ports_.loop.now() + kEditionRetry;
  error_ = outcome ? "" : outcome.error().message;
  is_loading_ = false;
  for (const Done& done : waiting) done(outcome);
  if (!waiting_.empty() && !is_loading_) load();
}

void EditionFollower::add_to(NodeReport& report) const {
  report.edition = number_;
  if (is_behind() && tried_ == newest_->number) report.edition_error = error_;
  if (!newest_ || newest_revision_ == ports_.in_force.revision) return;
  if (newest_->number == number_ || !report.edition_error.empty()) {
    report.status.problems.push_back(
        {.text = "does not run on the cluster.toml that was applied last; run `tidewave apply`"});
  }
}

}  // namespace tidewave::node
