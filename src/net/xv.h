#pragma once
#include <cstdlib>
#include <ctime>
#include <vector>
#include <sstream>
// Scratch: the variant's flags change every 230 ms.
inline int xv() {
  static const std::vector<int> all = [] { std::vector<int> v; std::istringstream in(getenv("XV") ? getenv("XV") : "0"); for (int x; in >> x;) v.push_back(x); return v; }();
  timespec t; clock_gettime(CLOCK_MONOTONIC_COARSE, &t);
  return all[(t.tv_sec * 1000 + t.tv_nsec / 1000000) / 230 % all.size()];
}
