#include "ops/process/node_process.h"

#include <csignal>

namespace tidewave::ops {
namespace {

constexpr Duration kRestartDelay = 1s;

}  // namespace

std::optional<int> NodeProcess::reap() {
  const auto status = process_ ? process_->exit_status() : std::nullopt;
  if (!status) return {};
  process_.reset();
  ended_well_ = *status == 0;
  if (ended_well_) return {};
  not_before_ = Clock::now() + kRestartDelay;
  return status;
}

void NodeProcess::follow(const config::NodeConfig& node) {
  if (!process_ || !ran_as_) return;
  // Without node keys, the new folder may be all that shows a successor from `replace-origin`.
  if (node.public_key || node.data_dir == ran_as_->data_dir) ran_as_ = node;
}

bool NodeProcess::was_ordered_to_stop(const config::NodeConfig& node) const {
  return ended_well_ && ran_as_ == node;
}

bool NodeProcess::is_due(const config::NodeConfig& node) const {
  return !process_ && !was_ordered_to_stop(node) && Clock::now() >= not_before_;
}

Result<> NodeProcess::start(const config::NodeConfig& node, const Result<Process::Options>& options) {
  ran_as_ = node;
  ended_well_ = false;
  auto started = options.and_then(Process::start);
  if (!started) {
    not_before_ = Clock::now() + kRestartDelay;
    return fail(started.error());
  }
  process_ = std::move(*started);
  ++starts_;
  return {};
}

void NodeProcess::signal(int number) {
  if (process_) process_->signal(number);
}

void NodeProcess::stop(Duration grace) {
  if (process_) process_->stop(grace);
}

void NodeProcess::remove() {
  signal(SIGTERM);
  ran_as_.reset();
}

std::optional<pid_t> NodeProcess::pid() const {
  return process_ ? std::optional(process_->pid()) : std::nullopt;
}

}  // namespace tidewave::ops
