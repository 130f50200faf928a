// Vacant places, and the part of them that is held for channels with a `reserve`.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/tags.h"

namespace tidewave::overload {

// Stands for a channel's name.
using ChannelMark = std::uint32_t;
ChannelMark channel_mark(std::string_view channel);

// What an edge reports while it has met no limit. No claim counts for more, nor for more than the edge's
// `max_viewers`.
inline constexpr std::uint32_t kMostFree = 100'000;

// Each reserve is a whole percentage, so no more can be kept at once.
inline constexpr std::size_t kMostReserves = 100;

struct Reserve {
  ChannelMark channel = 0;
  double share = 0;  // Of the places.
};

// The part of a reserve that its channel's viewers have not taken. It travels between nodes.
struct HeldPlaces {
  ChannelMark channel = 0;
  std::uint32_t places = 0;

  TIDEWAVE_TAGS(HeldPlaces, (1, channel), (2, places));
};

// Of one edge, or summed over many.
struct Vacancy {
  struct Held {
    ChannelMark channel = 0;
    double places = 0;
  };

  double open = 0;  // To any channel.
  std::vector<Held> held;

  // One edge's. What is held may exceed what is vacant, if others came before the reserve was set.
  static Vacancy of(double vacant, const std::vector<HeldPlaces>& held);

  // Adds that part of `more`.
  void add(const Vacancy& more, double part = 1);
  double held_for(ChannelMark channel) const;
  // What this channel's newcomers may take.
  double room_for(ChannelMark channel) const { return open + held_for(channel); }
  // Gives places to so many of them, from their reserve first. Says how many are left without one.
  double take(ChannelMark channel, double newcomers);
};

// One node's share of the vacant places to which it can send the newcomers of one area.
struct AreaVacancy {
  Vacancy common;  // In the sites that all areas share.
  Vacancy own;     // In the area's exclusive sites, or in those that it is confined to.
  bool is_confined = false;
  double sharers = 1;  // The routers that have such a share.

  Vacancy total() const;
};

}  // namespace tidewave::overload
