# Builds files into `target`. The arguments after `name` are pairs of a symbol and a path, and the file's bytes lie
# between SYMBOL and SYMBOL_end. The assembler is run directly: a compiler cache does not see what `.incbin` reads,
# and would answer with the files of an earlier build.
function(tidewave_embed target name)
  set(assembly ".section .note.GNU-stack, \"\", %progbits\n.section .rodata\n")
  set(paths "")
  while(ARGN)
    list(POP_FRONT ARGN symbol path)
    list(APPEND paths ${path})
    string(APPEND assembly ".globl ${symbol}, ${symbol}_end\n.balign 8\n${symbol}: .incbin \"${path}\"\n${symbol}_end:\n")
  endwhile()
  set(source ${PROJECT_BINARY_DIR}/${name}.s)
  file(CONFIGURE OUTPUT ${source} @ONLY CONTENT "@assembly@")
  add_custom_command(OUTPUT ${source}.o DEPENDS ${source} ${paths} VERBATIM
    COMMAND ${CMAKE_CXX_COMPILER} -c ${source} -o ${source}.o)
  target_sources(${target} PRIVATE ${source}.o)
endfunction()
