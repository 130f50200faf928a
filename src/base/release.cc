// What tells this release from its neighbours. tests/support/earlier_release.cc takes this file's place.
#include "base/level.h"
#include "base/program.h"

namespace tidewave {

const char* const kVersion = TIDEWAVE_VERSION;
const Level kLevel = 3;

}  // namespace tidewave
