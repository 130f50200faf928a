// What an operator can set on a router: those of an edge's settings that concern the viewers' ports.
#pragma once

#include "edge/settings.h"

namespace tidewave::config {

struct RouterSettings : edge::Settings {
  void describe(SettingVisitor& visit) { describe_ports(visit); }
};

}  // namespace tidewave::config
