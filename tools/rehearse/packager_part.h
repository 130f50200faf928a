// The part of a rehearsal that publishes the stream, and afterwards asks for all of it again.
#pragma once

#include <functional>

#include "rehearse/records.h"

namespace tidewave::rehearse {

// Publishes until the scenario ends. Then calls `await_cold_caches`, sweeps, and saves its record.
Result<> play_packager(const Run& run, const std::function<void()>& await_cold_caches);

}  // namespace tidewave::rehearse
