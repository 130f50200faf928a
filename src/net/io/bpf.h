// The programs and maps of one *.bpf.c file, loaded into the kernel. See cmake/bpf.cmake.
#pragma once

#include <memory>
#include <string_view>

#include "base/result.h"

struct bpf_object;

namespace tidewave::net {

class BpfObject {
 public:
  // Needs CAP_BPF, and whatever else its kinds of program need.
  static Result<BpfObject> load(std::string_view elf);
  // For one that reads the kernel's own structures. A failure names what it lacks: BTF, or `capabilities`.
  static Result<BpfObject> load_with_btf(std::string_view elf, std::string_view capabilities);

  // Descriptors, which close with this. Negative if it has no such name.
  int program(const char* name) const;
  int map(const char* name) const;

 private:
  explicit BpfObject(bpf_object* object);

  std::unique_ptr<bpf_object, void (*)(bpf_object*)> object_;
};

}  // namespace tidewave::net
