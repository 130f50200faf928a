// A whole cluster in virtual time, with one site, and a packager that can publish hours in seconds.
#pragma once

#include <gmock/gmock.h>

#include "sim/tree.h"

namespace tidewave::sim {

class ArchiveRig : public testing::Test {
 protected:
  // The date of segment 0, in seconds since 1970. Each lasts 2 s.
  static constexpr int kKickOff = 1'800'000'000;

  explicit ArchiveRig(std::size_t edges = 4) : tree(world, 2, edges, true) {}

  void start();
  void restart(const std::string& node);
  // Both renditions' next segments, as fast as the origins take them. Then it lets them be sealed.
  void publish(int count, bool ends = false);
  // The next segments belong to a new run, and are dated so much later.
  void restart_packager(int segments_later);
  std::string content(int rendition, int number) const;

  // Status 0 if there is no reply.
  http::Response get(const std::string& edge, const std::string& target, const std::string& headers = "");
  // The path of the highest variant's playlist.
  std::string join(const std::string& master, const std::string& headers = "");
  std::string text(const std::string& playlist) { return std::string(get("edge-0", playlist).body.view()); }
  // The paths that the playlist lists.
  std::vector<std::string> paths(const std::string& playlist, const std::string& headers = "");
  double total(const std::vector<std::string>& nodes, std::string_view metric);

  World world;
  Tree tree;
  Host& client = world.add_host("client");
  std::size_t segment_size = 100;
  bool has_dates = true;
  int clock_error = 0;  // The packager's, in seconds.
  bool rotates_keys = false;
  int discontinuity_at = -1;

 private:
  http::Response call(const Address& to, Call request);
  void put(const std::string& file, std::string body);
  std::string tags_before(int number) const;

  int run_ = 1;
  int first_of_run_ = 0;
  int next_ = 0;
};

}  // namespace tidewave::sim
