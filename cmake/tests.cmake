# A test program for each folder, the simulator, and the fuzz targets.
find_package(GTest REQUIRED)
include(GoogleTest)

file(GLOB world_sources CONFIGURE_DEPENDS tests/sim/world/*.cc)
add_library(sim_world STATIC ${world_sources})
target_include_directories(sim_world PUBLIC tests)
target_link_libraries(sim_world PUBLIC tidewave_base)

add_library(test_support INTERFACE)
target_include_directories(test_support INTERFACE tests)
target_compile_definitions(test_support INTERFACE TIDEWAVE_TEST_DATA="${PROJECT_SOURCE_DIR}/tests/data")
target_link_libraries(test_support INTERFACE GTest::gmock GTest::gtest_main rapidcheck sim_world)

get_property(folders GLOBAL PROPERTY tidewave_folders)
foreach(name IN LISTS folders)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${name}/*_test.cc tools/${name}/*_test.cc)
  if(sources)
    add_executable(${name}_test ${sources})
    target_link_libraries(${name}_test PRIVATE tidewave_${name} tidewave_hls test_support)
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST TEST_PREFIX ${name}.
      PROPERTIES TIMEOUT 600 ENVIRONMENT "RC_PARAMS=seed=1")
  endif()
endforeach()

file(GLOB sim_sources CONFIGURE_DEPENDS tests/sim/*.cc)
list(FILTER sim_sources EXCLUDE REGEX "/main\\.cc$")
add_library(simulator STATIC ${sim_sources})
target_link_libraries(simulator PUBLIC sim_world tidewave_origin tidewave_shield tidewave_edge)
add_executable(simulate tests/sim/main.cc)
target_link_libraries(simulate PRIVATE simulator)
include(tests/sim/planted/bugs.cmake)

# The target `fuzz` runs every fuzzer for a short while, from the seeds in tests/fuzz/corpus/<name>, if any.
add_custom_target(fuzz)
function(tidewave_run_fuzzer name)
  file(GLOB seeds tests/fuzz/corpus/${name})
  file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/corpus/${name})
  add_custom_target(run_${name}
    COMMAND ${name} -max_total_time=20 -seed=1 -verbosity=0 -print_final_stats=1 corpus/${name} ${seeds})
  add_dependencies(fuzz run_${name})
endfunction()

# Without libFuzzer the targets are still compiled, so that they cannot rot.
file(GLOB fuzz_sources CONFIGURE_DEPENDS tests/fuzz/*_fuzz.cc)
foreach(source IN LISTS fuzz_sources)
  get_filename_component(name ${source} NAME_WE)
  if(TIDEWAVE_FUZZ)
    add_executable(${name} ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    tidewave_run_fuzzer(${name})
  else()
    add_library(${name} OBJECT ${source})
  endif()
  target_include_directories(${name} PRIVATE tests)
  target_link_libraries(${name} PRIVATE tidewave_config tidewave_net sim_world)
endforeach()
