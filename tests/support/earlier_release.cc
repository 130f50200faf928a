// Makes today's code a program of the level before, for the tests of upgrades.
#include "base/level.h"
#include "base/program.h"

namespace tidewave {

const char* const kVersion = "0.5.99";
const Level kLevel = 2;

}  // namespace tidewave
