# Compiles a BPF program, NAME.bpf.c, and builds it into `target` behind the function NAME_bpf(), which its user
# declares in the namespace tidewave.
find_program(BPF_COMPILER clang REQUIRED)

function(tidewave_bpf target source)
  cmake_path(GET source STEM name)
  set(object ${PROJECT_BINARY_DIR}/${name}.bpf.o)
  add_custom_command(OUTPUT ${object} DEPENDS ${source} DEPFILE ${object}.d VERBATIM
    COMMAND ${BPF_COMPILER} -target bpf -mcpu=v3 -O2 -g -Wall -Werror -MD -MF ${object}.d
            -I${PROJECT_SOURCE_DIR}/src -I/usr/include/${CMAKE_LIBRARY_ARCHITECTURE} -c ${source} -o ${object})
  set(wrapper ${PROJECT_BINARY_DIR}/${name}_bpf.cc)
  file(CONFIGURE OUTPUT ${wrapper} @ONLY CONTENT [[
#include <string_view>
extern "C" const char bpf_@name@[], bpf_@name@_end[];
namespace tidewave {
std::string_view @name@_bpf() { return {bpf_@name@, bpf_@name@_end}; }
}
]])
  tidewave_embed(${target} ${name}_bpf bpf_${name} ${object})
  target_sources(${target} PRIVATE ${wrapper})
endfunction()
