# Makes the library's build check that its files include only the folders given, whenever one of them has changed.
function(tidewave_check_includes library path)
  file(GLOB_RECURSE files CONFIGURE_DEPENDS ${path}/*.cc ${path}/*.h)
  list(JOIN ARGN "|" allowed)
  add_custom_command(OUTPUT ${library}.checked DEPENDS ${files} VERBATIM
    COMMAND ${CMAKE_COMMAND} -DFOLDER=${PROJECT_SOURCE_DIR}/${path} -DALLOWED=${allowed}
            -P ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/check_includes.cmake
    COMMAND ${CMAKE_COMMAND} -E touch ${library}.checked)
  # As one of the library's sources, it would wait for the libraries below, and they would be built one by one.
  add_custom_target(${library}_includes DEPENDS ${library}.checked)
  add_dependencies(${library} ${library}_includes)
endfunction()

# Makes src/<name> or tools/<name> the library tidewave_<name>. Its tests (*_test.cc) are left for tests.cmake.
function(tidewave_folder path)
  cmake_path(GET path FILENAME name)
  cmake_path(GET path PARENT_PATH root)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${path}/*.cc)
  list(FILTER sources EXCLUDE REGEX "_(test|fixture)\\.cc$")
  list(TRANSFORM ARGN PREPEND tidewave_ OUTPUT_VARIABLE below)
  add_library(tidewave_${name} STATIC ${sources})
  file(GLOB_RECURSE programs CONFIGURE_DEPENDS ${path}/*.bpf.c)
  foreach(program IN LISTS programs)
    tidewave_bpf(tidewave_${name} ${program})
  endforeach()
  target_include_directories(tidewave_${name} PUBLIC ${root})
  target_link_libraries(tidewave_${name} PUBLIC dependencies ${below})
  set_property(GLOBAL APPEND PROPERTY tidewave_folders ${name})

  set_property(GLOBAL PROPERTY tidewave_${name}_reach ${name})
  foreach(lower IN LISTS below)
    get_property(reach GLOBAL PROPERTY ${lower}_reach)
    set_property(GLOBAL APPEND PROPERTY tidewave_${name}_reach ${reach})
  endforeach()
  get_property(reach GLOBAL PROPERTY tidewave_${name}_reach)
  list(REMOVE_DUPLICATES reach)
  tidewave_check_includes(tidewave_${name} ${path} ${reach})
endfunction()
