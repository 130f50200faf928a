// Judges a new configuration, and puts it in force in a running node.
#include <fmt/ranges.h>

#include <algorithm>

#include "base/log.h"
#include "config/access_rules.h"
#include "config/check.h"
#include "config/editions.h"
#include "config/joined_edges.h"
#include "config/schema.h"
#include "node/node_process.h"
#include "node/reload_files.h"

namespace tidewave::node {

Result<> NodeProcess::is_same_cluster(const Setup& setup) const {
  if (setup.cluster.id != identity_.cluster_id ||
      (role_ == Role::kOrigin && origin_names(setup.cluster) != origins_)) {
    return fail("{}: the cluster's `id` and its origins' names and order cannot change; put them back",
                file_.string());
  }
  return {};
}

void NodeProcess::reload(Node::CommandDone done, const std::string& revision) {
  if (!joined_) return reload_files(std::move(done));
  joined_->sync(revision, [this, done = std::move(done)](const tl::expected<bool, JoinFailure>& synced) {
    synced ? reload_files(done) : done(fail("cannot fetch its files from {}", synced.error().message));
  });
}

void NodeProcess::load_file(Purpose purpose, std::optional<std::string> text,
                            std::function<void(Result<config::Cluster>)> use) {
  loop_.offload(Scheduler::Lane::kDisk, [purpose, role = role_, file = file_, text = std::move(text),
                                         self = *cluster_.find(name()).value_or(&started_as_), fixed = fixed_,
                                         token = joined_ ? joined_->token_file() : "",
                                         use = std::move(use)]() mutable {
    const auto loaded =
        std::make_shared<Result<config::Cluster>>(text ? config::parse(file, *text) : load_for(role, file));
    const auto read_for_restart = [&] {
      const config::NodeConfig& next = *(*loaded)->find(self.name).value_or(&self);
      const bool may_restart =
          purpose == Purpose::kRestart ||
          (purpose == Purpose::kApply && config::fixed_at_start(**loaded, next) != fixed);
      if (!token.empty()) {
        std::ignore = read_join_token(token);
      } else if (may_restart) {
        std::ignore = config::check_secrets(**loaded);
      }
    };
    const auto files = *loaded ? read_for_reload(**loaded, self, read_for_restart) : nullptr;
    return [loaded, files, use = std::move(use)] {
      const ReadAhead::Use in_use(files.get());
      use(std::move(*loaded));
    };
  });
}

void NodeProcess::reload_files(Node::CommandDone done) {
  editions_.reload([this, done = std::move(done)](const Result<>& outcome) {
    done(outcome.map([this] { return identity_.revision; }));
  });
}

// Answers with the reason for which a reload would fail, or else with nothing. A node that has yet to get
// the cluster.toml judges the one that comes with the order.
void NodeProcess::check_reload(const Command& command, Node::CommandDone done) {
  const bool is_applied = command.arguments.contains("apply");
  const auto judge = [this, is_applied, done = std::move(done)](Result<config::Cluster> loaded) {
    if (is_applied && loaded) {
      Result<config::Cluster> whole = loaded;
      const Result<> restarts = defer_to_restart(*loaded).empty()
                                    ? Result<>()
                                    : with_setup(whole, std::bind_front(&NodeProcess::can_start_again, this));
      if (!restarts) return done(restarts.error().message);
    }
    const Result<> able = with_setup(loaded, [this](const Setup& setup) {
      return can_change_to(setup)
          .and_then([&] { return is_same_cluster(setup); })
          .and_then([&] { return joined_ ? Result<>() : links_->check(setup); })
          .and_then([&] { return service_->check(setup); });
    });
    done(able ? "" : able.error().message);
  };
  const auto text = command.arguments.find("file");
  load_file(is_applied ? Purpose::kApply : Purpose::kReload,
            text == command.arguments.end() ? std::nullopt : std::optional(text->second), judge);
}

Result<> NodeProcess::can_change_to(const Setup& setup) {
  for (const auto& [name, value] : config::fixed_at_start(setup.cluster, setup.self)) {
    if (value != fixed_.at(name))
      return fail("{}: a reload cannot change `{}`; use `tidewave restart`, or put it back", file_.string(),
                  name);
  }
  return https_.check_replacement(setup, loop_.wall_time());
}

// Gives this node the values with which it started, wherever a change needs a restart, and names those.
std::string NodeProcess::defer_to_restart(config::Cluster& cluster) const {
  set_joined_edges(cluster, *membership_);
  const auto self = std::ranges::find(cluster.nodes, identity_.name, &config::NodeConfig::name);
  if (self == cluster.nodes.end() || self->role != role_) return "";
  std::vector<std::string> names;
  for (const auto& [name, value] : config::fixed_at_start(cluster, *self)) {
    if (value == fixed_.at(name)) continue;
    names.push_back('`' + name + '`');
    put_back(name, started_as_, cluster, *self);
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

Result<> NodeProcess::apply(Result<config::Cluster> loaded, bool is_applied) {
  const std::string deferred = loaded && (is_applied || joined_) ? defer_to_restart(*loaded) : "";
  if (loaded && joined_) loaded->sent_secrets = joined_->keys_in(service_->state());
  last_reload_ = put_in_force(std::move(loaded), [this](const Setup& setup) -> Result<> {
    if (auto able = can_change_to(setup); !able) return able;
    return links_->reload(setup, [&] { return service_->reload(setup); }).map([&] { adopt(setup); });
  });
  if (last_reload_) {
    identity_.needs_restart = deferred;
    note_good_file();
  }
  ++identity_.reloads;
  identity_.reload_error = last_reload_ ? "" : last_reload_.error().message;
  if (last_reload_)
    log::info("reloaded", {{"revision", identity_.revision}});
  else
    log::error("reload failed", {{"reason", last_reload_.error().message}});
  return last_reload_;
}

void NodeProcess::obey_edition(const Result<config::Cluster>& parsed, const timeline::Edition& edition) {
  if (!parsed) return service_->close_channels({cluster_, **cluster_.find(name())}, parsed.error().message);
  take_access_rules(cluster_, *parsed, name());
  for (const auto& [file, text] :
       config::open_parcel(edition, name(), secret_).value_or(config::ParcelFiles()))
    cluster_.sent_secrets[file] = text;
  put_rules_in_force();
}

void NodeProcess::put_rules_in_force() {
  set_joined_edges(cluster_, *membership_);
  const auto self = cluster_.find(name());
  if (!self) return give_up(self.error().message);
  links_->change_fleet({cluster_, **self});
  service_->take_rules({cluster_, **self});
}

// An edition has no keys for an edge that has joined. Those are in its invitation.
bool NodeProcess::awaits_settings() {
  const bool lacks_keys = joined_ && joined_->has_newer_keys(service_->state());
  if (lacks_keys && !keys_timer_) {
    keys_timer_ = loop_.after(0s, [this] {
      const Handle ended = std::move(keys_timer_);
      cluster_.sent_secrets = joined_->keys_in(service_->state());
      joined_->note_keys_taken(service_->state());
      put_rules_in_force();
    });
  }
  return editions_.is_taking_one() || lacks_keys;
}

}  // namespace tidewave::node
