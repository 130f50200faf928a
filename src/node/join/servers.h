// The shield's and the origin's part in a join, and in committing an edition. Each wraps the handler for
// other nodes, and passes on all other requests. They belong to one loop, and what they are given must
// outlive them. `cluster` may change.
#pragma once

#include <list>
#include <map>
#include <set>

#include "node/join/edition_desk.h"
#include "node/join/request.h"
#include "origin/origin.h"
#include "shield/shield.h"

namespace tidewave::node {

class ShieldJoins final : public http::Handler {
 public:
  ShieldJoins(Scheduler& loop, Transport& transport, const config::Cluster& cluster,
              const shield::Shield& shield, http::Handler& others)
      : loop_(loop), transport_(transport), cluster_(cluster), shield_(shield), others_(others) {}

  // The folder's config::edition_of(), which may be null, and its config::key_rotations().
  void set_folder(timeline::SharedEdition edition, std::uint64_t key_rotations = 0);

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

  // So that files which were copied here by hand reach the nodes that follow the log.
  void offer_edition_after(Duration pause);
  void offer_edition();
  // Fails if the edge would get no file, or older keys than the cluster has.
  Result<> can_supply(const timeline::Invitation& invitation, const SignedJoin& join) const;
  // A member that is told to wait cannot start. So the origins hear from here that it lives.
  void note_waiting(const std::string& member);
  void report_waiting();
  void ask_origin(std::list<Forwarded>::iterator forwarded);
  http::Response welcome(Welcome welcome, const SignedJoin& join);

  Scheduler& loop_;
  Transport& transport_;
  const config::Cluster& cluster_;
  const shield::Shield& shield_;
  http::Handler& others_;
  timeline::SharedEdition edition_;
  std::uint64_t key_rotations_ = 0;
  Handle offer_;                    // The call, or the wait before it.
  timeline::SharedEdition hashed_;  // The edition whose text has `revision_`.
  std::string revision_;
  std::list<Forwarded> forwarded_;
  std::set<std::string> waiting_;  // Since the last report.
  Handle next_report_;
  std::list<Handle> reports_;
  std::size_t working_origin_ = 0;  // The last that answered.
};

class OriginJoins final : public http::Handler {
 public:
  OriginJoins(Scheduler& loop, const config::Cluster& cluster, origin::Origin& origin)
      : loop_(loop), cluster_(cluster), origin_(origin) {}

  std::optional<http::Response> screen(const http::Request& head) override;
  void handle(const http::Request& request, http::Responder responder) override;
  void command(const Command& command, Node::CommandDone done) {
    editions_.command(command, std::move(done));
  }

 private:
  Scheduler& loop_;
  const config::Cluster& cluster_;
  origin::Origin& origin_;
  EditionDesk editions_{loop_, cluster_, origin_};
  // By key and name, the members that have moved and are being committed.
  std::map<std::pair<std::string, std::string>, std::weak_ptr<void>> moving_;
};

}  // namespace tidewave::node
