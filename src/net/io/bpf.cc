#include "net/io/bpf.h"

#include <bpf/libbpf.h>

#include <cerrno>
#include <cstring>
#include <filesystem>
#include <system_error>

namespace tidewave::net {

BpfObject::BpfObject(bpf_object* object) : object_(object, bpf_object__close) {}

Result<BpfObject> BpfObject::load(std::string_view elf) {
  libbpf_set_print(nullptr);
  BpfObject opened(bpf_object__open_mem(elf.data(), elf.size(), nullptr));
  if (!opened.object_ || bpf_object__load(opened.object_.get()) != 0)
    return fail("the kernel refuses a BPF program: {}", std::strerror(errno));
  return opened;
}

Result<BpfObject> BpfObject::load_with_btf(std::string_view elf, std::string_view capabilities) {
  if (std::error_code error; !std::filesystem::exists("/sys/kernel/btf/vmlinux", error))
    return fail("it needs a kernel with BTF (/sys/kernel/btf/vmlinux)");
  Result<BpfObject> object = load(elf);
  if (object) return object;
  return fail("it needs {}, which the package's unit grants ({})", capabilities, object.error().message);
}

int BpfObject::program(const char* name) const {
  return bpf_program__fd(bpf_object__find_program_by_name(object_.get(), name));
}

int BpfObject::map(const char* name) const {
  return bpf_object__find_map_fd_by_name(object_.get(), name);
}

}  // namespace tidewave::net
