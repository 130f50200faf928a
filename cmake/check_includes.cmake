# Fails if a file below FOLDER, its tests aside, includes one from a folder that the pattern ALLOWED does not name.
# Run by folders.cmake.
file(GLOB_RECURSE files ${FOLDER}/*.cc ${FOLDER}/*.h)
list(FILTER files EXCLUDE REGEX "(_test|_fixture)\\.[a-z]+$")
foreach(file IN LISTS files)
  file(STRINGS ${file} includes REGEX "^#include \"")
  list(FILTER includes EXCLUDE REGEX "\"(${ALLOWED}|shim)/")
  if(includes)
    message(FATAL_ERROR "${file}: CMakeLists.txt does not let this folder ${includes}")
  endif()
endforeach()
