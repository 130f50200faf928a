# Builds files into a library, behind the function assets() that `header` declares in `namespace`. A file in a
# folder's assets/ is named "<folder>/<file>", one in a package or the build by its file name, any other by its path.
function(tidewave_assets target namespace header)
  set(files "")
  set(declarations "")
  set(entries "")
  foreach(path IN LISTS ARGN)
    cmake_path(RELATIVE_PATH path BASE_DIRECTORY ${PROJECT_SOURCE_DIR} OUTPUT_VARIABLE name)
    string(REGEX REPLACE "^(src|tools)/(.*)/assets/" "\\2/" name ${name})
    if(name MATCHES "^node_modules/|/player/|\\.so$")
      cmake_path(GET path FILENAME name)
    endif()
    string(MAKE_C_IDENTIFIER "asset_${name}" symbol)
    list(APPEND files ${symbol} ${path})
    string(APPEND declarations "extern \"C\" const char ${symbol}[], ${symbol}_end[];\n")
    string(APPEND entries "{\"${name}\", {${symbol}, ${symbol}_end}},\n")
  endforeach()

  set(source ${PROJECT_BINARY_DIR}/${target}_assets.cc)
  file(CONFIGURE OUTPUT ${source} @ONLY CONTENT [[
#include "@header@"
@declarations@
const std::map<std::string_view, std::string_view>& @namespace@::assets() {
  static const std::map<std::string_view, std::string_view> all{@entries@};
  return all;
}
]])
  tidewave_embed(${target} ${target}_assets ${files})
  target_sources(${target} PRIVATE ${source})
endfunction()

set(player ${PROJECT_SOURCE_DIR}/node_modules/hls.js/dist/hls.min.js)
if(NOT EXISTS ${player})
  execute_process(COMMAND npm ci --omit=dev --no-audit --no-fund
    WORKING_DIRECTORY ${PROJECT_SOURCE_DIR} COMMAND_ERROR_IS_FATAL ANY)
endif()
set(library ${PROJECT_BINARY_DIR}/player/tidewave.js ${PROJECT_BINARY_DIR}/player/tidewave-worker.js)
file(GLOB modules CONFIGURE_DEPENDS player/bundle.mjs player/src/*.js)
add_custom_command(OUTPUT ${library} DEPENDS ${modules} VERBATIM
  COMMAND node ${PROJECT_SOURCE_DIR}/player/bundle.mjs ${PROJECT_BINARY_DIR}/player)
file(GLOB files CONFIGURE_DEPENDS src/*/assets/*)
tidewave_assets(tidewave_base tidewave base/assets.h ${files} ${player} ${library})

file(GLOB files CONFIGURE_DEPENDS tools/*/assets/*)
file(GLOB_RECURSE data CONFIGURE_DEPENDS scenarios/* bench/*)
tidewave_assets(tidewave_rehearse tidewave::rehearse rehearse/assets.h ${files} ${data} ${PROJECT_BINARY_DIR}/shim.so)
add_dependencies(tidewave_rehearse shim)
