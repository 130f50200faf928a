// Drops most of the viewers' acknowledgements at their sockets (ack_rule.bpf.h). That saves less than the XDP
// program does, but works with any network card.
#pragma once

#include "base/result.h"
#include "net/io/socket.h"

namespace tidewave::net {

class SocketFilter {
 public:
  // Needs CAP_BPF, CAP_PERFMON and a kernel with BTF. Without those, it is the one that was bequeathed.
  static Result<SocketFilter> load();
  // For a restart. Notes the descriptor in the environment, and gives it, to be kept open across exec.
  int bequeath() const;

  // For ServerOptions::filter.
  int program() const { return program_.descriptor(); }

 private:
  Socket program_;
};

}  // namespace tidewave::net
