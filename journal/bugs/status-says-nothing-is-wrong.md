# `status` said that nothing was wrong while viewers were refused or rebuffered

**Found by** independent testers (models), on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| 12 of 20 newcomers got 503 beside a vacant reserve | A router warned only if no place at all was free | It also warns for 15 s after any refusal, as an edge does |
| Viewers of no named ISP rebuffered for 38% of the time | Only ISPs were judged, and by default none is known | The others are judged by the same rule, and so is each site |
| Half of an edge's viewers were of one ISP and frozen half of the time, and it was not named | Viewers were counted by the media that they were sent | They are counted by their sessions |
| Ceilings vanished when a channel ended or stalled, and a warning advised one that was set | They were shown only in a live channel's state | `status`, its JSON and the page list them apart from the channels |
| "84 vacant" in a reserve, beside no ready edge | Edges that were not ready counted | They do not |
| A `target_duration` that was too low for the segments was said to wait for the next event | The event's differed, as it had been raised | A setting that the segments exceed is not said to wait |
| A shield that got the timeline but no segments was not named | Only edges looked for that | It warns once it has asked the origins in vain for 4 s. The edges' rule looks for one long fetch, and never fired, as a shield's fetches fail sooner |

**Tests.** `Status` in `src/ops/status/status_test.cc`, `RoutersQueue.SaysThatItRefusesThoughAReserveIsVacant`, `ShieldStatus`, `ViewersExperience.AnIspIsNamedThoughItsViewersGetFewSegments`, and `tests/end_to_end/monitoring.test.mjs` and `safe-commands.test.mjs`.

**Cost.** An edge cannot tell a pause from rebuffering, so a few viewers who pause can raise the warning in a small audience.
