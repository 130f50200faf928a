// The shield's and the origin's part in a join. Each wraps the handler for other nodes, and passes on all
// other requests. They belong to one loop, and what they are given must outlive them. `cluster` may change.
#pragma once

#include <list>

#include "node/join/request.h"
#include "origin/origin.h"
#include "shield/shield.h"

namespace tidewave::node {

class ShieldJoins final : public http::Handler {
 public:
  // What the shield's folder holds, which may not be in force yet.
  struct Folder {
    Bytes cluster_toml;
    std::string revision;
    std::uint64_t key_rotations = 0;
  };

  // Copies of `read_folder` are called off the loop.
  ShieldJoins(Scheduler& loop, Transport& transport, const config::Cluster& cluster, std::string name,
              const shield::Shield& shield, http::Handler& others, std::function<Folder()> read_folder)
      : loop_(loop),
        transport_(transport),
        cluster_(cluster),
        name_(std::move(name)),
        shield_(shield),
        others_(others),
        read_folder_(std::move(read_folder)) {
    report_file_after(0s);
  }

  // The text of the cluster.toml in force, the folder's config::key_rotations(), and
  // config::edition_number().
  void set_file(std::string text, std::uint64_t key_rotations = 0, std::uint64_t edition = 0);

  std::optional<http::Response> screen(const http::Request& head) override;
  std::size_t largest_body(const http::Request& head) const override;
  void handle(const http::Request& request, http::Responder responder) override;

 private:
  struct Forwarded {
    SignedJoin join;
    http::Responder responder;
    std::size_t origin = 0;  // The one that is being asked.
    std::size_t attempts = 0;
    Handle call;
  };

  // Whether this shield's file is known to be older than the newest.
  bool is_outdated(const timeline::NewestFile& newest) const;
  void report_file_after(Duration pause);
  void report_file();
  void look_at_folder();
  // Whether the newest file has been copied here, and only waits for a reload.
  bool is_newest_staged() const;
  // Fails if the edge would get an older file or older keys than the cluster has.
  Result<> can_supply(const timeline::Invitation& invitation, const SignedJoin& join) const;
  void ask_origin(std::list<Forwarded>::iterator forwarded);
  http::Response welcome(Welcome welcome, const SignedJoin& join) const;

  Scheduler& loop_;
  Transport& transport_;
  const config::Cluster& cluster_;
  std::string name_;
  const shield::Shield& shield_;
  http::Handler& others_;
  std::function<Folder()> read_folder_;
  Folder folder_;  // Kept fresh only while the file in force is not the newest.
  bool is_reading_ = false;
  Bytes file_;
  std::set<std::string> revisions_run_;  // By this process.
  std::uint64_t key_rotations_ = 0;
  std::uint64_t edition_ = 0;
  Handle report_;  // The call, or the wait before it.
  std::list<Forwarded> forwarded_;
  std::size_t working_origin_ = 0;  // The last that answered.
};

class OriginJoins final : public http::Handler {
 public:
  OriginJoins(Scheduler& loop, const config::Cluster& cluster, origin::Origin& origin)
      : loop_(loop), cluster_(cluster), origin_(origin) {}

  std::optional<http::Response> screen(const http::Request& head) override {
    return origin_.peer_handler().screen(head);
  }
  void handle(const http::Request& request, http::Responder responder) override;

 private:
  void take_report(const http::Request& request, const http::Responder& responder);

  Scheduler& loop_;
  const config::Cluster& cluster_;
  origin::Origin& origin_;
};

}  // namespace tidewave::node
