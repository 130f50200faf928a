// The types that the HLS specification gives to attributes' values.
#pragma once

#include <string>

#include "base/result.h"
#include "hls/attributes.h"

namespace tidewave::hls {

// NAME=VALUE as every player reads it: quoted just where the type says, and a date in its usual form. Fails
// if the value is not of its type. An attribute that the specification does not know stays as it is.
Result<std::string> well_formed(const Attribute& attribute);

}  // namespace tidewave::hls
