# The time of day is decided once, at ingest

## The problem

A clip is asked for by time of day, and three of the manual's four ways to run push send no dates. Such a slot took the time at which it was published, and every node derived that while it applied the log.

An independent tester (a model) cut push's uplink for 30 s. The whole backlog got one time: clips had 404, or 32 s in place of 4, and `save` wrote 4 s of 24 and exited with 0. With dates the same run was right, so only the time was missing.
One late segment left a range with no clip, and a segment that held a leap seemed to begin before its event. Push had sent each upload's age all along, but that was dropped before the timeline.

## The options

Only the chosen one was built. The others are reasoned.

| Option | Verdict |
|---|---|
| Push writes dates | It leaves out encoders that upload themselves, and exposes every channel to Shaka Player's fault at a jump in dates |
| Each segment's own upload time, less its age | Jitter opens holes between slots, and tracks disagree |
| Timestamps alone | They leap, and ffmpeg closes a hole of 15 s in them |
| An anchor that is stored with each period | It moves within a period, so a track that lags needs all earlier ones. The slots already hold them |
| **Count on from the slot beside it, and let uploads correct the count** | Chosen |

The sequencer calls `timeline/air_time`, and writes the result in `AddSegment` and `AddStandIn`. A period's first lead segment ends when its sender had it, unless its timestamps run on from the last. Every other slot takes the offset of a slot in its period, so a live event also goes on across the upgrade.

## When the count moves

The first plan had two rules: move at once if a sender's age says so, and otherwise wait for the usual pace. But push's age is also late when a feed stalls and then bursts, so one rule serves both.
Lateness that falls is a backlog. Lateness of over 1 s that stays for a second segment is a pause, and the count moves forward. It waits for a variant that is in the middle of a long segment, as that may be on time.

Our first design also never went back. Then an encoder whose clock runs 100 ppm fast would be 9 s ahead after a day, and a congested uplink would leave its delay behind for good. So while media stays early, each slot begins up to half a segment sooner. Starts still rise.

It was wrong to expect that no clock would need to be remembered. Without dates, a step of the origins' time looks just like a pause. The upload clock tells them apart, as it never stands still, and the sequencer keeps its offset in `AirClock`. That is a note of its own: as a part of `Program`, it took a late segment's record to 1,089 bytes, where a test allows 1,000.
That replaced three special cases for the stream clock, which stands in an outage. `status` reads its two warnings from there. The rules for dates are [unchanged](ranges.md#which-time).

## Results

Each is one run on real processes.

| Case | 0.4.0 | Now |
|---|---|---|
| Clips within an undated backlog of 30 s | 404, or 32 s for 4 | 5 of 5 right |
| `save` of 24 s of it | 4 s | 26 s, in whole segments |
| A clip of 35 to 39 s, after a hole of 15 s in the SRT recipe's feed | 15 s off | Begins at 35 s |

The last also needed the recipe to send no dates, since ffmpeg closes the hole in those too.

## Cost and limits

Each slot's log entry has a time more. A slot stores it only where that differs from its date or publication, so now in most undated ones.
Without push, an uplink that stays slow looks like a pause, and a restart within a backlog takes the time of its upload. The count returns once uploads are on time.

Clips still choose their two cuts by time, and [follow them by placement](ranges.md#which-media). [Their ends](bugs/growing-range-shrinks.md) needed a cure of their own.

Entries of earlier releases state no time. `timeline/unstated_air_time` gives them the one that they had.
