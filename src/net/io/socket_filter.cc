#include "net/io/socket_filter.h"

#include <fcntl.h>

#include <string_view>
#include <utility>

#include "net/io/bpf.h"
#include "net/io/inheritance.h"

namespace tidewave {
std::string_view socket_filter_bpf();
}

namespace tidewave::net {
namespace {

constexpr const char* kFilterVariable = "TIDEWAVE_SOCKET_FILTER";

}  // namespace

Result<SocketFilter> SocketFilter::load() {
  SocketFilter filter;
  filter.program_ = inherit_descriptor(kFilterVariable);
  const Result<BpfObject> object = BpfObject::load_with_btf(socket_filter_bpf(), "CAP_BPF and CAP_PERFMON");
  if (object) filter.program_ = Socket(fcntl(object->program("tidewave_acks"), F_DUPFD_CLOEXEC, 0));
  if (!object && !filter.program_.is_open()) return fail(object.error());
  return filter;
}

int SocketFilter::bequeath() const {
  return bequeath_descriptor(kFilterVariable, program_);
}

}  // namespace tidewave::net
