#include "net/io/bpf.h"

#include <bpf/libbpf.h>

#include <cerrno>
#include <cstring>

namespace tidewave::net {

BpfObject::BpfObject(bpf_object* object) : object_(object, bpf_object__close) {}

Result<BpfObject> BpfObject::load(std::string_view elf) {
  libbpf_set_print(nullptr);
  BpfObject opened(bpf_object__open_mem(elf.data(), elf.size(), nullptr));
  if (!opened.object_ || bpf_object__load(opened.object_.get()) != 0)
    return fail("the kernel refuses a BPF program: {}", std::strerror(errno));
  return opened;
}

int BpfObject::program(const char* name) const {
  return bpf_program__fd(bpf_object__find_program_by_name(object_.get(), name));
}

int BpfObject::map(const char* name) const {
  return bpf_object__find_map_fd_by_name(object_.get(), name);
}

}  // namespace tidewave::net
