cmake_minimum_required(VERSION 3.25)
project(tidewave VERSION 0.6.0 LANGUAGES CXX)

option(TIDEWAVE_TESTS "Build the tests" ON)
# Searches for inputs that break the parsers: three minutes found a fault in the HTTP server's that 20 s had
# not. Off, as it needs clang and slows the code by an amount that was not measured. CI turns it on; do so
# after changing a parser. See journal/http-server.md.
option(TIDEWAVE_FUZZ "Link the fuzz targets with libFuzzer (needs clang)" OFF)
# Stops at memory errors, undefined behaviour and races that tests would pass over. Off, as it slows the
# program, by an amount that was not measured. CI sets it; do so to trace a crash, and never for a release.
# See journal/random-packager.md and journal/bugs/distant-numbers-overflow.md.
set(TIDEWAVE_SANITIZE "" CACHE STRING "A value for -fsanitize, such as address,undefined")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
# Asserts stay on in a release.
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
# Most of a file's compile time goes to templates that its neighbours use too, so files are compiled in batches.
# File-local names must therefore differ within a library. See journal/build-time.md.
option(CMAKE_UNITY_BUILD "Compile files in batches. Turn it off to recompile less after a small edit" ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 16)
add_compile_options("$<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>")
# Their system headers clash with <netinet/tcp.h> and with OpenSSL's.
set_source_files_properties(src/net/direct/kernel_socket.cc src/net/io/socket.cc src/net/tls/aead.cc
  PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
if(TIDEWAVE_SANITIZE)
  add_compile_options(-fsanitize=${TIDEWAVE_SANITIZE} -fno-sanitize-recover=all -O1)
  # GCC gives these warnings for its own standard library, and for Asio.
  add_compile_options("$<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized;-Wno-tsan>")
  add_link_options(-fsanitize=${TIDEWAVE_SANITIZE})
endif()
if(TIDEWAVE_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()

include(cmake/dependencies.cmake)
include(cmake/embed.cmake)
include(cmake/bpf.cmake)
include(cmake/folders.cmake)

# The library that a rehearsal preloads into nodes to make disks, clocks and links fail.
add_library(shim MODULE tools/shim/shim.cc)
target_include_directories(shim PRIVATE tools)
target_compile_options(shim PRIVATE -fno-sanitize=all)
target_link_options(shim PRIVATE -fno-sanitize=all)
set_target_properties(shim PROPERTIES PREFIX "")

# Each folder, then the folders that it may include.
tidewave_folder(src/base)
tidewave_folder(src/hls base)
tidewave_folder(src/media base)
tidewave_folder(src/timeline hls media)
tidewave_folder(src/manifest timeline)
tidewave_folder(src/overload timeline)
tidewave_folder(src/cache overload)
tidewave_folder(src/ingest hls timeline)
tidewave_folder(src/push ingest)
tidewave_folder(src/origin cache ingest manifest)
tidewave_folder(src/migration origin)
tidewave_folder(src/shield cache)
tidewave_folder(src/edge cache manifest)
tidewave_folder(src/router edge)
tidewave_folder(src/net base)
tidewave_folder(src/config origin shield edge net)
tidewave_folder(src/ops config migration push)
tidewave_folder(src/node config migration router)
tidewave_folder(tools/audience hls net)
tidewave_folder(tools/path ops)
tidewave_folder(tools/rehearse audience path cache)
tidewave_folder(tools/bench rehearse)
tidewave_folder(tools/fleet bench node)
include(cmake/assets.cmake)
set_source_files_properties(src/base/release.cc
  PROPERTIES COMPILE_DEFINITIONS TIDEWAVE_VERSION="${PROJECT_VERSION}")

# Two programs, which share their way of reading a command line.
add_library(command_line OBJECT src/cli/commands.cc src/cli/main.cc)
target_link_libraries(command_line PUBLIC tidewave_base)
file(GLOB commands CONFIGURE_DEPENDS tools/cli/*_command*.cc)
add_executable(tidewave-tools ${commands})
target_link_libraries(tidewave-tools PRIVATE command_line tidewave_fleet)
file(GLOB commands CONFIGURE_DEPENDS src/cli/*.cc)
list(FILTER commands EXCLUDE REGEX "/(commands|main)\\.cc$")
add_library(commands OBJECT ${commands})
target_link_libraries(commands PUBLIC tidewave_node tidewave_ops)
add_executable(tidewave)
target_link_libraries(tidewave PRIVATE command_line commands)
add_dependencies(tidewave tidewave-tools)
include(packaging/package.cmake)

if(TIDEWAVE_TESTS)
  enable_testing()
  include(cmake/tests.cmake)
endif()
