# Generates the source behind base/assets.h. It embeds src/<folder>/assets/<file> as "<folder>/<file>", the
# scenarios and the peers' configurations under their own paths, hls.js as "hls.min.js", and "shim.so".
file(GLOB_RECURSE asset_files CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR} src/* tools/* scenarios/* bench/*)
list(FILTER asset_files INCLUDE REGEX "/assets/|^scenarios/|^bench/")
set(player node_modules/hls.js/dist/hls.min.js)
if(NOT EXISTS ${PROJECT_SOURCE_DIR}/${player})
  execute_process(COMMAND npm ci --omit=dev --no-audit --no-fund
    WORKING_DIRECTORY ${PROJECT_SOURCE_DIR} COMMAND_ERROR_IS_FATAL ANY)
endif()
list(APPEND asset_files ${player})
list(TRANSFORM asset_files PREPEND ${PROJECT_SOURCE_DIR}/ OUTPUT_VARIABLE asset_paths)
list(APPEND asset_files shim.so)
list(APPEND asset_paths ${PROJECT_BINARY_DIR}/shim.so)

set(blobs "")
set(entries "")
foreach(file path IN ZIP_LISTS asset_files asset_paths)
  string(REGEX REPLACE "^(src|tools)/(.*)/assets/" "\\2/" name ${file})
  string(REPLACE "node_modules/hls.js/dist/" "" name ${name})
  string(MAKE_C_IDENTIFIER "asset_${name}" symbol)
  string(APPEND blobs
    "asm(R\"(.pushsection .rodata\n${symbol}: .incbin \"${path}\"\n${symbol}_end:\n.popsection)\");\n"
    "extern \"C\" const char ${symbol}[], ${symbol}_end[];\n")
  string(APPEND entries "{\"${name}\", {${symbol}, ${symbol}_end}},\n")
endforeach()

set(TIDEWAVE_ASSETS_SOURCE ${PROJECT_BINARY_DIR}/assets.cc)
file(CONFIGURE OUTPUT ${TIDEWAVE_ASSETS_SOURCE} @ONLY CONTENT [[
#include "base/assets.h"
@blobs@
const std::map<std::string_view, std::string_view>& tidewave::assets() {
  static const std::map<std::string_view, std::string_view> all{@entries@};
  return all;
}
]])
set_source_files_properties(${TIDEWAVE_ASSETS_SOURCE} PROPERTIES OBJECT_DEPENDS "${asset_paths}")
