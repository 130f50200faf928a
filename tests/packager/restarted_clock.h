// How an origin that has just restarted dates a request, while its peers' messages are slow to reach it. It
// runs the origins' own upload clock.
#pragma once

#include <stdexcept>

#include "ingest/ledger/decide.h"
#include "origin/consensus/upload_clock.h"

namespace tidewave::packager {

struct OriginRestart {
  struct Dating {
    Duration error{};
    Duration at{};  // When it could tell.
  };

  // Of a request that came at `came`, after the restart.
  Dating date(Duration came) const {
    const Instant zero{1h};
    const WallTime wall_zero{1000h};
    ingest::Ledger ledger;
    ingest::Record record = ingest::empty_record(ledger, 0s, wall_zero);
    record.clocks = origin::UploadClock(ledger, 0, zero, wall_zero).note(0s, zero, wall_zero);
    if (!ledger.apply(record)) throw std::logic_error("the first record does not apply");

    origin::UploadClock clock(ledger, 0, zero + at, wall_zero + at + wall_error);
    for (Duration now = at;; now += 100ms) {
      const auto time = now > came ? clock.at(zero + came) : std::nullopt;
      if (time) return {*time - came, std::max(came, now - 100ms)};
      const Duration age = now <= at + slow_for ? staleness : 0s;
      clock.hear(1, {now - age, wall_zero + now - age, true}, age + 1ms, zero + now,
                 wall_zero + now + wall_error);
      clock.in_touch(zero + now);
    }
  }

  Duration at{};
  Duration staleness{};
  Duration slow_for{};
  Duration wall_error{};
};

}  // namespace tidewave::packager
