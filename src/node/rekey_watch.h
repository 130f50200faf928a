// Notices that this host has been given a new folder, which revokes the certificate in use. No command can
// reach the node then, so it must reload by itself.
#pragma once

#include <functional>
#include <memory>

#include "node/host.h"

namespace tidewave::node {

class RekeyWatch {
 public:
  RekeyWatch(Scheduler& loop, std::function<void()> reload) : loop_(loop), reload_(std::move(reload)) {}

  // After the start, and after each reload that succeeds.
  void adopt(const config::Cluster& cluster);

 private:
  struct Files;
  void look();

  Scheduler& loop_;
  std::function<void()> reload_;
  std::shared_ptr<Files> files_;  // Used off the loop.
  Handle timer_;
};

}  // namespace tidewave::node
