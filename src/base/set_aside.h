// How an origin tells the operator's commands that another is set aside.
#pragma once

#include <string>

namespace tidewave {

// This figure is 1 on an origin from which the third could start alone, while `origin` is set aside.
inline std::string set_aside_figure(const std::string& origin) {
  return "set aside " + origin;
}

// This one takes its place while the entry that takes `origin` back is under way.
inline std::string returning_figure(const std::string& origin) {
  return "taking back " + origin;
}

}  // namespace tidewave
