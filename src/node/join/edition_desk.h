// An origin's part in applying: it reads, judges and commits editions. Belongs to the first loop.
#pragma once

#include "config/cluster.h"
#include "origin/origin.h"

namespace tidewave::node {

class EditionDesk {
 public:
  using Done = Node::CommandDone;

  EditionDesk(Scheduler& loop, const config::Cluster& cluster, origin::Origin& origin)
      : loop_(loop), cluster_(cluster), origin_(origin) {}

  // Takes "read-editions", "judge-file" and "put-edition", and passes on all other commands.
  void command(const Command& command, Done done);
  // `reinstates` is as in config/keys.h.
  void put(timeline::PutEdition change, bool reinstates, Done done);

 private:
  void read(Done done);
  void judge(std::string text, std::string shared_keys, bool reinstates, Done done);
  void commit(timeline::PutEdition change, const Done& done);

  Scheduler& loop_;
  const config::Cluster& cluster_;
  origin::Origin& origin_;
};

}  // namespace tidewave::node
